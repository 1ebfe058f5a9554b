"""Where a round's bands begin.

Tiles are added to where they lie, so a day keeps its bands from round to round, and only a round that may
also move tiles changes them for good. A burst in a few keys gets bands of its own for one round.
journal/band-weights.md has the figures.
"""

from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

from hypersum.matrix.keys import FIRST, LAST
from hypersum.plan.cuts import Mark, marks_within, overlapping, split, stored_weight, tile_weight, weight
from hypersum.plan.manifest import TileEntry

MAX_KEPT_SHARE = 1.25  # Of the mean. Moving the edges costs about one more writing of the day.
# New edges waste the slices that were pushed, and have most workers fetch from another team.
MAX_NEW_SHARE = 1.5


class Edges(NamedTuple):
    starts: tuple[bytes, ...]
    temporary: bool = False  # The next round goes back to the bands of the last.


def choose_edges(
    kept: tuple[bytes, ...],
    tiles: Sequence[TileEntry],
    new: Sequence[Mark],
    *,
    count: int,
    spare_weight: int,
    may_move: bool,
) -> Edges:
    """Return about `count` bands, given the day's last ones and its tiles.

    A band may have `spare_weight` too much of the `new` cells, since so few are quickly added.
    """
    starts = kept
    if may_move or 2 * len(kept) <= count:
        marks = sorted([*new, *((tile.lo, stored_weight(tile)) for tile in tiles)])
        if not kept or _heaviest(kept, marks) > MAX_KEPT_SHARE * weight(marks) / count:
            fresh = _cut(tiles, marks, new, count)
            # Large tiles may allow no better.
            starts = fresh if not kept or _heaviest(fresh, marks) < _heaviest(kept, marks) / 1.1 else kept
    if starts == kept and _heaviest(starts, new) > MAX_NEW_SHARE * weight(new) / count + spare_weight:
        return Edges(_cut(tiles, new, new, count), temporary=True)
    return Edges(starts)


def _cut(
    tiles: Sequence[TileEntry], marks: Sequence[Mark], new: Sequence[Mark], count: int
) -> tuple[bytes, ...]:
    def at_an_edge(cut: bytes) -> bytes:
        """A tile that lies across a cut is written again, which is only worth it if it gains much."""
        for tile in overlapping(tiles, cut, cut):
            if weight(marks_within(new, tile.lo, tile.hi)) <= tile_weight(tile):
                return tile.lo
        return cut

    return tuple(sorted({at_an_edge(lo) for lo, _, _ in split(FIRST, LAST, marks, count)}))


def _heaviest(starts: Sequence[bytes], marks: Sequence[Mark]) -> int:
    return max(weight(marks_within(marks, lo, hi)) for lo, hi in pairwise([*starts, LAST]))
