"""A band's reduction tree, planned a level at a time.

Each level adds at most `fan_in` inputs over ranges cut from samples of those very inputs, so
tasks are bounded in cells at every level and no worker holds the top of the tree.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Generator, Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import count, groupby
from typing import NamedTuple

from hypersum.periods import WHOLE_DAY
from hypersum.plan.bands import Band, nodes_of
from hypersum.plan.cuts import (
    READ_SHARE,
    SLACK,
    WORD_BYTES,
    Mark,
    Stretch,
    is_swamped,
    marks_within,
    overlapping,
    recut,
    tile_weight,
    weight,
)
from hypersum.plan.manifest import TileEntry
from hypersum.plan.merging import paced_merges
from hypersum.plan.task import Coverage, Input, Order, Result

MAX_RUNS_APPENDED = 4  # More are added up first, or each period's tasks would all fetch from each of them.
FULL_SHARE = 0.8  # Of a tile's cells. A background round splits a fuller tile, so that a close needn't.
MIN_LEAVES_EACH = 4  # With fewer for each worker, the first level would hardly shrink anything.


@dataclass(frozen=True, eq=False)
class Task:
    id: int
    level: int
    period: int | None  # None for a partial.
    stretch: Stretch
    stored: tuple[Input, ...]  # Leaves.
    computed: tuple[tuple[int, Coverage], ...]  # Earlier tasks, whose tiles move if they run again.
    near: tuple[str, ...]  # Workers that would save a transfer, the best first.
    old: tuple[TileEntry, ...] = ()
    kept: tuple[int, ...] = ()  # As in `Order`.
    most_cells: int = 0  # For each tile that it makes, if that is fewer than usual.

    def order(self, band: Band, results: Mapping[int, Result]) -> Order:
        lo, hi, _ = self.stretch
        inputs = list(self.stored)
        for task_id, covers in self.computed:
            inputs += [Input(t.lo, t.hi, t.ref, covers) for t in overlapping(results[task_id].tiles, lo, hi)]
        shape, final = band.shape, self.period is not None
        return Order(
            band.day,
            band.round_id,
            lo,
            hi,
            tuple(inputs),
            self.most_cells or shape.tile_cells,
            shape.sample_stride,
            final,
            self.old,
            self.kept,
        )


@dataclass(frozen=True)
class _Run:
    """A sum over the whole band: one leaf, or the output of neighbouring tasks."""

    covers: Coverage
    leaf: Input | None = None
    leaf_marks: Sequence[Mark] = ()
    tasks: Sequence[Task] = ()


class _Cut(NamedTuple):
    """A task to be, without its new inputs."""

    stretch: Stretch
    near: tuple[str, ...] = ()
    old: tuple[TileEntry, ...] = ()
    kept: tuple[int, ...] = ()
    most_cells: int = 0


def levels(band: Band, results: Mapping[int, Result]) -> Generator[list[Task], None, None]:
    """Yield each level's tasks. The caller fills in their `results` before asking for the next."""
    tree = _Tree(band, results)
    hours: dict[int, list[_Run]] = {}
    for hour, numbered in groupby(enumerate(band.leaves, 1), lambda pair: pair[1].epoch_hour % 24):
        hours[hour] = [
            _Run(
                covers := (number, number + 1),
                leaf=Input(band.lo, band.hi, leaf.ref, covers),
                leaf_marks=[(key, band.shape.sample_stride) for key in leaf.samples],
            )
            for number, leaf in numbered
        ]

    # Left alone, every tile's task would ask every leaf's holder for a sliver. Gathering the
    # leaves first costs a level, but a holder then answers a few tasks of each band.
    for hour, runs in hours.items():
        shared = not band.alone or (len(band.team) > 1 and len(runs) > 2 and bool(band.old[hour]))
        if shared or len(runs) > band.shape.fan_in:
            hours[hour] = tree.gather_leaves(runs)
    yield from tree.flush()
    most = dict.fromkeys(hours, band.shape.fan_in)
    if len(band.team) > MAX_RUNS_APPENDED:
        most |= {hour: min(most[hour], MAX_RUNS_APPENDED) for hour in hours if band.old[hour]}
    while any(len(runs) > most[hour] for hour, runs in hours.items()):
        hours = {hour: tree.gather(runs) if len(runs) > most[hour] else runs for hour, runs in hours.items()}
        yield from tree.flush()

    day: list[_Run] = []
    day_waits = False
    for hour, runs in hours.items():
        tiles = tree.add(runs, period=hour)
        # A new hour's tiles are exactly the sum of its runs, and smaller.
        reuse = len(runs) > 1 and not band.old[hour]
        day += [tiles] if reuse else runs
        day_waits |= reuse
    if day_waits:
        yield from tree.flush()
    while len(day) > band.shape.fan_in:
        day = tree.gather(day)
        yield from tree.flush()
    tree.add(day, period=WHOLE_DAY)
    yield from tree.flush()


class _Tree:
    def __init__(self, band: Band, results: Mapping[int, Result]) -> None:
        self.band, self.results = band, results
        self.ids, self.level = count(), 1
        self.planned: list[Task] = []
        self.team = [worker.id for worker in band.team]
        self.workers = {*self.team, *(worker.id for worker in band.guests)}

    def flush(self) -> Generator[list[Task], None, None]:
        if self.planned:
            tasks, self.planned, self.level = self.planned, [], self.level + 1
            yield tasks

    def gather_leaves(self, runs: list[_Run]) -> list[_Run]:
        """Of many leaves, worker i of every team adds those that lie on team i. Then it has few peers."""
        team, origins = self.team, self.band.origins
        if len(runs) < MIN_LEAVES_EACH * len(team) or not origins:
            return self.gather(runs)
        places = groupby(runs, lambda run: origins[run.covers[0] - 1] * len(team) // 256)
        return [total for at, own in places for total in self.gather(list(own), team[at : at + 1])]

    def gather(self, runs: list[_Run], team: Sequence[str] = ()) -> list[_Run]:
        """Add the runs in groups of like size. Group i of n goes to the i-th n-th of the team, so
        that a worker reads from one stretch of the cluster and not from all of it."""
        groups, team = -(-len(runs) // self.band.shape.fan_in), team or self.team
        return [
            self.add(
                runs[len(runs) * index // groups : len(runs) * (index + 1) // groups],
                period=None,
                near=team[len(team) * index // groups : -(-len(team) * (index + 1) // groups)],
            )
            for index in range(groups)
        ]

    def add(self, runs: list[_Run], *, period: int | None, near: Sequence[str] = ()) -> _Run:
        band = self.band
        marks = [mark for run in runs for mark in run.leaf_marks]
        marks += [mark for run in runs for task in run.tasks for mark in self.results[task.id].marks]
        marks.sort()
        if period is None:
            cuts = [_Cut(part, tuple(near)) for part in recut(band.lo, band.hi, (), marks, band.task_weight)]
        else:
            cuts = self._placed(list(self._cuts(band.old[period], marks)))
        tasks = [
            Task(
                id=next(self.ids),
                level=self.level,
                period=period,
                stretch=cut.stretch,
                stored=tuple(run.leaf for run in runs if run.leaf),
                computed=tuple((task.id, run.covers) for run in runs for task in _feeding(run, cut.stretch)),
                near=cut.near,
                old=cut.old,
                kept=cut.kept,
                most_cells=cut.most_cells,
            )
            for cut in cuts
        ]
        self.planned += tasks
        return _Run((runs[0].covers[0], runs[-1].covers[1]), tasks=tasks)

    def _cuts(self, old: Sequence[TileEntry], marks: Sequence[Mark]) -> Iterator[_Cut]:
        """Cut the band into runs of tiles that are kept, and stretches that are written."""
        band = self.band
        new = [weight(marks_within(marks, tile.lo, tile.hi)) for tile in old]
        kept = self._layers_kept(old, new)
        nears = [self._holders(tile) if layers else None for tile, layers in zip(old, kept, strict=True)]
        if not old:
            yield from (_Cut(part) for part in recut(band.lo, band.hi, old, marks, band.task_weight))
        for near, group in groupby(range(len(old)), nears.__getitem__):
            run = list(group)
            if near is None:
                yield from self._written(old[run[0] : run[-1] + 1], marks)
                continue
            start, cost = run[0], 0
            for at in run:
                merged = sum(ref.size for ref in old[at].refs[kept[at] :]) // WORD_BYTES
                cost += new[at] + merged + tile_weight(old[at]) // READ_SHARE
                if at == run[-1] or cost >= band.task_weight:
                    stretch = Stretch(old[start].lo, old[at].hi, cost)
                    yield _Cut(stretch, near, tuple(old[start : at + 1]), tuple(kept[start : at + 1]))
                    start, cost = at + 1, 0

    def _layers_kept(self, old: Sequence[TileEntry], new: Sequence[int]) -> list[int]:
        band = self.band
        kept = [len(tile.refs) for tile in old]
        if band.merge:
            most = FULL_SHARE * band.shape.tile_cells
            full = [tile_weight(tile) > max(most, (1 + SLACK) * band.task_weight) for tile in old]
            kept = paced_merges(old, [cells * WORD_BYTES for cells in new], full)
        return [
            0 if self._must_move(tile, cells) else layers
            for tile, cells, layers in zip(old, new, kept, strict=True)
        ]

    def _written(self, old: Sequence[TileEntry], marks: Sequence[Mark]) -> Iterator[_Cut]:
        band, target = self.band, self.band.task_weight

        def has_outgrown(tile: TileEntry) -> bool:
            new = weight(marks_within(marks, tile.lo, tile.hi))
            return tile_weight(tile) > (1 + SLACK) * target and not self._must_move(tile, new)

        for outgrown, group in groupby(old, has_outgrown):
            run = list(group)
            if outgrown:
                # The old cells aren't sampled, so only the task can cut them evenly.
                for tile in run:
                    stretch = Stretch(tile.lo, tile.hi, tile_weight(tile))
                    share = int((1 + SLACK / 2) * tile.cells) // -(-stretch.weight // target) + 1
                    yield _Cut(stretch, self._holders(tile), (tile,), (), min(share, band.shape.tile_cells))
                continue
            for stretch in recut(max(band.lo, run[0].lo), min(band.hi, run[-1].hi), run, marks, target):
                tiles = tuple(overlapping(run, stretch.lo, stretch.hi))
                yield _Cut(stretch, self._holders(max(tiles, key=tile_weight)), tiles)

    def _must_move(self, tile: TileEntry, new_weight: int) -> bool:
        """Whether its cuts can't stay."""
        band = self.band
        return tile.lo < band.lo or band.hi < tile.hi or is_swamped(tile, new_weight, band.task_weight)

    def _placed(self, cuts: list[_Cut]) -> list[_Cut]:
        """Give each worker neighbouring tiles to write, so that later rounds add to them all in one task."""
        sizes = [sum(map(tile_weight, cut.old)) if cut.kept else cut.stretch.weight for cut in cuts]
        if (total := sum(sizes)) < 2 * len(self.team) * self.band.task_weight:
            return cuts
        placed, passed = [], 0
        for cut, size in zip(cuts, sizes, strict=True):
            worker = self.team[(passed + size // 2) * len(self.team) // (total + 1)]
            placed.append(cut if cut.kept else cut._replace(near=(worker,)))
            passed += size
        return placed

    def _holders(self, tile: TileEntry) -> tuple[str, ...]:
        """Return the workers that hold the most of it."""
        held = Counter[str]()
        for ref in tile.refs:
            held.update({node: ref.size for node in nodes_of(ref, self.band.homes) if node in self.workers})
        return tuple(node for node, size in held.items() if size == max(held.values()))


def _feeding(run: _Run, stretch: Stretch) -> Sequence[Task]:
    first = bisect_left(run.tasks, True, key=lambda task: task.stretch.hi > stretch.lo)
    return run.tasks[first : bisect_left(run.tasks, stretch.hi, key=lambda task: task.stretch.lo)]
