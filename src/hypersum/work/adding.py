"""A worker's attempt at a task."""

import os
from bisect import bisect_left
from collections import Counter, deque
from collections.abc import Iterable, Sequence
from functools import partial
from itertools import chain, islice
from typing import Any

from msgspec.structs import replace

from hypersum.errors import Corrupt, NotFound, Unavailable
from hypersum.matrix.add import Tile, add_apart, add_tiles, summarize_sum
from hypersum.matrix.block import StoredBlock
from hypersum.matrix.summary import Summary, merge
from hypersum.matrix.tile import assemble, block_index, interleave
from hypersum.plan.cuts import Mark, block_mark, thin
from hypersum.plan.manifest import Sums, TileEntry
from hypersum.plan.merging import HARD, layers_kept
from hypersum.plan.schedule import InputLost
from hypersum.plan.stored import Ref
from hypersum.plan.sums import add_sums, sums_of
from hypersum.plan.task import OLD, Input, Order, Result, refuse_overlap
from hypersum.store.blob_names import PARTIAL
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
    if order.quick:
        sums = (sums_of(tile.summary or Summary()) for tile in tiles)
        return Result(tuple(map(_with_sums, entries, sums)), Summary(), tuple(marks))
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
    merged: dict[int, Sequence[Ref]] = {}
    for at, step in enumerate(steps):
        run = range(bisect_left(firsts, step.lo), bisect_left(firsts, step.hi))
        if (step := _within_limits(step, new[run.start : run.stop])).kept:
            [tile], [kept] = step.old, step.kept
            grown[at], merged[at] = (
                (replace(tile, additions=tile.additions[: kept - 1]), run),
                tile.refs[kept:],
            )
        else:
            written.append((at, step, new[run.start : run.stop]))
    merging = [at for at in grown if merged[at]]
    jobs = (
        _merged(site, grown[at][0], merged[at], new[grown[at][1].start : grown[at][1].stop]) for at in merging
    )
    for at, (tile, own) in zip(merging, await all_of(jobs), strict=True):
        grown[at] = tile, range(len(blocks), len(blocks) + len(own))
        blocks += own

    async def write() -> None:
        while written:
            at, step, own = written.popleft()
            results[at] = await _write(site, step, [assemble(own)], known)

    totals, quick = dict[int, Sum | Sums](), dict[int, tuple[TileEntry, Sequence[StoredBlock]]]()
    unread = iter(grown.items())

    async def read() -> None:
        for at, (tile, run) in unread:
            if steps[at].quick:
                quick[at] = await _with_known_sums(site, tile), blocks[run.start : run.stop]
            else:
                totals[at] = await _summary(site, tile, blocks[run.start : run.stop], known)

    async def summarize() -> None:
        await all_of([read(), read()])  # Two tiles are held at a time: one computes while the other is read.
        if quick:
            totals.update(await site.compute(lambda: {at: _grown_sums(*pair) for at, pair in quick.items()}))

    save = _save_together(site, steps[0], blocks, [run for _, run in grown.values() if run])
    work: list[Any] = [save, summarize(), write(), write()]  # One computes while the other stores.
    refs, *_ = await all_of(work)
    for at, (tile, run) in grown.items():
        tile = replace(tile, additions=(*tile.additions, refs[run]) if run else tile.additions)
        if isinstance(total := totals[at], Sum):
            known.put(tile := replace(tile, cells=total.summary.stored_cells, sums=None), total)
            results[at] = Result((tile,), total.summary)
        else:
            results[at] = Result((_with_sums(tile, total),), Summary())
    return [results[at] for at in range(len(steps))]


async def _merged(
    site: Site, tile: TileEntry, additions: Sequence[Ref], new: Sequence[StoredBlock]
) -> tuple[TileEntry, list[StoredBlock]]:
    """Return the sum of some additions and the new blocks, and the tile with sums that leave those out."""
    layers = await _fetch(site, additions, tile.lo, tile.hi)

    def add() -> tuple[TileEntry, list[StoredBlock]]:
        sums = tile.sums and add_sums([tile.sums], less=[_sums(layers, tile)])
        return replace(tile, sums=sums), add_apart([*layers, assemble(new)], (tile.lo, tile.hi))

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


async def _summary(site: Site, tile: TileEntry, new: Sequence[StoredBlock], known: Summaries) -> Sum:
    fetch = partial(_fetch, site, tile.refs, tile.lo, tile.hi)
    return await known.of(site, tile, assemble(new) if new else b"", fetch)


def _sums(layers: Sequence[bytes], tile: TileEntry) -> Sums:
    cells = Counter[int]()
    for block in chain.from_iterable(map(block_index, layers)):
        cells[block.first[0]] += block.cells
    totals = sums_of(summarize_sum(layers, tile.lo, tile.hi))
    return tuple((section, cells[section], packets, mark) for section, _, packets, mark in totals)


async def _with_known_sums(site: Site, tile: TileEntry) -> TileEntry:
    """Only the first of some quick rounds reads the tile."""
    if tile.sums is not None:
        return tile
    layers = await _fetch(site, tile.refs, tile.lo, tile.hi)
    return replace(tile, sums=await site.compute(partial(_sums, layers, tile)))


def _grown_sums(tile: TileEntry, new: Sequence[StoredBlock]) -> Sums:
    return add_sums([tile.sums or (), _sums([assemble(new)], tile)])


def _with_sums(tile: TileEntry, sums: Sums) -> TileEntry:
    return replace(tile, cells=sum(cells for _, cells, _, _ in sums), sums=sums)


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
