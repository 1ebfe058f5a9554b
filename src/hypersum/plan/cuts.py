"""Where to cut a key range so that each task gets a like share of the work.

Cuts fall on whole keys, so a scanner's row or a server's column spans as many ranges as it needs.
They only balance the work: the sum is right wherever they fall.

Work is weighed in the words of the cells' keys. An IPv6 cell has four, and takes about four times the
CPU and the bytes. Its kind lie together, so by cells alone one team would get nothing else.
"""

from bisect import bisect_left
from collections.abc import Iterable, Sequence
from math import ceil
from operator import itemgetter
from typing import NamedTuple, TypeVar

from hypersum.matrix.block import Block
from hypersum.matrix.keys import ALL_SECTIONS, Section
from hypersum.plan.manifest import BandPage, TileEntry

Ranged = TypeVar("Ranged", TileEntry, BandPage)
Mark = tuple[bytes, int]  # A key, and about what the cells weigh from there to the next mark.
WORD_BYTES = 4  # About what a tile stores for each word of its keys.
READ_SHARE = (
    24  # Reading a kept tile that lacks its index costs about that share of adding and storing as much.
)
SLACK = 0.25  # The part of a share that a range may have too much. At a half, a task had twice the mean.
_WORDS = [section.words for section in ALL_SECTIONS]


class Stretch(NamedTuple):
    lo: bytes
    hi: bytes
    weight: int  # An estimate of the input's.


def block_mark(block: Block) -> Mark:
    return block.first, block.cells * Section(block.first[0]).words


def tile_weight(tile: TileEntry) -> int:
    if tile.lo[:1] == tile.hi[:1]:
        return tile.cells * _WORDS[tile.lo[0]]
    return max(tile.cells, min(tile.size // WORD_BYTES, tile.cells * Section.SRC6.words))


def stored_weight(tile: TileEntry) -> int:
    """What it counts for when tiles are shared out among the workers.

    A close's cost follows its new cells. Those fall much as the bytes do, of which a scanner's row has few.
    """
    return (tile.ref.size + tile.size) // (2 * WORD_BYTES) + 1


def marks_within(marks: Sequence[Mark], lo: bytes, hi: bytes) -> Sequence[Mark]:
    return marks[bisect_left(marks, (lo, 0)) : bisect_left(marks, (hi, 0))]


def weight(marks: Iterable[Mark]) -> int:
    return sum(map(itemgetter(1), marks))


def thin(marks: Iterable[Mark], stride: int) -> list[Mark]:
    """Join neighbouring marks until each weighs at least `stride`."""
    joined: list[Mark] = []
    for key, cells in marks:
        if joined and joined[-1][1] < stride:
            joined[-1] = joined[-1][0], joined[-1][1] + cells
        else:
            joined.append((key, cells))
    return joined


def split(lo: bytes, hi: bytes, marks: Sequence[Mark], parts: int) -> list[Stretch]:
    """Cut [lo, hi) into at most `parts` stretches of like weight. `marks` are sorted and inside it."""
    total, passed, start = weight(marks), 0, 0
    stretches: list[Stretch] = []
    for key, cells in marks:
        if key > lo and len(stretches) + 1 < parts and passed * parts >= total * (len(stretches) + 1):
            stretches.append(Stretch(lo, key, passed - start))
            lo, start = key, passed
        passed += cells
    return [*stretches, Stretch(lo, hi, total - start)]


def recut(lo: bytes, hi: bytes, old: Sequence[TileEntry], new: Sequence[Mark], target: int) -> list[Stretch]:
    """Keep the old tiles' cuts, but split what `new` would overfill and join what is small."""
    kept = [
        # Only the new cells are sampled, so a tile that sticks out of the range counts as half.
        Stretch(
            max(lo, tile.lo),
            min(hi, tile.hi),
            tile_weight(tile) // (1 if lo <= tile.lo < tile.hi <= hi else 2),
        )
        for tile in old
    ]
    stretches: list[Stretch] = []
    for tile in kept or [Stretch(lo, hi, 0)]:
        marks = marks_within(new, tile.lo, tile.hi)
        # A scanner's cells are one row, so the old cells all go to the first part or the last.
        # Counting half at each end keeps either under one and a half shares.
        half, last = tile.weight // 2, marks[-1][0] if marks else tile.lo
        marks = [(tile.lo, half), *marks, (last, tile.weight - half)]
        for part in split(tile.lo, tile.hi, marks, ceil(weight(marks) / target - SLACK)):
            if stretches and stretches[-1].weight + part.weight <= target:
                before = stretches.pop()
                stretches.append(Stretch(before.lo, part.hi, before.weight + part.weight))
            else:
                stretches.append(part)
    return stretches


def overlapping(tiles: Sequence[Ranged], lo: bytes, hi: bytes) -> Sequence[Ranged]:
    """Return those of a run of neighbouring tiles or pages that share keys with [lo, hi)."""
    first = bisect_left(tiles, True, key=lambda tile: tile.hi > lo)
    return tiles[first : bisect_left(tiles, hi, key=lambda tile: tile.lo)]
