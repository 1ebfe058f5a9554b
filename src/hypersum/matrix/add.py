"""The one kind of task: add tiles over a key range.

It streams. Beyond the compressed inputs and one output tile, it holds a span's expanded frames and
a few blocks of cells for each input. The output bytes depend only on the blocks that overlap the
range, so attempts at a task are interchangeable.

`taps` has a number for each input, or none at all. A leaf of the table is *stamped* with its number, which
goes into each key. 0 leaves an input as it is. Slice a leaf from `table.unstamped(lo)`.
"""

from bisect import bisect_right
from collections.abc import Collection, Iterator, Sequence
from itertools import groupby, pairwise, zip_longest
from operator import itemgetter

from msgspec import Struct

from hypersum.matrix.block import BLOCK_CELLS, MAX_INPUTS, Addends, Block, Stamped, StoredBlock
from hypersum.matrix.cells import Cells
from hypersum.matrix.keys import FIRST
from hypersum.matrix.summarize import Outlines
from hypersum.matrix.summary import NO_FLOORS, TOP, Floors, Summary
from hypersum.matrix.table import COLUMNS, unstamped
from hypersum.matrix.tile import TileWriter, encode, stored_blocks

# A span is added in one native call. The block of each input that lies across its end is decoded twice.
ENCODED_SPAN_BLOCKS = 512  # Their expanded frames take 6 MB for IPv4, and 19 MB for IPv6.
DECODED_SPAN_BLOCKS = 32  # Or 4 for each input: at most 320 x 8,192 cells of 40 bytes, which is 105 MB.
LEAST_BLOCK_WORDS = 1024  # Of keys. With fewer, a block's handling would cost more than its cells.
SLICE_BLOCK_BYTES = 64  # Of input, for each word of a block. Repeats halve it, so a slice has about 8 blocks.


class Tile(Struct, frozen=True):
    """The cells with keys in [lo, hi), encoded."""

    lo: bytes
    hi: bytes
    data: bytes
    cells: int  # Over all sections.
    summary: Summary | None


def add_tiles(
    inputs: Sequence[bytes],
    lo: bytes,
    hi: bytes,
    *,
    max_cells: int,
    summarize: bool,
    slices: int = 1,
    floors: Floors = NO_FLOORS,
    taps: Sequence[int] = (),
) -> Iterator[Tile]:
    """Yield the sum as one or more tiles of at most `max_cells`, which together cover [lo, hi).

    A sum that will be read in many `slices` gets smaller blocks, since each slice takes whole ones.
    """
    if max_cells < 1:
        raise ValueError("a tile must have room for a cell")
    writer, outlines, tile_lo = TileWriter(), Outlines(floors), lo

    def finish(tile_hi: bytes) -> Tile:
        return Tile(
            tile_lo, tile_hi, writer.finish(), writer.cells, outlines.summary() if summarize else None
        )

    spans = list(_spans(inputs, lo, hi, ENCODED_SPAN_BLOCKS, taps))
    size = sum(block.size for span in spans for run in span.inputs for block, _ in run)
    block_words = (
        max(LEAST_BLOCK_WORDS, size // (SLICE_BLOCK_BYTES * slices)) if slices > 1 else 4 * BLOCK_CELLS
    )
    for span in spans:
        addends = Addends(span.inputs)
        block_cells = min(BLOCK_CELLS, block_words // addends.section.words)
        if span.untouched and writer.cells + sum(block.cells for block, _ in span.inputs[0]) <= max_cells:
            cells = addends.sum(span.lo, span.hi)  # Which checks them.
            writer.extend(span.inputs[0])
            if summarize:
                outlines.take(cells)
            continue
        start: bytes | None = span.lo
        while start is not None:
            outline = outlines[addends.section] if summarize else None
            blocks, start = addends.encode_sum(start, span.hi, max_cells - writer.cells, outline, block_cells)
            writer.extend(blocks)
            if start is not None and writer.cells == max_cells:
                yield finish(start)
                writer, outlines, tile_lo = TileWriter(), Outlines(floors), start
    yield finish(hi)


def sum_tiles(
    inputs: Sequence[bytes],
    lo: bytes,
    hi: bytes,
    *,
    taps: Sequence[int] = (),
    columns: Collection[str] = COLUMNS,
) -> Iterator[Cells]:
    """The sum over [lo, hi), as chunks in key order. No chunk is empty. `columns` is as for `decode`."""
    spans = _spans(inputs, lo, hi, max(DECODED_SPAN_BLOCKS, 4 * min(len(inputs), MAX_INPUTS)), taps)
    return filter(len, (Addends(span.inputs, columns).sum(span.lo, span.hi) for span in spans))


def add_apart(
    inputs: Sequence[bytes], cuts: Sequence[bytes], *, taps: Sequence[int] = ()
) -> list[StoredBlock]:
    """The blocks of the sum from the first of the sorted cuts to the last. None lies across a cut."""
    writer = TileWriter()
    for cells in sum_tiles(inputs, cuts[0], cuts[-1], taps=taps):
        inside = cuts[bisect_right(cuts, cells.key(0)) : bisect_right(cuts, cells.key(-1))]
        for start, stop in pairwise([0, *map(cells.position, inside), len(cells)]):
            writer.write(cells[start:stop])
    return writer.blocks


def summarize_sum(
    inputs: Sequence[bytes], lo: bytes, hi: bytes, floors: Floors = NO_FLOORS, top: int = TOP
) -> Summary:
    """Summarize the sum over [lo, hi) without writing it."""
    outlines = Outlines(floors, top)
    for span in _spans(inputs, lo, hi, ENCODED_SPAN_BLOCKS):
        addends = Addends(span.inputs)
        addends.outline_sum(span.lo, span.hi, outlines[addends.section])
    return outlines.summary()


class _Span(Struct, frozen=True):
    """A key range in one section, and each input's blocks in it."""

    lo: bytes
    hi: bytes
    inputs: list[list[StoredBlock]]
    untouched: bool  # The blocks already hold exactly the sum, and count as one input.


def _spans(
    inputs: Sequence[bytes], lo: bytes, hi: bytes, span_blocks: int, taps: Sequence[int] = ()
) -> Iterator[_Span]:
    while len(inputs) > MAX_INPUTS:
        groups = [slice(start, start + MAX_INPUTS) for start in range(0, len(inputs), MAX_INPUTS)]
        inputs, taps = [encode(sum_tiles(inputs[group], lo, hi, taps=taps[group])) for group in groups], ()
    blocks = [
        (source, stored)
        for source, (tile, tap) in enumerate(zip(inputs, taps or [0] * len(inputs), strict=True))
        for stored in (_stamped_blocks(tile, lo, hi, tap) if tap else stored_blocks(tile, lo, hi))
    ]
    blocks.sort(key=lambda item: item[1][0].first)
    kinds = _kinds([block for _, (block, _) in blocks], lo, hi)
    for (_, alone), group in groupby(zip(kinds, blocks, strict=True), key=itemgetter(0)):
        run = [item for _, item in group]
        if alone:
            for start in range(0, len(run), DECODED_SPAN_BLOCKS):
                yield _Span(
                    lo, hi, [[stored for _, stored in run[start : start + DECODED_SPAN_BLOCKS]]], True
                )
        else:
            yield from _cut(run, lo, hi, span_blocks)


def _stamped_blocks(leaf: bytes, lo: bytes, hi: bytes, tap: int) -> list[StoredBlock]:
    blocks = [(Stamped.of(block, tap), data) for block, data in stored_blocks(leaf, unstamped(lo), hi)]
    return [(block, data) for block, data in blocks if lo <= block.last and block.first < hi and lo < hi]


def _kinds(blocks: Sequence[Block], lo: bytes, hi: bytes) -> Iterator[tuple[int, bool]]:
    """Each sorted block's section, and whether it can go into the sum as it is."""
    reached = FIRST
    for block, after in zip_longest(blocks, blocks[1:]):
        alone = reached < block.first and lo <= block.first and block.last < (after.first if after else hi)
        # A small one is better joined to its neighbours.
        yield block.first[0], alone and block.cells > BLOCK_CELLS // 4 and not isinstance(block, Stamped)
        reached = max(reached, block.last)


def _cut(blocks: Sequence[tuple[int, StoredBlock]], lo: bytes, hi: bytes, step: int) -> Iterator[_Span]:
    """`blocks` are of one section and sorted by first key, and each comes with the number of its input."""
    carried: list[tuple[int, StoredBlock]] = []
    for start in range(0, len(blocks), step):
        due: dict[int, list[StoredBlock]] = {}
        for source, stored in [*carried, *blocks[start : start + step]]:
            due.setdefault(source, []).append(stored)
        # No block still to come has a key below the next one's first.
        end = max(lo, blocks[start + step][1][0].first) if start + step < len(blocks) else hi
        yield _Span(
            lo, end, sorted(due.values(), key=lambda run: sum(block.cells for block, _ in run)), False
        )
        carried, lo = [(source, run[-1]) for source, run in due.items() if run[-1][0].last >= end], end
