"""A lead's driving of one band. It keeps no state that matters: any node can start it again."""

import asyncio
import os
from collections import deque
from collections.abc import Awaitable, Callable, Collection, Hashable

from msgspec.structs import replace

from hypersum.errors import Corrupt, NotFound, Unavailable
from hypersum.plan.bands import Band, Worker
from hypersum.plan.manifest import SHORT_TOP, Page
from hypersum.plan.pages import shortened
from hypersum.plan.schedule import Attempt, InputLost, Schedule
from hypersum.plan.snapshot import BandResult, Level, join_pages
from hypersum.plan.task import Order, Result
from hypersum.plan.tree import levels
from hypersum.store.blob_names import owner_of
from hypersum.store.waiting import wait_at_most
from hypersum.work.pages import read_tiles, save_pages
from hypersum.work.site import Site

TICK_S = 0.1  # How often to look for slow attempts when nothing ends.
Dispatch = Callable[[str, Order], Awaitable[Result]]
KEPT_BANDS = 8


class Finished:
    """The results of a lead's last bands, for a round that takes up after one that failed."""

    def __init__(self) -> None:
        self._bands: dict[tuple[str, bytes], dict[Hashable, Result]] = {}

    def remembering(self, band: Band, dispatch: Dispatch) -> Dispatch:
        earlier = {
            key: result
            for name in band.resumes
            for key, result in self._bands.pop((name, band.lo), {}).items()
        }
        self._bands[band.round_id, band.lo] = own = dict(earlier)
        while len(self._bands) > KEPT_BANDS:
            del self._bands[next(iter(self._bands))]

        async def remembered(worker: str, order: Order) -> Result:
            inputs = (one.ref for one in order.inputs)
            key = order.lo, order.hi, order.final, order.old, order.kept, *inputs
            # Each is used once, so a partial that has since been lost is made again.
            result = earlier.pop(key, None) or await dispatch(worker, order)
            if not result.lost:
                own[key] = result
            return result

        return remembered


async def lead(
    site: Site,
    band: Band,
    dispatch: Dispatch,
    down: Callable[[], Collection[str]] = tuple,
    worker_of: Callable[[str], Worker | None] = lambda _: None,
) -> BandResult:
    """Read the band's pages, have its team add the new cells, and store the next pages."""
    tiles = {}
    for period, pages in band.pages.items():
        try:
            tiles[period] = await read_tiles(site, (page.tiles for page in pages))
        except (Corrupt, NotFound, Unavailable):
            return BandResult(lost=pages[0].tiles.ref)
    return await store(site, band, await drive(band.with_tiles(tiles, worker_of), dispatch, down))


async def store(site: Site, band: Band, result: BandResult) -> BandResult:
    """Store the pages that `drive` returned, and return what the coordinator needs of them."""
    # Each attempt has its own name, so a late one can't overwrite what was taken.
    stored = await save_pages(site, f"{band.day}/{band.round_id}.pages-{os.urandom(6).hex()}", result.pages)
    short = {period: Page(shortened(page.summary, SHORT_TOP), ()) for period, page in result.pages.items()}
    own, layers = (
        {band.round_id, *band.resumes},
        (r for p in result.pages.values() for t in p.tiles for r in t.refs),
    )
    copies = frozenset(len(ref.holders) for ref in layers if owner_of(ref.blob) in own)
    return replace(result, pages=short, stored=stored, copies=copies)


async def drive(band: Band, dispatch: Dispatch, down: Callable[[], Collection[str]]) -> BandResult:
    """Run the band's tree on its team. `dispatch` has a worker perform an order."""
    clock = asyncio.get_running_loop().time
    schedule, started_s = Schedule(band.team, band.guests, patient=band.merge), clock()
    running: dict[asyncio.Future[Result], Attempt] = {}
    done_levels, attempts = [], 0
    ended, wake = deque[asyncio.Future[Result]](), asyncio.Event()

    def on_end(future: asyncio.Future[Result]) -> None:
        """A large round has thousands of attempts under way, so they aren't all looked at when one ends."""
        ended.append(future)
        wake.set()

    try:
        for tasks in levels(band, schedule.results):
            schedule.add(tasks)
            while not schedule.finished:
                for attempt in schedule.start(clock(), down()):
                    order = attempt.task.order(band, schedule.results)
                    running[future := asyncio.ensure_future(dispatch(attempt.worker, order))] = attempt
                    future.add_done_callback(on_end)
                    attempts += 1
                await wait_at_most(wake, TICK_S)
                wake.clear()
                while ended:
                    attempt = running.pop(done := ended.popleft())
                    try:
                        result = done.result()
                    except Unavailable as error:
                        schedule.on_failure(attempt, error, clock())
                    else:
                        schedule.on_result(attempt, result, clock())
            done_levels.append(Level(len(tasks), clock() - started_s))
    except InputLost as error:
        return BandResult(lost=error.ref)
    finally:
        for left in running:
            left.cancel()
    pages = join_pages(
        (task.period, Page(result.summary, result.tiles))
        for task_id, task in sorted(schedule.tasks.items())
        if task.period is not None and (result := schedule.results[task_id]).summary
    )
    return BandResult(pages, tuple(done_levels), attempts)
