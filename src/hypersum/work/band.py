"""A lead's driving of one band. It keeps no state that matters: any node can start it again."""

import asyncio
import os
from collections import deque
from collections.abc import Awaitable, Callable, Collection, Sequence
from contextlib import suppress
from functools import cache
from itertools import starmap
from math import inf
from typing import Any

from msgspec.structs import replace

from hypersum.errors import Corrupt, NotFound, Unavailable
from hypersum.matrix.summary import TOP, Summary
from hypersum.plan import records
from hypersum.plan.bands import Band, Worker
from hypersum.plan.first_close import slowest
from hypersum.plan.manifest import SHORT_TOP, BandPage, Page, TileEntry
from hypersum.plan.pages import BandSummary, highest_floors, next_page, shortened
from hypersum.plan.schedule import Attempt, InputLost, Schedule
from hypersum.plan.snapshot import BandResult, Level
from hypersum.plan.stored import Ref
from hypersum.plan.task import Order, Result
from hypersum.plan.tree import levels
from hypersum.store.blob_names import owner_of
from hypersum.store.waiting import wait_at_most
from hypersum.work.ahead import Ahead
from hypersum.work.pages import read_tiles, save_pages
from hypersum.work.site import Site, all_of, shielded
from hypersum.work.stopwatch import Stopwatch

TICK_S = 0.1  # How often to look for slow attempts when nothing ends.
PATIENCE_S = 20.0  # With a leaf's busy holder, unless the round is a close. Its neighbours are as busy.
# The same in a backlog, where counting a node's leaves again takes minutes, and silences its neighbours too.
BACKLOG_PATIENCE_S = 180.0
FINDING_S = 5.0  # Then a patient round asks a silent holder again, while its stand-ins are being made.
Dispatch = Callable[[str, Order], Awaitable[Result]]
Nodes = Callable[[], Collection[str]]
FindStandIns = Callable[[tuple[Ref, ...]], Awaitable[list[Ref | None]]]


def with_stand_ins(
    band: Band,
    new_dispatch: Callable[[], Dispatch],
    find: FindStandIns,
    down: Nodes,
    absent: Nodes,
    has_close: Callable[[], bool] = bool,
) -> Dispatch:
    """Return a `Dispatch` whose attempt, if it can't read a leaf, goes on with one that is made again."""
    # Orders that share a call end together, so those that may wait for a silent node have calls of their own.
    dispatch, dispatch_doubted = new_dispatch(), new_dispatch()
    known, clock = dict[Ref, Ref](), asyncio.get_running_loop().time
    all_leaves = cache(lambda: dict.fromkeys(leaf.ref for leaf in band.leaves))

    def patience_s() -> float:
        if band.is_background and not has_close():
            return BACKLOG_PATIENCE_S if band.is_long else PATIENCE_S
        return PATIENCE_S * band.is_long

    async def find_unless_back(leaves: tuple[Ref, ...], holder: str, silent: bool) -> list[Ref | None] | None:
        """Return None once the holder is worth asking again. To count its leaves again may take minutes."""
        if holder not in down() and not (silent and patience_s()):
            return await find(leaves)
        finding = asyncio.ensure_future(find(leaves))
        until_s = clock() + FINDING_S * (holder not in down())
        try:
            while (holder in down() or clock() < until_s) and not finding.done():
                await asyncio.wait([finding], timeout=5 * TICK_S)
            return finding.result() if finding.done() else None
        finally:
            finding.cancel()

    async def learn(leaves: tuple[Ref, ...]) -> None:
        with suppress(Unavailable):
            made = zip(leaves, await find(leaves), strict=True)
            known.update((leaf, again) for leaf, again in made if again and leaf not in known)

    learning = cache(lambda leaves: asyncio.ensure_future(learn(leaves)))  # All attempts ask for the same.

    async def unless_replaced(worker: str, order: Order) -> Result | None:
        """Return None if an absent leaf is made again first. The worker may well have its slice already."""
        gone = () if patience_s() else {*down(), *set(absent()) - band.idle}  # Slow nodes are idle.
        doubted = {one.ref for one in order.inputs if gone and one.ref.holders and one.ref.holders[0] in gone}
        if not (doubted and (doubted := doubted & all_leaves().keys())):
            return await dispatch(worker, order)
        finding = learning(tuple(leaf for leaf in all_leaves() if leaf.holders[0] in gone))
        running = asyncio.ensure_future(dispatch_doubted(worker, order))
        try:
            await asyncio.wait([running, finding], return_when=asyncio.FIRST_COMPLETED)
        except asyncio.CancelledError:
            running.cancel()
            raise
        if running.done() or doubted.isdisjoint(known):
            return await running
        shielded(running).cancel()  # It goes on unheeded, since its call may carry other orders.
        return None

    async def attempt(worker: str, order: Order) -> Result:
        tried, since_s = set[Ref](), clock()
        while True:
            used = {one.ref: known.get(one.ref, one.ref) for one in order.inputs} if known else {}
            inputs = tuple(replace(one, ref=used[one.ref]) for one in order.inputs) if used else order.inputs
            if (result := await unless_replaced(worker, replace(order, inputs=inputs))) is None:
                continue
            if not (lost := result.lost):
                return result
            every = all_leaves()
            leaves = {used.get(one.ref, one.ref): one.ref for one in order.inputs if one.ref in every}
            if lost not in leaves or leaves[lost] in tried:
                return replace(result, lost=leaves.get(lost, lost))
            if result.silent and lost.holders[0] not in down() and clock() < since_s + patience_s():
                await asyncio.sleep(5 * TICK_S)
                continue
            gone = {*lost.holders, *(down() if patience_s() else absent())}
            leaves |= {now: ref for ref in every if (now := known.get(ref, ref)).holders == lost.holders}
            wanted = tuple(ref for ref in leaves if ref.holders[0] in gone)
            was_down = lost.holders[0] in down()
            if (made := await find_unless_back(wanted, lost.holders[0], result.silent)) is None:
                since_s = clock() if was_down else -inf
                continue
            found = dict(zip(wanted, made, strict=True))
            known.update({leaves[ref]: again for ref, again in found.items() if again})
            tried.update(map(leaves.__getitem__, wanted))
            if not found[lost]:
                return replace(result, lost=leaves[lost])

    return attempt


async def lead(
    site: Site,
    band: Band,
    dispatch: Dispatch,
    down: Nodes = tuple,
    worker_of: Callable[[str], Worker | None] = lambda _: None,
    is_still: Callable[[], bool] = bool,
    *,
    can_hold: bool = False,
    has_close: Callable[[], bool] = bool,
) -> BandResult:
    """Read the band's pages, have its team add the new cells, and store the next pages.

    Workers that `can_hold` partials in memory are given a close's orders ahead of time.
    """
    tiles, known, floors = {}, {}, {}

    async def read(period: int, pages: Sequence[BandPage]) -> None:
        try:
            parts = [page.summary for page in pages if page.summary and page.top == TOP]
            both: list[Awaitable[Any]] = [read_tiles(site, (page.tiles for page in pages))]
            tiles[period], *encoded = await all_of([*both, *map(site.part, parts)])
            summaries = [records.unpack(data, BandSummary) for data in encoded]
        except (Corrupt, NotFound, Unavailable) as error:
            raise InputLost(pages[0].tiles.ref) from error
        floors[period] = highest_floors(summaries)
        if summaries and (pages[0].lo, pages[0].hi) == (band.lo, band.hi):
            known[period] = summaries[0]

    try:
        await all_of(starmap(read, band.pages.items()))
    except InputLost as error:
        return BandResult(lost=error.ref)
    band = replace(band, known=known, floors=floors).with_tiles(tiles, worker_of)
    result = await drive(band, dispatch, down, is_still, can_hold=can_hold, has_close=has_close)
    return await store(site, band, result)


async def store(site: Site, band: Band, result: BandResult) -> BandResult:
    """Store the pages that `drive` returned, and return what the coordinator needs of them."""
    # Each attempt has its own name, so a late one can't overwrite what was taken.
    stored = await save_pages(
        site, f"{band.day}/{band.round_id}.pages-{os.urandom(6).hex()}", result.pages, band.floors
    )
    short = {period: Page(shortened(page.summary, SHORT_TOP), ()) for period, page in result.pages.items()}
    layers = (ref for page in result.pages.values() for tile in page.tiles for ref in tile.refs)
    holders = frozenset(ref.holders for ref in layers if owner_of(ref.blob) == band.round_id)
    return replace(result, pages=short, stored=stored, holders=holders)


async def drive(
    band: Band,
    dispatch: Dispatch,
    down: Nodes,
    is_still: Callable[[], bool] = bool,
    *,
    can_hold: bool = False,
    has_close: Callable[[], bool] = bool,
) -> BandResult:
    """Run the band's tree on its team. `dispatch` has a worker perform an order.

    While the round `is_still`, its tasks wait on their workers, and none of them is slow for that.
    A background round is patient only until the cluster `has_close`, which may be waiting for it.
    """
    clock, ahead = Stopwatch(is_still), Ahead(band, dispatch)
    schedule, started_s = Schedule(band.team, band.guests), clock()
    running: dict[asyncio.Future[Result], Attempt] = {}
    done_levels, attempts = [], 0
    times: list[tuple[str, float]] = []
    ended, wake = deque[asyncio.Future[Result]](), asyncio.Event()

    def on_end(future: asyncio.Future[Result]) -> None:
        """A large round has thousands of attempts under way, so they aren't all looked at when one ends."""
        ended.append(future)
        wake.set()

    try:
        for tasks in levels(band, schedule.results):
            # In a long wait a busy node soon answers again, and should then find its tasks.
            schedule.add(tasks, () if band.is_background or band.is_long else down())
            half_s = 0.0
            while not schedule.finished:
                started = schedule.start(clock(), down(), patient=band.is_background and not has_close())
                if can_hold and not attempts and len(started) == len(tasks):
                    ahead.begin(started, down())
                for attempt in started:
                    order = attempt.task.order(band, schedule.results)
                    running[future := asyncio.ensure_future(ahead.dispatch(attempt, order))] = attempt
                    future.add_done_callback(on_end)
                    attempts += 1
                await wait_at_most(wake, TICK_S)
                wake.clear()
                while ended:
                    attempt = running.pop(done := ended.popleft())
                    times.append((attempt.worker, clock() - attempt.started_s))
                    try:
                        result = done.result()
                    except Unavailable as error:
                        schedule.on_failure(attempt, error, clock())
                    else:
                        schedule.on_result(attempt, result, clock())
                if not half_s and 2 * (len(schedule.tasks) - len(schedule.results)) <= len(tasks):
                    half_s = clock() - started_s
            ends, weights = (round(clock() - started_s, 3), round(half_s, 3)), schedule.weights(tasks)
            done_levels.append(Level(len(tasks), *ends, sum(weights), max(weights)))
    except InputLost as error:
        return BandResult(lost=error.ref)
    finally:
        ahead.close()
        for left in running:
            left.cancel()
    times += [(overtaken.worker, clock() - overtaken.started_s) for overtaken in running.values()]
    made = {period: list[tuple[TileEntry, Summary]]() for period in sorted(band.old)}
    for task_id, task in sorted(schedule.tasks.items()):
        if task.period is not None:
            result = schedule.results[task_id]
            made[task.period] += zip(result.tiles, result.summaries, strict=True)
    pages = {
        period: next_page(band.old[period], band.known.get(period), own, band.floors.get(period, {}))
        for period, own in made.items()
    }
    return BandResult(pages, tuple(done_levels), attempts, slowest=slowest(times))
