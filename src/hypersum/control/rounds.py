"""When the coordinator runs rounds, and what it does when their inputs are lost."""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from time import monotonic

from msgspec.structs import replace

from hypersum.control.speeds import CRAWLING, slower_than
from hypersum.control.state import State, shape_of
from hypersum.errors import Corrupt, NotFound, Unavailable
from hypersum.node.relay import ask_each
from hypersum.node.transport import as_error, first_answer
from hypersum.plan.bands import Band, Worker
from hypersum.plan.day import Day
from hypersum.plan.manifest import Part
from hypersum.plan.receipt import LeafEntry, Receipt
from hypersum.plan.schedule import InputLost
from hypersum.plan.snapshot import BandResult
from hypersum.protocol.messages import CountAgain, Lead
from hypersum.store.blobs import owner_of
from hypersum.work.round import Contents, Round, read_contents

log = logging.getLogger(__name__)

TICK_S = 0.5
# A background round waits for the files that come with the first, whose uploads it would slow.
GATHER_S, MAX_GATHER_S = 3.0, 30.0
# In a backlog it waits longer, for the time when half of the cores are idle and the slowest still send.
BACKLOG_S, BACKLOG_UPLOADS = 300.0, 16
REST_FACTOR = 5  # It also waits this many times as long as the last took, so rounds take a sixth of the time.
# A publication waits for one that has run this long, since adding the rest takes less than starting again.
KEEP_AFTER_S = 5.0
RETRY_S = 1.0
MAX_AWAITED_ROUNDS = 4
LEAD_TRIES = 4
RECOUNT_TRIES = 3
NAMED_CAPTURES = 20
CACHED_DAYS = 4


class CapturesMissing(Unavailable):
    def __init__(self, receipts: Sequence[Receipt]) -> None:
        names = [f"{r.tap}/{r.name} (receipt {r.id})" for r in receipts[:NAMED_CAPTURES]]
        more = f" and {len(receipts) - len(names)} more" if len(receipts) > len(names) else ""
        super().__init__(
            f"no copy can be reached of {', '.join(names)}{more}: "
            "bring their nodes back, or have the taps send them again"
        )


@dataclass
class Trouble:
    """What the next round of a day must work around."""

    reason: str = ""
    afresh: bool = False  # A tile is lost, so start from the leaves.
    damaged: bool = False  # An audit found the newest snapshot incomplete, so a round is owed.
    lost_leaves: set[str] = field(default_factory=set)
    salvage: int | None = None  # A cutoff that stops short of lost captures.
    retry_s: float = 0


@dataclass
class _Running:
    task: asyncio.Task[None]
    day: Day  # As it was at the start.
    awaited: bool
    rebuild: bool
    salvage: bool
    started_s: float

    @property
    def cutoff(self) -> int:
        return self.day.receipts


class Rounds:
    def __init__(self, state: State) -> None:
        self.troubles: dict[str, Trouble] = defaultdict(Trouble)
        self.wake = asyncio.Event()
        self.swapped = asyncio.Event()  # Set and cleared at once, whenever a pointer has been swapped.
        self._state = state
        self._running: dict[str, _Running] = {}
        self._gathering: dict[str, tuple[float, set[str]]] = {}  # Since when, and for which uploads.
        self._rest_until_s = 0.0
        self._turn = asyncio.Lock()
        self._contents: dict[str, tuple[Part, Contents]] = {}

    @property
    def closing(self) -> bool:
        return any(running.awaited for running in self._running.values())

    def is_running(self, day: str) -> bool:
        return day in self._running

    def forget(self, day: str) -> None:
        if running := self._running.pop(day, None):
            running.task.cancel()
        self.troubles.pop(day, None)
        self._contents.pop(day, None)

    def salvage(self, day: str, cutoff: int) -> None:
        """Have the day's next snapshot end at `cutoff`, though a publication waits for more."""
        if (trouble := self.troubles[day]).salvage != cutoff:
            if running := self._running.pop(day, None):
                running.task.cancel()
            trouble.salvage, trouble.damaged = cutoff, True

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            while True:
                self.wake.clear()
                if not self._state.halted:
                    for day in list(self._state.books.days.values()):
                        self._consider(day, group)
                # Python 3.11's `wait_for` loses a cancellation that comes together with the event.
                with suppress(TimeoutError):
                    async with asyncio.timeout(TICK_S):
                        await self.wake.wait()

    def _consider(self, day: Day, group: asyncio.TaskGroup) -> None:
        state, name, now_s = self._state, day.day, monotonic()
        trouble = self.troubles.get(name)
        if day.published == day.receipts and not day.awaited and not trouble:
            return
        if day.is_due(state.listed_taps, time.time(), state.settings.publish_after_s):
            state.books.put(day := day.request(time.time()))
        if (cutoff := trouble.salvage if trouble else None) is not None:
            day = replace(day, receipts=max(cutoff, day.included), requested=0, rebuild=0)
        rebuild = day.rebuild > day.last_version
        if running := self._running.get(name):
            if running.awaited or not day.awaited or running.cutoff >= day.requested:
                running.awaited |= day.awaited
                return
            if now_s - running.started_s > KEEP_AFTER_S:
                return
            self._running.pop(name).task.cancel()
        if trouble and now_s < trouble.retry_s:
            return
        if day.awaited:
            if sum(running.awaited for running in self._running.values()) >= MAX_AWAITED_ROUNDS:
                return
        elif day.included < day.receipts or (trouble and trouble.damaged):
            # Progress reports aren't worth the room that a full cluster keeps for publishing.
            if (
                not self._has_gathered(name)
                or self._running
                or now_s < self._rest_until_s
                or (state.crowded and not day.publication and cutoff is None)
            ):
                return
        else:
            return
        self._gathering.pop(name, None)
        task = group.create_task(self._attempt(name))
        self._running[name] = _Running(task, day, day.awaited, rebuild, cutoff is not None, now_s)

    def _has_gathered(self, day: str) -> bool:
        under_way = set(self._state.open_ids())
        since_s, awaited = self._gathering.setdefault(day, (monotonic(), under_way))
        if len(under_way) > max(BACKLOG_UPLOADS, sum(m.cores for m in self._state.layout.ring) / 2):
            return monotonic() - since_s >= BACKLOG_S
        return monotonic() - since_s >= (MAX_GATHER_S if awaited & under_way else GATHER_S)

    async def _attempt(self, name: str) -> None:
        running = self._running[name]
        try:
            with self._state.owner() as round_id:
                await self._round(name, round_id, running)
            self.troubles.pop(name, None)
        except Exception as error:
            trouble = self.troubles[name]
            trouble.reason, trouble.retry_s = str(as_error(error)), monotonic() + RETRY_S
            log.warning("a round of %s failed: %s", name, trouble.reason)
        finally:
            if self._running.get(name) is running:
                del self._running[name]
                self.wake.set()
        if not running.awaited:
            self._rest_until_s = monotonic() + REST_FACTOR * (monotonic() - running.started_s)

    async def _round(self, name: str, round_id: str, running: _Running) -> None:
        state = self._state
        receipts = (await state.books.ledger(name)).receipts[: running.cutoff]
        round_ = Round(
            state.storage, day=name, round_id=round_id, receipts=receipts, shape=shape_of(state.settings)
        )
        if running.awaited:
            round_.started_s -= max(0, time.time() - state.books.day(name).requested_s)
        trouble = self.troubles.get(name) or Trouble()
        # Trying each way in turn covers both a tile that is gone and nodes that come back.
        afresh, trouble.afresh = running.rebuild or trouble.afresh, False
        try:
            base = Contents() if afresh else await self._newest(name)
        except (Unavailable, NotFound, Corrupt):
            self.troubles[name].afresh = True
            raise
        new = receipts[base.cutoff :]
        leaves = await self._leaves(name, round_id, new, trouble, recount=running.rebuild)
        if running.rebuild:
            round_.note("counted")
        if not (up := {member.id for member in state.layout.ring} - state.down):
            raise Unavailable("no node is up to do the work")
        able = up - slower_than(CRAWLING, state.reports) or up
        workers = [Worker(member.id, member.cores * (member.id in able)) for member in state.layout.ring]
        try:
            merge = not running.awaited and not running.day.publication
            contents = await round_.add(base, leaves, workers, self._lead, merge=merge)
        except InputLost as error:
            if owners := [r for r in new if any(pack.blob == error.ref.blob for pack in r.packs)]:
                self.troubles[name].lost_leaves.add(error.ref.blob)
                raise CapturesMissing(owners) from error
            self.troubles[name].afresh = not afresh
            raise
        sent_since = {receipt.tap for receipt in (await state.books.ledger(name)).receipts[running.cutoff :]}
        day = state.books.day(name)
        # Once a day is published, every later snapshot is a new version.
        # A salvage may reach an earlier request's cutoff, but it lacks files that their taps signed off.
        satisfies = 0 < day.requested <= running.cutoff and not running.salvage
        publishes = running.awaited or day.publication or satisfies
        pointer, contents = await round_.write(
            contents,
            version=day.last_version + 1 if publishes else 0,
            unsigned_taps=day.unsigned(state.listed_taps, at_cutoff=running.day, sent_since=sent_since),
        )
        if state.halted:
            raise Unavailable(state.halted)
        if state.books.day(name).expired:
            refs = pointer.manifest.ref, *contents.refs()
            state.require_all_copies(ref for ref in refs if owner_of(ref.blob) == round_id)
        state.books.put(state.books.day(name).pointed_at(pointer))
        self._contents.pop(name, None)
        self._contents[name] = pointer.manifest, contents
        if len(self._contents) > CACHED_DAYS:
            del self._contents[next(iter(self._contents))]
        self.swapped.set()
        self.swapped.clear()
        tasks = [sum(level.tasks for level in band.levels) for band in round_.bands]
        fields = {"day": name, "version": pointer.version, "cutoff": pointer.cutoff, "bands": len(tasks)}
        fields |= {"tasks": sum(tasks), "attempts": sum(band.attempts for band in round_.bands)}
        log.info(
            "snapshot", extra={"fields": fields | {"leaves": len(leaves), "seconds": round_.note("ended")}}
        )

    async def _newest(self, name: str) -> Contents:
        if not (newest := self._state.books.day(name).newest):
            return Contents()
        root, contents = self._contents.get(name, (None, None))
        if contents is not None and root == newest.manifest:
            return contents
        return await read_contents(self._state.storage, newest.manifest)

    async def _leaves(
        self, name: str, round_id: str, receipts: Sequence[Receipt], trouble: Trouble, *, recount: bool
    ) -> list[LeafEntry]:
        """Return the receipts' leaves, counting again the captures whose leaves can't be had."""
        state, leaves, lost = self._state, list[LeafEntry](), list[Receipt]()
        suspect, trouble.lost_leaves = trouble.lost_leaves, set()
        for receipt in receipts:
            if not receipt.census.hours:
                continue
            gone = any(
                pack.blob in suspect
                or (
                    state.down.issuperset(pack.holders)
                    and all(m.id in state.down for m in state.layout.candidates(pack, ()))
                )
                for pack in receipt.packs
            )
            if recount or gone or not receipt.stored:
                lost.append(receipt)
            else:
                leaves += receipt.leaves
        recounted = {pack.blob for receipt in lost for pack in receipt.packs}
        for turn in range(RECOUNT_TRIES):
            shares, unplaced = defaultdict[str, list[Receipt]](list), list[Receipt]()
            for receipt in lost:
                homes = (
                    [node for _, node in state.layout.capture_homes(receipt.stored)] if receipt.stored else []
                )
                live = [node for node in homes if node not in state.down]
                (shares[live[turn % len(live)]] if live else unplaced).append(receipt)
            calls = {
                node: CountAgain(name, round_id, tuple(replace(receipt, leaves=()) for receipt in share))
                for node, share in shares.items()
            }
            replies, lost = await ask_each(state.follower, calls), unplaced
            for node, share in shares.items():
                for receipt, counted in zip(share, replies.get(node) or [None] * len(share), strict=True):
                    if counted is None:
                        lost.append(receipt)
                    else:
                        leaves += counted
        # Leaves stay suspect only while their capture can stand in, since they may come back first.
        trouble.lost_leaves |= (suspect & recounted) - {
            pack.blob for receipt in lost for pack in receipt.packs
        }
        if lost:
            raise CapturesMissing(lost)
        return leaves

    async def _lead(self, band: Band) -> BandResult:
        state = self._state
        # One band to a turn of the loop: encoding a full day's all at once would hold up the commits
        # for so long that another coordinator would take over.
        async with self._turn:
            await asyncio.sleep(0)
        leads = (
            state.members[worker.id].address
            for worker in sorted(band.team[:LEAD_TRIES], key=lambda worker: worker.id in state.quiet)
            if worker.id not in state.down
        )
        # A lead that is alive gives slow tasks second attempts itself, so only its silence replaces it.
        attempts = (partial(state.follower.peers.call, address, Lead(band)) for address in leads)
        return await first_answer(attempts, patience_s=None)
