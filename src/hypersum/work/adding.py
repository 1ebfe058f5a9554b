"""A worker's attempt at a task."""

import asyncio
import os
from bisect import bisect_left
from collections import deque
from collections.abc import Iterable, Sequence
from functools import partial
from itertools import chain, islice, starmap
from typing import Any, NamedTuple

from msgspec.structs import replace

from hypersum.errors import Corrupt, InvariantError, NotFound, Unavailable
from hypersum.matrix.add import Tile, add_apart, add_tiles, summarize_sum
from hypersum.matrix.block import StoredBlock
from hypersum.matrix.cells import fingerprint
from hypersum.matrix.summary import SectionSummary, Summary, merge
from hypersum.matrix.table import unstamped
from hypersum.matrix.tile import assemble, block_index, decode, interleave
from hypersum.plan.cuts import Mark, block_mark, thin
from hypersum.plan.manifest import TileEntry
from hypersum.plan.merging import HARD, layers_kept
from hypersum.plan.schedule import InputLost
from hypersum.plan.stored import Ref
from hypersum.plan.task import OLD, Input, Order, Result, ranges_of, refuse_overlap
from hypersum.store.blob_names import PARTIAL
from hypersum.work.indexes import Due, Growth, Indexes
from hypersum.work.site import Site, all_of


class _Slices(NamedTuple):
    """The cells of a task's inputs, each with its `Input.tap`."""

    data: list[bytes]
    taps: list[int]

    def add_apart(self, cuts: Sequence[bytes]) -> list[StoredBlock]:
        return add_apart(self.data, cuts, taps=self.taps)


async def perform(site: Site, order: Order) -> Result:
    return (await perform_together(site, [order]))[0]


async def perform_together(
    site: Site, orders: Sequence[Order], indexes: Indexes | None = None
) -> list[Result]:
    """Perform orders that add the same new cells, fetching and adding those once.

    Partials share no cells. They only start together, so that their reads from one holder share a call.
    """
    if len(orders) > 1 and not orders[0].final:
        return await all_of(perform(site, order) for order in orders)
    new = list(dict.fromkeys(one for order in orders for one in order.inputs))
    for order in orders:
        refuse_overlap([*(Input(tile.lo, tile.hi, tile.ref, OLD) for tile in order.old), *order.inputs])
    refuse_overlap(new)
    ranges = ranges_of(orders)

    async def fetch(lo: bytes, hi: bytes) -> _Slices:
        stored = [one for one in new if not one.data and one.lo < hi and lo < one.hi]
        carried, taps = [one.data for one in new if one.data], [one.tap for one in stored]
        slices = await _fetch(site, (one.ref for one in stored), unstamped(lo) if any(taps) else lo, hi)
        return _Slices([*slices, *carried], [*taps, *[0] * len(carried)])

    try:
        inputs = await all_of(starmap(fetch, ranges))
        if orders[0].cuts:
            return [await site.compute(partial(_carried, orders[0], inputs[0]))]
        if len(orders) == 1 and not orders[0].kept:
            steps, done = [[*orders]], [await _write(site, orders[0], inputs[0])]
            sizes = [sum(map(len, inputs[0].data))]
        else:
            steps = [_steps(order) for order in orders]
            cuts = sorted({key for own in steps for step in own for key in (step.lo, step.hi)})
            own_cuts = ([key for key in cuts if lo <= key <= hi] for lo, hi in ranges)
            sums = map(_Slices.add_apart, inputs, own_cuts)
            blocks = await site.compute(partial(list[StoredBlock], chain.from_iterable(sums)))
            del inputs, sums
            done = await _extend(site, list(chain.from_iterable(steps)), blocks, indexes)
            runs = (_run_of(blocks, step) for step in chain.from_iterable(steps))
            sizes = [sum(blocks[at][0].size for at in run) for run in runs]
    except InputLost as error:
        return [Result(lost=error.ref, silent=isinstance(error.__cause__, Unavailable))] * len(orders)
    if indexes:
        await _note(indexes, chain.from_iterable(steps), done, sizes)
    results = iter(done)
    return [_joined(list(islice(results, len(own)))) for own in steps]


async def _note(
    indexes: Indexes, steps: Iterable[Order], results: Sequence[Result], new_bytes: Sequence[int]
) -> None:
    """A tile gets an index if it has just gained an addition, or is new and likely to gain one."""
    growing, replaced = [], list[TileEntry]()
    for step, result, size in zip(steps, results, new_bytes, strict=True):
        is_kept = bool(step.old) and step.old[0].ref == result.tiles[0].ref
        if is_kept or (step.final and step.is_open):
            gain = size / sum(tile.size for tile in result.tiles)
            growing += [Due(tile, gain, not is_kept) for tile in result.tiles]
        replaced += () if is_kept else step.old
    await indexes.note(growing, replaced)


def _steps(order: Order) -> list[Order]:
    """Return an order for each of the old tiles that it keeps."""
    if not order.kept:
        return [order]
    tiles = zip(order.old, order.kept, strict=True)
    return [replace(order, lo=tile.lo, hi=tile.hi, old=(tile,), kept=(kept,)) for tile, kept in tiles]


def _joined(parts: Sequence[Result]) -> Result:
    if len(parts) == 1:
        return parts[0]
    tiles = tuple(tile for part in parts for tile in part.tiles)
    return Result(tiles, tuple(summary for part in parts for summary in part.summaries))


def _carried(order: Order, inputs: _Slices) -> Result:
    data = assemble(blocks := inputs.add_apart(order.cuts))
    tile = TileEntry(order.lo, order.hi, Ref(_name(order), (), 0, len(data)), sum(b.cells for b, _ in blocks))
    return Result((tile,), marks=tuple(block_mark(block) for block, _ in blocks), data=data)


async def _write(site: Site, order: Order, new: _Slices) -> Result:
    """Make tiles of the old ones and the new cells."""
    old = await _fetch(site, (ref for tile in order.old for ref in tile.refs), order.lo, order.hi)

    def add() -> tuple[list[Tile], list[Mark]]:
        tiles = list(
            add_tiles(
                [*old, *new.data],
                order.lo,
                order.hi,
                max_cells=order.tile_cells,
                summarize=order.final,
                slices=order.readers,
                floors=order.floors,
                taps=[*[0] * len(old), *new.taps],
            )
        )
        blocks = (block for tile in tiles for block in block_index(tile.data))
        return tiles, thin(map(block_mark, blocks), order.sample_stride)

    tiles, marks = await site.compute(add)
    refs = await all_of(site.save(_name(order), tile.data, durable=order.final) for tile in tiles)
    summaries = tuple(tile.summary for tile in tiles if tile.summary)
    return Result(tuple(map(_entry, tiles, refs)), summaries, tuple(marks))


def _entry(tile: Tile, ref: Ref) -> TileEntry:
    entry = TileEntry(tile.lo, tile.hi, ref, tile.cells)
    return entry.with_totals(tile.summary) if tile.summary else entry


async def _extend(
    site: Site, steps: Sequence[Order], new: Sequence[StoredBlock], indexes: Indexes | None
) -> list[Result]:
    """Add the new blocks in each step. The additions share one blob, and the blocks that they both have."""
    blocks = list(new)
    results: dict[int, Result] = {}  # By step.
    written: deque[tuple[int, Order]] = deque()
    grown: dict[int, tuple[TileEntry, range]] = {}  # The layers that stay, and the blocks of the next.
    merged: dict[int, Sequence[Ref]] = {}
    gained: list[Sequence[StoredBlock]] = []
    for at, step in enumerate(steps):
        run = _run_of(new, step)
        gained.append(new[run.start : run.stop])
        if (step := _within_limits(step, gained[at])).kept:
            [tile], [kept] = step.old, step.kept
            grown[at], merged[at] = (
                (replace(tile, additions=tile.additions[: kept - 1]), run),
                tile.refs[kept:],
            )
        else:
            written.append((at, step))
    merging = [at for at in grown if merged[at]]
    jobs = (_merged(site, grown[at][0], merged[at], gained[at]) for at in merging)
    for at, own in zip(merging, await all_of(jobs), strict=True):
        grown[at] = grown[at][0], range(len(blocks), len(blocks) + len(own))
        blocks += own

    async def write() -> None:
        while written:
            at, step = written.popleft()
            results[at] = await _write(site, step, _Slices([assemble(gained[at])], [0]))

    data, places = interleave(blocks, [run for _, run in grown.values() if run])
    blob = _name(steps[0])

    def extended(at: int, holders: tuple[str, ...]) -> TileEntry:
        tile, run = grown[at]
        return replace(tile, additions=(*tile.additions, Ref(blob, holders, *places[run]))) if run else tile

    async def save() -> tuple[str, ...]:
        return (await site.save(blob, data, durable=True)).holders if places else ()

    growths = [Growth(steps[at], extended(at, ()), gained[at]) for at in grown]
    # Two tiles are written at a time: one computes while the other is stored.
    work: list[Any] = [save(), _summaries(site, growths, indexes), write(), write()]
    holders, summaries, *_ = await all_of(work)
    for at, summary in zip(grown, summaries, strict=True):
        results[at] = Result((extended(at, holders).with_totals(summary),), (summary,))
    return [results[at] for at in range(len(steps))]


def _run_of(blocks: Sequence[StoredBlock], step: Order) -> range:
    return range(
        *(bisect_left(blocks, key, key=lambda stored: stored[0].first) for key in (step.lo, step.hi))
    )


async def _merged(
    site: Site, tile: TileEntry, additions: Sequence[Ref], new: Sequence[StoredBlock]
) -> list[StoredBlock]:
    """Return the sum of some additions and the new blocks. It is checked, since no summary reads it."""
    layers = [*await _fetch(site, additions, tile.lo, tile.hi), assemble(new)]

    def mark(tiles: Iterable[bytes]) -> int:
        return sum(fingerprint(cells) for data in tiles for cells in decode(data, tile.lo, tile.hi)) % 2**64

    def add() -> list[StoredBlock]:
        if mark([assemble(blocks := add_apart(layers, (tile.lo, tile.hi)))]) != mark(layers):
            raise InvariantError(f"the additions of {tile.ref.blob} changed their fingerprint in a merge")
        return blocks

    return await site.compute(add)


def _within_limits(step: Order, new: Sequence[StoredBlock]) -> Order:
    """The plan knew the new cells only by samples, so the hard limits are applied here."""
    if not step.kept:
        return step
    [tile], [kept] = step.old, step.kept
    if (cells := tile.cells + sum(block.cells for block, _ in new)) > step.tile_cells:
        return replace(step, kept=(), tile_cells=min(step.tile_cells, cells // 2 + 1))
    if new:
        kept = min(kept, layers_kept(tile, len(assemble(new)), HARD))
    return replace(step, kept=(kept,) if kept else ())


async def _summaries(site: Site, growths: Sequence[Growth], indexes: Indexes | None) -> list[Summary]:
    """Degrees and top lists don't add, so a tile that has no index is read. The table has only totals."""
    found = dict[int, Summary]()
    if indexes and growths:
        known = await _indexed(site, growths, indexes)
        found = {at: summary for at, summary in enumerate(known) if summary and growths[at].step.has_lists}
    unread = ((at, growth) for at, growth in enumerate(growths) if at not in found)

    async def read() -> None:
        for at, (step, _, blocks) in unread:
            [tile] = step.old
            if tile.sums and not tile.sums[0][0].has_links:
                old = Summary({section: SectionSummary.bare(*totals) for section, *totals in tile.sums})
                new = await site.compute(partial(summarize_sum, [assemble(blocks)], tile.lo, tile.hi))
                found[at] = merge([old, new])
                continue
            layers = [*await _fetch(site, tile.refs, tile.lo, tile.hi), assemble(blocks)]
            found[at] = await site.compute(partial(summarize_sum, layers, tile.lo, tile.hi, step.floors))

    slow = [growth for at, growth in enumerate(growths) if at not in found]
    try:
        await all_of([read(), read()])  # Two tiles are held at a time: one computes while the other is read.
    except asyncio.CancelledError:
        # For lack of their indexes it has been overtaken, and so would every later attempt be.
        if indexes:
            gains = (sum(block.size for block, _ in one.blocks) / one.new.size for one in slow)
            indexes.note_soon([Due(one.step.old[0], gain) for one, gain in zip(slow, gains, strict=True)])
        raise
    return [found[at] for at in range(len(growths))]


async def _indexed(site: Site, growths: Sequence[Growth], indexes: Indexes) -> list[Summary | None]:
    """Return the summary of each that gains little and has an index, even one without its last additions."""

    def look_up(growth: Growth) -> tuple[Summary | None, Sequence[Ref]]:
        if growth.is_large():
            return None, ()
        if summary := indexes.summary(growth):
            return summary, ()
        missed = indexes.missed(growth.step.old[0])
        return None, () if growth.is_large(missed) else missed

    async def caught_up(growth: Growth, summary: Summary | None, missed: Sequence[Ref]) -> Summary | None:
        if not missed:
            return summary
        layers = await _fetch(site, missed, growth.new.lo, growth.new.hi)
        return await site.compute(partial(indexes.summary, growth, layers))

    known = await site.compute(lambda: list(map(look_up, growths)))
    return await all_of(caught_up(growth, *own) for growth, own in zip(growths, known, strict=True))


async def _fetch(site: Site, refs: Iterable[Ref], lo: bytes, hi: bytes) -> list[bytes]:
    async def fetch(ref: Ref) -> bytes:
        try:
            return await site.slice(ref, lo, hi)
        except (Corrupt, NotFound, Unavailable) as error:
            raise InputLost(ref) from error

    return await all_of(map(fetch, refs))


def _name(order: Order) -> str:
    """Each attempt has its own names, so a late one can't overwrite what was taken."""
    kind = "tile" if order.final else PARTIAL
    return f"{order.day}/{order.round_id}.{kind}-{os.urandom(6).hex()}"
