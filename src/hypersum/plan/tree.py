"""A band's reduction tree, planned a level at a time.

Each level adds at most `fan_in` inputs over ranges cut from samples of those very inputs, so
tasks are bounded in cells at every level and no worker holds the top of the tree.
"""

from bisect import bisect_left
from collections.abc import Generator, Mapping, Sequence
from dataclasses import dataclass
from itertools import count, cycle, groupby

from hypersum.periods import WHOLE_DAY
from hypersum.plan.bands import GATHERERS, Band, seat_of
from hypersum.plan.cuts import Mark, Stretch, marks_within, overlapping, recut, split, weight
from hypersum.plan.manifest import TileEntry
from hypersum.plan.own_sums import MAX_TILES
from hypersum.plan.stored import LeafEntry
from hypersum.plan.task import OLD, Coverage, Input, Order, Result
from hypersum.plan.tiling import Cut, Tiling

MIN_LEAVES_EACH = 2  # With fewer for each worker, the first level would hardly shrink anything.
# With more reads than this for each core, a level that adds the runs up first is worth its wait and bytes.
MAX_LAST_READS = 128
LEVEL_READS = 200  # So many more cost as much as that level does for each tile's weight.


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
    pinned: bool = False  # As in `Cut`.
    is_slight: bool = False  # A partial of the whole band, which costs its calls more than its cells.
    # Whose holders a slight task of a long round reads. Tasks of one seat share their calls only if they run
    # together, so the schedule doesn't part them. See journal/two-thousand-nodes.md.
    seat: str = ""

    @property
    def has_inputs_near(self) -> bool:
        """Whether its leaves' slices were pushed to the first worker that it is near."""
        return bool(self.stored) and all((one.pushed_to,) == self.near[:1] for one in self.stored)

    def order(self, band: Band, results: Mapping[int, Result]) -> Order:
        lo, hi, _ = self.stretch
        inputs = list(self.stored)
        for task_id, covers in self.computed:
            done = results[task_id]
            inputs += [Input(t.lo, t.hi, t.ref, covers, done.data) for t in overlapping(done.tiles, lo, hi)]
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
            1 if final else len(band.team),
            floors={} if self.period is None else band.floors.get(self.period, {}),
            has_lists=self.period in band.known,
            cuts=band.cuts_within(lo, hi) if band.is_light and not final else (),
            is_burst=bool(band.helpers) and not final,
            is_open=self.period in (WHOLE_DAY, max(band.old.keys() - {WHOLE_DAY}, default=WHOLE_DAY)),
        )


@dataclass(frozen=True, eq=False)
class _Run:
    """A sum over the whole band: one leaf, or the output of neighbouring tasks."""

    covers: Coverage
    leaf: Input | None = None
    leaf_marks: Sequence[Mark] = ()
    tasks: Sequence[Task] = ()


def levels(band: Band, results: Mapping[int, Result]) -> Generator[list[Task], None, None]:
    """Yield each level's tasks. The caller fills in their `results` before asking for the next."""
    tree = _Tree(band, results)
    hours: dict[int, list[_Run]] = {}
    for hour, numbered in groupby(enumerate(band.leaves, 1), lambda pair: pair[1].period):
        hours[hour] = [
            _Run(
                covers := (number, number + 1),
                leaf=_input_of(band, leaf, covers),
                leaf_marks=[(key, band.shape.sample_stride) for key in leaf.samples],
            )
            for number, leaf in numbered
        ]

    # Left alone, every tile's task would ask every leaf's holder for a sliver. Gathering the
    # leaves first costs a level, but a holder then answers a few tasks of each band.
    for hour, runs in hours.items():
        shared = not band.alone or (len(band.team) > 1 and len(runs) > 2 and bool(band.old.get(hour)))
        if band.is_light or shared or len(runs) > band.shape.fan_in:
            hours[hour] = tree.gather_leaves(runs)
    yield from tree.flush()
    while many := [hour for hour, runs in hours.items() if tree.is_too_many(runs, hour)]:
        hours |= {hour: tree.gather(hours[hour]) for hour in many}
        yield from tree.flush()

    for hour in sorted(band.old.keys() - hours.keys() - {WHOLE_DAY}):  # It only lacks its summary.
        tree.add([], period=hour)
    day: list[_Run] = []
    day_waits = False
    for hour, runs in hours.items():
        if hour == WHOLE_DAY or hour not in band.old:
            day += runs
            continue
        tiles = tree.add(runs, period=hour)
        # A new hour's tiles are exactly the sum of its runs, and smaller.
        reuse = len(runs) > 1 and not (band.old[hour] or band.is_light)
        day += [tiles] if reuse else runs
        day_waits |= reuse
    if day_waits:
        yield from tree.flush()
    while len(day) > tree.fan_in and WHOLE_DAY in band.old:
        day = tree.gather(day)
        yield from tree.flush()
    if WHOLE_DAY in band.old:
        tree.add(day, period=WHOLE_DAY)
    yield from tree.flush()


def _input_of(band: Band, leaf: LeafEntry, covers: Coverage) -> Input:
    if data := band.carried.get(leaf.ref.blob):
        return Input(band.lo, band.hi, leaf.ref, covers, data)
    return Input(band.lo, band.hi, leaf.ref, covers, tap=leaf.tap, pushed_to=band.pushed_to(covers[0] - 1))


class _Tree:
    def __init__(self, band: Band, results: Mapping[int, Result]) -> None:
        self.band, self.results = band, results
        self.ids, self.level = count(), 1
        self.planned: list[Task] = []
        self._known_cuts: dict[tuple[int, tuple[_Run, ...]], list[Cut]] = {}
        self.team = [worker.id for worker in band.team]
        # A carried input costs no call. In a long round a further level costs more than any calls.
        self.fan_in = band.shape.fan_in * (1 + (band.is_light or band.is_long))
        self.last_hour = max({leaf.period for leaf in band.leaves} - {WHOLE_DAY}, default=0)

    def flush(self) -> Generator[list[Task], None, None]:
        if self.planned:
            tasks, self.planned, self.level = self.planned, [], self.level + 1
            yield tasks

    def is_too_many(self, runs: list[_Run], hour: int) -> bool:
        """Whether an hour's runs are better added up before they go into its tiles and the day's."""
        if len(runs) > self.fan_in:
            return True
        is_old = self.band.old.get(hour) and WHOLE_DAY in self.band.old
        if len(runs) <= 2 or len(self.team) == 1 or self.band.is_light or not is_old:
            return False
        # Neighbours on one worker fetch together.
        owners = [cut.near[:1] for period in (hour, WHOLE_DAY) for cut in self._cuts(runs, period)]
        # The helpers of an earlier burst still own its tiles.
        guests = (guest for guest in self.band.guests if (guest.id,) in owners)
        cores = sum(worker.cores for worker in {*self.band.team, *self.band.helpers, *guests})
        level_reads = LEVEL_READS * weight(self._marks(runs)) // self.band.shape.tile_cells
        return len(runs) * sum(1 for _ in groupby(owners)) > MAX_LAST_READS * cores + level_reads

    def gather_leaves(self, runs: list[_Run]) -> list[_Run]:
        """Of many leaves, worker i of every team adds those that lie on team i. Then it has few peers."""
        seats, gatherers, origins = self.band.seats, self.band.gatherers, self.band.origins
        if len(runs) < MIN_LEAVES_EACH * gatherers:
            return self.gather(runs)
        places = groupby(runs, lambda run: seat_of(origins[run.covers[0] - 1], seats, gatherers))
        return [total for seat, own in places for total in self.gather(list(own), seat)]

    def gather(self, runs: list[_Run], worker: str = "") -> list[_Run]:
        """Add the runs in groups of like size. Group i of n goes to the i-th n-th of the team, so
        that a worker reads from one stretch of the cluster and not from all of it."""
        band, totals = self.band, []
        # One worker's leaves lie on few nodes, and a second group of them would often cost a whole level.
        size, team = (2 * band.shape.fan_in, [worker]) if worker else (band.shape.fan_in, self.team)
        groups = -(-len(runs) // size)
        # Where a node's tasks would only queue for its one core, only more than a usual share is cut.
        alone = worker and all(member.cores == 1 for member in band.team)
        target = band.gather_weight if alone else band.task_weight
        if band.is_long:  # Each slice takes a block too many, so few large tasks cost less.
            share = len(band.samples) * band.shape.sample_stride // sum(one.cores for one in band.team)
            target = max(target, min(share // 3, MAX_TILES * band.shape.tile_cells))
        # A burst would keep the few gatherers for as long as it then keeps all its helpers.
        helpers = band.helpers[band.seats.index(worker) % band.gatherers :: band.gatherers] if worker else ()
        crew = [worker, *(helper.id for helper in helpers)]
        for index in range(groups):
            own = runs[len(runs) * index // groups : len(runs) * (index + 1) // groups]
            near = tuple(team[len(team) * index // groups : -(-len(team) * (index + 1) // groups)])
            if worker and worker == band.pushed_to(own[0].covers[0] - 1) and band.gatherers <= GATHERERS:
                near = self._gatherers_from(worker)
            stretches = recut(band.lo, band.hi, (), marks := self._marks(own), target)
            cuts = [Cut(stretch, near) for stretch in stretches]
            if helpers:
                stretches = split(band.lo, band.hi, marks, len(crew) * -(-len(stretches) // len(crew)))
                cuts = [Cut(stretch, (one,)) for stretch, one in zip(stretches, cycle(crew))]
            totals.append(self._plan(own, None, cuts, worker if band.is_long else ""))
        return totals

    def _gatherers_from(self, worker: str) -> tuple[str, ...]:
        """The others stand in for it, since the whole team has connections to them."""
        gatherers = self.band.seats[-self.band.gatherers :]
        return *gatherers[(at := gatherers.index(worker)) :], *gatherers[:at]

    def add(self, runs: list[_Run], *, period: int) -> _Run:
        cuts, known = self._cuts(runs, period), self.band.known.get(period)
        is_carried = all(
            run.tasks and all(self.results.get(t.id, Result()).data for t in run.tasks) for run in runs
        )
        if known and known.outlines and is_carried:
            marks = self._marks(runs)
            cuts = [busy for cut in cuts if (busy := _without_idle_tiles(cut, marks))]
        return self._plan(runs, period, cuts)

    def _cuts(self, runs: list[_Run], period: int) -> list[Cut]:
        """The hour that is growing follows the day, so that a worker adds the same new cells to both."""
        if (key := (period, tuple(runs))) not in self._known_cuts:
            follows = period == self.last_hour and WHOLE_DAY in self.band.old
            day = self._cuts(runs, WHOLE_DAY) if follows else ()
            self._known_cuts[key] = Tiling(self.band, period, self._marks(runs), day).cuts()
        return self._known_cuts[key]

    def _marks(self, runs: list[_Run]) -> list[Mark]:
        marks = [mark for run in runs for mark in run.leaf_marks]
        marks += [mark for run in runs for task in run.tasks for mark in self.results[task.id].marks]
        return sorted(marks)

    def _plan(self, runs: list[_Run], period: int | None, cuts: Sequence[Cut], seat: str = "") -> _Run:
        least_weight = self.band.shape.least_task_weight
        is_slight = period is None and len(cuts) == 1 and cuts[0].stretch.weight <= least_weight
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
                pinned=cut.pinned,
                is_slight=is_slight,
                seat=seat if is_slight else "",
            )
            for cut in cuts
        ]
        self.planned += tasks
        return _Run((runs[0].covers[0], runs[-1].covers[1]) if runs else OLD, tasks=tasks)


def _without_idle_tiles(cut: Cut, marks: Sequence[Mark]) -> Cut | None:
    """Leave out the tiles that neither gain nor merge anything. Every tile that gains has some of `marks`."""
    if not cut.kept:
        return cut
    pairs = zip(cut.old, cut.kept, strict=True)
    busy = [
        (tile, kept) for tile, kept in pairs if kept < len(tile.refs) or marks_within(marks, tile.lo, tile.hi)
    ]
    return (
        cut._replace(old=tuple(tile for tile, _ in busy), kept=tuple(kept for _, kept in busy))
        if busy
        else None
    )


def _feeding(run: _Run, stretch: Stretch) -> Sequence[Task]:
    first = bisect_left(run.tasks, True, key=lambda task: task.stretch.hi > stretch.lo)
    return run.tasks[first : bisect_left(run.tasks, stretch.hi, key=lambda task: task.stretch.lo)]
