"""The real counting, planner and tasks, with blobs in memory and a record of every task."""

import asyncio
import io
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from hypersum.capture.census import HourCount, Leaf, PieceCensus
from hypersum.capture.pieces import count_piece
from hypersum.generate.flows import Network
from hypersum.generate.records import Compression, stream
from hypersum.generate.traffic import File, Traffic
from hypersum.matrix.cells import reuse_memory
from hypersum.matrix.summary import merge
from hypersum.matrix.tile import block_index, slice_tile
from hypersum.periods import WHOLE_DAY
from hypersum.plan.bands import Band, Plan, Shape, Worker
from hypersum.plan.manifest import Page, Part, Period
from hypersum.plan.pages import band_page
from hypersum.plan.snapshot import BandResult, check
from hypersum.plan.stored import LeafEntry, Ref
from hypersum.plan.task import Order, Result
from hypersum.plan.tree import levels
from hypersum.work.adding import perform
from hypersum.work.site import all_of

T = TypeVar("T")
SHAPE = Shape()


class Counted(Struct, frozen=True):
    """What a round needs of a receipt."""

    hours: tuple[HourCount, ...]
    leaves: tuple[LeafEntry, ...]


class Memory:
    """A `Site` that does its work in the caller's thread."""

    def __init__(self) -> None:
        self.blobs: dict[str, bytes] = {}

    async def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        data = memoryview(self.blobs[ref.blob])[ref.offset :]
        return slice_tile(lambda offset, size: data[offset : offset + size], ref.size, lo, hi)

    async def part(self, part: Part) -> bytes:
        return self.blobs[part.ref.blob][part.ref.offset : part.ref.offset + part.ref.size]

    async def save(self, blob: str, data: bytes, *, durable: bool) -> Ref:
        return self.keep(blob, data)

    async def compute(self, function: Callable[[], T]) -> T:
        return function()

    def keep(self, blob: str, data: bytes) -> Ref:
        self.blobs[blob] = data
        return Ref(blob, ("memory",), 0, len(data))


@dataclass(frozen=True)
class Done:
    level: int
    order: Order
    result: Result
    cpu_s: float
    input_cells: int


def run_task(site: Memory, level: int, order: Order) -> Done:
    started_s = time.thread_time()
    result = asyncio.run(perform(site, order))
    cpu_s = time.thread_time() - started_s
    return Done(level, order, result, cpu_s, asyncio.run(input_cells(site, order)))


async def input_cells(site: Memory, order: Order) -> int:
    refs = [*(ref for tile in order.old for ref in tile.refs), *(one.ref for one in order.inputs)]
    inputs = [await site.slice(ref, order.lo, order.hi) for ref in refs]
    return sum(block.cells for data in inputs for block in block_index(data))


def _count(traffic: Traffic, file: File) -> tuple[PieceCensus, list[Leaf]]:
    leaves: list[Leaf] = []
    capture = io.BytesIO(b"".join(stream(Network(traffic), file, Compression.NONE)))
    return count_piece(
        capture, None, last=True, on_leaf=leaves.append, sample_stride=SHAPE.sample_stride
    ), leaves


def ingest(site: Memory, traffic: Traffic, files: Sequence[File], jobs: int) -> list[Counted]:
    reuse_memory()
    receipts = []
    with ProcessPoolExecutor(jobs) as pool:
        for file, (census, leaves) in zip(files, pool.map(partial(_count, traffic), files), strict=True):
            refs = (site.keep(f"{file.tap}/{file.stem}.{n}", leaf.data) for n, leaf in enumerate(leaves))
            entries = (
                LeafEntry(x.epoch_hour, ref, x.cells, x.samples) for x, ref in zip(leaves, refs, strict=True)
            )
            receipts.append(Counted(census.hours, tuple(entries)))
    return receipts


@dataclass(frozen=True)
class Contents:
    """A snapshot whose pages stay in memory."""

    cutoff: int = 0
    pages: dict[int, Page] = field(default_factory=dict)
    periods: dict[int, Period] = field(default_factory=dict)


def join_pages(parts: Iterable[tuple[int, Page]]) -> dict[int, Page]:
    """Join each period's parts, which come in key order."""
    by_period: dict[int, list[Page]] = defaultdict(list)
    for period, page in parts:
        by_period[period].append(page)
    return {
        period: Page(merge([page.summary for page in pages]), tuple(t for page in pages for t in page.tiles))
        for period, pages in by_period.items()
    }


async def add_files(
    base: Contents,
    receipts: Sequence[Counted],
    machines: int,
    lead: Callable[[Band], Awaitable[BandResult]],
    shape: Shape = SHAPE,
    *,
    merge: bool = False,
) -> Contents:
    """Add the receipts that `base` lacks, as planned for one-core machines. The sum is checked as usual."""
    new, workers = receipts[base.cutoff :], [Worker(str(n), 1) for n in range(machines)]
    leaves = [leaf for receipt in new for leaf in receipt.leaves]
    # Each lies on some machine, as in a cluster.
    leaves = [
        replace(x, ref=replace(x.ref, holders=(str(at * 7919 % machines),))) for at, x in enumerate(leaves)
    ]
    plan, tiles = (
        Plan(base.periods, leaves, workers, shape, merge=merge),
        {n: p.tiles for n, p in base.pages.items()},
    )
    bands = plan.bands(plan.kept_starts() or plan.new_starts(tiles.get(WHOLE_DAY, ())), "day", "1")
    by_id, part = {worker.id: worker for worker in workers}, Part(Ref("", (), 0, 0), b"")
    results = await all_of(
        lead(band.with_tiles({n: tiles.get(n, ()) for n in band.pages}, by_id.get)) for band in bands
    )
    pages = join_pages(part for result in results for part in result.pages.items())
    periods = {
        n: Period(0, 0, 0, bands=tuple(band_page(one.pages[n], part) for one in results)) for n in pages
    }
    check("day", base.pages | pages, new, base.pages)
    return Contents(len(receipts), base.pages | pages, base.periods | periods)


def run_round(
    site: Memory, base: Contents, receipts: Sequence[Counted], *, machines: int, jobs: int
) -> tuple[Contents, list[Done]]:
    """`add_files`, with a record of every task."""
    done: list[Done] = []

    async def lead(band: Band) -> BandResult:
        results: dict[int, Result] = {}
        pages = []
        for tasks in levels(band, results):
            ran = pool.map(lambda task: run_task(site, task.level, task.order(band, results)), tasks)
            for task, one in zip(tasks, list(ran), strict=True):
                done.append(one)
                results[task.id] = one.result
                if task.period is not None and one.result.summaries:
                    pages.append((task.period, Page(merge(one.result.summaries), one.result.tiles)))
        return BandResult(join_pages(pages))

    with ThreadPoolExecutor(jobs) as pool:
        return asyncio.run(add_files(base, receipts, machines, lead)), done


def by_level(done: Sequence[Done]) -> dict[int, list[Done]]:
    return {
        level: [one for one in done if one.level == level] for level in sorted({one.level for one in done})
    }
