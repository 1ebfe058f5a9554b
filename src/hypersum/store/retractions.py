"""The operator's words on retracted files, as the catalog's writer holds them.

Each word has a key of its own, which never changes. So a restore keeps those of all its histories, and no
receipt has to write them again with its day's record. They outlast a deletion or an expiry of the day.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from itertools import islice
from operator import attrgetter

from msgspec.structs import replace

from hypersum.plan import records
from hypersum.plan.day import Day
from hypersum.plan.retracted import Retracted
from hypersum.store.catalog import KEYS_A_CHANGE
from hypersum.store.commits import Commits

PREFIX = "retracted/"


def by_day(entries: Mapping[str, bytes]) -> dict[str, dict[str, Retracted]]:
    """Decode the entries under `PREFIX`, and return the last word on each file, by day and by id."""
    days = dict[str, dict[str, Retracted]]()
    for key in sorted(entries):
        file = records.decode(entries[key], Retracted)
        days.setdefault(key.split("/")[1], {})[file.id] = file
    return days


def _key(day: str, file: Retracted) -> str:
    return f"{PREFIX}{day}/{file.id}/{file.turn:09}"


def reconciled(histories: Sequence[Mapping[str, bytes]]) -> dict[str, Retracted]:
    """Return the keys to add to several histories' own, so that the latest word on each file stands.

    Each history numbers its own words, so the highest number needn't be the latest. The clocks decide only
    between words of which neither has heard of the other.
    """
    said = [{key: value for key, value in own.items() if key.startswith(PREFIX)} for own in histories]
    lasts = defaultdict[tuple[str, str], list[tuple[Retracted, dict[str, bytes]]]](list)
    for own in said:
        for day, files in by_day(own).items():
            for file in files.values():
                lasts[day, file.id].append((file, own))
    added = dict[str, Retracted]()
    for (day, _), words in lasts.items():
        unanswered = []
        for file, own in words:
            key = _key(day, file)
            if not any(other.turn > file.turn and its.get(key) == own[key] for other, its in words):
                unanswered.append(file)
        latest = max(unanswered, key=attrgetter("at_s"))
        if (highest := max((file for file, _ in words), key=attrgetter("turn"))).stands != latest.stands:
            word = replace(latest, turn=highest.turn + 1)
            added[_key(day, word)] = word
    return added


class Retractions:
    """All days' retracted files. A word counts at once, but reaches the catalog only with `save`."""

    def __init__(self, commits: Commits) -> None:
        self._commits, self.days = commits, dict[str, dict[str, Retracted]]()
        self._unsaved = dict[str, Retracted]()
        self.held = set[str]()  # Those of all words.

    def load(self, entries: Mapping[str, bytes]) -> None:
        self.days = by_day(entries)
        self.held.update(owner for own in self.days.values() for file in own.values() for owner in file.held)

    def of(self, day: str) -> list[Retracted]:
        """Return the last word on each of a day's files, even if it has undone the retraction."""
        return list(self.days.get(day, {}).values())

    def standing(self, day: str) -> list[Retracted]:
        return [file for file in self.of(day) if file.stands]

    def say(self, day: Day, files: Iterable[Retracted], now_s: float, *, stands: bool) -> None:
        """Retract some files, or undo that."""
        for file in files:
            last = self.days.get(day.day, {}).get(file.id, replace(file, turn=0))
            if last.stands != stands:
                file = replace(file, held=tuple(sorted({*last.held, *file.held})))
                self.take(day.day, [replace(file, turn=last.turn + 1, at_s=now_s, life=day.deleted)])

    def take(self, day: str, files: Iterable[Retracted]) -> None:
        """Take words that may have been said elsewhere, unless later ones are known."""
        for file in files:
            own = self.days.setdefault(day, {})
            if file.id not in own or own[file.id].turn < file.turn:
                own[file.id] = replace(file, is_counted=False)
                self._unsaved[_key(day, file)] = own[file.id]
                self.held.update(file.held)

    def save(self) -> None:
        words, self._unsaved = iter(self._unsaved.items()), {}
        while some := dict(islice(words, KEYS_A_CHANGE)):
            self._commits.stage(some)
