"""A team's share of `stats --window`: a span of one tap's packets, which starts where every size does."""

from bisect import bisect_right
from collections.abc import Iterator, Sequence
from itertools import accumulate, groupby, pairwise
from typing import Annotated, Any, ClassVar

from msgspec import Meta

from hypersum.analysis.jobs.job import Job
from hypersum.analysis.jobs.teams import Cores, Errand, try_errands, unless_lost
from hypersum.analysis.kept.jobs import Output, Run
from hypersum.analysis.kept.shapes import (
    AddBlock,
    AddTiles,
    Block,
    Measure,
    Parts,
    Row,
    Shape,
    Size,
    Strip,
)
from hypersum.errors import HypersumError
from hypersum.matrix.keys import LAST, Section
from hypersum.plan import records
from hypersum.protocol.jobs import JobSite

RANGE_SAMPLES = 192  # A job adds 3 million words of keys, which take 50 MB with their counts.
MAX_BLOCKS = 1 << 20
HELD_STRIPS = 1 << 14  # About how many a lead holds before it joins them. Each takes 1 to 3 kB.


class Keys:
    """Consecutive addressed packets, which wait on the nodes."""

    def __init__(self, parts: Parts) -> None:
        self._parts = parts
        self._starts = list(accumulate((end - start for _, start, end in parts), initial=0))
        self.packets = self._starts[-1]

    def between(self, first: int, end: int) -> Parts:
        found = []
        for n in range(bisect_right(self._starts, first) - 1, bisect_right(self._starts, end - 1)):
            run, own_start, own_end = self._parts[n]
            shift = own_start - self._starts[n]
            found.append((run, max(first + shift, own_start), min(end + shift, own_end)))
        return found


class MeasureSpan(Job[list[list[Run]]], frozen=True):
    """Return each size's runs, each a list of `Row` that is marked with its length.

    It takes no core, so a node may lead many at once. So it holds no keys, and the blocks keep their rows.
    """

    queue: ClassVar[None] = None
    team: Cores
    parts: Parts
    sizes: Annotated[tuple[Annotated[int, Meta(ge=1)], ...], Meta(min_length=1)]  # Each divides the next.
    measure: Measure
    block_packets: Size

    @property
    def packets(self) -> int:
        return sum(end - start for _, start, end in self.parts)

    def run(self, site: JobSite) -> list[list[Run]]:
        keys, output = Keys(self.parts), Output(site)
        small = tuple(size for size in self.sizes if size <= self.block_packets)
        large = self.sizes[len(small) :]
        bounds = list(self._blocks(keys.packets, small, large))
        summed = keys.packets - keys.packets % large[0] if large else 0
        blocks = self._run_all(
            site, [AddBlock(keys.between(*own), small, self.measure, keep=own[0] < summed) for own in bounds]
        )
        if large:
            groups = groupby(zip(bounds, blocks, strict=True), lambda block: block[0][0] // large[0])
            smallest = [[block for _, block in own] for _, own in groups][: summed // large[0]]
            for of_size in self._larger(site, smallest, large):
                output.put(records.encode(of_size), len(of_size))
        of_small = [[block.rows[at] for block in blocks] for at in range(len(small))]
        return of_small + [[run] for run in output.runs]

    def _run_all(self, site: JobSite, jobs: Sequence[Job[Any]]) -> list[Any]:
        return unless_lost(try_errands(site, list(map(Errand, jobs)), self.team, until_failure=True))

    def _larger(
        self, site: JobSite, smallest: list[list[Block]], sizes: Sequence[int]
    ) -> Iterator[list[Row]]:
        samples = sorted(key for own in smallest for block in own for key in block.samples)
        cuts = {*samples[RANGE_SAMPLES::RANGE_SAMPLES], *(section.prefix for section in tuple(Section)[1:])}
        tiles = [[block.tile for block in own if block.tile] for own in smallest]
        ratios = [size // before for before, size in pairwise([sizes[0], *sizes])]
        jobs = [AddTiles(tiles, ratios, lo, hi, self.measure) for lo, hi in pairwise([*sorted(cuts), LAST])]
        windows = [(at, n) for at, size in enumerate(sizes) for n in range(len(smallest) * sizes[0] // size)]
        so_far = {window: Strip(Shape(), []) for window in windows}
        at_once = max(HELD_STRIPS // len(windows), 1)
        for start in range(0, len(jobs), at_once):
            batch = jobs[start : start + at_once]
            for number, own in groupby(
                zip(batch, self._run_all(site, batch), strict=True), lambda p: p[0].lo[0]
            ):
                section, (done, results) = Section(number), zip(*own, strict=True)
                is_all = done[-1].hi[:1] != section.prefix
                for at, n in windows:
                    strips = [so_far[at, n], *(result[at][n] for result in results)]
                    so_far[at, n] = self.measure.joined(section, strips, is_all=is_all)
        for at, size in enumerate(sizes):
            step, rows = size // sizes[0], []
            for n in range(len(smallest) // step):
                seconds = smallest[n * step][0].seconds[0], smallest[(n + 1) * step - 1][-1].seconds[1]
                rows.append(Row(seconds, self.measure.finish(site, so_far[at, n].inner)))
            yield rows

    def _blocks(self, total: int, small: Sequence[int], large: Sequence[int]) -> Iterator[tuple[int, int]]:
        step, at = self.block_packets - self.block_packets % (small[-1] if small else 1), 0
        if total > MAX_BLOCKS * step:
            raise HypersumError("a span has too many blocks: use windows that are closer in size")
        while at < total:
            edge = at - at % large[0] + large[0] if large else total  # No block lies in two large windows.
            yield at, (at := min(at + step, edge, total))
