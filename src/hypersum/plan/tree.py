"""A band's reduction tree, planned a level at a time.

Each level adds at most `fan_in` inputs over ranges cut from samples of those very inputs, so
tasks are bounded in cells at every level and no worker holds the top of the tree.
"""

from bisect import bisect_left
from collections.abc import Generator, Mapping, Sequence
from dataclasses import dataclass
from itertools import count, groupby

from hypersum.periods import WHOLE_DAY
from hypersum.plan.bands import Band
from hypersum.plan.cuts import Mark, Stretch, overlapping, recut
from hypersum.plan.manifest import TileEntry
from hypersum.plan.task import OLD, Coverage, Order, Piece, Result

MIN_LEAVES_EACH = 4  # With fewer for each worker, the first level would hardly shrink anything.


@dataclass(frozen=True, eq=False)
class Task:
    id: int
    level: int
    period: int | None  # None for a partial.
    stretch: Stretch
    stored: tuple[Piece, ...]  # Leaves and old tiles.
    computed: tuple[tuple[int, Coverage], ...]  # Earlier tasks, whose tiles move if they run again.
    near: tuple[str, ...]  # Workers that would save a transfer.

    def order(self, band: Band, results: Mapping[int, Result]) -> Order:
        lo, hi, _ = self.stretch
        pieces = list(self.stored)
        for task_id, covers in self.computed:
            pieces += _pieces(overlapping(results[task_id].tiles, lo, hi), covers)
        shape, final = band.shape, self.period is not None
        return Order(
            band.day, band.round_id, lo, hi, tuple(pieces), shape.tile_cells, shape.sample_stride, final
        )


@dataclass(frozen=True)
class _Run:
    """A sum over the whole band: one leaf, or the output of neighbouring tasks."""

    covers: Coverage
    leaf: Piece | None = None
    leaf_marks: Sequence[Mark] = ()
    tasks: Sequence[Task] = ()


def levels(band: Band, results: Mapping[int, Result]) -> Generator[list[Task], None, None]:
    """Yield each level's tasks. The caller fills in their `results` before asking for the next."""
    tree = _Tree(band, results)
    hours: dict[int, list[_Run]] = {}
    for hour, numbered in groupby(enumerate(band.leaves, 1), lambda pair: pair[1].epoch_hour % 24):
        hours[hour] = [
            _Run(
                covers := (number, number + 1),
                leaf=Piece(band.lo, band.hi, leaf.ref, covers),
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
    while any(len(runs) > band.shape.fan_in for runs in hours.values()):
        hours = {h: tree.gather(runs) if len(runs) > band.shape.fan_in else runs for h, runs in hours.items()}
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
        old = () if period is None else band.old[period]
        marks = [mark for run in runs for mark in run.leaf_marks]
        marks += [mark for run in runs for task in run.tasks for mark in self.results[task.id].marks]
        tasks = []
        for stretch in recut(band.lo, band.hi, old, sorted(marks), band.task_weight):
            tiles = overlapping(old, stretch.lo, stretch.hi)
            tasks.append(
                Task(
                    id=next(self.ids),
                    level=self.level,
                    period=period,
                    stretch=stretch,
                    stored=(*_pieces(tiles, OLD), *(run.leaf for run in runs if run.leaf)),
                    computed=tuple((task.id, run.covers) for run in runs for task in _feeding(run, stretch)),
                    near=max(tiles, key=lambda tile: tile.cells).ref.holders if tiles else tuple(near),
                )
            )
        self.planned += tasks
        return _Run((runs[0].covers[0], runs[-1].covers[1]), tasks=tasks)


def _feeding(run: _Run, stretch: Stretch) -> Sequence[Task]:
    first = bisect_left(run.tasks, True, key=lambda task: task.stretch.hi > stretch.lo)
    return run.tasks[first : bisect_left(run.tasks, stretch.hi, key=lambda task: task.stretch.lo)]


def _pieces(tiles: Sequence[TileEntry], covers: Coverage) -> list[Piece]:
    return [Piece(tile.lo, tile.hi, tile.ref, covers) for tile in tiles]
