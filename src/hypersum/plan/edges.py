"""Where a round's bands begin, and who helps a band that gets a burst.

Tiles are added to where they lie, so a day keeps its bands from round to round, and only a round that may
also move tiles changes them. journal/band-weights.md has the figures.
"""

from collections.abc import Sequence
from itertools import chain, cycle, islice, pairwise
from typing import TypeVar

from hypersum.matrix.keys import FIRST, LAST
from hypersum.plan.cuts import Mark, marks_within, overlapping, split, stored_weight, tile_weight, weight
from hypersum.plan.manifest import BandPage, TileEntry

T = TypeVar("T")
MAX_KEPT_SHARE = 1.25  # Of the mean. Moving the edges costs about one more writing of the day.
BURST_SHARE = 1.5  # Of the mean band's new cells.
MAX_HELPING_TEAMS = 4  # Helpers keep the tiles that they make, so the band's lead calls them in every round.


def are_even(pages: Sequence[BandPage], new: Sequence[Mark], count: int) -> bool:
    """Whether the bands of the day's `pages` will do for a round that would have `count` of them."""
    weights = [page.stored_weight + weight(marks_within(new, page.lo, page.hi)) for page in pages]
    return bool(pages) and max(weights) <= MAX_KEPT_SHARE * sum(weights) / count


def choose_starts(
    kept: tuple[bytes, ...], tiles: Sequence[TileEntry], new: Sequence[Mark], count: int
) -> tuple[bytes, ...]:
    """Return about `count` bands, given the day's last ones, its tiles and the new cells."""
    marks = sorted([*new, *((tile.lo, stored_weight(tile)) for tile in tiles)])

    def at_an_edge(cut: bytes) -> bytes:
        """A tile that lies across a cut is written again, which is only worth it if it gains much."""
        for tile in overlapping(tiles, cut, cut):
            if weight(marks_within(new, tile.lo, tile.hi)) <= tile_weight(tile):
                return tile.lo
        return cut

    fresh = tuple(sorted({at_an_edge(lo) for lo, _, _ in split(FIRST, LAST, marks, count)}))
    # Large tiles may allow no better.
    return kept if kept and max(_weights(kept, marks)) < 1.1 * max(_weights(fresh, marks)) else fresh


def choose_helpers(
    starts: Sequence[bytes], teams: Sequence[Sequence[T]], new: Sequence[Mark], spare_weight: int
) -> list[tuple[T, ...]]:
    """Return who helps each band with its new tiles. Up to `spare_weight` too much is quickly added alone."""
    weights, mean = _weights(starts, new), weight(new) / len(starts)
    light = sorted((at for at, own in enumerate(weights) if own <= mean), key=weights.__getitem__)
    idle = list(chain.from_iterable(teams[at] for at in light))
    turns = cycle(idle)

    def helpers(team: Sequence[T], own: int) -> tuple[T, ...]:
        if own <= BURST_SHARE * mean + spare_weight:
            return ()
        return tuple(islice(turns, min(len(idle), len(team) * min(MAX_HELPING_TEAMS, int(2 * own / mean)))))

    return list(map(helpers, teams, weights))


def _weights(starts: Sequence[bytes], marks: Sequence[Mark]) -> list[int]:
    return [weight(marks_within(marks, lo, hi)) for lo, hi in pairwise([*starts, LAST])]
