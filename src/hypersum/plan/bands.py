"""The coordinator's part of planning a round: bands of keys, and a team of workers for each.

A band needs nothing from any other, so its lead plans and drives the rest alone.
"""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from functools import cached_property
from itertools import pairwise
from math import isqrt
from typing import TypeVar

import zstandard
from msgspec import Struct, field
from msgspec.structs import replace

from hypersum.capture.census import Kind
from hypersum.matrix.keys import LAST
from hypersum.matrix.summary import Floors
from hypersum.periods import WHOLE_DAY
from hypersum.plan import records
from hypersum.plan.cuts import READ_SHARE, overlapping, weight
from hypersum.plan.edges import are_even, choose_helpers, choose_starts
from hypersum.plan.manifest import BandPage, Period, TileEntry
from hypersum.plan.pages import BandSummary
from hypersum.plan.stored import LeafEntry, Ref

T = TypeVar("T")
MAX_SAMPLES = 50_000  # Hundreds for each band. Sorting all of a full day's would take seconds.
TEAM = 32
SMALL_TEAM = 8
GATHERERS = (
    12  # Of a team, in a close. Each of its nodes reads from them all, and a call costs a millisecond.
)
# More than a close has, even of 300 taps. Reading so many takes seconds, however few their cells are.
MANY_LEAVES = 4000
LATE_SHARE = 1 / 64  # Of an hour. A close brings several times as much.


class Shape(Struct, frozen=True):
    """The bounds of the reduction tree."""

    tile_cells: int = 2_000_000
    fan_in: int = TEAM

    @property
    def sample_stride(self) -> int:
        """About 32 samples then decide each cut, which keeps the busiest task under twice the mean."""
        return max(1, self.tile_cells // 64)

    @property
    def carried_weight(self) -> int:
        """For each worker of a small team. It is about 400 kB, with which a call keeps its connection."""
        return self.tile_cells // 20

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
    pages: dict[int, tuple[BandPage, ...]]  # Those with some of its keys, of the periods that gain cells.
    packed_leaves: bytes  # Without samples, and the same for every band. Neighbours' holders are near.
    samples: tuple[tuple[bytes, int], ...]  # Those in the band, each with its leaf's index.
    team: tuple[Worker, ...]
    shape: Shape
    task_weight: int = field(name="task_cells")
    gather_weight: int  # A core's share of the new cells, within the bounds of a task.
    alone: bool  # No other band reads these leaves.
    seats: tuple[str, ...]  # The whole team, with those who take no work.
    gatherers: int  # So many of those, the last, gather the leaves.
    origins: bytes  # For each leaf, how far round the cluster it lies, in 256ths.
    # The lead fills in the next five.
    floors: dict[int, Floors] = {}
    known: dict[int, BandSummary] = {}  # Of the periods whose last page had these very bounds.
    old: dict[int, tuple[TileEntry, ...]] = {}
    guests: tuple[Worker, ...] = ()  # Outside the team. They only take tasks that are near them.
    homes: dict[str, str] = {}  # The node of each holder of an old tile, where their names differ.
    merge: bool = False  # Nobody waits for this round, and it may merge old additions and move tiles.
    helpers: tuple[Worker, ...] = ()  # Guests that make the new tiles of a burst, such as a late scanner.
    idle: frozenset[str] = frozenset()  # The cluster's workers that take no work now.
    kind: Kind = Kind.PACKETS  # The table gives way to the links' rounds.
    in_backlog: bool = False  # Nobody waits for it, but it leaves the merging to later rounds.
    carried: dict[str, bytes] = {}  # By blob, its cells of the leaves that are stored nowhere.

    def with_tiles(
        self, tiles: Mapping[int, Sequence[TileEntry]], worker_of: Callable[[str], Worker | None]
    ) -> "Band":
        """Return it with the tiles of its `pages`. `worker_of` gives the node of a `Ref`'s holder."""
        old = {period: tuple(overlapping(run, self.lo, self.hi)) for period, run in tiles.items()}
        own = (tile for run in old.values() for tile in run)
        holders = sorted({holder for tile in own for holder in (tile.owner, *tile.ref.holders) if holder})
        nodes = {holder: worker for holder in holders if (worker := worker_of(holder))}
        others = {worker.id: worker for worker in (*nodes.values(), *self.helpers)}
        taken = self.idle.union(worker.id for worker in self.team)
        guests = tuple(worker for name, worker in others.items() if name not in taken)
        return replace(self, old=old, guests=guests, homes={slot: node.id for slot, node in nodes.items()})

    @property
    def is_background(self) -> bool:
        return self.merge or self.in_backlog

    @property
    def is_long(self) -> bool:
        """Whether it has so many cells or leaves that waiting for a busy node beats starting again."""
        return self.gather_weight == self.shape.most_task_weight or len(self.origins) > MANY_LEAVES

    @property
    def is_light(self) -> bool:
        """Whether it adds so little to its tiles that the lead can carry the partials to their owners."""
        most = self.shape.carried_weight * min(len(self.team), SMALL_TEAM)
        return any(self.pages.values()) and len(self.samples) * self.shape.sample_stride <= most

    def pushed_to(self, leaf: int) -> str:
        """Return who has been sent a leaf's slice, if it came lately and the day has kept its bands."""
        is_pushed = self.kind is Kind.PACKETS and not (self.alone or self.is_long or self.in_backlog)
        return seat_of(self.origins[leaf], self.seats, GATHERERS) if is_pushed else ""

    @cached_property
    def edges(self) -> list[bytes]:
        """Where its old tiles begin."""
        return sorted({tile.lo for run in self.old.values() for tile in run})

    def cuts_within(self, lo: bytes, hi: bytes) -> tuple[bytes, ...]:
        return lo, *(key for key in self.edges if lo < key < hi), hi

    @cached_property
    def leaves(self) -> list[LeafEntry]:
        """With only the samples in the band."""
        leaves = records.decode(zstandard.decompress(self.packed_leaves), list[LeafEntry])
        samples = defaultdict[int, list[bytes]](list)
        for key, at in self.samples:
            samples[at].append(key)
        for at, keys in samples.items():
            leaves[at] = replace(leaves[at], samples=tuple(keys))
        return leaves


def pack_leaves(
    leaves: Sequence[LeafEntry], starts: Sequence[bytes]
) -> tuple[bytes, list[list[tuple[bytes, int]]]]:
    """Return them without their samples, and each band's samples. Sorting those would hold up the loop."""
    samples = [list[tuple[bytes, int]]() for _ in starts]
    for at, leaf in enumerate(leaves):
        for key in leaf.samples:
            samples[bisect_right(starts, key) - 1].append((key, at))
    return zstandard.compress(records.encode([replace(leaf, samples=()) for leaf in leaves]), 1), samples


def nodes_of(ref: Ref, homes: Mapping[str, str]) -> list[str]:
    return [homes.get(holder, holder) for holder in ref.holders]


def teams_of(nodes: Sequence[T], size: int = TEAM) -> list[Sequence[T]]:
    """Cut into even runs. The square root keeps both the coordinator's and each lead's peers few."""
    count = -(-len(nodes) // max(size, isqrt(len(nodes))))
    return [nodes[len(nodes) * at // count : len(nodes) * (at + 1) // count] for at in range(count)]


def team_size(nodes: int, fan_in: int) -> int:
    """The smaller a team, the more of the adding is done by its first level, whose slices come early."""
    return nodes if nodes <= fan_in else max(min(SMALL_TEAM, fan_in), isqrt(nodes))


def shares_of(
    starts: Sequence[bytes], nodes: Sequence[T], fan_in: int
) -> list[tuple[bytes, bytes, Sequence[T]]]:
    """Return each band's keys, and the team that adds them. A small day has fewer teams, which are larger."""
    firsts = [len(nodes) * at // len(starts) for at in range(len(starts) + 1)]
    most = max(fan_in, isqrt(len(nodes)) + 1)
    teams = (nodes[first : min(max(first + 1, end), first + most)] for first, end in pairwise(firsts))
    return list(zip(starts, [*starts[1:], LAST], teams, strict=True))


def origin_of(position: int, workers: int) -> int:
    return (256 * position + 128) // workers


def seat_of(origin: int, team: Sequence[T], gatherers: int) -> T:
    """Return who gathers the leaves from that far round the cluster. The lead comes first, and is spared."""
    return (last := team[-gatherers:])[origin * len(last) // 256]


def twin_of(gatherer: T, team: Sequence[T]) -> T | None:
    """Return who also adds its slices, so that nobody waits for one node. In a small team all are busy."""
    last = team[-GATHERERS:]
    return (
        last[(last.index(gatherer) + 1) % len(last)]
        if 1 < len(last) < len(team) and gatherer in last
        else None
    )


class Plan:
    """Of adding `leaves` to the `old` periods. `workers` come in the order that copies are placed in."""

    def __init__(
        self,
        old: Mapping[int, Period],
        leaves: Sequence[LeafEntry],
        workers: Sequence[Worker],
        shape: Shape,
        *,
        merge: bool = False,
        only: Collection[int] = (),
    ) -> None:
        """Given `only` some periods, it leaves the others to another plan."""
        self._leaves, self._workers, self._shape, self._merge = leaves, workers, shape, merge
        self._gains = Counter[int]()  # Cells, by period.
        for leaf in leaves:
            self._gains[leaf.period] += leaf.cells
        touched = self._gains.keys() | {n for n in old if old[n].cells is None}
        self._pages = {n: old[n].bands if n in old else () for n in sorted(only or {*touched, WHOLE_DAY})}
        self.is_empty, self.day_pages = not touched, self._pages.get(WHOLE_DAY, ())
        # The first sample taken differs from leaf to leaf, or leaves of one size would all offer the same few
        # quantiles.
        step = 1 + sum(len(leaf.samples) for leaf in leaves) // MAX_SAMPLES
        keys = sorted(key for at, leaf in enumerate(leaves) for key in leaf.samples[at % step :: step])
        self._new = [(key, shape.sample_stride * step) for key in keys]
        # A new cell is added twice: into its hour and into the day.
        stored = sum(page.weight for own in self._pages.values() for page in own)
        self._total = 2 * weight(self._new) + stored
        size = team_size(len(workers), shape.fan_in)
        most, self._least_weight = -(-len(workers) // size), size * shape.least_task_weight
        self._count = max(1, min(most, self._total // self._least_weight))
        # New bands cost a close its pushes and its open connections, so only its own work can call for them.
        self._needed = min(most, (2 * weight(self._new) + stored // READ_SHARE) // self._least_weight // 2)
        self._kept = self.day_pages if len(self.day_pages) <= most + most // 4 else ()

    def kept_starts(self) -> tuple[bytes, ...]:
        """Return where the day's bands begin, or nothing if they must be cut again."""
        will_do = not self._merge and 2 * len(self._kept) > self._needed
        keeps = will_do or are_even(self._kept, self._new, self._count)
        return tuple(page.lo for page in self._kept if keeps)

    def by_bands(self, starts: tuple[bytes, ...]) -> dict[tuple[bytes, ...], list[int]]:
        """Group its periods by where their bands begin, if the day keeps those `starts`.

        An hour that ended under other bands keeps them while it gains little, or each of its tiles that lies
        across one of the day's edges would be written again for a late file.
        """
        groups = defaultdict[tuple[bytes, ...], list[int]](list)
        for period, pages in self._pages.items():
            is_slight = self._gains[period] < LATE_SHARE * sum(page.weight for page in pages)
            groups[tuple(page.lo for page in pages) if is_slight else starts].append(period)
        return groups

    def new_starts(self, tiles: Sequence[TileEntry]) -> tuple[bytes, ...]:
        """Cut them again, given the tiles of `day_pages`."""
        return choose_starts(tuple(page.lo for page in self._kept), tiles, self._new, self._count)

    def bands(self, starts: Sequence[bytes], day: str, round_id: str) -> list[Band]:
        workers, shape = self._workers, self._shape
        shares = shares_of(starts, workers, shape.fan_in)
        teams = [[worker for worker in seats if worker.cores] for *_, seats in shares]
        helpers: Sequence[tuple[Worker, ...]] = (
            [()] * len(starts)
            if self._merge
            else choose_helpers(starts, teams, self._new, self._least_weight)
        )
        # Tasks are small enough to keep every core busy.
        cores = sum(worker.cores for worker in workers)
        few_cores = sum(worker.cores for *_, seats in shares for worker in seats[-GATHERERS:])
        # In a close those few have the slices already. To hand them on costs about as much as to add them.
        is_pushed = not self._merge and len(starts) == len(self.day_pages)
        most_each = shape.most_task_weight // (1 if is_pushed else 2)
        few_gather = len(starts) > 1 and weight(self._new) < few_cores * most_each
        few_gather &= len(self._leaves) <= MANY_LEAVES
        gathered = weight(self._new) // (few_cores if few_gather else cores)
        task_weight, gather_weight = (
            max(shape.least_task_weight, min(share, shape.most_task_weight))
            for share in (self._total // (2 * cores), gathered)
        )
        position = {worker.id: index for index, worker in enumerate(workers)}

        def origin(leaf: LeafEntry) -> int:
            return position.get(leaf.ref.holders[0], 0)

        leaves = sorted(self._leaves, key=lambda leaf: (leaf.epoch_hour, origin(leaf)))
        origins = bytes(origin_of(origin(leaf), len(workers)) for leaf in leaves)
        packed, samples = pack_leaves(leaves, starts)
        able = [worker for worker in workers if worker.cores]
        idle = frozenset(worker.id for worker in workers if not worker.cores)
        return [
            Band(
                day=day,
                round_id=round_id,
                lo=lo,
                hi=hi,
                pages={period: tuple(overlapping(own, lo, hi)) for period, own in self._pages.items()},
                packed_leaves=packed,
                samples=tuple(samples[number]),
                team=tuple(teams[number] or shares_of(starts, able, shape.fan_in)[number][2]),
                shape=shape,
                task_weight=task_weight,
                gather_weight=gather_weight,
                alone=len(starts) == 1,
                seats=tuple(worker.id for worker in seats),
                gatherers=min(GATHERERS, len(seats)) if few_gather else len(seats),
                origins=origins,
                merge=self._merge,
                helpers=helpers[number],
                idle=idle,
            )
            for number, (lo, hi, seats) in enumerate(shares)
        ]
