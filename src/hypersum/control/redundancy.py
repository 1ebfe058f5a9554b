"""What each day's last audit found, and whether that still holds. No I/O.

An audit speaks only for the catalog and the roster that it saw. After a disturbance another is owed.
"""

from dataclasses import dataclass

from msgspec.structs import replace

from hypersum.control.audit import Findings
from hypersum.control.rounds import NAMED_CAPTURES
from hypersum.control.state import State
from hypersum.plan.day import Day
from hypersum.plan.receipt import Receipt
from hypersum.protocol import api


@dataclass(frozen=True)
class Loss:
    """What a day has too few copies of to restore, on the nodes that are in service."""

    captures: frozenset[str] = frozenset()  # Their receipts' ids.
    uncountable: frozenset[str] = frozenset()  # Those of them that have lost leaves too.
    snapshot: bool = False
    receipts: bool = False


@dataclass(frozen=True)
class _Audited:
    usage: api.DayUsage
    key: tuple[object, ...]  # What the catalog and the roster were at the time.
    settled: bool  # Nothing was left to delete or restore.
    repairable: bool  # Some missing copy could be made.
    lost_captures: list[Receipt]
    lost_blobs: set[str]
    lost_leaves: set[str]

    @property
    def clean(self) -> bool:
        return self.usage.audited and not self.usage.missing_copies and not self.usage.lost


class Redundancy:
    def __init__(self, state: State) -> None:
        self._state = state
        self._audits: dict[str, _Audited] = {}
        self.urgent: set[str] = set()  # The days to audit next.

    def key(self, day: Day) -> tuple[object, ...]:
        """Return what an audit that begins now will speak for."""
        return self._state.disturbances, self._state.books.edits[day.day], day.newest

    def record(self, day: Day, key: tuple[object, ...], found: Findings, *, complete: bool) -> bool:
        """Return whether the day is settled: nothing was left to delete or restore."""
        name = day.day
        lost = [f"{r.tap}/{r.name} (receipt {r.id})" for r in found.lost_captures]
        lost += sorted(found.lost_blobs)[:NAMED_CAPTURES]
        usage = api.DayUsage(
            name, found.capture_bytes, found.matrix_bytes, found.missing, tuple(lost), complete
        )
        settled = (
            not found.pending
            and not found.lost_blobs
            and not found.garbage
            and len(day.snapshots) <= 1
            and day.published == day.receipts
        )
        repairable = any((*found.blob_repairs.values(), *found.capture_repairs.values()))
        self._audits[name] = _Audited(
            usage, key, settled, repairable, found.lost_captures, found.lost_blobs, found.lost_leaves
        )
        return settled

    def usage(self, day: Day) -> api.DayUsage:
        if not (audited := self._audits.get(day.day)):
            return api.DayUsage(day.day, 0, 0, 0, (), audited=False)
        return replace(
            audited.usage, audited=audited.usage.audited and audited.key[0] == self._state.disturbances
        )

    def is_at_rest(self, day: Day) -> bool:
        """Whether the day was settled, with every copy of all that it now has, and no disturbance since."""
        audited = self._audits.get(day.day)
        return bool(audited and audited.settled and audited.clean and audited.key == self.key(day))

    def has_done_its_best(self, day: Day) -> bool:
        """Whether every copy that can be made has been, with no disturbance since."""
        audited = self._audits.get(day.day)
        return bool(audited and audited.key[0] == self._state.disturbances and not audited.repairable)

    def loss(self, name: str) -> Loss | None:
        """Return None while an audit is owed. A day's captures may lie in other days' folders."""
        books = self._state.books
        day, own = books.day(name), self._audits.get(name)
        folders = {name, *(other.day for other in books.days.values() if other.expired < other.receipts)}
        audits = [a for n in folders if (a := self._audits.get(n)) and a.key[0] == self._state.disturbances]
        lost = [(r, a) for a in audits for r in a.lost_captures if name in r.days]
        resent = any(a.key[1] != books.edits[a.usage.day] for _, a in lost)  # Perhaps.
        if not own or own.key != self.key(day) or len(audits) < len(folders) or resent:
            self.hurry(name)
            return None
        archive = {day.archive.ref.blob} if day.archive else set()
        return Loss(
            captures=frozenset(r.id for r, _ in lost),
            uncountable=frozenset(r.id for r, a in lost if any(p.blob in a.lost_leaves for p in r.packs)),
            snapshot=bool(own.lost_blobs - archive),
            receipts=name in self.unreadable(),
        )

    def unreadable(self) -> frozenset[str]:
        """Return the days whose receipts are lost."""
        books = self._state.books
        lost = (day.day for day in books.days.values() if self.has_lost_archive(day))
        return frozenset(name for name in lost if name not in books.ledgers)

    def has_lost_archive(self, day: Day) -> bool:
        audited = self._audits.get(day.day)
        return bool(audited and day.archive and day.archive.ref.blob in audited.lost_blobs)

    def hurry(self, day: str) -> None:
        """Audit a day now, for an operator who is waiting."""
        self.urgent.add(day)
