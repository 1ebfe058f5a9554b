"""The files that were acknowledged as equal to a counted one. Those get no receipt, and their bytes go.

Their taps may remove them, so the counted capture is their only copy. A retraction must not take that from
another tap unless the operator says so, nor from its own once it is undone. See journal/retractions.md.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from msgspec import Struct

from hypersum.plan import records
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Receipt, Segment
from hypersum.plan.retracted import Retracted

PREFIX = "equal/"


class Equal(Struct, frozen=True, gc=False):
    """One such file in one day, however many appends it has. A tap's repeats of its own files share one."""

    tap: str
    name: str
    first_tap: str  # Which had sent it already.
    file: bytes  # Its `sure_file`, or nothing for repeats. Their `name` is then the id of the last upload.

    @property
    def origin(self) -> str:
        return f"{self.tap}/{self.name}"

    def needs(self, word: Retracted) -> bool:
        """Whether it may rest on the file of an operator's last word, and that hasn't given it up."""
        if self.tap == self.first_tap:
            return self.tap == word.tap and not word.stands
        is_given_up = word.stands and self.origin in word.given_up
        return self.file in (word.start, *word.identities) and not is_given_up


class Equals:
    """All days' notes, by day and by their keys in the catalog."""

    def __init__(self, entries: Mapping[str, bytes] = {}) -> None:
        self._days = defaultdict[str, dict[str, Equal]](dict)
        for key in sorted(entries):
            self._days[key.split("/")[1]][key] = records.decode(entries[key], Equal)

    def note(self, day: str, ledger: Ledger, segment: Segment) -> dict[str, bytes]:
        """Note an acknowledged segment, if another upload has its receipt. Return what the catalog lacks."""
        if (at := ledger.index_of(segment.key)) is None:
            return {}
        receipt = ledger.receipts[at]
        if is_repeat := receipt.sender == segment.tap:
            # Only a restore reads those, and a `build` folder has none.
            if not segment.stored or (receipt.segment.upload == segment.upload and not receipt.resent):
                return {}
            one = Equal(segment.tap, segment.upload, segment.tap, b"")
        else:
            one = Equal(segment.tap, segment.name, receipt.sender, segment.sure_file)
        key = f"{PREFIX}{day}/{records.digest(records.encode((one.tap, one.first_tap, one.file))).hex()}"
        if key in self._days[day] and not is_repeat:
            return {}
        self._days[day][key] = one
        return {key: records.encode(one)}

    def _of_others(self, day: str) -> list[Equal]:
        return [one for one in self._days.get(day, {}).values() if one.tap != one.first_tap]

    def resting_on(self, day: str, receipts: Iterable[Receipt]) -> list[Equal]:
        """Return the other taps' files that would go with some of a day's receipts."""
        files = {(one.sender, one.segment.sure_file) for one in receipts}
        return [one for one in self._of_others(day) if (one.first_tap, one.file) in files]

    def need(self, day: str, word: Retracted) -> bool:
        return any(one.needs(word) for one in self._days.get(day, {}).values())

    def has_any(self, day: str) -> bool:
        return bool(self._of_others(day))

    def forget(self, day: str) -> list[str]:
        """Drop a day's notes, and return the prefixes that the catalog is to delete."""
        return [f"{PREFIX}{day}/"] if self._days.pop(day, None) else []
