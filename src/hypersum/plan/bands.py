"""The coordinator's part of planning a round: bands of keys, and a team of workers for each.

A band needs nothing from any other, so its lead plans and drives the rest alone.
"""

from bisect import bisect_left
from collections.abc import Mapping, Sequence
from math import isqrt

from msgspec import Struct

from hypersum.matrix.keys import FIRST, LAST
from hypersum.periods import WHOLE_DAY
from hypersum.plan.cuts import overlapping, split, weight
from hypersum.plan.manifest import Page, TileEntry
from hypersum.plan.receipt import LeafEntry

MAX_SAMPLES = 50_000  # Hundreds for each band. Sorting all of a full day's would take seconds.


class Shape(Struct, frozen=True):
    """The bounds of the reduction tree."""

    tile_cells: int = 2_000_000
    fan_in: int = 32

    @property
    def sample_stride(self) -> int:
        """About 32 samples then decide each cut, which keeps the busiest task under twice the mean."""
        return max(1, self.tile_cells // 64)


class Worker(Struct, frozen=True, array_like=True):
    id: str
    cores: int


class Band(Struct, frozen=True):
    day: str
    round_id: str
    lo: bytes
    hi: bytes
    old: dict[int, tuple[TileEntry, ...]]  # By period, for those that gain cells.
    leaves: tuple[LeafEntry, ...]  # With only the samples in the band; neighbours' holders are near.
    team: tuple[Worker, ...]
    shape: Shape
    task_cells: int
    alone: bool  # No other band reads these leaves.


def plan_bands(
    *,
    day: str,
    round_id: str,
    old: Mapping[int, Page],
    leaves: Sequence[LeafEntry],
    workers: Sequence[Worker],
    shape: Shape,
) -> list[Band]:
    """Plan adding `leaves` to the `old` pages. `workers` come in the order that copies are placed in."""
    if not leaves:
        return []
    touched = {leaf.epoch_hour % 24 for leaf in leaves} | {WHOLE_DAY}
    tiles = {period: old[period].tiles if period in old else () for period in touched}
    # A new cell is added twice: into its hour and into the day. The first sample taken differs from
    # leaf to leaf, or leaves of one size would all offer the same few quantiles.
    step = 1 + sum(len(leaf.samples) for leaf in leaves) // MAX_SAMPLES
    stride = 2 * shape.sample_stride * step
    marks = [(key, stride) for at, leaf in enumerate(leaves) for key in leaf.samples[at % step :: step]]
    marks += [(tile.lo, tile.cells) for run in tiles.values() for tile in run]
    marks.sort()
    cells = weight(marks)

    # The square root keeps both the coordinator's and each lead's peers few.
    team_count = -(-len(workers) // max(shape.fan_in, isqrt(len(workers))))
    edges = [len(workers) * index // team_count for index in range(team_count + 1)]
    stretches = split(FIRST, LAST, marks, min(team_count, cells // (4 * shape.tile_cells)))
    # Tasks are small enough to keep every core busy, and leave their tiles room to grow.
    fair_share = cells // (2 * sum(worker.cores for worker in workers))
    task_cells = max(1, shape.tile_cells // 8, min(fair_share, shape.tile_cells * 6 // 10))

    position = {worker.id: index for index, worker in enumerate(workers)}
    leaves = sorted(leaves, key=lambda leaf: (leaf.epoch_hour, position.get(leaf.ref.holders[0], 0)))
    bands = []
    for index, (lo, hi, _) in enumerate(stretches):
        team = index * team_count // len(stretches)
        bands.append(
            Band(
                day=day,
                round_id=round_id,
                lo=lo,
                hi=hi,
                old={period: tuple(overlapping(run, lo, hi)) for period, run in tiles.items()},
                leaves=tuple(_sampled_within(leaf, lo, hi) for leaf in leaves),
                team=tuple(workers[edges[team] : edges[team + 1]]),
                shape=shape,
                task_cells=task_cells,
                alone=len(stretches) == 1,
            )
        )
    return bands


def _sampled_within(leaf: LeafEntry, lo: bytes, hi: bytes) -> LeafEntry:
    samples = leaf.samples[bisect_left(leaf.samples, lo) : bisect_left(leaf.samples, hi)]
    return LeafEntry(leaf.epoch_hour, leaf.ref, leaf.cells, samples)
