"""What a round does with one period's tiles in a band: which it keeps and adds to, and which it writes.

A worker is given neighbouring tiles to write. So in later rounds its tasks are neighbours too, and
fetch and store together. The hour that is growing is cut where the day changes hands.
"""

from bisect import bisect_right
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import accumulate, groupby
from operator import itemgetter
from typing import NamedTuple

from hypersum.periods import HOURS, WHOLE_DAY
from hypersum.plan.bands import Band, Team, nodes_of
from hypersum.plan.cuts import (
    READ_SHARE,
    SLACK,
    WORD_BYTES,
    Mark,
    Stretch,
    marks_within,
    overlapping,
    recut,
    stored_weight,
    tile_weight,
    weight,
)
from hypersum.plan.manifest import TileEntry
from hypersum.plan.merging import HARD, ROOMY, SOFT, paced_merges

FULL_SHARE = 0.8  # Of a tile's cells. A background round splits a fuller tile, so that a close needn't.
SMALL_SHARE = 1 / 512  # Of a period. Rounds of live taps add less than this, and five-minute files more.
TILES_EACH = 3  # Of the day, for each worker. Whole tiles are shared out, so one may get a tile too many.


class Cut(NamedTuple):
    """A task, without its new inputs."""

    stretch: Stretch
    near: tuple[str, ...] = ()  # Workers that would save a transfer, the best first.
    old: tuple[TileEntry, ...] = ()
    kept: tuple[int, ...] = ()  # As in `Order`.
    most_cells: int = 0  # For each tile that it makes, if that is fewer than usual.
    pinned: bool = False  # It goes to the first of `near` even if that is busy, or later rounds would suffer.


class Tiling:
    def __init__(self, band: Band, period: int, marks: Sequence[Mark], day: Sequence[Cut] = ()) -> None:
        """`marks` are of the new cells. What is written goes to the workers that have the `day` there."""
        self._band, self._old, self._marks = band, band.old[period], marks
        self._workers = {worker.id for worker in (*band.team, *band.guests)}
        self._cores = sum(worker.cores for worker in band.team)
        self._gain = weight(marks)
        self._total = self._gain + sum(map(tile_weight, self._old))
        parts = max(self._cores, TILES_EACH * len(band.team) * (len(band.team) > 1), len(band.helpers))
        share = max(band.shape.least_task_weight, self._total // parts)
        self._target = min(band.task_weight, share) if period == WHOLE_DAY else band.task_weight
        if period == HOURS[-1]:  # The close goes into these tiles, and mustn't find one too full for it.
            self._target = min(
                self._target, max(band.shape.least_task_weight // TILES_EACH + 1, self._total // parts)
            )
        self._is_spread = 2 * self._total >= len(band.team) * self._target
        # A close that writes only a few tiles must spread those, whatever that does to later rounds.
        self._pins = band.merge or bool(band.helpers) or 2 * self._gain >= self._total
        self._is_day = period == WHOLE_DAY
        self._owners = self._owners_of(day)

    def cuts(self) -> list[Cut]:
        old, layers = self._old, self._layers_kept()
        cuts = [] if old else list(self._written(self._band.lo, self._band.hi))
        for near, group in groupby(
            zip(old, layers, strict=True), lambda pair: self._holders(pair[0])[:1] if pair[1] else None
        ):
            tiles, kept = zip(*group, strict=True)
            if near is None:
                cuts += self._written(max(self._band.lo, tiles[0].lo), min(self._band.hi, tiles[-1].hi))
            else:
                cuts += self._appended(tiles, kept)
        return cuts if self._owners else self._placed(cuts)

    def _parts(self, cut: Cut) -> list[tuple[bytes, int]]:
        """Return the low key of each tile that it leaves, and what that counts for in sharing them out."""
        if cut.kept:
            return [(tile.lo, stored_weight(tile) + self._new(tile)) for tile in cut.old]
        lo, hi, total = cut.stretch
        new, stored = weight(marks_within(self._marks, lo, hi)), sum(map(stored_weight, cut.old))
        return [(lo, new + max(0, total - new) * stored // max(1, sum(map(tile_weight, cut.old))))]

    def _owners_of(self, day: Sequence[Cut]) -> list[tuple[bytes, tuple[str, ...]]]:
        """Return where each worker's share of the day starts, and who now holds the middle of it.

        One team's shares go by weight alone, so that no cut depends on which attempt at an earlier task won.
        Among several, tiles lie where earlier bands left them.
        """
        parts = [(*part, cut.near[:1]) for cut in day for part in self._parts(cut)]
        owners = self._places([size for _, size, _ in parts]) if self._band.alone else (p[2] for p in parts)
        placed = zip(owners, parts, strict=True)
        shares = ([part for _, part in share] for _, share in groupby(placed, itemgetter(0)))
        return [(share[0][0], share[len(share) // 2][2]) for share in shares]

    def _new(self, tile: TileEntry) -> int:
        return weight(marks_within(self._marks, tile.lo, tile.hi))

    def _cost(self, tile: TileEntry, kept: int) -> int:
        merged = sum(ref.size for ref in tile.refs[kept:]) // WORD_BYTES
        return self._new(tile) + merged + tile_weight(tile) // READ_SHARE

    def _must_be_cut(self, tile: TileEntry) -> bool:
        """Whether it lies across the band's edge, or gains too much for one addition or one task."""
        band = self._band
        most = min(HARD.share * tile_weight(tile), (1 + SLACK) * band.task_weight)
        return tile.lo < band.lo or band.hi < tile.hi or self._new(tile) > most

    def _layers_kept(self) -> list[int]:
        band, old = self._band, self._old
        kept = [len(tile.refs) for tile in old]
        if band.merge:
            most = max(FULL_SHARE * band.shape.tile_cells, (1 + SLACK) * self._target)
            new_bytes = [self._new(tile) * WORD_BYTES for tile in old]
            # A tile that never gains cells costs nothing where it is.
            due = (far and bool(tile.additions) for tile, far in zip(old, self._displaced(), strict=True))
            kept = paced_merges(
                old,
                new_bytes,
                [far or tile_weight(t) > most for t, far in zip(old, due, strict=True)],
                ROOMY if self._gain < SMALL_SHARE * self._total else SOFT,
            )
        return [0 if self._must_be_cut(tile) else layers for tile, layers in zip(old, kept, strict=True)]

    def _displaced(self) -> list[bool]:
        """Which tiles the bands have moved away from, so that their holders fetch or add more than others."""
        band, old = self._band, self._old
        if band.alone or not (self._is_day or self._owners):
            return [False] * len(old)
        holders = ["".join(self._holders(tile)[:1]) for tile in old]
        if not self._is_day:
            owners = (self._owners[bisect_right(self._owners, t.lo, key=itemgetter(0)) - 1][1] for t in old)
            return [owner not in ((), (holder,)) for holder, owner in zip(holders, owners, strict=True)]
        sizes = [stored_weight(tile) + self._new(tile) for tile in old]
        places, loads = list(self._places(sizes)), Counter[str]()
        shares = {worker.id: (1 + SLACK) * sum(sizes) * worker.cores / self._cores for worker in band.team}
        for holder, place, size in zip(holders, places, sizes, strict=True):
            loads[holder if holder in shares else place] += size
        return [
            holder not in shares or (self._is_spread and holder != place and loads[holder] > shares[holder])
            for holder, place in zip(holders, places, strict=True)
        ]

    def _appended(self, tiles: tuple[TileEntry, ...], kept: tuple[int, ...]) -> Iterator[Cut]:
        """Fetching these tiles would cost several times the task, so it is pinned."""
        start = read = 0
        for end, tile in enumerate((*tiles[1:], None), 1):
            read += self._input(tiles[end - 1])
            if not tile or read + self._input(tile) > (1 + SLACK) * self._band.task_weight:
                own, layers = tiles[start:end], kept[start:end]
                stretch = Stretch(own[0].lo, own[-1].hi, sum(map(self._cost, own, layers)))
                yield Cut(stretch, self._holders(own[-1]), own, layers, pinned=True)
                start, read = end, 0

    def _input(self, tile: TileEntry) -> int:
        return tile_weight(tile) + self._new(tile)

    def _written(self, lo: bytes, hi: bytes) -> Iterator[Cut]:
        owners = self._owners or [(lo, ())]
        for (start, owner), end in zip(owners, [*(start for start, _ in owners[1:]), hi], strict=True):
            if (start := max(lo, start)) < (end := min(hi, end)):
                usual = weight(marks_within(self._marks, start, end)) * len(self._band.team) <= 2 * self._gain
                for cut in self._recut(start, end):
                    yield cut._replace(near=owner, pinned=self._pins or usual) if owner else cut

    def _recut(self, lo: bytes, hi: bytes) -> Iterator[Cut]:
        def has_outgrown(tile: TileEntry) -> bool:
            whole = lo <= tile.lo and tile.hi <= hi and not self._must_be_cut(tile)
            return whole and tile_weight(tile) > (1 + SLACK) * self._target

        if not self._old:
            yield from map(Cut, recut(lo, hi, (), self._marks, self._target))
        for outgrown, group in groupby(overlapping(self._old, lo, hi), has_outgrown):
            run = list(group)
            if outgrown:
                yield from map(self._split_evenly, run)
                continue
            for part in recut(max(lo, run[0].lo), min(hi, run[-1].hi), run, self._marks, self._target):
                own = tuple(overlapping(run, part.lo, part.hi))
                yield Cut(part, self._holders(max(own, key=tile_weight)), own)

    def _split_evenly(self, tile: TileEntry) -> Cut:
        """The old cells aren't sampled, so only the task can find the cuts."""
        stretch = Stretch(tile.lo, tile.hi, self._input(tile))
        cells = (1 + SLACK / 2) * tile.cells * stretch.weight / tile_weight(tile)
        share = int(cells / -(-stretch.weight // self._target)) + 1
        return Cut(stretch, self._holders(tile), (tile,), (), min(share, self._band.shape.tile_cells))

    def _placed(self, cuts: list[Cut]) -> list[Cut]:
        """Give what is written to the worker at the same place in the team, unless there is too little."""
        if helpers := self._band.helpers:
            workers = self._places([0 if cut.kept else cut.stretch.weight for cut in cuts], helpers)
        elif self._is_spread:
            workers = self._places([sum(size for _, size in self._parts(cut)) for cut in cuts])
        else:
            return cuts
        return [
            cut if cut.kept else cut._replace(near=(worker,), pinned=self._pins)
            for cut, worker in zip(cuts, workers, strict=True)
        ]

    def _places(self, sizes: Sequence[int], team: Team = ()) -> Iterator[str]:
        """Share neighbouring ranges out among the team, in order and by cores."""
        team, total = team or self._band.team, sum(sizes) + 1
        ends = list(accumulate(worker.cores for worker in team))
        for size, passed in zip(sizes, accumulate(sizes), strict=True):
            yield team[bisect_right(ends, (passed - size // 2) * ends[-1] / total)].id

    def _holders(self, tile: TileEntry) -> tuple[str, ...]:
        """Return its owner, and then the workers that hold its base."""
        nodes = dict.fromkeys((tile.owner, *nodes_of(tile.ref, self._band.homes)))
        return tuple(node for node in nodes if node in self._workers)
