"""When the coordinator runs rounds, and what it does when their inputs are lost."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import partial
from math import inf
from time import monotonic

from msgspec.structs import replace

from hypersum.capture.census import COUNTING_RULE
from hypersum.control import events
from hypersum.control.compactor import Compactor
from hypersum.control.round_order import STEP_TILES, Need, choose, step_of
from hypersum.control.speeds import STALLING, slower_than
from hypersum.control.state import shape_of
from hypersum.control.term import Term
from hypersum.errors import Corrupt, InvariantError, NotFound, Unavailable
from hypersum.node.own_sums import OwnSums
from hypersum.node.transport import as_error, first_answer
from hypersum.periods import WHOLE_DAY
from hypersum.plan import records
from hypersum.plan.bands import Band, Worker
from hypersum.plan.compaction import Compaction
from hypersum.plan.day import Day
from hypersum.plan.manifest import Part
from hypersum.plan.receipt import Piece, Receipt, Ref
from hypersum.plan.schedule import InputLost
from hypersum.plan.snapshot import BandResult
from hypersum.protocol.messages import Lead
from hypersum.protocol.placement import COPIES
from hypersum.store.blobs import owner_of
from hypersum.store.index import DayIndex
from hypersum.store.waiting import wait_at_most
from hypersum.work.gathering import CapturesMissing, Gathered, gather
from hypersum.work.pieces import Pieces
from hypersum.work.round import Contents, Round, read_contents

log = logging.getLogger(__name__)

TICK_S = 0.25
GATHER_S = 2.0  # From a day's first new file, or from the start of its last round, to a background round.
# A publication waits for one that has run this long, since adding the rest takes less than starting again.
KEEP_AFTER_S = 2.0
# While taps are signing off, a background round would most likely be cancelled. So unless there is much more
# than a close to add, it waits for such a gap between them, but for no longer than twice that.
SIGNING_S = 3.0
CLOSING_S = 60.0  # No tile is merged for this long after a sign-off.
AWAITED_STEPS = 4  # In one round, when someone waits, since each writes much of the day again.
# While the nodes are saturated, background rounds rest until a step is waiting, for up to so long. A few
# large rounds cost less than many small ones (journal/backlog.md).
MAX_REST_S = 120.0
RETRY_S = 1.0
QUICK_TILES = 3  # With more tiles' worth of cells for each core to read, appends get quick rounds.
SETTLE_S = 10.0  # Once a day has had no receipt for this long, its bare pages get their summaries.
TRIES_AT_ONCE = 4  # After a leaf is lost or a lead fails. Each keeps what the ones before it finished.
LEAD_TRIES = 4
LOST_HOLDERS = 4  # With leaves lost on more nodes than this, all are made again.
CACHED_DAYS = 4


@dataclass
class Failure:
    """What the next round of a day must work around."""

    reason: str = ""
    alarm: bool = False  # A count didn't add up. The same round would fail again, so an operator must ask.
    missing: bool = False  # A capture that it needs can't be read.
    afresh: bool = False  # A tile is lost, so start from the leaves.
    damaged: bool = False  # An audit found the newest snapshot incomplete, so a round is owed.
    salvage: frozenset[str] | None = None  # Leave out these captures, if they can't be read.
    lost_leaves: set[tuple[str, ...]] = field(default_factory=set)  # By holder.
    retry_s: float = 0


@dataclass
class _Running:
    task: asyncio.Task[None]
    day: Day  # As it was at the start.
    need: Need
    awaited: bool
    salvage: bool
    started_s: float
    compactions: list[Compaction] = field(default_factory=list)
    is_quick: bool = False  # It can't be published, and has little to lose.
    is_step: bool = False  # It stops short of the day's receipts.


def _may_merge(running: _Running, new: Gathered, tile_cells: int) -> bool:
    """Not in a close, which the first sign-off announces, nor for a small late file."""
    if running.day.awaited and running.is_step:
        return False
    if running.day.publication:
        return not running.awaited and sum(leaf.cells for leaf in new.leaves) >= tile_cells
    return not running.awaited and not running.day.signed_off


def _is_quick(running: _Running, base: Contents, new: Gathered, most_cells: int) -> bool:
    """Reading every tile for its summary would make open files' packets wait longer as the day grows."""
    waited_for = running.awaited or running.day.awaited or running.day.publication or running.salvage
    if waited_for or running.is_step or not any(receipt.segment.parent for receipt in new.receipts):
        return False
    periods = {WHOLE_DAY, *(leaf.epoch_hour % 24 for leaf in new.leaves)} & base.pages.keys()
    return sum(tile.cells for period in periods for tile in base.pages[period].tiles) > most_cells


class Rounds:
    def __init__(self, term: Term, index: DayIndex, pieces: Pieces) -> None:
        self.wake = asyncio.Event()
        self.swapped = asyncio.Event()  # Set and cleared at once, whenever a pointer has been swapped.
        self._term, self._state, self._index, self._pieces = term, term.state, index, pieces
        self.compactor = Compactor(term, index)
        self.is_lost: Callable[[str, Receipt], bool] = lambda *_: False  # Of a day, by the audits.
        self._failures: dict[str, Failure] = defaultdict(Failure)
        self._running: dict[str, _Running] = {}
        self._asked: set[str] = set()
        self._due_s: dict[str, float] = {}  # When each day's next background round may start.
        self._signed_s: dict[str, float] = {}  # Of each day's latest sign-off, while that counts.
        self._turn = asyncio.Lock()
        self._contents: dict[str, tuple[Part, Contents]] = {}

    @property
    def closing(self) -> bool:
        return any((one.awaited or one.is_step) and one.need.asked for one in self._running.values())

    def is_running(self, day: str) -> bool:
        return day in self._running

    def failure(self, day: str) -> Failure:
        return self._failures.get(day) or Failure()

    def ask(self, day: Day) -> None:
        """Record an operator's request, which also has a round tried again after an alarm."""
        self._index.put(day)
        self._asked.add(day.day)
        if self.failure(day.day).alarm:
            del self._failures[day.day]
        self.wake.set()

    def on_sign_off(self, day: str) -> None:
        recent = {name: at_s for name, at_s in self._signed_s.items() if at_s > monotonic() - CLOSING_S}
        self._signed_s = recent | {day: monotonic()}
        self.wake.set()

    def forget(self, day: str) -> None:
        if running := self._running.pop(day, None):
            running.task.cancel()
        self._failures.pop(day, None)
        self._contents.pop(day, None)

    def on_damage(self, day: str) -> None:
        """The newest snapshot has lost a blob. Make it again, if all its captures are kept."""
        if not self._index.day(day).expired:
            self._failures[day].damaged = self._failures[day].afresh = True

    def salvage(self, day: str, lost: frozenset[str]) -> None:
        """Have the day's next snapshot leave out the lost captures, though a publication waits for them."""
        if (failure := self._failures[day]).salvage != lost:
            if running := self._running.pop(day, None):
                running.task.cancel()
            failure.salvage, failure.retry_s = lost, 0

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            while True:
                self.wake.clear()
                days = [] if self._state.halted else [*self._index.days.values()]
                ready = {need.day: need for day in days if (need := self._consider(day))}
                for name in choose(ready.values(), [running.need for running in self._running.values()]):
                    day, salvage = self._index.day(name), self.failure(name).salvage is not None
                    task, awaited = group.create_task(self._attempt(name)), day.awaited and not salvage
                    self._running[name] = _Running(task, day, ready[name], awaited, salvage, monotonic())
                await wait_at_most(self.wake, TICK_S)

    def _consider(self, day: Day) -> Need | None:
        """Return how urgent a day's round is, if one may start now."""
        state, name = self._state, day.day
        if day.has_old_rule(COUNTING_RULE):
            self._index.put(
                day := replace(day.request_rebuild(self._term.now_s()), recounted_for=COUNTING_RULE)
            )
        if day.published == day.receipts and not day.awaited and name not in self._failures:
            self._asked.discard(name)
            return None
        failure, now_s = self.failure(name), monotonic()
        agreed_s = self._term.now_s() if state.clock.agreed else -inf
        if day.is_due(state.listed_taps, agreed_s, state.settings.publish_after_s):
            self._index.put(day := day.request(self._term.now_s()))
        if running := self._running.get(name):
            if running.salvage or running.awaited or running.is_step or not day.awaited:
                return None
            running.awaited = running.day.receipts >= day.requested and not running.is_quick
            if running.awaited or (now_s - running.started_s > KEEP_AFTER_S and not running.is_quick):
                return None
            self._running.pop(name).task.cancel()
        if now_s < failure.retry_s:
            return None
        behind = day.packets - (day.newest.packets if day.newest else 0)
        if not day.awaited and failure.salvage is None:
            cached, idle_s = self._contents.get(name), self._term.now_s() - day.last_received_s
            unsettled = cached and cached[1].is_bare and idle_s > SETTLE_S
            if not (day.is_behind or failure.damaged or unsettled or self.compactor.has_ready(name)):
                return None
            # Progress reports aren't worth the room that a full cluster keeps for publishing.
            if now_s < self._due_s.setdefault(name, now_s + GATHER_S) or (
                state.crowded and not day.publication
            ):
                return None
            if now_s < min(self._signed_s.get(name, -inf), self._due_s[name] + SIGNING_S) + SIGNING_S:
                cores = sum(member.cores for member in state.layout.ring)
                if behind < 2 * state.settings.tile_cells * cores:
                    return None
            if not failure.damaged and now_s < self._due_s[name] + MAX_REST_S and self._rests(behind):
                return None
        asked = day.awaited and (name in self._asked or bool(day.signed_off))
        return Need(asked, behind, name)

    def _rests(self, behind: int) -> bool:
        """Whether a day that lacks so many packets is in a backlog that needs every core."""
        tiles = (
            behind / self._state.settings.tile_cells / max(1, sum(m.cores for m in self._state.layout.ring))
        )
        # A day of live taps lacks less. With more than a step waiting, a close would pay for the rest.
        return 1 / 2 <= tiles < STEP_TILES and self._term.saturation.has_lasted(0, monotonic())

    async def _attempt(self, name: str) -> None:
        running = self._running[name]
        self._due_s.pop(name, None)
        try:
            with ExitStack() as owners:
                await self._round(name, running, lambda: owners.enter_context(self._term.owner()))
            self._failures.pop(name, None)
        except Exception as error:
            failure = self._failures[name]
            failure.alarm, failure.missing = (
                isinstance(error, InvariantError),
                isinstance(error, CapturesMissing),
            )
            failure.reason, failure.retry_s = (
                str(as_error(error)),
                inf if failure.alarm else monotonic() + RETRY_S,
            )
            log.log(
                logging.CRITICAL if failure.alarm else logging.WARNING,
                "a round of %s failed: %s",
                name,
                failure.reason,
            )
        finally:
            if self._running.get(name) is running:
                del self._running[name]
                self.wake.set()

    async def _add(self, running: _Running, new_id: Callable[[], str]) -> tuple[Round, Gathered, Contents]:
        """Add the day's new receipts to its newest snapshot."""
        state, day, failure = self._state, running.day, self.failure(running.day.day)
        started_s = asyncio.get_running_loop().time()
        started_s -= max(0, self._term.now_s() - day.requested_s) if running.awaited else 0
        ledger, rebuild = await self._index.ledger(day.day), day.rebuild > day.last_version
        # Trying each way in turn covers both a tile that is gone and nodes that come back.
        afresh, failure.afresh = rebuild or failure.afresh, False
        try:
            base = Contents() if afresh else await self._base(day)
        except (Unavailable, NotFound, Corrupt):
            self._failures[day.day].afresh = True
            raise
        shape, cores = shape_of(state.settings), sum(member.cores for member in state.layout.ring)
        # What stands in for a missing capture may come much later.
        if not (afresh or running.salvage or base.left_out or failure.missing):
            cutoff = base.cutoff + step_of(
                ledger.receipts[base.cutoff : day.receipts],
                cores * (AWAITED_STEPS if day.awaited else 1),
                shape.tile_cells,
            )
            if cutoff < day.receipts:
                day, running.is_step, running.awaited = replace(day, receipts=cutoff), True, False
        lost, recounted = failure.lost_leaves, dict[tuple[str, int, int], Piece]()

        def distrusts(leaf: Ref) -> bool:
            # In a close, a piece is sooner counted again than its quiet node is given up on.
            missed = state.quiet if running.awaited else ()
            holders = map(state.layout.member, leaf.holders)
            absent = all(not m or m.id in state.down or m.id in missed for m in holders)
            return rebuild or absent or leaf.holders in lost or len(lost) > LOST_HOLDERS

        sums = OwnSums(self._term.follower, day.day, shape)
        round_: Round | None = None
        while True:
            round_ = Round(self._term.storage, day=day.day, round_id=new_id(), shape=shape, after=round_)
            round_.started_s = started_s
            new = await gather(
                self._pieces,
                day,
                ledger,
                start=base.cutoff,
                owed=[number - 1 for number in base.left_out],
                prefix=round_.prefix,
                distrusts=distrusts,
                is_lost=partial(self.is_lost, day.day),
                may_leave_out=failure.salvage if running.salvage else None,
                recounted=recounted,
            )
            round_.note("counted")
            if len(fewer := await sums.fewer(new.leaves, round_.id)) < len(new.leaves):
                new = Gathered(new.receipts, fewer, new.left_out)
                round_.note("summed")
            earlier, homes = ledger.receipts[: base.cutoff], state.layout.homes
            closing = monotonic() < self._signed_s.get(day.day, -inf) + CLOSING_S
            merge = not closing and _may_merge(running, new, shape.tile_cells)
            running.is_quick = _is_quick(running, base, new, QUICK_TILES * shape.tile_cells * cores)
            if not (running.awaited or day.awaited or running.salvage or base.left_out):
                running.compactions = self.compactor.ready(day.day, ledger, base.cutoff)
            try:
                added = round_.add(
                    base,
                    earlier,
                    new,
                    self._workers(),
                    self._lead,
                    homes=homes,
                    merge=merge,
                    quick=running.is_quick,
                    compactions=running.compactions,
                )
                return round_, new, await added
            except Unavailable as error:
                if isinstance(error, InputLost):
                    if not any(leaf.ref.blob == error.ref.blob for leaf in new.leaves):
                        self._failures[day.day].afresh = not afresh
                        raise
                    lost.add(holders := error.ref.holders)
                    self._failures[day.day].lost_leaves = lost
                    recounted = {
                        key: piece
                        for key, piece in recounted.items()
                        if all(leaf.ref.holders != holders for leaf in piece.leaves)
                    }
                if len(round_.resumes) + 1 == TRIES_AT_ONCE:
                    raise
                log.warning("a round of %s goes on after a failure: %s", day.day, error)

    async def _round(self, name: str, running: _Running, new_id: Callable[[], str]) -> None:
        state, index = self._state, self._index
        round_, new, contents = await self._add(running, new_id)
        ledger = await index.ledger(name)
        sent_since = {receipt.tap for receipt in ledger.receipts[contents.cutoff :]}
        day = index.day(name)
        # Once a day is published, every later snapshot is a new version.
        satisfies = 0 < day.requested <= contents.cutoff and not contents.left_out
        publishes = (running.awaited or day.publication or satisfies) and not contents.is_bare
        taps = {*state.listed_taps, *day.signed_off}
        at_cutoff = replace(running.day, signed_off=()) if running.is_step else running.day
        unsigned = day.unsigned(sorted(taps), at_cutoff=at_cutoff, sent_since=sent_since)
        pointer, contents = await round_.write(
            contents,
            version=day.last_version + 1 if publishes else 0,
            unsigned_taps=[tap for tap in unsigned if tap in state.listed_taps],
            signed_off=sorted(taps.difference(unsigned)),
            now_s=self._term.now_s(),
        )
        await index.ledger(name)
        if state.halted:
            raise Unavailable(state.halted)
        # Then this snapshot is the only place of something.
        if index.day(name).archived or running.compactions or index.archives(name, pointer, round_.listed):
            refs = (ref for ref in (pointer.manifest.ref, *contents.refs()) if len(ref.holders) < COPIES)
            state.require_all_copies(
                ref for ref in refs if owner_of(ref.blob) in (round_.id, *round_.resumes)
            )
        self.compactor.take(name, running.compactions)
        index.point(name, pointer, round_.listed, running.compactions)
        self._contents.pop(name, None)
        self._contents[name] = pointer.manifest, contents
        if len(self._contents) > CACHED_DAYS:
            del self._contents[min(self._contents, key=lambda other: index.day(other).packets)]
        if WHOLE_DAY in contents.pages and len(starts := contents.pages[WHOLE_DAY].bands) > 1:
            self._term.handle(events.BandsCut(name, starts))
        if index.day(name).is_behind:
            self._due_s[name] = running.started_s + GATHER_S * (not running.is_step)
        self.swapped.set()
        self.swapped.clear()
        tasks = [sum(level.tasks for level in band.levels) for band in round_.bands]
        fields = {"day": name, "version": pointer.version, "cutoff": pointer.cutoff, "bands": len(tasks)}
        fields |= {"tasks": sum(tasks), "attempts": sum(band.attempts for band in round_.bands)}
        log.info(
            "snapshot",
            extra={"fields": fields | {"leaves": len(new.leaves), "seconds": round_.note("ended")}},
        )

    def _workers(self) -> list[Worker]:
        state = self._state
        if not (up := {member.id for member in state.layout.ring} - state.down):
            raise Unavailable("no node is up to do the work")
        able = up - slower_than(STALLING, state.reports) or up
        return [Worker(member.id, member.cores * (member.id in able)) for member in state.layout.ring]

    async def _base(self, day: Day) -> Contents:
        if not day.newest:
            return Contents()
        root, contents = self._contents.get(day.day, (None, None))
        if contents is not None and root == day.newest.manifest:
            return contents
        return await read_contents(self._term.storage, day.newest.manifest)

    async def _lead(self, band: Band) -> BandResult:
        state = self._state
        # One band to a turn of the loop: encoding a full day's all at once would hold up the commits
        # for so long that another coordinator would take over.
        async with self._turn:
            await asyncio.sleep(0)
        leads = (
            state.members[worker.id].endpoint
            for worker in sorted(band.team[:LEAD_TRIES], key=lambda worker: worker.id in state.quiet)
            if worker.id not in state.down
        )
        # A lead that is alive gives slow tasks second attempts itself, so only its silence replaces it.
        call = Lead(records.pack(band))
        attempts = (partial(self._term.follower.peers.call, endpoint, call) for endpoint in leads)
        return records.unpack(await first_answer(attempts, patience_s=None), BandResult)
