"""Has nodes store runs of appends again as one segment each, for the day's next round to list instead.

Nothing here is recorded. That round's commit is the only step that counts, so a crash before it leaves the
appends as they were, and the new blobs are deleted like those of any upload that was given up.
"""

import asyncio
import logging
from collections import Counter, defaultdict
from contextlib import suppress
from math import inf
from time import monotonic
from typing import NamedTuple

from hypersum.control.state.term import Term
from hypersum.errors import HypersumError, Refused, Unavailable
from hypersum.node.transport import as_error
from hypersum.plan import compaction as planning
from hypersum.plan.compaction import Compaction, compaction, is_in_table, renewed, room_in, runs
from hypersum.plan.day import Day
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Chain, Segment
from hypersum.plan.stored import Stripe
from hypersum.protocol.api import Member
from hypersum.protocol.messages import Boots, Compact
from hypersum.store.catalog import KEYS_A_CHANGE
from hypersum.store.index import DayIndex
from hypersum.store.waiting import wait_at_most

log = logging.getLogger(__name__)

TICK_S = 2.0
LOOKS_A_RUN = 8  # At most. A look passes over all of a file's appends.
CATCH_UP_S = 100.0  # A node goes at the pace that would clear its queue in this time,
LEAST_BYTES_PER_S = 4e6  # and at least this fast for each core.
ROUND_WAIT_S = 60.0
LIST_EVERY_S = 15.0  # A round that lists any goes through all the receipts since its first append.
RETRY_S = 15.0
FILLING_S = 10.0  # A published day has rounds only while it gets captures.


class _Job(NamedTuple):
    day: str
    run: list[int]
    segments: list[Segment]
    owed: int  # Bytes, with those of its file's later runs that are due too.

    @property
    def stripes(self) -> tuple[Stripe, ...]:
        return tuple(stripe for one in self.segments if one.stored for stripe in one.stored.stripes)


class _Look(NamedTuple):
    """What was found on going through a file's appends."""

    life: int  # Its day's tombstone.
    receipts: int
    due: list[int]  # The last index of its first run that was due, if any.
    ripe: list[int]  # Its first run that was in the table too.
    owed: int  # As in `_Job`.
    room: int  # The appends that may come before its last run is full.
    ended_s: float  # When the first falls due of the runs before that one.


def _holds(look: _Look, day: Day, ledger: Ledger, chain: Chain, now_s: float) -> bool:
    """Whether too little has changed for another look."""
    more = len(family := ledger.of_chain(chain)) - look.receipts
    if look.life != day.deleted or not family:
        return False
    if look.ripe:
        is_there = not more and look.ripe[0] >= day.expired and set(family).issuperset(look.ripe)
        return is_there and is_in_table(day, look.ripe)
    if not 0 <= more < max(look.room, planning.RUN_APPENDS // LOOKS_A_RUN):
        return False
    if look.due:
        return not is_in_table(day, look.due)
    return now_s < min(look.ended_s, ledger.receipts[family[-1]].segment.received_s + planning.IDLE_S)


class Compactor:
    def __init__(self, term: Term, index: DayIndex) -> None:
        self._term, self._state, self._index = term, term.state, index
        self._ready: dict[str, dict[Chain, Compaction]] = defaultdict(dict)  # By day and chain.
        self._boots: dict[str, Boots] = {}  # Of the holders of each upload that waits for a round.
        self._listed_s: dict[str, float] = {}
        self._busy: set[tuple[str, Chain]] = set()
        self._looks: dict[tuple[str, Chain], _Look] = {}  # By day and chain.
        self._skipped: set[str] = set()  # Uploads whose bytes don't join up with their neighbours'.
        self._storing, self._stored = set[str](), asyncio.Event()  # By node, each with one run at a time.

    def has_ready(self, day: str) -> bool:
        return bool(self._ready.get(day)) and monotonic() >= self._listed_s.get(day, -inf) + LIST_EVERY_S

    def ready(self, day: str, ledger: Ledger, cutoff: int) -> list[Compaction]:
        """Return those that a round may list, which adds to a snapshot with this cutoff."""
        found = []
        for chain, earlier in list(self._ready[day].items()) if self.has_ready(day) else ():
            one = renewed(ledger, self._index.day(day), earlier)
            if not one or not self._is_intact(one.receipt.segment.upload):
                del self._ready[day][chain]
            elif one.indexes[-1] < cutoff:
                found.append(one)
        return found[:KEYS_A_CHANGE]  # The round's commit deletes a key for each.

    def take(self, day: str, listed: list[Compaction]) -> None:
        """Call this in the same step as the commit, so that their blobs are spared up to it."""
        for one in listed:
            self._listed_s[day] = monotonic()
            self._ready[day].pop(one.receipt.segment.chain, None)
        if not all(self._is_intact(one.receipt.segment.upload) for one in listed):
            raise Unavailable("the round's compacted appends were given up, or a holder of theirs restarted")

    def _is_intact(self, upload: str) -> bool:
        """A holder that has restarted may lack its shard, and that restart's audit knew of no receipt."""
        if upload not in self._boots or self._state.watermark.is_aborted(upload):
            return False
        reports = self._state.reports
        return all(reports[node].boot == boot for node, boot in self._boots[upload] if node in reports)

    async def run(self) -> None:
        state, looked_s, queues = self._state, -inf, dict[str, list[_Job]]()
        async with asyncio.TaskGroup() as group:
            while True:
                await wait_at_most(self._stored, TICK_S)
                self._stored.clear()
                self._index.release(before_s=self._term.now_s() - state.settings.keep_snapshots_s)
                if state.halted or state.stands_back or self._term.is_crowded:
                    continue
                if monotonic() >= looked_s + TICK_S:
                    can_spread = state.layout.is_solid(
                        [m for m in state.layout.ring if m.id not in state.down]
                    )
                    queues, looked_s = self._queues(self._due() if can_spread else []), monotonic()
                for node, queue in queues.items():
                    if queue and node not in self._storing and (member := state.members.get(node)):
                        owed = sum(job.owed for job in queue)
                        bytes_per_s = max(LEAST_BYTES_PER_S * member.cores, owed / CATCH_UP_S)
                        job = queue.pop(0)
                        self._busy.add((job.day, job.segments[0].chain))
                        self._looks.pop((job.day, job.segments[0].chain), None)
                        self._storing.add(node)
                        group.create_task(self._compact(job, member, bytes_per_s))

    def _due(self) -> list[_Job]:
        due, now_s, looks = [], self._term.now_s(), self._looks
        self._looks = {}  # Those of files that have gone are forgotten.
        for name, day in self._index.unsettled_days.items():
            ledger = self._index.loaded(name)
            if not ledger or (day.publication and now_s - day.last_received_s > FILLING_S):
                continue
            with self._term.day_faults.kept_in(name, "compaction"):
                for chain in [chain for chain in ledger.chains if (name, chain) not in self._busy]:
                    if not ((look := looks.get((name, chain))) and _holds(look, day, ledger, chain, now_s)):
                        look = self._look(day, ledger, chain, now_s)
                    self._looks[name, chain] = look
                    if look.ripe:
                        segments = [ledger.receipts[at].segment for at in look.ripe]
                        due.append(_Job(name, look.ripe, segments, look.owed))
        return sorted(due, key=lambda job: job[:2])

    def _look(self, day: Day, ledger: Ledger, chain: Chain, now_s: float) -> _Look:
        found = list(runs(ledger, chain, day, self._skipped))
        due = [run for run, due_s in found if due_s <= now_s]
        ripe = [run for run in due if run[-1] < day.included and is_in_table(day, run)]
        owed = sum(stored.size for run in ripe for at in run if (stored := ledger.receipts[at].stored))
        if not found:
            ledger.chains.discard(chain)
        family = ledger.of_chain(chain)
        growing = found.pop()[0] if found and found[-1][0][-1] == family[-1] else []
        room = room_in(ledger, growing) if growing and not due else 0
        ended_s = min((due_s for _, due_s in found), default=inf)
        return _Look(
            day.deleted, len(family), due[0][-1:] if due else [], ripe[0] if ripe else [], owed, room, ended_s
        )

    def _queues(self, due: list[_Job]) -> dict[str, list[_Job]]:
        """Give each run to a node that has much of it on its own disk, and time to spare."""
        state, queues = self._state, defaultdict[str, list[_Job]](list)
        sound = {m.id for m in state.layout.ring if not state.is_asked_last(m.id)}
        able = (sound & state.reports.keys()) - state.full
        for job in due if able else ():
            places, held = Counter(stripe.holders for stripe in job.stripes), Counter[str]()
            for slots, count in places.items():
                for slot in slots:
                    held[state.layout.homes.get(slot, "")] += count

            def cost(node: str, held: Counter[str] = held, stripes: int = places.total()) -> float:
                waiting = len(queues[node]) + (node in self._storing)
                return (
                    (waiting + 1) * (2 - held[node] / stripes) ** 2 / (1.01 - state.reports[node].busy) ** 2
                )

            queues[min(sorted(able & held.keys() or able), key=cost)].append(job)
        return queues

    async def _compact(self, job: _Job, member: Member, bytes_per_s: float) -> None:
        name, run, chain = job.day, job.run, job.segments[0].chain
        try:
            try:
                segment = (found := await self._store(job, member, bytes_per_s)).receipt.segment
            finally:
                self._storing.remove(member.id)
                self._stored.set()
            with self._term.owner(segment.upload):
                self._term.leases.end(segment.upload)
                self._ready[name][chain] = found
                with suppress(TimeoutError):
                    async with asyncio.timeout(ROUND_WAIT_S):
                        while chain in self._ready[name]:
                            await asyncio.sleep(TICK_S / 4)
                self._ready[name].pop(chain, None)
                del self._boots[segment.upload]
        except Exception as error:
            log.warning("%d appends of %s are not compacted yet: %s", len(run), name, as_error(error))
            await asyncio.sleep(RETRY_S)
        finally:
            self._busy.discard((name, chain))

    def _is_apart(self, segment: Segment) -> bool:
        """Whether its copies are on as many machines as they should be. Shards always are."""
        layout, stripes = self._state.layout, segment.stored.stripes if segment.stored else ()
        return layout.were_solid((one.holders for one in stripes if len(one.sizes) == 1), layout)

    async def _store(self, job: _Job, member: Member, bytes_per_s: float) -> Compaction:
        name, run, segments, _ = job
        appends = tuple(one.stored for one in segments if one.stored)
        call = Compact(segments[-1].name, appends, segments[0].parent, bytes_per_s, segments[0].mirror)
        try:
            segment, boots = await self._term.follower.peers.call(member.endpoint, call)
            if not (found := compaction(await self._index.ledger(name), self._index.day(name), run, segment)):
                self._term.leases.end(segment.upload)
                raise Refused("joined, they are not the same packets")
            if not self._is_apart(segment):
                self._term.leases.end(segment.upload)
                raise Unavailable("the new copies share a machine, so they may be less safe than the appends")
        except HypersumError as error:
            if not isinstance(error, Unavailable):
                # A file's beginning may be another sender's copy of it, in any form.
                self._skipped.update(one.upload for one in (segments if segments[0].parent else segments[:1]))
            raise
        self._boots[segment.upload] = boots
        return found
