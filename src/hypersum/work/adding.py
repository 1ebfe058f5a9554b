"""A worker's attempt at one task."""

import os

from hypersum.errors import Corrupt, NotFound, Unavailable
from hypersum.matrix.add import Tile, add_tiles
from hypersum.matrix.summary import merge
from hypersum.matrix.tile import block_index, decode
from hypersum.plan.cuts import Mark, block_mark, thin
from hypersum.plan.manifest import TileEntry
from hypersum.plan.schedule import InputLost
from hypersum.plan.task import OLD, Order, Piece, Recipe, Result, refuse_overlap
from hypersum.store.blobs import PARTIAL
from hypersum.work.site import Site, all_of


async def perform(site: Site, order: Order) -> Result:
    refuse_overlap(order.pieces)

    async def fetch(piece: Piece) -> bytes:
        try:
            return await site.slice(piece.ref, order.lo, order.hi)
        except (Corrupt, NotFound, Unavailable) as error:
            raise InputLost(piece.ref) from error

    try:
        inputs = await all_of(map(fetch, order.pieces))
    except InputLost as error:
        return Result(lost=error.ref, silent=isinstance(error.__cause__, Unavailable))

    def add() -> tuple[list[Tile], list[Mark], Piece | None]:
        tiles = list(add_tiles(inputs, order.lo, order.hi, max_cells=order.tile_cells, summarize=order.final))
        blocks = (block for tile in tiles for block in block_index(tile.data))
        marks = thin(map(block_mark, blocks), order.sample_stride)
        return tiles, marks, _untouched(order, inputs) if len(tiles) == 1 else None

    tiles, marks, untouched = await site.compute(add)
    if untouched:
        refs = [untouched.ref]
    else:
        # Each attempt has its own names, so a late one can't overwrite what was taken.
        name = f"{order.day}/{order.round_id}.{'tile' if order.final else PARTIAL}-{os.urandom(6).hex()}"
        recipe = _recipe(order, inputs, tiles)
        refs = await all_of(
            site.save(f"{name}-{i}", t.data, durable=order.final, recipe=recipe) for i, t in enumerate(tiles)
        )
    return Result(
        tiles=tuple(TileEntry(t.lo, t.hi, ref, t.cells) for t, ref in zip(tiles, refs, strict=True)),
        summary=merge([tile.summary for tile in tiles if tile.summary]) if order.final else None,
        marks=tuple(marks),
    )


def _recipe(order: Order, inputs: list[bytes], tiles: list[Tile]) -> Recipe | None:
    old = tuple(piece.ref for piece in order.pieces if piece.covers == OLD)
    additions = tuple(inputs[len(old) :])  # The old tiles come first.
    # Adding again costs a copy's holder about a third of what receiving the tile would.
    if old and len(tiles) == 1 and sum(map(len, additions)) < len(tiles[0].data) // 2:
        return Recipe(order.lo, order.hi, old, additions)
    return None


def _untouched(order: Order, inputs: list[bytes]) -> Piece | None:
    """Return the old tile if the task adds nothing to it, as with most tiles after a small late file."""
    old = None
    for piece, data in zip(order.pieces, inputs, strict=True):
        if piece.covers == OLD and (piece.lo, piece.hi) == (order.lo, order.hi):
            old = piece
        elif old is None or any(len(cells.counts) for cells in decode(data, order.lo, order.hi)):
            return None
    return old
