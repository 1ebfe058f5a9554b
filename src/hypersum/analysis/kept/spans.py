"""A team's share of `stats --window`: a span of one tap's packets, which starts where every size does."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import accumulate, groupby, pairwise
from typing import Annotated, ClassVar

from msgspec import Meta, Struct

from hypersum.analysis.kept.jobs import Job, Output, Run
from hypersum.analysis.kept.shapes import (
    AddBlock,
    AddTiles,
    Block,
    Measure,
    Measured,
    Parts,
    Shape,
    Size,
    Strip,
)
from hypersum.analysis.kept.teams import Cores, Team
from hypersum.errors import HypersumError
from hypersum.matrix.keys import LAST, Section
from hypersum.plan import records
from hypersum.protocol.jobs import JobSite

RANGE_SAMPLES = 192  # A job adds 3 million words of keys, which take 50 MB with their counts.
MAX_BLOCKS = 1 << 20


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


class Row(Struct, frozen=True, array_like=True, gc=False):
    seconds: tuple[int, int]  # Of a window's first and last packets.
    measured: Measured


class MeasureSpan(Job[list[Run]], frozen=True):
    """Return a list of `Row` for each size."""

    computes: ClassVar[bool] = False
    team: Cores
    parts: Parts
    sizes: Annotated[tuple[Annotated[int, Meta(ge=1)], ...], Meta(min_length=1)]  # Each divides the next.
    measure: Measure
    block_packets: Size

    @property
    def packets(self) -> int:
        return sum(end - start for _, start, end in self.parts)

    def run(self, site: JobSite) -> list[Run]:
        team, keys, output = Team(self.team, site.ask), Keys(self.parts), Output(site)
        small = tuple(size for size in self.sizes if size <= self.block_packets)
        large = self.sizes[len(small) :]
        bounds = list(self._blocks(keys.packets, small, large))
        summed = keys.packets - keys.packets % large[0] if large else 0
        blocks = team.run_all(
            [AddBlock(keys.between(*own), small, self.measure, keep=own[0] < summed) for own in bounds]
        )
        for at, size in enumerate(small):
            step = size // small[0]
            rows = (
                Row((block.seconds[n * step][0], block.seconds[(n + 1) * step - 1][1]), measured)
                for block in blocks
                for n, measured in enumerate(block.windows[at])
            )
            output.put(records.encode(list(rows)))

        if large:
            groups = groupby(zip(bounds, blocks, strict=True), lambda block: block[0][0] // large[0])
            smallest = [[block for _, block in own] for _, own in groups][: summed // large[0]]
            for of_size in self._larger(site, team, smallest, large):
                output.put(records.encode(of_size))
        return output.runs

    def _larger(
        self, site: JobSite, team: Team, smallest: list[list[Block]], sizes: Sequence[int]
    ) -> Iterator[list[Row]]:
        samples = sorted(key for own in smallest for block in own for key in block.samples)
        cuts = {*samples[RANGE_SAMPLES::RANGE_SAMPLES], *(section.prefix for section in tuple(Section)[1:])}
        tiles = [[block.tile for block in own if block.tile] for own in smallest]
        ratios = [size // before for before, size in pairwise([sizes[0], *sizes])]
        jobs = [AddTiles(tiles, ratios, lo, hi, self.measure) for lo, hi in pairwise([*sorted(cuts), LAST])]
        by_section = defaultdict[Section, list[list[list[Strip]]]](list)
        for job, strips in zip(jobs, team.run_all(jobs), strict=True):
            by_section[Section(job.lo[0])].append(strips)
        for at, size in enumerate(sizes):
            step, rows = size // sizes[0], []
            for n in range(len(smallest) // step):
                parts = (
                    self.measure.joined(s, [strips[at][n] for strips in own]) for s, own in by_section.items()
                )
                seconds = smallest[n * step][0].seconds[0][0], smallest[(n + 1) * step - 1][-1].seconds[-1][1]
                rows.append(Row(seconds, self.measure.finish(site, sum(parts, Shape()))))
            yield rows

    def _blocks(self, total: int, small: Sequence[int], large: Sequence[int]) -> Iterator[tuple[int, int]]:
        step, at = self.block_packets - self.block_packets % (small[-1] if small else 1), 0
        if total > MAX_BLOCKS * step:
            raise HypersumError("a span has too many blocks: use windows that are closer in size")
        while at < total:
            edge = at - at % large[0] + large[0] if large else total  # No block lies in two large windows.
            yield at, (at := min(at + step, edge, total))
