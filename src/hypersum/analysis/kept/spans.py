"""A team's share of `stats --window`: a span of one tap's packets, which starts where every size does."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import accumulate, product
from typing import Annotated, ClassVar

from msgspec import Meta, Struct

from hypersum.analysis.kept.jobs import Job, Output, Run
from hypersum.analysis.kept.shapes import AddBlock, AddTiles, Block, Measure, Measured, Parts, Size
from hypersum.analysis.kept.teams import Cores, Team
from hypersum.errors import HypersumError
from hypersum.plan import records
from hypersum.protocol.jobs import JobSite

RANGE_SAMPLES = 128  # A job fetches 8 million words of keys at once, which take about 30 MB.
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

        sums = defaultdict[tuple[int, int], list[Block]](list)
        for size, ((start, _), block) in product(reversed(large), zip(bounds, blocks, strict=True)):
            if start // size < keys.packets // size:
                sums[size, start // size].append(block)  # The longest jobs start first.
        halves = iter(team.run_all([self._sum(own, by) for own in sums.values() for by in (False, True)]))
        rows_of: dict[int, list[Row]] = {size: [] for size in large}
        for (size, _), own in sums.items():
            rows_of[size].append(
                Row((own[0].seconds[0][0], own[-1].seconds[-1][1]), next(halves) + next(halves))
            )
        for rows_of_size in rows_of.values():
            output.put(records.encode(rows_of_size))
        return output.runs

    def _blocks(self, total: int, small: Sequence[int], large: Sequence[int]) -> Iterator[tuple[int, int]]:
        step, at = self.block_packets - self.block_packets % (small[-1] if small else 1), 0
        if total > MAX_BLOCKS * step:
            raise HypersumError("a span has too many blocks: use windows that are closer in size")
        while at < total:
            edge = at - at % large[0] + large[0] if large else total  # No block lies in two large windows.
            yield at, (at := min(at + step, edge, total))

    def _sum(self, blocks: Sequence[Block], by_destination: bool) -> AddTiles:
        cuts = sorted(key for block in blocks for key in block.samples)[RANGE_SAMPLES::RANGE_SAMPLES]
        tiles = tuple(block.tile for block in blocks if block.tile)
        return AddTiles(tiles, by_destination, tuple(cuts), self.measure)
