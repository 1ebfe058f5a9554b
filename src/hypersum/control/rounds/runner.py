"""One round on the coordinator, from its receipts to the commit, and what it does when inputs are lost."""

import asyncio
import logging
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from math import inf
from time import monotonic
from typing import Any

from msgspec.structs import replace

from hypersum.control.audit.copy_check import are_in_place, require_roots, require_whole
from hypersum.control.rounds.backlog import Backlog
from hypersum.control.rounds.compactor import Compactor
from hypersum.control.rounds.head_start import HeadStart
from hypersum.control.rounds.leading import Leading
from hypersum.control.rounds.leaf_trust import LeafTrust
from hypersum.control.rounds.priority import Need, step_of
from hypersum.control.rounds.rebuild_steps import Drafts, Steps
from hypersum.control.rounds.showings import Showings
from hypersum.control.rounds.sifter import sift_day
from hypersum.control.rounds.stand_ins import StandIns
from hypersum.control.state import events
from hypersum.control.state.machine import shape_of
from hypersum.control.state.term import Term
from hypersum.errors import Corrupt, DiskFull, InvariantError, NotFound, Unavailable
from hypersum.node.own_sums import OwnSums
from hypersum.node.showing import Unreadable
from hypersum.node.small_rounds import SmallRound
from hypersum.periods import WHOLE_DAY
from hypersum.plan import stopped_taps, table
from hypersum.plan.bands import Band, Worker
from hypersum.plan.compaction import Compaction
from hypersum.plan.day import Day, Snapshot
from hypersum.plan.first_close import FirstClose, slowest
from hypersum.plan.manifest import Opening, Part, Table
from hypersum.plan.receipt import Receipt
from hypersum.plan.schedule import InputLost
from hypersum.plan.snapshot import BandResult
from hypersum.plan.stored import Piece, Ref
from hypersum.protocol.messages import FindStandIns
from hypersum.store.blob_names import owner_of
from hypersum.store.index import DayIndex
from hypersum.store.waiting import wait_at_most
from hypersum.work.gathering import Gathered, gather
from hypersum.work.pages import read_manifest
from hypersum.work.pieces import Pieces
from hypersum.work.retracting import as_listed, ledger_to_add
from hypersum.work.round import Contents, Round, read_contents
from hypersum.work.site import all_of

log = logging.getLogger(__name__)

TRIES_AT_ONCE = 4  # After a band fails. Each keeps the pieces that were counted again.
CACHED_DAYS = 4
OPENINGS_KEPT = 8  # Of the last rounds.
SHOWN_S = 2.0  # Copies that were shown beside a round needn't be shown again, if it ends this soon.
OLD_SENDERS_S = 2.0
EARLY_S = 2.0  # From the start of an early round, which then stops waiting for a request.


@dataclass
class Failure:
    """What the next round of a day must work around."""

    reason: str = ""
    alarm: bool = False  # A count didn't add up. The same round would fail again, so an operator must ask.
    is_unforeseen: bool = False  # It raised what no part of the program expects.
    missing: frozenset[str] = frozenset()  # The keys of receipts whose captures it needs, and couldn't read.
    absent: frozenset[str] = frozenset()  # The nodes that were down at its start or its end.
    full: bool = False  # A disk had no room for it.
    afresh: bool = False  # A tile is lost, so start from the leaves.
    damaged: bool = False  # An audit found the newest snapshot incomplete, so a round is owed.
    salvage: frozenset[str] | None = None  # Leave out the receipts with these keys, if they can't be read.
    salvage_tries: int = 0  # Since somebody last asked for that.
    leaves: LeafTrust = field(default_factory=LeafTrust)
    tries: int = 0  # In a row, since somebody last asked.
    retry_s: float = 0


@dataclass
class Running:
    task: asyncio.Task[None]
    day: Day  # As it was at the start.
    need: Need
    awaited: bool
    salvage: bool
    started_s: float
    is_closing: bool  # A tap has lately signed the day off.
    is_early: bool = False  # It has begun with a close's last receipt, and expects to be asked for.
    asked: asyncio.Event = field(default_factory=asyncio.Event)
    is_led: asyncio.Event = field(default_factory=asyncio.Event)  # As in `Round`.
    showings: Showings = field(default_factory=Showings)
    compactions: list[Compaction] = field(default_factory=list)
    gives_way: bool = False  # Its merges may take far longer than a publication would to add its cells again.
    is_step: bool = False  # It stops short of the day's receipts.
    leaves: int = 0  # How many it adds, once that is known.
    table: Table | None = None  # Only a sifting makes one.

    @property
    def rebuilds(self) -> bool:
        return self.day.rebuild > self.day.last_version

    @property
    def sifts(self) -> bool:
        """Whether it retracts from the table, since the captures have gone."""
        return bool(self.day.retracting and self.day.publication and not self.day.keeps_all)

    @property
    def draft(self) -> Snapshot | None:
        """What a rebuild goes on from."""
        return self.day.draft if self.rebuilds and not self.salvage else None


def _may_merge(running: Running, new: Gathered, tile_cells: int) -> bool:
    """Not in a close, which a sign-off announces, nor for a small late file."""
    if running.is_closing or (running.day.awaited and running.is_step):
        return False
    if running.day.publication:
        return not running.awaited and sum(leaf.cells for leaf in new.leaves) >= tile_cells
    return not running.awaited and not running.day.signed_off


class Runner:
    def __init__(
        self, term: Term, index: DayIndex, pieces: Pieces, failures: defaultdict[str, Failure]
    ) -> None:
        self._term, self._state, self._index, self._pieces = term, term.state, index, pieces
        self._failures, self.backlog = failures, Backlog(term)
        self.compactor, self.drafts = Compactor(term, index), Drafts(term.storage, index)
        self.head_start = HeadStart(term, pieces)
        self.is_lost: Callable[[str, Receipt], bool] = lambda *_: False  # Of a day, by the audits.
        self.is_matrix_lost: Callable[[str], bool] = lambda _: False  # By audits since a node came or went.
        self._leading, self._steps = Leading(term), Steps(index)
        self._contents: dict[str, tuple[Part, Contents]] = {}
        self.openings = deque[Opening](maxlen=OPENINGS_KEPT)  # Their readers then wait for no holder.
        self._stand_ins: dict[str, StandIns] = {}  # By round.

    async def find_stand_ins(self, call: FindStandIns) -> list[Ref | None]:
        own = self._stand_ins.get(call.round_id)
        return await own.find(call.leaves) if own else [None] * len(call.leaves)

    @contextmanager
    def standing_in(self, round_id: str, stand_ins: StandIns) -> Iterator[None]:
        """Answer a round's leads with these meanwhile."""
        self._stand_ins[round_id] = stand_ins
        try:
            yield
        finally:
            self._stand_ins.pop(round_id).close()

    def forget(self, day: str) -> None:
        self._contents.pop(day, None)

    async def require_copies(self, day: Day, copies: int = 1) -> None:
        """Raise unless the nodes have so many of each blob of the day's newest snapshot."""
        if day.newest:
            await require_whole(self._term, day.day, await self._base(day), copies, day.newest.manifest)

    async def _has_lost_table(self, day: Day, receipts: Sequence[Receipt]) -> bool:
        """Whether its table lacks a blob or no longer fits these receipts, and can be made again."""
        try:
            if day.table_afresh and day.newest:
                await require_roots(self._term, day.day, day.newest.roots[1:])
                if (own := day.next_table).root:
                    manifest = await read_manifest(self._term.storage, own.root)
                    table.check(day.day, manifest, receipts[own.after : own.cutoff])
        except (Unavailable, NotFound, Corrupt, InvariantError):
            return True
        return False

    async def _keep_old_unsigned_taps(self, name: str, *, afresh: bool) -> None:
        """Before release 0.7.0, only a day's manifest named the taps that it was published without."""
        if (day := self._index.day(name)).publication and not (day.first_close or day.taken_from):
            with suppress(*[Unavailable, NotFound, Corrupt] * afresh), self._or_afresh(name, afresh=False):
                taps = (await read_manifest(self._term.storage, day.publication.manifest)).unsigned_taps
                day = self._index.day(name)
                self._index.put(replace(day, own_taps=tuple(sorted({*day.own_taps, *taps}))))

    async def _keep_old_silent_taps(self, name: str, *, afresh: bool) -> None:
        """Before release 0.11.0, only a day's manifest named the stopped taps."""
        own = self._index.day(name).publication
        if own and own.manifest != self._contents.get(name, (None,))[0] and not self.is_matrix_lost(name):
            with suppress(*[Unavailable, NotFound, Corrupt] * afresh), self._or_afresh(name, afresh=False):
                taps = (await read_manifest(self._term.storage, own.manifest)).silent_taps
                self._index.put(stopped_taps.missing(self._index.day(name), taps))

    async def _learn_old_senders(self, name: str) -> None:
        """An earlier release may have left a day's taps only in its manifest. No close waits long for it."""
        day = self._index.day(name)
        if (own := day.publication) and not day.unlisted_senders and day.equals_from is None:
            with suppress(Unavailable, NotFound, Corrupt, TimeoutError):
                async with asyncio.timeout(OLD_SENDERS_S):
                    manifest = await read_manifest(self._term.storage, own.manifest)
                unlisted = manifest.taps.keys() - self._state.listed_taps - {*manifest.unsigned_taps}
                if (day := self._index.day(name)).publication == own and unlisted:
                    self._index.put(replace(day, unlisted_senders=tuple(sorted(unlisted))))

    @contextmanager
    def _or_afresh(self, day: str, *, afresh: bool) -> Iterator[None]:
        """If a snapshot can't be read, have the next try take the other way."""
        try:
            yield
        except (Unavailable, NotFound, Corrupt):
            self._failures[day].afresh = not afresh
            raise

    def _fresh_since_s(self) -> float:
        return max(monotonic() - SHOWN_S, self._term.disturbed_s)

    async def rehearse(self, name: str) -> None:
        """Show a day's copies as its close begins. That proves nothing later, but opens the connections."""
        if len(self._state.layout.ring) > self._state.settings.fan_in and not self._state.halted:
            with suppress(Exception):  # Its round meets the same, and reports it.
                async with asyncio.timeout(2 * SHOWN_S):
                    await self.require_copies(self._index.day(name))

    async def _show(self, running: Running) -> None:
        day = running.day
        may_publish = running.awaited or running.is_early or day.publication
        is_afresh = running.rebuilds or day.retracting
        if may_publish and day.newest and not is_afresh and day.day not in self._failures:
            await running.showings.run(partial(self.require_copies, day), running.is_led, SHOWN_S)

    async def run(self, running: Running, new_id: Callable[[], str]) -> None:
        """Return once the day has a new snapshot or draft, or one that seemed damaged is found whole."""
        showing = asyncio.ensure_future(self._show(running))
        try:
            await self._run(running, new_id)
        finally:
            showing.cancel()

    async def _run(self, running: Running, new_id: Callable[[], str]) -> None:
        state, index, name = self._state, self._index, running.day.day
        failure = self._failures.get(name) or Failure()
        if failure.damaged and not (failure.afresh or running.day.is_behind or running.day.awaited):
            with self._or_afresh(name, afresh=False):
                return await self.require_copies(running.day)
        afresh, layout = failure.afresh or running.rebuilds or running.day.retracting, state.layout
        round_, new, contents = await self._add(running, new_id)
        if running.is_early and not running.is_step:
            await wait_at_most(running.asked, running.started_s + EARLY_S - monotonic())
        if running.rebuilds and running.is_step:
            draft, _ = await round_.write(contents, version=0, now_s=self._term.now_s())
            if state.halted:
                raise Unavailable(state.halted)
            log.info("draft", extra={"fields": {"day": name, "cutoff": draft.cutoff}})
            return self.drafts.keep(name, draft)
        await self._keep_old_unsigned_taps(name, afresh=failure.afresh)
        await self._keep_old_silent_taps(name, afresh=failure.afresh)
        if running.awaited or running.is_early:
            await self._learn_old_senders(stopped_taps.day_before(name))
        ledger = await index.ledger(name)
        sent_since = {receipt.tap for receipt in ledger.receipts[contents.cutoff :]}
        day = index.day(name)
        # Once a day is published, every later snapshot is a new version.
        satisfies = 0 < day.requested <= contents.cutoff and not contents.left_out
        publishes = running.awaited or day.publication or satisfies
        expected = day.expected_taps(state.listed_taps)
        taps = expected.union(day.signed_off)
        at_cutoff = replace(running.day, signed_off=()) if running.is_step else running.day
        unsigned = day.unsigned(sorted(taps), at_cutoff=at_cutoff, sent_since=sent_since)

        async def show() -> None:
            has_fresh = partial(running.showings.has_one, self._fresh_since_s)
            if failure.damaged or running.salvage or (publishes and not await has_fresh()):
                with self._or_afresh(name, afresh=afresh):
                    await require_whole(self._term, name, contents)

        writing = round_.write(
            contents,
            version=day.last_version + 1 if publishes else 0,
            unsigned_taps=[tap for tap in unsigned if tap in expected],
            signed_off=sorted(taps.difference(unsigned)),
            declared={tap: n for tap, n in sorted(state.writers.items()) if n > 1 and tap in contents.taps},
            silent_taps=self._silent_taps(name, contents),
            retracted=as_listed(index, day, ledger, contents.cutoff),
            now_s=self._term.now_s(),
        )
        both: list[Awaitable[Any]] = [writing, show()]
        (pointer, written), _ = await all_of(both)
        self.openings.append(round_.opening)
        refs = (part.ref for part in (pointer.manifest, *written.parts()))
        holders = {ref.holders for ref in refs if owner_of(ref.blob) == round_.id}
        weak = not state.layout.were_solid(holders.union(*(band.holders for band in round_.bands)), layout)
        # It takes over the blobs of what it has added to.
        if not weak and (running.draft or (not afresh and day.newest and day.newest.weak)):
            try:
                await require_whole(self._term, name, written, state.layout.copies, apart=True)
            except Unreadable:
                weak = True
        pointer = replace(pointer, weak=weak, table=running.table)
        is_remade = afresh and not (running.rebuilds or running.day.retracting or contents.left_out)
        has_lost_table = is_remade and await self._has_lost_table(
            day, [*ledger.receipts[: contents.cutoff - len(round_.listed)], *round_.listed]
        )
        joined = (one.receipt.segment.stored for one in running.compactions)
        stripes = [stripe for stored in joined if stored for stripe in stored.stripes]
        if stripes and not await are_in_place(self._term, stripes):  # No audit has covered them yet.
            self.compactor.take(name, running.compactions)
            raise Unavailable("a copy of its compacted appends is missing, so the appends stay")
        await index.ledger(name)
        if state.halted:
            raise Unavailable(state.halted)
        # The nodes of a snapshot that couldn't be read may be back, and it may be all that has a capture.
        if failure.salvage and (newest := index.day(name).newest) and not self.is_matrix_lost(name):
            dropped = set(contents.left_out).difference(newest.left_out)
            keys = {ledger.receipts[n - 1].segment.key for n in dropped if n <= newest.cutoff}
            if keys.intersection(failure.salvage or ()):
                raise Unavailable("its last snapshot has a capture that is lost, and may still be readable")
        # It would be the only place of something. Receipts that are archived already have an older snapshot.
        is_alone = not (index.day(name).keeps_all or index.day(name).footing) or running.compactions
        self.compactor.take(name, running.compactions)  # If it is refused, the next round does without them.
        if pointer.weak and (is_alone or index.archives(name, pointer, round_.listed)):
            raise state.lack_of_copies()
        if not state.clock.agreed:  # One slow clock would cut short the time of the snapshot before.
            pointer = replace(pointer, committed_s=inf)
        if pointer.version:  # Afresh, since the day before may have been published meanwhile.
            pointer = replace(pointer, silent=self._silent_taps(name, contents))
        index.point(name, pointer, round_.listed, running.compactions, self._term.now_s())
        if pointer.version:
            unlisted = tuple(sorted(contents.taps.keys() - state.listed_taps))
            index.put(replace(index.day(name), unlisted_senders=unlisted))
            following = index.day(stopped_taps.day_after(name))
            index.put(stopped_taps.after(following, index.day(name), self.is_retired))
        if pointer.version and not day.publication:
            slow = slowest(task for band in round_.bands for task in band.slowest.items())
            lacking = tuple(tap for tap in unsigned if tap in state.listed_taps)
            close = FirstClose(
                self._term.now_s(), round_.note("ended"), not day.unasked, lacking, round_.timeline, slow
            )
            index.put(replace(index.day(name), first_close=close))
        if has_lost_table and (start := index.day(name).table_afresh):
            index.put(index.day(name).with_only(start))
        self._steps.on_end(name)
        self._contents.pop(name, None)
        self._contents[name] = pointer.manifest, written
        if (
            len(self._contents) > CACHED_DAYS
        ):  # Of those that no round is owed, the longest unused goes first.
            others = list(self._contents)[:-1]
            owed = (other for other in others if other in index.open_days)
            idle = (other for other in others if other not in index.open_days)
            del self._contents[next(idle, None) or min(owed, key=lambda other: index.day(other).packets)]
        if WHOLE_DAY in contents.periods and len(pages := contents.periods[WHOLE_DAY].bands) > 1:
            self._term.handle(events.BandsCut(name, tuple(page.lo for page in pages)))
        tasks = [sum(level.tasks for level in band.levels) for band in round_.bands]
        fields = {"day": name, "version": pointer.version, "cutoff": pointer.cutoff, "bands": len(tasks)}
        fields |= {"tasks": sum(tasks), "attempts": sum(band.attempts for band in round_.bands)}
        fields |= {"step": running.is_step} | round_.trace
        log.info(
            "snapshot",
            extra={"fields": fields | {"leaves": len(new.leaves), "seconds": round_.note("ended")}},
        )

    def _silent_taps(self, name: str, contents: Contents) -> tuple[str, ...]:
        before = self._index.day(stopped_taps.day_before(name))
        return stopped_taps.silent_taps(self._index.day(name), before, contents.taps, self.is_retired)

    def is_retired(self, name: str) -> bool:
        return bool((tap := self._state.taps.get(name)) and tap.set_s and not tap.listed)

    async def _add(self, running: Running, new_id: Callable[[], str]) -> tuple[Round, Gathered, Contents]:
        """Add the day's new receipts to its newest snapshot."""
        state, day, failure = self._state, running.day, self._failures.get(running.day.day) or Failure()
        if running.sifts:
            round_, sifted = await sift_day(self._term, self._index, day, new_id, self.workers(), self.lead)
            running.table = sifted.table
            if sifted.links.cutoff < day.receipts:  # A sign-off may be for those later files too.
                running.day = replace(day, signed_off=())
            return round_, sifted.gathered, sifted.links
        started_s = asyncio.get_running_loop().time()
        started_s -= max(0, self._term.now_s() - day.requested_s) if running.awaited else 0
        ledger, rebuild = await ledger_to_add(self._index, self._term.storage, day), running.rebuilds
        # Trying each way in turn covers both a tile that is gone and nodes that come back.
        afresh, failure.afresh = rebuild or failure.afresh or day.retracting, False
        with self._or_afresh(day.day, afresh=afresh):
            base = await (self._footing(day) if afresh else self._base(day))
        owed = {number - 1 for number in base.left_out}
        if ledger.with_appends(owed, base.cutoff) != owed:
            # A capture that has come since would skip the gap before the appends that a salvage added.
            afresh, base = True, Contents()
        cutoff, drafted = day.receipts, list[Receipt]()
        if rebuild and not (running.salvage or failure.missing):
            cutoff = self.drafts.cutoff(day)
        if running.draft:
            base, drafted = await self.drafts.read(running.draft)
        shape, cores = shape_of(state.settings), state.layout.cores
        # What stands in for a missing capture may come much later. A new number needn't wait for that.
        if not (afresh or running.salvage or base.left_out) and (day.is_outnumbered or not failure.missing):
            waiting = () if failure.missing else ledger.receipts[base.cutoff : day.receipts]
            wanted = len(waiting) * (day.awaited or day.day in self._steps.behind)
            step = waiting[: step_of(waiting, cores, shape.tile_cells, wanted)]
            cutoff = base.cutoff + self._steps.shortened(day.day, step, cores * shape.tile_cells)
        if cutoff < day.receipts:
            day, running.is_step, running.awaited = replace(day, receipts=cutoff), True, False
        recounted, lost = dict[tuple[str, int, int], Piece](), (running.salvage and failure.salvage) or ()
        keys = failure.missing.union(lost)  # Nothing is left of these captures but their leaves.
        missing = [receipt for receipt in ledger.receipts if receipt.segment.key in keys] if keys else []
        # A salvage can use each by itself, and any other round needs them all.
        for together in [[receipt] for receipt in missing] if lost else [missing]:
            await failure.leaves.check(self._term, together)

        def is_absent(leaf: Ref) -> bool:
            # In a close, a piece is sooner counted again than its quiet node is given up on.
            missed = state.quiet if is_close else ()
            holders = map(state.layout.member, leaf.holders)
            return all(not m or m.id in state.down or m.id in missed for m in holders)

        def distrusts(leaf: Ref) -> bool:
            return rebuild or not failure.leaves.allows(leaf, is_absent=not beside and is_absent(leaf))

        sums = OwnSums(self._term.follower, day.day, shape)
        tries, is_close = 0, running.awaited or running.is_early
        while True:
            # A close makes absent leaves again beside its first try, since their slices may have been pushed.
            beside = is_close and not (tries or afresh or day.day in self._failures)
            round_ = Round(self._term.storage, day=day.day, round_id=new_id(), shape=shape)
            round_.started_s, round_.is_led = started_s, running.is_led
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
                suspects=failure.missing,
            )
            failure.missing -= {r.segment.key for r in new.receipts} if failure.missing else set()
            round_.note("counted")
            running.leaves = len(new.leaves)
            stand_ins = StandIns(
                self._pieces, sums, new.sources, round_, batches=new.batches, begun=self.head_start.take
            )
            if len(fewer := await sums.fewer(new.leaves, round_.id)) < len(new.leaves):
                new = Gathered(new.receipts, fewer, new.left_out)
                round_.note("summed")
            small = SmallRound(self._term.storage, shape)
            if beside and WHOLE_DAY in base.periods and len(base.periods[WHOLE_DAY].bands) > 1:
                new = Gathered(new.receipts, await small.fewer(new.leaves), new.left_out)
            earlier = drafted or ledger.receipts
            is_background = _may_merge(running, new, shape.tile_cells)
            merge, lead = self.merging(is_background, base.cutoff, len(new.receipts))
            is_small = sum(leaf.cells for leaf in new.leaves) < cores * shape.least_task_weight
            running.gives_way = merge and is_small and bool(base.periods)
            if not (running.awaited or day.awaited or running.salvage or base.left_out):
                running.compactions = self.compactor.ready(day.day, ledger, base.cutoff)
            stand_ins.start([leaf.ref for leaf in new.leaves if beside and is_absent(leaf.ref)])
            try:
                with self.standing_in(round_.id, stand_ins):
                    contents = await round_.add(
                        base,
                        earlier,
                        new,
                        self.workers(),
                        running.showings.watching(small.leading(lead)),
                        merge=merge,
                        compactions=running.compactions,
                        relists=afresh and bool(day.credits),
                    )
                if drafted:  # The ledger has yet to hear what the earlier steps counted.
                    round_.listed = [*drafted[: contents.cutoff - len(round_.listed)], *round_.listed]
                return round_, new, contents
            except Unavailable as error:
                if isinstance(error, InputLost):
                    if not any(leaf.ref.blob == error.ref.blob for leaf in new.leaves):
                        self._failures[day.day].afresh = not afresh
                        raise
                    failure.leaves.on_lost(error.ref)
                    self._failures[day.day].leaves = failure.leaves
                    recounted = {
                        key: piece
                        for key, piece in recounted.items()
                        if all(leaf.ref.holders != error.ref.holders for leaf in piece.leaves)
                    }
                if (tries := tries + 1) == TRIES_AT_ONCE or isinstance(error, DiskFull):
                    raise
                log.warning("a round of %s goes on after a failure: %s", day.day, error)

    def workers(self) -> list[Worker]:
        state = self._state
        if not (up := {member.id for member in state.layout.ring} - state.down):
            raise Unavailable("no node is up to do the work")
        able = up - state.slow or up
        return [Worker(member.id, member.cores * (member.id in able)) for member in state.layout.ring]

    async def _base(self, day: Day) -> Contents:
        if not day.newest:
            return Contents()
        root, contents = self._contents.get(day.day, (None, None))
        if contents is not None and root == day.newest.manifest:
            return contents
        return await read_contents(self._term.storage, day.newest.manifest)

    async def _footing(self, day: Day) -> Contents:
        """Return what a day starts from if its newest snapshot won't do."""
        if day.footing and day.footing != day.newest:
            with suppress(Unavailable, NotFound, Corrupt):
                await self.require_copies(earlier := replace(day, snapshots=(day.footing,)))
                return await self._base(earlier)
        return Contents()

    def merging(
        self, is_background: bool, had: int, new: int
    ) -> tuple[bool, Callable[[Band], Awaitable[BandResult]]]:
        """Return whether a round or a table's step merges, and what leads its bands. See `Backlog`."""
        if is_background and not self.backlog.allows_merging(had, new):
            return False, lambda band: self.lead(replace(band, in_backlog=True))
        return is_background, self.lead

    async def lead(self, band: Band) -> BandResult:
        """Have a node drive the band's team."""
        return await self._leading.lead(band)
