"""When a tile's additions are merged with each other, or into the tile. journal/additions.md has the figures.

A tile's layers are its base and then its additions, oldest first. Merging always joins the newest
layers with the round's new cells, so a decision is just how many layers to keep as they are.

Background rounds hold tiles to the soft limits. Those lie so far below the hard ones that a close,
which merges only at a hard limit, finds room.
"""

from collections.abc import Sequence
from typing import NamedTuple

from hypersum.plan.manifest import TileEntry


class Limits(NamedTuple):
    additions: int
    share: float  # Of the base's bytes, for all additions together.


SOFT = Limits(additions=4, share=0.25)
ROOMY = Limits(additions=7, share=0.4)  # For very small rounds, whose pace could not keep within SOFT.
HARD = Limits(additions=16, share=32.0)
# A round may merge this many bytes for each new one. Keeping within SOFT takes about half of it.
PACE = 12


def layers_kept(tile: TileEntry, new_bytes: int, limits: Limits) -> int:
    """Return how many layers stay as they are. With none, the tile is written again."""
    sizes = [*(ref.size for ref in tile.refs), new_bytes]
    if sum(sizes[1:]) > limits.share * sizes[0]:
        return 0
    if len(tile.additions) < limits.additions:
        return len(tile.refs)
    # Start at the addition that the later ones have most caught up with. That keeps the sizes in a
    # geometric series, whose ratio adapts to how small the rounds are.
    return min(range(1, len(tile.refs)), key=lambda at: sizes[at] / max(1, sum(sizes[at + 1 :])))


def paced_merges(
    tiles: Sequence[TileEntry], new_bytes: Sequence[int], due: Sequence[bool], limits: Limits = SOFT
) -> list[int]:
    """Return `layers_kept` for each tile of a background round. Some are `due` to be split or moved.

    Tiles grow alike, so they fall due together. Those nearest a hard limit go first, and at least one.
    """
    kept, budget = [len(tile.refs) for tile in tiles], PACE * sum(new_bytes)

    def urgency(at: int) -> float:
        tile = tiles[at]
        share = (tile.size - tile.ref.size) / tile.ref.size
        return max(len(tile.additions) / HARD.additions, share / HARD.share, due[at])

    for at in sorted(range(len(tiles)), key=urgency, reverse=True):
        kept[at] = 0 if due[at] else layers_kept(tiles[at], new_bytes[at], limits)
        if (budget := budget - sum(ref.size for ref in tiles[at].refs[kept[at] :])) < 0:
            break
    return kept
