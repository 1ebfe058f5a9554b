"""A worker's attempt at a task."""

import os
from bisect import bisect_left
from collections import deque
from collections.abc import Iterable, Sequence
from functools import partial
from itertools import chain, islice
from typing import Any

from msgspec.structs import replace

from hypersum.errors import Corrupt, NotFound, Unavailable
from hypersum.matrix.add import Tile, add_apart, add_tiles
from hypersum.matrix.block import StoredBlock
from hypersum.matrix.summary import merge
from hypersum.matrix.tile import assemble, block_index, interleave
from hypersum.plan.cuts import Mark, block_mark, thin
from hypersum.plan.manifest import TileEntry
from hypersum.plan.merging import HARD, layers_kept
from hypersum.plan.receipt import Ref
from hypersum.plan.schedule import InputLost
from hypersum.plan.task import OLD, Input, Order, Result, refuse_overlap
from hypersum.store.blobs import PARTIAL
from hypersum.work.site import Site, all_of
from hypersum.work.summaries import Sum, Summaries


async def perform(site: Site, order: Order) -> Result:
    return (await perform_together(site, [order]))[0]


async def perform_together(
    site: Site, orders: Sequence[Order], known: Summaries | None = None
) -> list[Result]:
    """Perform orders that add the same new cells over one run of keys, fetching and adding those once."""
    (known := known or Summaries()).begin(orders[0].round_id)
    new = list(dict.fromkeys(one for order in orders for one in order.inputs))
    for order in orders:
        refuse_overlap([*(Input(tile.lo, tile.hi, tile.ref, OLD) for tile in order.old), *order.inputs])
    refuse_overlap(new)
    lo, hi = min(order.lo for order in orders), max(order.hi for order in orders)
    try:
        inputs = await _fetch(site, [one.ref for one in new], lo, hi)
        if len(orders) == 1 and not orders[0].kept:
            return [await _write(site, orders[0], inputs, known)]
        steps = [_steps(order) for order in orders]
        cuts = sorted({key for own in steps for step in own for key in (step.lo, step.hi)})
        blocks = await site.compute(partial(add_apart, inputs, cuts))
        del inputs
        results = iter(await _extend(site, list(chain.from_iterable(steps)), blocks, known))
        return [_joined(list(islice(results, len(own)))) for own in steps]
    except InputLost as error:
        return [Result(lost=error.ref, silent=isinstance(error.__cause__, Unavailable))] * len(orders)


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
    return Result(tiles, merge(part.summary for part in parts if part.summary))


async def _write(site: Site, order: Order, new: Sequence[bytes], known: Summaries) -> Result:
    """Make tiles of the old ones and the new cells."""
    inputs = [*await _fetch(site, (ref for tile in order.old for ref in tile.refs), order.lo, order.hi), *new]

    def add() -> tuple[list[Tile], list[Mark]]:
        tiles = list(
            add_tiles(
                inputs,
                order.lo,
                order.hi,
                max_cells=order.tile_cells,
                summarize=order.final,
                slices=order.readers,
            )
        )
        blocks = (block for tile in tiles for block in block_index(tile.data))
        return tiles, thin(map(block_mark, blocks), order.sample_stride)

    tiles, marks = await site.compute(add)
    refs = await all_of(site.save(_name(order), tile.data, durable=order.final) for tile in tiles)
    entries = tuple(TileEntry(t.lo, t.hi, ref, t.cells) for t, ref in zip(tiles, refs, strict=True))
    for old in order.old:
        known.forget(old)
    for entry, tile in zip(entries, tiles, strict=True):
        if tile.summary:
            known.put(entry, Sum(tile.summary))
    return Result(
        tiles=entries,
        summary=merge([tile.summary for tile in tiles if tile.summary]) if order.final else None,
        marks=tuple(marks),
    )


async def _extend(
    site: Site, steps: Sequence[Order], new: Sequence[StoredBlock], known: Summaries
) -> list[Result]:
    """Add the new blocks in each step. The additions share one blob, and the blocks that they both have."""
    blocks, firsts = list(new), [block.first for block, _ in new]
    results: dict[int, Result] = {}  # By step.
    written: deque[tuple[int, Order, Sequence[StoredBlock]]] = deque()
    grown: dict[int, tuple[TileEntry, range]] = {}  # The layers that stay, and the blocks of the next.
    for at, step in enumerate(steps):
        run = range(bisect_left(firsts, step.lo), bisect_left(firsts, step.hi))
        own = new[run.start : run.stop]
        if not (step := _within_limits(step, own)).kept:
            written.append((at, step, own))
            continue
        [tile], [kept] = step.old, step.kept
        if merged := await _fetch(site, tile.refs[kept:], tile.lo, tile.hi):
            own = await site.compute(partial(add_apart, [*merged, assemble(own)], (tile.lo, tile.hi)))
            run = range(len(blocks), len(blocks) + len(own))
            blocks += own
        grown[at] = replace(tile, additions=tile.additions[: kept - 1]), run

    async def write() -> None:
        while written:
            at, step, own = written.popleft()
            results[at] = await _write(site, step, [assemble(own)], known)

    async def summarize() -> list[Sum]:
        """Only one tile is held at a time."""
        return [
            await _summary(site, tile, blocks[run.start : run.stop], known) for tile, run in grown.values()
        ]

    save = _save_together(site, steps[0], blocks, [run for _, run in grown.values() if run])
    work: list[Any] = [save, summarize(), write(), write()]  # One computes while the other stores.
    refs, sums, *_ = await all_of(work)
    for (at, (tile, run)), total in zip(grown.items(), sums, strict=True):
        additions = (*tile.additions, refs[run]) if run else tile.additions
        known.put(tile := replace(tile, cells=total.summary.stored_cells, additions=additions), total)
        results[at] = Result((tile,), total.summary)
    return [results[at] for at in range(len(steps))]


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


async def _summary(site: Site, tile: TileEntry, new: Sequence[StoredBlock], known: Summaries) -> Sum:
    fetch = partial(_fetch, site, tile.refs, tile.lo, tile.hi)
    return await known.of(site, tile, assemble(new) if new else b"", fetch)


async def _save_together(
    site: Site, order: Order, blocks: Sequence[StoredBlock], runs: Sequence[range]
) -> dict[range, Ref]:
    if not runs:
        return {}
    data, places = interleave(blocks, runs)
    blob = await site.save(_name(order), data, durable=True)
    return {run: replace(blob, offset=offset, size=size) for run, (offset, size) in places.items()}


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
