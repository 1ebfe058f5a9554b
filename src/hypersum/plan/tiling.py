"""What a round does with one period's tiles in a band: which it keeps and adds to, and which it writes.

A worker is given neighbouring tiles to write. So in later rounds one task adds to all of them, however
many they are, and fetches and stores once.
"""

from bisect import bisect_right
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import accumulate, groupby
from typing import NamedTuple

from hypersum.plan.bands import Band, nodes_of
from hypersum.plan.cuts import (
    READ_SHARE,
    SLACK,
    WORD_BYTES,
    Mark,
    Stretch,
    marks_within,
    overlapping,
    recut,
    tile_weight,
    weight,
)
from hypersum.plan.manifest import TileEntry
from hypersum.plan.merging import HARD, paced_merges

FULL_SHARE = 0.8  # Of a tile's cells. A background round splits a fuller tile, so that a close needn't.
LONG_TASK = 1.5  # Of a core's share. A worker with more to add to gets several tasks.


class Cut(NamedTuple):
    """A task, without its new inputs."""

    stretch: Stretch
    near: tuple[str, ...] = ()  # Workers that would save a transfer, the best first.
    old: tuple[TileEntry, ...] = ()
    kept: tuple[int, ...] = ()  # As in `Order`.
    most_cells: int = 0  # For each tile that it makes, if that is fewer than usual.


class Tiling:
    def __init__(self, band: Band, period: int, marks: Sequence[Mark], *, growing: bool) -> None:
        """`marks` are of the new cells. A period that is `growing` is cut so that every core gets a share."""
        self._band, self._old, self._marks = band, band.old[period], marks
        self._workers = {worker.id for worker in (*band.team, *band.guests)}
        self._cores = sum(worker.cores for worker in band.team)
        self._total = weight(marks) + sum(map(tile_weight, self._old))
        share = max(band.shape.least_task_weight, self._total // self._cores)
        self._target = min(band.task_weight, share) if growing else band.task_weight

    def cuts(self) -> list[Cut]:
        band, old = self._band, self._old
        if not old:
            return self._placed(
                [Cut(part) for part in recut(band.lo, band.hi, (), self._marks, self._target)]
            )
        layers = self._layers_kept()
        longest = max(self._target, LONG_TASK * sum(map(self._cost, old, layers)) / self._cores)
        cuts = list[Cut]()
        for near, group in groupby(
            zip(old, layers, strict=True), lambda pair: self._holders(pair[0]) if pair[1] else None
        ):
            tiles, kept = zip(*group, strict=True)
            cuts += self._written(tiles) if near is None else self._appended(tiles, kept, near, longest)
        return self._placed(cuts)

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
            kept = paced_merges(old, new_bytes, [tile_weight(tile) > most for tile in old])
        return [0 if self._must_be_cut(tile) else layers for tile, layers in zip(old, kept, strict=True)]

    def _appended(
        self, tiles: Sequence[TileEntry], kept: tuple[int, ...], near: tuple[str, ...], longest: float
    ) -> Iterator[Cut]:
        start = cost = new = 0
        for end, tile in enumerate(tiles, 1):
            cost, new = cost + self._cost(tile, kept[end - 1]), new + self._new(tile)
            if end == len(tiles) or cost >= longest or new >= self._band.shape.tile_cells:
                yield Cut(
                    Stretch(tiles[start].lo, tile.hi, cost), near, tuple(tiles[start:end]), kept[start:end]
                )
                start, cost, new = end, 0, 0

    def _written(self, tiles: Sequence[TileEntry]) -> Iterator[Cut]:
        band, target = self._band, self._target

        def has_outgrown(tile: TileEntry) -> bool:
            return tile_weight(tile) > (1 + SLACK) * target and not self._must_be_cut(tile)

        for outgrown, group in groupby(tiles, has_outgrown):
            run = list(group)
            if outgrown:
                yield from map(self._split_evenly, run)
                continue
            for part in recut(max(band.lo, run[0].lo), min(band.hi, run[-1].hi), run, self._marks, target):
                own = tuple(overlapping(run, part.lo, part.hi))
                yield Cut(part, self._holders(max(own, key=tile_weight)), own)

    def _split_evenly(self, tile: TileEntry) -> Cut:
        """The old cells aren't sampled, so only the task can find the cuts."""
        stretch = Stretch(tile.lo, tile.hi, tile_weight(tile) + self._new(tile))
        cells = (1 + SLACK / 2) * tile.cells * stretch.weight / tile_weight(tile)
        share = int(cells / -(-stretch.weight // self._target)) + 1
        return Cut(stretch, self._holders(tile), (tile,), (), min(share, self._band.shape.tile_cells))

    def _placed(self, cuts: list[Cut]) -> list[Cut]:
        """Give what is written to the worker at the same place in the team, unless there is too little."""
        team = self._band.team
        if 2 * self._total < len(team) * self._target:
            return cuts
        sizes = [sum(map(tile_weight, cut.old)) if cut.kept else cut.stretch.weight for cut in cuts]
        ends, total, placed = list(accumulate(worker.cores for worker in team)), sum(sizes) + 1, []
        for cut, size, passed in zip(cuts, sizes, accumulate(sizes), strict=True):
            worker = team[bisect_right(ends, (passed - size // 2) * self._cores // total)]
            placed.append(cut if cut.kept else cut._replace(near=(worker.id,)))
        return placed

    def _holders(self, tile: TileEntry) -> tuple[str, ...]:
        """Return the workers that hold the most of it."""
        held = Counter[str]()
        for ref in tile.refs:
            held.update({node: ref.size for node in nodes_of(ref, self._band.homes) if node in self._workers})
        return tuple(node for node, size in held.items() if size == max(held.values()))
