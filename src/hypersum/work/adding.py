"""A worker's attempt at one task."""

import os
from collections.abc import Iterable, Sequence
from functools import partial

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
    refuse_overlap([*(Input(tile.lo, tile.hi, tile.ref, OLD) for tile in order.old), *order.inputs])
    try:
        return await (_append if order.kept else _write)(site, order)
    except InputLost as error:
        return Result(lost=error.ref, silent=isinstance(error.__cause__, Unavailable))


async def _write(site: Site, order: Order) -> Result:
    """Make new tiles of all the inputs."""
    refs = [*(ref for tile in order.old for ref in tile.refs), *(one.ref for one in order.inputs)]
    inputs = await _fetch(site, refs, order.lo, order.hi)

    def add() -> tuple[list[Tile], list[Mark]]:
        tiles = list(add_tiles(inputs, order.lo, order.hi, max_cells=order.tile_cells, summarize=order.final))
        blocks = (block for tile in tiles for block in block_index(tile.data))
        return tiles, thin(map(block_mark, blocks), order.sample_stride)

    tiles, marks = await site.compute(add)
    return Result(
        tiles=tuple(await _save_tiles(site, order, tiles)),
        summary=merge([tile.summary for tile in tiles if tile.summary]) if order.final else None,
        marks=tuple(marks),
    )


async def _append(site: Site, order: Order) -> Result:
    """Keep the old tiles, and store the new cells beside them. All the additions share one blob."""
    inputs = await _fetch(site, [one.ref for one in order.inputs], order.lo, order.hi)
    if len(order.old) > 1:  # Or each cut would decode a block of every input twice.
        inputs = [tile.data for tile in await site.compute(partial(_add, inputs, order.lo, order.hi))]
    entries: list[TileEntry] = []
    summaries: list[Summary] = []
    additions: dict[int, bytes] = {}  # By position in `entries`.
    for tile, kept in zip(order.old, order.kept, strict=True):
        layers = await _fetch(site, tile.refs, tile.lo, tile.hi)
        kept, made, summary = await site.compute(partial(_grow, order, tile, kept, layers, inputs))
        summaries.append(summary)
        if not kept:
            entries += await _save_tiles(site, order, made)
            continue
        if made[0].cells:
            additions[len(entries)] = made[0].data
        entries.append(replace(tile, cells=summary.stored_cells, additions=tile.additions[: kept - 1]))
    if additions:
        blob, offset = await site.save(_name(order), b"".join(additions.values()), durable=True), 0
        for at, data in additions.items():
            ref = replace(blob, offset=offset, size=len(data))
            entries[at] = replace(entries[at], additions=(*entries[at].additions, ref))
            offset += len(data)
    return Result(tiles=tuple(entries), summary=merge(summaries))


def _grow(
    order: Order, tile: TileEntry, kept: int, layers: Sequence[bytes], inputs: Sequence[bytes]
) -> tuple[int, list[Tile], Summary]:
    """Return the layers really kept, what takes the others' place, and the summary of the whole.

    The plan knew the new cells only by samples, so the hard limits are applied here.
    """
    [new] = _add(inputs, tile.lo, tile.hi)
    summary = summarize_sum([*layers, new.data], tile.lo, tile.hi)
    most_cells = order.tile_cells
    if summary.stored_cells > most_cells:
        kept, most_cells = 0, min(most_cells, summary.stored_cells // 2 + 1)
    elif new.cells:
        kept = min(kept, layers_kept(tile, len(new.data), HARD))
    if kept == len(layers):
        return kept, [new], summary
    return kept, _add([*layers[kept:], new.data], tile.lo, tile.hi, most_cells), summary


def _add(inputs: Sequence[bytes], lo: bytes, hi: bytes, most_cells: int = 1 << 62) -> list[Tile]:
    return list(add_tiles(inputs, lo, hi, max_cells=most_cells, summarize=False))


async def _fetch(site: Site, refs: Iterable[Ref], lo: bytes, hi: bytes) -> list[bytes]:
    async def fetch(ref: Ref) -> bytes:
        try:
            return await site.slice(ref, lo, hi)
        except (Corrupt, NotFound, Unavailable) as error:
            raise InputLost(ref) from error

    return await all_of(map(fetch, refs))


async def _save_tiles(site: Site, order: Order, tiles: Sequence[Tile]) -> list[TileEntry]:
    refs = await all_of(site.save(_name(order), tile.data, durable=order.final) for tile in tiles)
    return [TileEntry(tile.lo, tile.hi, ref, tile.cells) for tile, ref in zip(tiles, refs, strict=True)]


def _name(order: Order) -> str:
    """Each attempt has its own names, so a late one can't overwrite what was taken."""
    kind = "tile" if order.final else PARTIAL
    return f"{order.day}/{order.round_id}.{kind}-{os.urandom(6).hex()}"
