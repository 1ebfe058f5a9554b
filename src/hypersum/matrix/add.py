"""The one kind of task: add tiles over a key range.

It streams. Beyond the compressed inputs and one output tile, it holds a step's cells and one block
of each input. The output bytes depend only on the blocks that overlap the range, so attempts at
a task are interchangeable.
"""

from collections.abc import Iterator, Sequence
from itertools import groupby, zip_longest
from operator import itemgetter

from msgspec import Struct

from hypersum.matrix.block import BLOCK_CELLS, Block, StoredBlock, decode_runs
from hypersum.matrix.cells import Cells, add
from hypersum.matrix.keys import FIRST, Section
from hypersum.matrix.summarize import extend
from hypersum.matrix.summary import Summary
from hypersum.matrix.tile import TileWriter, decode_blocks, encode, stored_blocks

# Inputs added at once. A step decodes about 3 blocks of each: 64 x 3 x 8,192 cells of 40 bytes is
# 63 MB of IPv6, and as much again while they are added.
MAX_INPUTS = 64
STEP_BLOCKS_PER_INPUT = 2
MIN_STEP_BLOCKS = 32  # Smaller steps are no faster alone, and make threads queue for the GIL.


class Tile(Struct, frozen=True):
    """The cells with keys in [lo, hi), encoded."""

    lo: bytes
    hi: bytes
    data: bytes
    cells: int  # Over all sections.
    summary: Summary | None


def add_tiles(
    inputs: Sequence[bytes], lo: bytes, hi: bytes, *, max_cells: int, summarize: bool
) -> Iterator[Tile]:
    """Yield the sum as one or more tiles of at most `max_cells`, which together cover [lo, hi)."""
    if max_cells < 1:
        raise ValueError("a tile must have room for a cell")
    writer, summary, tile_lo = TileWriter(), Summary(), lo
    for cells, unchanged in _sum(inputs, lo, hi):
        while cells:
            if writer.cells == max_cells:
                data = writer.finish()
                yield Tile(tile_lo, cells.key(0), data, writer.cells, summary if summarize else None)
                writer, summary, tile_lo = TileWriter(), Summary(), cells.key(0)
            fits, cells = cells[: max_cells - writer.cells], cells[max_cells - writer.cells :]
            if unchanged and not cells:
                for stored in unchanged:
                    writer.append(*stored)
            else:
                writer.write(fits)
                unchanged = ()
            if summarize:
                summary = extend(summary, fits)
    yield Tile(tile_lo, hi, writer.finish(), writer.cells, summary if summarize else None)


def sum_tiles(inputs: Sequence[bytes], lo: bytes, hi: bytes) -> Iterator[Cells]:
    """The sum over [lo, hi), as chunks in key order. No chunk is empty."""
    return (cells for cells, _ in _sum(inputs, lo, hi))


def _sum(inputs: Sequence[bytes], lo: bytes, hi: bytes) -> Iterator[tuple[Cells, Sequence[StoredBlock]]]:
    """Chunks of the sum, each with the inputs' blocks that already hold exactly it, if some do."""
    while len(inputs) > MAX_INPUTS:
        groups = [inputs[start : start + MAX_INPUTS] for start in range(0, len(inputs), MAX_INPUTS)]
        inputs = [encode(sum_tiles(group, lo, hi)) for group in groups]
    blocks = [
        (source, stored) for source, tile in enumerate(inputs) for stored in stored_blocks(tile, lo, hi)
    ]
    blocks.sort(key=lambda item: item[1][0].first)
    kinds = _kinds([block for _, (block, _) in blocks], lo, hi)
    for (_, alone), group in groupby(zip(kinds, blocks, strict=True), key=itemgetter(0)):
        run = [item for _, item in group]
        if alone:
            for start in range(0, len(run), MIN_STEP_BLOCKS):
                unchanged = [stored for _, stored in run[start : start + MIN_STEP_BLOCKS]]
                yield decode_blocks(unchanged), unchanged
        else:
            yield from ((cells, ()) for cells in _add_blocks(run, lo, hi))


def _kinds(blocks: Sequence[Block], lo: bytes, hi: bytes) -> Iterator[tuple[int, bool]]:
    """Each sorted block's section, and whether it can go into the sum as it is."""
    reached = FIRST
    for block, after in zip_longest(blocks, blocks[1:]):
        alone = reached < block.first and lo <= block.first and block.last < (after.first if after else hi)
        # A small one is better joined to its neighbours.
        yield block.first[0], alone and block.cells > BLOCK_CELLS // 4
        reached = max(reached, block.last)


def _add_blocks(blocks: Sequence[tuple[int, StoredBlock]], lo: bytes, hi: bytes) -> Iterator[Cells]:
    """`blocks` are of one section and sorted by first key, and each comes with the number of its input."""
    step = max(MIN_STEP_BLOCKS, STEP_BLOCKS_PER_INPUT * len({source for source, _ in blocks}))
    section = Section(blocks[0][1][0].first[0])
    held: dict[int, Cells] = {}  # Each input's cells that are decoded but not yet added.
    for start in range(0, len(blocks), step):
        due: dict[int, list[StoredBlock]] = {}
        for source, stored in blocks[start : start + step]:
            due.setdefault(source, []).append(stored)
        runs = []
        for source, run in due.items():
            kept, size = held.get(source), sum(block.cells for block, _ in run)
            held[source] = cells = _with_room(kept, size) if kept else Cells.allocate(section, size)
            runs.append((run, cells[-size:]))
        decode_runs(runs)
        # No block still to come has a key below the next one's first, so cells below that are final.
        bound = blocks[start + step][1][0].first if start + step < len(blocks) else hi
        parts = []
        for source, cells in list(held.items()):
            end = cells.position(bound)
            parts.append(cells[cells.position(lo) : end])
            held[source] = cells[end:]
        if total := add(parts):
            yield total


def _with_room(cells: Cells, more: int) -> Cells:
    """A copy with room for more cells after it."""
    out = Cells.allocate(cells.section, len(cells) + more)
    for old, new in (cells.keys, out.keys), (cells.counts, out.counts):
        new.data.cast("B")[: old.nbytes] = old.data.cast("B")  # NumPy would give up the GIL for it.
    return out
