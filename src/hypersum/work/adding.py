"""A worker's attempt at a task."""

import os
from collections.abc import Iterable, Sequence
from functools import partial
from typing import Any

from msgspec.structs import replace

from hypersum.errors import Corrupt, NotFound, Unavailable
from hypersum.matrix.add import Tile, add_tiles, summarize_sum
from hypersum.matrix.summary import Summary, merge
from hypersum.matrix.tile import block_index
from hypersum.plan.cuts import Mark, block_mark, thin
from hypersum.plan.manifest import TileEntry
from hypersum.plan.merging import HARD, layers_kept
from hypersum.plan.receipt import Ref
from hypersum.plan.schedule import InputLost
from hypersum.plan.task import OLD, Input, Order, Result, refuse_overlap
from hypersum.store.blobs import PARTIAL
from hypersum.work.site import Site, all_of


async def perform(site: Site, order: Order) -> Result:
    return (await perform_together(site, [order]))[0]


async def perform_together(site: Site, orders: Sequence[Order]) -> list[Result]:
    """Perform orders that add the same new cells over ranges that overlap, fetching and adding those once."""
    new = list(dict.fromkeys(one for order in orders for one in order.inputs))
    for order in orders:
        refuse_overlap([*(Input(tile.lo, tile.hi, tile.ref, OLD) for tile in order.old), *order.inputs])
    refuse_overlap(new)
    lo, hi = min(order.lo for order in orders), max(order.hi for order in orders)
    try:
        inputs = await _fetch(site, [one.ref for one in new], lo, hi)
        if len(inputs) > 1 and sum(len(order.kept) or 1 for order in orders) > 1:
            inputs = [tile.data for tile in await site.compute(partial(_add, inputs, lo, hi))]
        return await all_of((_append if order.kept else _write)(site, order, inputs) for order in orders)
    except InputLost as error:
        return [Result(lost=error.ref, silent=isinstance(error.__cause__, Unavailable))] * len(orders)


async def _write(site: Site, order: Order, new: Sequence[bytes]) -> Result:
    """Make tiles of the old ones and the new cells."""
    inputs = [*await _fetch(site, (ref for tile in order.old for ref in tile.refs), order.lo, order.hi), *new]

    def add() -> tuple[list[Tile], list[Mark]]:
        tiles = list(add_tiles(inputs, order.lo, order.hi, max_cells=order.tile_cells, summarize=order.final))
        blocks = (block for tile in tiles for block in block_index(tile.data))
        return tiles, thin(map(block_mark, blocks), order.sample_stride)

    tiles, marks = await site.compute(add)
    refs = await all_of(site.save(_name(order), tile.data, durable=order.final) for tile in tiles)
    return Result(
        tiles=tuple(TileEntry(t.lo, t.hi, ref, t.cells) for t, ref in zip(tiles, refs, strict=True)),
        summary=merge([tile.summary for tile in tiles if tile.summary]) if order.final else None,
        marks=tuple(marks),
    )


async def _append(site: Site, order: Order, inputs: Sequence[bytes]) -> Result:
    """Keep the old tiles, and store the new cells beside them. All the additions share one blob."""
    news = await site.compute(lambda: [_add(inputs, tile.lo, tile.hi)[0] for tile in order.old])
    results: dict[bytes, Result] = {}  # By low key.
    grown: list[tuple[TileEntry, Tile]] = []
    for tile, planned, new in zip(order.old, order.kept, news, strict=True):
        # The plan knew the new cells only by samples, so the hard limits are applied here.
        kept = min(planned, layers_kept(tile, len(new.data), HARD)) if new.cells else planned
        if (overfull := tile.cells + new.cells > order.tile_cells) or not kept:
            most = min(order.tile_cells, (tile.cells + new.cells) // 2 + 1) if overfull else order.tile_cells
            alone = replace(order, lo=tile.lo, hi=tile.hi, old=(tile,), tile_cells=most)
            results[tile.lo] = await _write(site, alone, [new.data])
            continue
        if merged := await _fetch(site, tile.refs[kept:], tile.lo, tile.hi):
            [new] = await site.compute(partial(_add, [*merged, new.data], tile.lo, tile.hi))
        grown.append((replace(tile, additions=tile.additions[: kept - 1]), new))
    both: list[Any] = [_save_together(site, order, [new for _, new in grown]), _summaries(site, grown)]
    for (tile, _), refs, summary in zip(grown, *await all_of(both), strict=True):
        entry = replace(tile, cells=summary.stored_cells, additions=(*tile.additions, *refs))
        results[tile.lo] = Result((entry,), summary)
    parts = [results[tile.lo] for tile in order.old]
    tiles = tuple(tile for part in parts for tile in part.tiles)
    return Result(tiles, merge(part.summary for part in parts if part.summary))


async def _summaries(site: Site, grown: Sequence[tuple[TileEntry, Tile]]) -> list[Summary]:
    """Degrees and top lists don't add, so each tile is read once. Only one is held at a time."""
    summaries = []
    for tile, new in grown:
        layers = [*await _fetch(site, tile.refs, tile.lo, tile.hi), new.data]
        summaries.append(await site.compute(partial(summarize_sum, layers, tile.lo, tile.hi)))
    return summaries


async def _save_together(site: Site, order: Order, tiles: Sequence[Tile]) -> list[tuple[Ref, ...]]:
    """Return where each is. An empty one is nowhere."""
    if not (data := b"".join(tile.data for tile in tiles if tile.cells)):
        return [()] * len(tiles)
    blob, offset, refs = await site.save(_name(order), data, durable=True), 0, list[tuple[Ref, ...]]()
    for tile in tiles:
        refs.append((replace(blob, offset=offset, size=len(tile.data)),) if tile.cells else ())
        offset += sum(ref.size for ref in refs[-1])
    return refs


def _add(inputs: Sequence[bytes], lo: bytes, hi: bytes) -> list[Tile]:
    return list(add_tiles(inputs, lo, hi, max_cells=1 << 62, summarize=False))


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
