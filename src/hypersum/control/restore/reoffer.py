"""The end of a restore: it offers again the receipts that only a history which lost has.

Each was acknowledged, so the cluster stays halted until its day has taken it, or an operator gives it up.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Iterable, Mapping
from time import monotonic
from typing import NamedTuple

from msgspec import DecodeError
from msgspec.structs import replace

from hypersum.control.restore.kept_holes import Runs
from hypersum.control.state.catalog_proof import names_text
from hypersum.control.state.term import Term
from hypersum.errors import HypersumError, NotFound
from hypersum.periods import day_of
from hypersum.plan import records
from hypersum.plan.admission import Offer, Verdict, judge
from hypersum.plan.day import Day
from hypersum.plan.receipt import Receipt, Segment
from hypersum.plan.strays import number_of
from hypersum.store import layout
from hypersum.store.blob_names import epoch_of
from hypersum.store.index import DayIndex, read_lists
from hypersum.work.intake import admit
from hypersum.work.pieces import Pieces
from hypersum.work.retracting import owe_after_restore

log = logging.getLogger(__name__)

ORPHANS = "orphan/"  # Before the key of a day's record that lost to another history's.
PUBLISHED = f"{ORPHANS}published/"  # Before a day that some history had published, or was asked to.
NEEDED = "-needed"  # After a key of whose receipts only those count that `unheard_words.py` finds.
RETRY_S = 1.0
STUCK_S = 20.0  # Longer than a node's restart, or a pause that it comes back from.


def orphan_key(key: str, value: bytes, since: int, had: int, history: int = 0) -> str:
    """The day has, or has deleted, the first `had` receipts of a list, and those of epochs below `since`."""
    return f"{ORPHANS}{key}/{records.digest(value).hex()}@{since}-{had}-{history}"


def _day_of(key: str) -> str:
    return key.split("/")[2]


class _Orphan(NamedTuple):
    """A capture in one day of a history that lost."""

    record: str  # The key of the record that holds or names it.
    segment: Segment
    has_expired: bool = False
    other_days: tuple[str, ...] = ()
    is_compacted: bool = False


def _side_of(key: str) -> tuple[str, str]:
    """Return what one day's records of one history have in common."""
    return _day_of(key), key.partition("@")[2]


class Orphans:
    def __init__(self, term: Term, index: DayIndex, pieces: Pieces) -> None:
        self._term, self._state, self._index, self._pieces = term, term.state, index, pieces
        self._given_up, self._refused = 0, False
        self._stuck: dict[str, str] = {}  # By key, what has long been failing and why.
        self._parts = defaultdict[str, dict[str, _Orphan]](dict)  # By upload, and by day.
        self._runs = defaultdict[str, Runs](Runs)  # By day.
        self._untaken = defaultdict[str, set[str]](set)  # By day, the uploads that it may be left without.

    def give_up(self, nodes: int) -> None:
        """Until an operator has been told what is stuck, the number means the nodes that held the journal."""
        if self._refused:
            self._given_up = max(self._given_up, nodes)

    def refuse_if_stuck(self) -> None:
        if obstacle := self.obstacle:
            self._refused = True
            raise HypersumError(f"the restore hasn't ended: {obstacle}")

    def _absent(self) -> list[str]:
        return sorted(node for node in self._state.down if self._state.members[node].state == "in")

    @property
    def obstacle(self) -> str:
        """What only an operator can help it past."""
        absent = self._absent()
        if not self._stuck or self._given_up >= (needed := max(1, len(absent))):
            return ""
        days = names_text(sorted(set(map(_day_of, self._stuck))))
        start = f"start node {names_text(absent)}, or " if absent else ""
        return (
            f"acknowledged captures of {days} can't be taken in ({next(iter(self._stuck.values()))}): {start}"
            f"run this again with --without {needed}, which keeps them on the disks uncounted, "
            "and marks those days as possibly incomplete"
        )

    async def take_in(self) -> None:
        # In the order of their keys, an append comes after its parent, and a re-send after what it heals.
        left = dict(sorted((await self._term.commits.catalog.read(ORPHANS)).items()))
        published = {_day_of(key) for key, value in left.items() if _was_published(key, value)}
        left = {key: value for key, value in left.items() if not key.startswith(PUBLISHED)}
        progressed_s = monotonic()
        while failures := await self._offer(left):
            if len(failures) < len(left):
                progressed_s = monotonic()
            left = {key: left[key] for key in failures}
            self._stuck = failures if monotonic() > progressed_s + STUCK_S else {}
            if self._stuck and not self.obstacle:
                self._leave_out()
                break
            await asyncio.sleep(RETRY_S)
        self._stuck = {}
        await owe_after_restore(self._index, self._pieces, self._term.now_s())
        for day in list(self._index.days.values()):
            if (day.publication or day.day in published) and day.published < day.receipts:
                self._index.put(day.request(self._term.now_s()))
            if day.is_outnumbered:
                self._index.put(replace(self._index.day(day.day), requested_s=self._term.now_s()))
        self._term.commits.stage({}, [ORPHANS])

    def _leave_out(self) -> None:
        for why in self._stuck.values():
            log.error("left out of the restore: %s", why)
        for name in sorted(set(map(_day_of, self._stuck))):
            self._doubt(name, self._untaken[name])

    def _doubt(self, name: str, uploads: Iterable[str] = ()) -> None:
        """A list that can't be read doesn't say whose blobs it names, so all that no day names are kept.

        The `uploads` are kept even if another day has taken its part of them, and later lets that go.
        """
        reason = f"captures of {name} that a restore couldn't take in"
        self._term.unexplained.add(reason, uploads, below=self._state.lineage.forgotten)
        self._index.put(replace(self._index.day(name), doubtful=True))

    async def _offer(self, left: Mapping[str, bytes]) -> dict[str, str]:
        """Return, by key, why some of a record's receipts can't be taken in now."""
        failures, orphans = dict[str, str](), list[_Orphan]()
        for key, value in left.items():
            try:
                orphans += await self._orphans_in(key, value)
            except (HypersumError, DecodeError) as error:
                failures[key] = f"the receipts of {_day_of(key)}: {error}"
        for orphan in orphans:
            self._parts[orphan.segment.upload].setdefault(_day_of(orphan.record), orphan)
            self._runs[_day_of(orphan.record)].note(orphan.segment)
        unread = set(map(_day_of, failures))
        self._untaken.clear()
        for part in (part for parts in self._parts.values() if unread for part in parts.values()):
            for name in unread.intersection(part.other_days):
                self._untaken[name].add(part.segment.owner)
        for orphan in orphans:
            try:
                await self._admit(orphan)
            except HypersumError as error:
                if orphan.other_days or not orphan.has_expired:
                    self._untaken[_day_of(orphan.record)].add(orphan.segment.owner)
                failures.setdefault(orphan.record, f"{orphan.segment.origin}: {error}")
        return failures

    def _bounds(self, key: str) -> tuple[int, int]:
        """Release 0.5.0 may have left this restore half done, and its keys have none."""
        day, bounds = _side_of(key.removesuffix(NEEDED))
        least, had, *_ = map(int, bounds.split("-")) if bounds else (self._index.day(day).deleted, 0)
        return least, had

    async def _orphans_in(self, key: str, value: bytes) -> list[_Orphan]:
        """Return the unsettled ones that a day's record holds or names."""
        marked, deleted = "@" in key, self._index.day(_day_of(key)).deleted
        (least, had), receipts, expired = self._bounds(key), list[Receipt](), 0
        if key.startswith(ORPHANS + layout.RESENT):
            copy = records.decode(value, Segment)
            return [_Orphan(key, copy)] if marked or epoch_of(copy.upload) >= least else []
        if key.startswith(ORPHANS + layout.RECEIPTS):
            receipts, had = [records.decode(value, Receipt)], 0
        elif (day := records.decode(value, Day)).deleted == deleted or marked:
            expired = day.expired
            for data in await read_lists(day, self._term.storage.part, had):
                receipts += records.each_listed(data)
        elif day.receipts:
            self._doubt(day.day)
        # That release took the deletion with the higher number, which need not have come after them.
        if not marked and any(0 < receipt.epoch < least for receipt in receipts):
            self._doubt(_day_of(key))
        name = _day_of(key)
        words = self._index.retractions.of(name) if key.endswith(NEEDED) else ()
        needed = self._index.equals.needed(name, words)
        # Void receipts have no day, nor have those of format 1 that added nothing.
        return [
            _Orphan(key, r.segment, at < expired, r.other_days, bool(r.compacts_from))
            for at, r in enumerate(receipts)
            if r.segment.days or (r.segment.census.stated and not r.segment.end)
            if (not words or any(word.includes(r.segment) for word in needed))
            if (r.epoch >= least and at >= had) or (at >= expired and await self._may_heal(r))
        ]

    async def _may_heal(self, joined: Receipt) -> bool:
        """Whether it replaced appends which the day still names, and whose bytes may have gone since."""
        if not joined.compacts_from:
            return False
        segment, [day] = joined.segment, joined.segment.days
        ledger = await self._index.ledger(day)
        if not ledger.ending_with(segment.head, segment.identity):
            return False
        kept = (at for at in ledger.relatives(segment) if at >= self._index.day(day).expired)
        for other in [ledger.receipts[at].segment for at in kept]:
            if other.upload != segment.upload and not await self._pieces.is_whole(other):
                return True
        return False

    async def _admit(self, orphan: _Orphan) -> None:
        segment, index = orphan.segment, self._index
        [day] = segment.days or [_day_of(orphan.record)]
        words = [word for word in index.retractions.standing(day) if word.includes(segment)]
        if index.equals.needed(day, words) != words:
            return
        at = (ledger := await index.ledger(day)).index_of(segment.key)
        if not segment.days:  # It has only statements.
            if at is None and not index.day(day).off_site:
                index.append_statements(day, segment)
            return
        # One that the day has already may have healed a loss, so its bytes must not be dropped.
        other_bytes = at is not None and ledger.receipts[at].segment.upload != segment.upload
        if at is not None and not (other_bytes and await self._pieces.is_whole(segment)):
            return
        is_gone = at is None and orphan.has_expired and not await self._pieces.is_whole(segment)
        if at is None:
            runs = self._runs[day].of(segment, is_compacted=orphan.is_compacted)
            names = {day, *(day_of(24 * one.their_day) for run in runs for one in run.crossings)}
            ledgers = {number_of(name): await index.ledger(name) for name in names}
            segment = self._runs[day].with_holes(segment, runs, ledgers)

        async def offer(one: Offer) -> Verdict:
            one = replace(one, all_days=tuple(sorted({day, *orphan.other_days})))
            # No round could add it, so the day would never take another file.
            days = {day: (index.day(day), ledger, one.segment)}
            if is_gone and any(new.packets for new in judge(one, days, 0).receipts.values()):
                raise NotFound("it has expired, and is only in a matrix that the restore replaces")
            return await index.offer(one)

        await admit(segment, self._pieces, offer, restored=True)


def _was_published(key: str, value: bytes) -> bool:
    is_day = key.startswith(ORPHANS + layout.DAYS)
    return bool(records.decode(value, Day).publication) if is_day else key.startswith(PUBLISHED)
