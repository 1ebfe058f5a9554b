"""The files that were acknowledged as equal to a counted one. Those get no receipt, and their bytes go.

Their taps may remove them, so the counted capture is their only copy. A retraction must not take that from
another tap unless the operator says so, nor from its own once it is undone. See journal/retractions.md.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping

from msgspec import Struct
from msgspec.structs import replace

from hypersum.plan import records
from hypersum.plan.day import Day
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Receipt, Segment
from hypersum.plan.retracted import Retracted
from hypersum.store.blob_names import epoch_of
from hypersum.store.catalog import KEYS_A_CHANGE

PREFIX = "equal/"


class Equal(Struct, frozen=True, gc=False):
    """One such file in one day, however many appends it has."""

    tap: str
    name: str  # If the tap has repeated its own file, the id of the last such upload.
    first_tap: str  # Which had sent it already.
    # Its `sure_file`. A tap's repeats share one note without any, once the day has let its captures go.
    file: bytes

    @property
    def origin(self) -> str:
        return f"{self.tap}/{self.name}"

    @property
    def is_repeat(self) -> bool:
        return self.tap == self.first_tap

    def needs(self, word: Retracted) -> bool:
        """Whether it may rest on the file of an operator's last word, and that hasn't given it up."""
        if self.is_repeat:
            return self.tap == word.tap and not word.stands and self.file in _files_of(word)
        is_given_up = word.stands and self.origin in word.given_up
        return self.file in (word.start, *word.identities) and not is_given_up


def _files_of(word: Retracted) -> set[bytes]:
    return {b"", word.start, *word.identities}


def _key(day: str, one: Equal) -> str:
    return f"{PREFIX}{day}/{records.digest(records.encode((one.tap, one.first_tap, one.file))).hex()}"


def needed(notes: Iterable[Equal], words: Iterable[Retracted]) -> list[Retracted]:
    """Return the words on whose files some of the notes may rest."""
    by_file = defaultdict[bytes, list[Equal]](list)
    for one in notes:
        by_file[one.file].append(one)
    return [
        word for word in words if any(one.needs(word) for file in _files_of(word) for one in by_file[file])
    ]


class Equals:
    """All days' notes, by day and by their keys in the catalog."""

    def __init__(self, entries: Mapping[str, bytes] = {}) -> None:
        self._others, self._repeats = (defaultdict[str, dict[str, Equal]](dict) for _ in range(2))
        for key in sorted(entries):
            one = records.decode(entries[key], Equal)
            (self._repeats if one.is_repeat else self._others)[key.split("/")[1]][key] = one

    def note(self, day: Day, ledger: Ledger, segment: Segment) -> dict[str, bytes]:
        """Note an acknowledged segment, if another upload has its receipt. Return what the catalog lacks."""
        if (at := ledger.index_of(segment.key)) is None:
            return {}
        receipt, name = ledger.receipts[at], day.day
        if receipt.sender == segment.tap:
            # Only a restore reads those, and a `build` folder has none.
            if not segment.stored or (receipt.segment.upload == segment.upload and not receipt.resent):
                return {}
            one = Equal(
                segment.tap, segment.upload, segment.tap, segment.sure_file * (day.expired < day.receipts)
            )
            self._repeats[name][key := _key(name, one)] = one
        else:
            one = Equal(segment.tap, segment.name, receipt.sender, segment.sure_file)
            if self._others[name].setdefault(key := _key(name, one), one) is not one:
                return {}
        return {key: records.encode(one)}

    def shrink(self, day: str) -> Iterator[tuple[dict[str, bytes], list[str]]]:
        """Leave one note of each tap's repeats. Yield the changes' puts and deletions, in a safe order."""
        notes = self._repeats.pop(day, {})
        for one in sorted(notes.values(), key=lambda one: epoch_of(one.name)):
            last = replace(one, file=b"")
            self._repeats[day][_key(day, last)] = last
        left = self._repeats.get(day, {})
        yield from (({key: records.encode(one)}, []) for key, one in left.items() if one != notes.get(key))
        gone = [key for key in notes if key not in left]
        yield from (({}, gone[at : at + KEYS_A_CHANGE]) for at in range(0, len(gone), KEYS_A_CHANGE))

    def resting_on(self, day: str, receipts: Iterable[Receipt]) -> list[Equal]:
        """Return the other taps' files that would go with some of a day's receipts."""
        files = {(one.sender, one.segment.sure_file) for one in receipts}
        return [one for one in self._others.get(day, {}).values() if (one.first_tap, one.file) in files]

    def needed(self, day: str, words: Collection[Retracted]) -> list[Retracted]:
        kinds = [self._others] * bool(words) + [self._repeats] * any(not word.stands for word in words)
        return needed((one for some in kinds for one in some.get(day, {}).values()), words)

    def has_any(self, day: str) -> bool:
        """Whether any tap's file rests on another's."""
        return bool(self._others.get(day))

    def forget(self, day: str) -> list[str]:
        """Drop a day's notes, and return the prefixes that the catalog is to delete."""
        notes = self._others.pop(day, None), self._repeats.pop(day, None)
        return [f"{PREFIX}{day}/"] * any(notes)
