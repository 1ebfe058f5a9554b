"""What the audits have found, and which of them are owed. No I/O.

A section is audited when its records change, and a placement group when one of its nodes or slots does.
So the work follows what has changed, and not the number of days that are kept.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate
from math import inf
from time import monotonic

from hypersum.control.audit.blob_index import Holding, Holdings, Roots
from hypersum.control.audit.compare import Trouble
from hypersum.control.audit.index_loader import CatalogReader
from hypersum.control.state.term import Term
from hypersum.plan.day import Day
from hypersum.plan.manifest import Part
from hypersum.plan.receipt import Receipt
from hypersum.plan.stored import Stripe
from hypersum.protocol.copies import DayUsage
from hypersum.protocol.machines import most_survived
from hypersum.store.index import DayIndex

NAMED_LOSSES = 20
READ_AGAIN_S = 5.0  # Nodes that are still reading a day's matrix are asked this often.
TRUST_READ_S = 600.0

Days = tuple[str, ...]  # All that keep some blob.
_Needed = tuple[dict[Holding, int], set[tuple[str, str]]]


@dataclass(frozen=True)
class Loss:
    """What a day has too few copies of to restore, on the nodes that are in service."""

    captures: frozenset[Stripe] = frozenset()
    snapshot: bool = False
    receipts: bool = False

    def has(self, receipt: Receipt) -> bool:
        """This goes by its bytes. An id is no guide, since a file has the same one as its last append."""
        return bool(receipt.stored and not self.captures.isdisjoint(receipt.stored.stripes))


def _stripes(lost: Iterable[Holding]) -> frozenset[Stripe]:
    return frozenset(kept.stripe for kept in lost if kept.receipt)


class _Totals:
    """The groups' troubles and the sections' sizes, by day."""

    def __init__(self, troubles: Iterable[Trouble], sizes: Mapping[str, Mapping[Days, int]]) -> None:
        self.missing, self.capture_bytes = Counter[str](), Counter[str]()
        self.extra = Counter[str]()  # By node.
        self.weak, self.lost = set[str](), defaultdict[str, dict[Holding, int]](dict)
        for trouble in troubles:
            self.missing.update(trouble.missing)
            self.extra.update(trouble.extra)
            self.weak |= trouble.weak
            for kept, copies in trouble.lost.items():
                for day in kept.days:
                    self.lost[day][kept] = copies
        self.losses = {day: Loss(_stripes(lost)) for day, lost in self.lost.items()}
        self.needed = dict[str, tuple[object, _Needed]]()  # By day, with what that was worked out from.
        self.captures = Counter[Days]()
        for section, by_days in sizes.items():
            self.captures.update(
                {days: size for days, size in by_days.items() if days and section not in days}
            )
        for days, size in self.captures.items():
            self.capture_bytes.update(dict.fromkeys(days, size))


class Redundancy:
    def __init__(self, term: Term, index: DayIndex, holdings: Holdings, reader: CatalogReader) -> None:
        self._term, self._state, self._index, self._holdings, self._reader = (
            term,
            term.state,
            index,
            holdings,
            reader,
        )
        self.troubles: dict[str, Trouble] = {}  # By group.
        self.sections_to_audit: set[str] = set()
        self.groups_to_audit: set[str] = set()
        self.suspect_groups: set[str] = (
            set()
        )  # Those of them that may have lost a copy, and not only moved one.
        # The nodes that may have a needed copy: neither new ones, nor those that a drain has emptied.
        self.holders = {node for node, member in term.state.members.items() if not member.drained}
        self.nodes_to_audit: set[str] = set()  # They may have come back with copies of other groups.
        # By group, its former nodes that have a part of something lost, each with a day that it belongs to.
        self.last_holders: dict[str, dict[str, str]] = {}
        self.thin_groups: set[str] = set()  # As in `Audit`.
        self._survived: dict[str, int] = {}  # As in `Audit` too.
        self.urgent: set[str] = set()  # Days for which an operator is waiting.
        self.to_read: dict[str, bool] = {}  # As in `Survey`.
        self._asked_s = -inf  # When those were last given an audit.
        self._read_s: dict[Roots, float] = {}  # By snapshot, when its copies had all proved sound.
        self.has_begun = self.has_seen_all = False  # In this term, some section or each has had an audit.
        # By manifest, the blobs of the packets of the damaged days that can't be made again.
        self.lacking_bytes = Counter[str]()  # As in `Audit`.
        self.packet_blobs: dict[Part, frozenset[str]] = {}
        self._sizes: dict[str, Mapping[Days, int]] = {}  # By section.
        self._lost_in: dict[str, dict[str, Roots]] = {}  # By group and day, the snapshot that lacked a blob.

    @cached_property
    def _totals(self) -> _Totals:
        return _Totals(self.troubles.values(), self._sizes)

    def record_group(self, group: str, trouble: Trouble | None) -> None:
        self.groups_to_audit.discard(group)
        self.suspect_groups.discard(group)
        self._lost_in.pop(group, None)
        if trouble:
            self.troubles[group] = trouble
            for day in {kept.days[0] for kept in trouble.lost if kept.kind == "matrix"}:
                if audited := next(iter(self._holdings.snapshots(day)), None):
                    self._lost_in.setdefault(group, {})[day] = audited
            for day in {day for lost in trouble.lost for day in lost.days} & self._reader.settled.keys():
                self.hurry(day)
        else:
            self.troubles.pop(group, None)
        vars(self).pop("_totals", None)

    def note_troubles(self, found: Mapping[str, Trouble]) -> None:
        """Take in what an audit of sections has seen. Only a group's own audit can clear or mend it.

        One that is being mended owes no other, or a long move would keep everything else waiting.
        """
        for group, trouble in found.items():
            if (known := self.troubles.get(group)) and not trouble.lost:
                known.weak |= trouble.weak
                known.missing |= trouble.missing
            else:
                self.groups_to_audit.add(group)
                if not known and (trouble.lost or trouble.missing):
                    self.suspect_groups.add(group)
        # What was lost may have been let go since, or sent again.
        self.groups_to_audit.update(group for group, trouble in self.troubles.items() if trouble.lost)

    def note_survived(self, found: Mapping[str, int], whole: Collection[str] = ()) -> None:
        """Take in how many machines each group's blobs outlast. Only a `whole` one's audit raises that."""
        for group in whole:
            self._survived.pop(group, None)
        self._survived |= {group: min(n, self._survived.get(group, n)) for group, n in found.items()}

    def machines_survived(self) -> int:
        return min([most_survived(self._state.layout, self._state.down), *self._survived.values()])

    def doubled_groups(self) -> list[str]:
        """Return those whose blobs outlasted fewer machines than they could, when they were last audited."""
        most = most_survived(self._state.layout, self._state.down) if self._survived else 0
        return [group for group, machines in self._survived.items() if machines < most]

    def record_section(self, section: str, sizes: Mapping[Days, int]) -> None:
        self.sections_to_audit.discard(section)
        self._reader.uncounted.discard(section)
        self._sizes[section] = sizes
        if not sizes:
            del self._sizes[section]
        vars(self).pop("_totals", None)

    @property
    def is_current(self) -> bool:
        """Whether every node and slot that has changed has been looked at since."""
        return not (self._term.disturbed or self.groups_to_audit or self.nodes_to_audit)

    @property
    def extra_bytes(self) -> Mapping[str, int]:
        """By node, those of copies beyond the number that each blob should have."""
        return self._totals.extra

    @property
    def has_unread(self) -> bool:
        return bool(self._reader.unread)

    def unlistable_days(self) -> list[str]:
        """Return those whose blobs can't be listed, since a record that names them is lost."""
        return sorted(self._reader.unread & self._totals.lost.keys())

    def remade_days(self) -> set[str]:
        """Return those that have a newer snapshot than the one whose loss was found. It may be whole."""
        return set(filter(self._is_remade, self._totals.lost))

    def _is_remade(self, day: str) -> bool:
        newest = self._index.day(day).newest
        found = (days[day] for days in self._lost_in.values() if day in days)
        return day in self._totals.lost and any(newest and roots != newest.roots for roots in found)

    def could_lose(self, nodes: Iterable[str]) -> bool:
        """Whether a change to one of these may have cost a copy that is needed."""
        return not self.holders.isdisjoint(nodes)

    def unchecked(self) -> str:
        """Return what the findings don't speak for, so that no loss there would be known."""
        if not self.has_seen_all:
            return "this coordinator has not yet counted the copies"
        if self.could_lose(self._term.disturbed_nodes) or self.suspect_groups:
            return "the copies have not been counted since a node came or went"
        if remade := self.remade_days():
            return f"the copies of {min(remade)} have not been counted since it was made again"
        if unread := sorted(self._reader.unread - self._totals.lost.keys()):
            return f"the records of {unread[0]} can't be read, so its copies can't be counted"
        return ""

    def freed_bytes(self, days: Sequence[str]) -> list[int]:
        """Return the bytes freed as each of these loses its captures. A file goes with its last day."""
        places, freed = {day: place for place, day in enumerate(days)}, [0] * len(days)
        for keepers, size in self._totals.captures.items():
            if all(day in places for day in keepers):
                freed[max(places[day] for day in keepers)] += size
        return list(accumulate(freed))

    def is_audited(self, day: Day) -> bool:
        """Whether the findings speak for the day as it is now."""
        is_owed = day.day in self.sections_to_audit or day.day in self._reader.uncounted
        if not self.is_current or not self._reader.has_read(day) or is_owed:
            return False
        return not self.sections_to_audit or self.sections_to_audit.isdisjoint(
            self._holdings.capture_sections(day.day)
        )

    def is_redundant(self, day: Day) -> bool:
        """Whether the day's newest matrix is seen to have all its copies."""
        sound = day.day not in self._reader.unread_matrices and day.day not in self._totals.weak
        return sound and self.is_audited(day)

    def is_read(self, day: Day, *, urgent: bool = False) -> bool:
        """Whether those copies have also just been read and checked, as they must be before captures go.

        No round reads an old tile, so it may have rotted unseen. Asking has it read, unpaced if `urgent`.
        """
        if not self.is_redundant(day):
            return False
        if not day.newest or monotonic() < self._read_s.get(day.newest.roots, -inf) + TRUST_READ_S:
            return True
        if day.day not in self.to_read:
            self.hurry(day.day)
        self.to_read[day.day] = urgent or self.to_read.get(day.day, False)
        return False

    def are_read(self, days: Sequence[Day]) -> bool:
        """Ask that urgently of each. The first ones stay trusted meanwhile, or it might never hold of all."""
        read = [day for day in days if self.is_read(day, urgent=True)]
        self._read_s |= {day.newest.roots: monotonic() for day in read if day.newest}
        return len(read) == len(days)

    def follow_reading(self) -> None:
        """Now and then, audit the days that are being read. One that lacks copies is first repaired."""
        if self.to_read and monotonic() > self._asked_s + READ_AGAIN_S:
            self.to_read = {d: u for d, u in self.to_read.items() if self.is_redundant(self._index.day(d))}
            self.urgent.update(self.to_read)
            self._asked_s = monotonic()

    def note_read(self, days: Iterable[str]) -> None:
        now_s = monotonic()
        self._read_s = {roots: at_s for roots, at_s in self._read_s.items() if now_s < at_s + TRUST_READ_S}
        for day in days:
            del self.to_read[day]
            if newest := next(iter(self._holdings.snapshots(day)), None):
                self._read_s[newest] = now_s

    def next_matrix(self) -> str:
        """Return the oldest day whose published captures can't go until its matrix is repaired, if any."""
        totals = self._totals
        days = (day for day in map(self._index.day, totals.weak) if day.expired < day.published)
        return min(
            (day.day for day in days if all(kept.kind != "matrix" for kept in totals.lost.get(day.day, ()))),
            default="",
        )

    def damaged_days(self) -> Collection[str]:
        return self._totals.lost.keys()

    def troubled_days(self) -> Collection[str]:
        """Return those that have lost a blob or lack a copy."""
        return self._totals.lost.keys() | self._totals.missing.keys()

    def is_lost(self, day: str, receipt: Receipt) -> bool:
        return day in self._totals.losses and self._totals.losses[day].has(receipt)

    def lost(self, day: str) -> dict[Holding, int]:
        """Return the copies that each lacks. A capture whose packets all lie in sound ones is no loss."""
        return self._lost(day)[0]

    def _lost(self, day: str) -> _Needed:
        """Also return each lost capture's origin and id. A batch has many, and its `Holding` names one."""
        if day not in self._totals.lost:
            return {}, set()
        known, basis = self._totals.needed, self._index.basis([day])
        if day not in known or known[day][0] != basis:
            known[day] = basis, self._needed(day)
        return known[day][1]

    def _needed(self, day: str) -> _Needed:
        lost = self._totals.lost[day]
        if not ((loss := self._totals.losses[day]).captures and (ledger := self._index.loaded(day))):
            return dict(lost), {(kept.origin, kept.receipt) for kept in lost if kept.receipt}
        receipts = ledger.receipts
        gone = {index: receipt.segment for index, receipt in enumerate(receipts) if loss.has(receipt)}
        unkept = (index for index, receipt in enumerate(receipts) if not receipt.segment.is_readable)
        expired = *range(self._index.day(day).expired), *unkept
        firsts = ledger.share_out(0, len(receipts), {*gone, *expired}, adds_last=False)
        needed = [one for index, one in gone.items() if one.adds_any(firsts[index], one.end)]
        stripes = {stripe for one in needed if one.stored for stripe in one.stored.stripes}
        return (
            {kept: copies for kept, copies in lost.items() if not kept.receipt or kept.stripe in stripes},
            {(one.origin, one.id) for one in needed},
        )

    def last_gone(self, day: Day) -> int:
        """Return the number of the last published receipt whose capture may be lost, or is no longer kept."""
        if not (loss := Loss(_stripes(self.lost(day.day)))).captures:
            return max(day.expired, day.unkept)
        if not (ledger := self._index.loaded(day.day)):
            return day.published
        lost = (number for number, one in enumerate(ledger.receipts[: day.published], 1) if loss.has(one))
        return max(day.expired, day.unkept, *lost)

    def has_lost_only_bytes(self, day: Day) -> bool:
        blobs = {kept.stripe.blob for kept in self._totals.lost.get(day.day, ()) if kept.kind == "matrix"}
        own = day.newest and self.packet_blobs.get(day.newest.manifest)
        return bool(blobs and own and own.isdisjoint(blobs))

    def stored_bytes(self, day: str) -> tuple[int, int]:
        """Return those of its captures and of its matrices, with all their copies."""
        return self._totals.capture_bytes[day], self._sizes.get(day, {}).get((day,), 0)

    def usage(self, day: Day) -> DayUsage:
        name, totals, (gone, captures) = day.day, self._totals, self._lost(day.day)
        if is_remade := self._is_remade(name):
            gone = {kept: copies for kept, copies in gone.items() if kept.kind != "matrix"}
        lost = {f"{origin} (receipt {receipt})" for origin, receipt in captures}
        lost.update(kept.stripe.blob for kept in gone if not kept.receipt)
        capture_bytes, matrix_bytes = self.stored_bytes(name)
        seen = bool(capture_bytes or matrix_bytes or lost or not day.receipts)
        return DayUsage(
            day=name,
            capture_bytes=capture_bytes,
            matrix_bytes=matrix_bytes,
            missing_copies=totals.missing[name] + sum(gone.values()),
            lost=tuple(sorted(lost)[:NAMED_LOSSES]),
            lost_count=len(lost),
            needs_archive=self._needs_archive(day, gone),
            only_bytes=self.has_lost_only_bytes(day),
            audited=seen and self.is_current and not is_remade and name not in self._reader.unread,
        )

    def _needs_archive(self, day: Day, gone: Collection[Holding]) -> bool:
        """Whether it has lost a part of its matrix, and something that would make that again."""
        blobs = {kept.stripe.blob for kept in gone if kept.kind == "matrix"}
        lacks_more = day.publication and (_stripes(gone) or self._has_lost_receipts(day, blobs))
        return bool(blobs and (lacks_more or not day.can_be_remade))

    def _has_lost_receipts(self, day: Day, blobs: set[str]) -> bool:
        name = day.day
        return bool(
            day.archived and not self._index.is_loaded(name) and blobs & self._reader.list_blobs(name)
        )

    def loss(self, name: str) -> Loss | None:
        """Return None while an audit is owed."""
        if not self.is_audited(day := self._index.day(name)):
            self.hurry(name)
            return None
        blobs = {kept.stripe.blob for kept in self.lost(name) if kept.kind == "matrix"}
        unlisted = self._has_lost_receipts(day, blobs)
        return Loss(captures=_stripes(self.lost(name)), snapshot=bool(blobs), receipts=unlisted)

    def lost_so_far(self, name: str) -> Loss | None:
        """Return the lost captures, if no node has changed since they were found. Later ones may be lost too.

        A day of live taps gains receipts during every audit, so `loss` never speaks for it.
        """
        lost = self.lost(name) if self.is_current and self._index.is_loaded(name) else {}
        return Loss(_stripes(lost)) if lost and all(kept.receipt for kept in lost) else None

    def hurry(self, day: str) -> None:
        """Audit a day now and on the coordinator, as for an operator who is waiting."""
        self._reader.recall(day)
        self.urgent.add(day)
