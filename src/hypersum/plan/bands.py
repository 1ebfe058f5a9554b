"""The coordinator's part of planning a round: bands of keys, and a team of workers for each.

A band needs nothing from any other, so its lead plans and drives the rest alone.
"""

from bisect import bisect_left
from collections.abc import Mapping, Sequence
from functools import cached_property
from itertools import pairwise
from math import isqrt
from operator import itemgetter
from types import MappingProxyType
from typing import TypeVar

import zstandard
from msgspec import Struct, field
from msgspec.structs import replace

from hypersum.matrix.keys import FIRST, LAST
from hypersum.periods import WHOLE_DAY
from hypersum.plan import records
from hypersum.plan.cuts import READ_SHARE, Mark, marks_within, overlapping, split, tile_weight, weight
from hypersum.plan.manifest import Page, TileEntry
from hypersum.plan.receipt import LeafEntry, Ref

T = TypeVar("T")
MAX_SAMPLES = 50_000  # Hundreds for each band. Sorting all of a full day's would take seconds.
TEAM = 32
NO_HOMES: Mapping[str, str] = MappingProxyType({})
# Moving a band's edge rewrites the hours' tiles that lie across it, and wastes the slices that were pushed.
MAX_KEPT_SHARE = 1.5


class Shape(Struct, frozen=True):
    """The bounds of the reduction tree."""

    tile_cells: int = 2_000_000
    fan_in: int = TEAM

    @property
    def sample_stride(self) -> int:
        """About 32 samples then decide each cut, which keeps the busiest task under twice the mean."""
        return max(1, self.tile_cells // 64)

    @property
    def least_task_weight(self) -> int:
        return max(1, self.tile_cells // 8)

    @property
    def most_task_weight(self) -> int:
        """It leaves a tile room to grow."""
        return max(1, self.tile_cells * 6 // 10)


class Worker(Struct, frozen=True, array_like=True):
    id: str
    cores: int  # 0 if it takes no work now. It keeps its place, so that the teams stay the same.


Team = Sequence[Worker]


class Band(Struct, frozen=True, dict=True):
    day: str
    round_id: str
    lo: bytes
    hi: bytes
    old: dict[int, tuple[TileEntry, ...]]  # By period, for those that gain cells.
    packed_leaves: bytes  # The same for every band: see `pack_leaves`. Neighbours' holders are near.
    samples: tuple[tuple[bytes, int], ...]  # Those in the band, in order, each with its leaf's index.
    team: tuple[Worker, ...]
    shape: Shape
    task_weight: int = field(name="task_cells")
    alone: bool  # No other band reads these leaves.
    seats: tuple[str, ...]  # The whole team, with those who take no work.
    origins: bytes  # For each leaf, how far round the cluster it lies, in 256ths.
    guests: tuple[Worker, ...] = ()  # Outside the team. They only add to old tiles that they hold.
    homes: dict[str, str] = {}  # The node of each holder of an old tile, where their names differ.
    resumes: tuple[str, ...] = ()  # Failed rounds whose blobs are still spared, so their results may be used.
    merge: bool = False  # Nobody waits for this round, so it may merge old additions.

    @cached_property
    def leaves(self) -> list[LeafEntry]:
        """With only the samples in the band."""
        leaves = records.decode(zstandard.decompress(self.packed_leaves), list[LeafEntry])
        for key, at in self.samples:
            leaves[at] = replace(leaves[at], samples=(*leaves[at].samples, key))
        return leaves


def pack_leaves(leaves: Sequence[LeafEntry]) -> tuple[bytes, list[tuple[bytes, int]]]:
    """Return them without their samples, and those in order. A day's take seconds, so it is done once."""
    bare = [LeafEntry(leaf.epoch_hour, leaf.ref, leaf.cells, ()) for leaf in leaves]
    samples = [(key, at) for at, leaf in enumerate(leaves) for key in leaf.samples]
    return zstandard.compress(records.encode(bare), 1), sorted(samples, key=itemgetter(0))


def nodes_of(ref: Ref, homes: Mapping[str, str]) -> list[str]:
    return [homes.get(holder, holder) for holder in ref.holders]


def teams_of(nodes: Sequence[T], size: int = TEAM) -> list[Sequence[T]]:
    """Cut into even runs. The square root keeps both the coordinator's and each lead's peers few."""
    count = -(-len(nodes) // max(size, isqrt(len(nodes))))
    return [nodes[len(nodes) * at // count : len(nodes) * (at + 1) // count] for at in range(count)]


def shares_of(starts: Sequence[bytes], teams: Sequence[T]) -> list[tuple[bytes, bytes, T]]:
    """Return each band's keys, and the team that adds them."""
    bounds = pairwise([*starts, LAST])
    return [(lo, hi, teams[at * len(teams) // len(starts)]) for at, (lo, hi) in enumerate(bounds)]


def origin_of(position: int, workers: int) -> int:
    return (256 * position + 128) // workers


def seat_of(origin: int, team: Sequence[T]) -> T:
    """Return the member of a team who gathers the leaves from that far round the cluster."""
    return team[origin * len(team) // 256]


def plan_bands(
    *,
    day: str,
    round_id: str,
    old: Mapping[int, Page],
    leaves: Sequence[LeafEntry],
    workers: Sequence[Worker],
    shape: Shape,
    homes: Mapping[str, str] = NO_HOMES,
    merge: bool = False,
    resumes: Sequence[str] = (),
) -> list[Band]:
    """Plan adding `leaves` to the `old` pages. `workers` come in the order that copies are placed in.

    `homes` gives the node for each holder that a `Ref` names. It only guides where tasks run.
    """
    if not leaves:
        return []
    touched = {leaf.epoch_hour % 24 for leaf in leaves} | {WHOLE_DAY}
    tiles = {period: old[period].tiles if period in old else () for period in touched}
    # A new cell is added twice: into its hour and into the day. The first sample taken differs from
    # leaf to leaf, or leaves of one size would all offer the same few quantiles.
    step = 1 + sum(len(leaf.samples) for leaf in leaves) // MAX_SAMPLES
    stride = 2 * shape.sample_stride * step
    new = [(key, stride) for at, leaf in enumerate(leaves) for key in leaf.samples[at % step :: step]]
    new.sort()
    held = [(tile.lo, tile_weight(tile)) for run in tiles.values() for tile in run]
    marks = sorted([*new, *((key, cells // READ_SHARE) for key, cells in held)])
    total = weight(new) + weight(held)

    teams = [team for team in teams_of(workers, shape.fan_in) if any(worker.cores for worker in team)]
    count = max(1, min(len(teams), total // (4 * shape.tile_cells)))
    starts = old[WHOLE_DAY].bands if WHOLE_DAY in old else ()
    if len(starts) > len(teams) or not _are_even(starts, marks, count):
        starts = _afresh(tiles[WHOLE_DAY], marks, count)
    # Tasks are small enough to keep every core busy.
    fair_share = total // (2 * sum(worker.cores for worker in workers))
    task_weight = max(shape.least_task_weight, min(fair_share, shape.most_task_weight))

    position = {worker.id: index for index, worker in enumerate(workers)}

    def origin(leaf: LeafEntry) -> int:
        return position.get(nodes_of(leaf.ref, homes)[0], 0)

    leaves = sorted(leaves, key=lambda leaf: (leaf.epoch_hour, origin(leaf)))
    origins = bytes(origin_of(origin(leaf), len(workers)) for leaf in leaves)
    packed, samples = pack_leaves(leaves)

    def band(lo: bytes, hi: bytes, team: Team) -> Band:
        own = {period: tuple(overlapping(run, lo, hi)) for period, run in tiles.items()}
        holders = {h for run in own.values() for tile in run for ref in tile.refs for h in ref.holders}
        others = {homes.get(holder, holder) for holder in holders} - {worker.id for worker in team}
        guests = (workers[at] for at in sorted(position[node] for node in others if node in position))
        return Band(
            day=day,
            round_id=round_id,
            lo=lo,
            hi=hi,
            old=own,
            packed_leaves=packed,
            samples=tuple(samples[bisect_left(samples, (lo,)) : bisect_left(samples, (hi,))]),
            team=tuple(worker for worker in team if worker.cores),
            shape=shape,
            task_weight=task_weight,
            alone=len(starts) == 1,
            seats=tuple(worker.id for worker in team),
            origins=origins,
            guests=tuple(worker for worker in guests if worker.cores),
            homes={holder: homes[holder] for holder in holders if holder in homes},
            merge=merge,
            resumes=tuple(resumes),
        )

    return [band(*share) for share in shares_of(starts, teams)]


def _afresh(tiles: Sequence[TileEntry], marks: Sequence[Mark], count: int) -> tuple[bytes, ...]:
    def at_an_edge(cut: bytes) -> bytes:
        """A tile that lies across a cut is written again, which is only worth it if it gains much."""
        for tile in overlapping(tiles, cut, cut):
            if weight(marks_within(marks, tile.lo, tile.hi)) <= 2 * tile_weight(tile):
                return tile.lo
        return cut

    return tuple(sorted({at_an_edge(lo) for lo, _, _ in split(FIRST, LAST, marks, count)}))


def _are_even(starts: Sequence[bytes], marks: Sequence[Mark], count: int) -> bool:
    weights = [weight(marks_within(marks, lo, hi)) for lo, hi in pairwise([*starts, LAST])]
    return bool(starts) and max(weights) <= MAX_KEPT_SHARE * weight(marks) / count
