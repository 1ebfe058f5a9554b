"""The shapes of constant-packet windows: the jobs behind `stats --window`.

    pieces -> keys in order -> blocks of whole windows -> a tile for each block -> larger windows

A piece's node keeps its `keys`, and after `merging` the reader knows where every window starts. One job
adds a block's smallest windows into each larger size in turn. Larger windows are added in the same way from
the blocks' tiles, with a job for each range of keys. So more sizes send no more cells over the network.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from typing import Annotated

import numpy as np
from msgspec import Meta, Struct
from msgspec.structs import astuple

from hypersum.analysis.jobs.job import Job
from hypersum.analysis.jobs.reductions import Histogram
from hypersum.analysis.kept.jobs import Output, Run, read_all, read_slices, require_room
from hypersum.analysis.kept.keys import RUN_BYTES, SOURCES, PacketKeys
from hypersum.analysis.query.distributions import NAMES, Distribution, fitted
from hypersum.analysis.query.stats import Stats
from hypersum.analysis.shared.rows import rows_of
from hypersum.analysis.shared.selection import Count
from hypersum.errors import HypersumError
from hypersum.matrix.add import sum_tiles
from hypersum.matrix.cells import Cells, Words, add, concatenate, count_packets, sample_keys, transpose
from hypersum.matrix.keys import Section
from hypersum.matrix.tile import encode
from hypersum.plan import records
from hypersum.plan.stored import Ref
from hypersum.protocol.jobs import JobSite

BLOCK_PACKETS = 1 << 21
BLOCK_BYTES = 40 << 20  # By `PacketKeys.weight`, which makes 2^20 packets of IPv6. A job takes 5 times that.
BLOCK_WINDOWS = 1 << 12
SAMPLE_WORDS = 1 << 14
Size = Annotated[int, Meta(ge=1, le=BLOCK_PACKETS)]
Parts = list[tuple[Run, Count, Count]]  # Runs of keys, each with a half-open range of its packets.


def block_packets(smallest: int, runs: Iterable[Run] = ()) -> int:
    """Return how many packets of these runs, each marked with its number, one job may add up."""
    fitting = (BLOCK_BYTES * run.marks[0] // run.weight for run in runs)
    return min(BLOCK_PACKETS, smallest * BLOCK_WINDOWS, *fitting)


class Shape(Struct, frozen=True, array_like=True):
    """Of some sections of a matrix. Unless degrees are wanted, each histogram has all in one bin."""

    packets: int = 0
    # As `distributions.NAMES` lists them.
    histograms: tuple[Histogram, ...] = (Histogram(),) * 5

    def __add__(self, other: "Shape") -> "Shape":
        pairs = zip(self.histograms, other.histograms, strict=True)
        return Shape(self.packets + other.packets, tuple(mine + theirs for mine, theirs in pairs))

    @property
    def stats(self) -> Stats:
        links, sent, fan_out, received, fan_in = self.histograms
        return Stats(
            self.packets,
            *(sum(links.counts), links.largest),
            *(sum(sent.counts), sent.largest, fan_out.largest),
            *(sum(received.counts), received.largest, fan_in.largest),
        )


class Measured(Struct, frozen=True, array_like=True, gc=False):
    stats: tuple[int, ...]  # As `Stats` lists them.
    laws: dict[str, Distribution]


class Row(Struct, frozen=True, array_like=True, gc=False):
    seconds: tuple[int, int]  # Of a window's first and last packets.
    measured: Measured


class Strip(Struct, frozen=True, array_like=True):
    """A window's cells in a range of keys. Its first and last rows may go on beyond that."""

    inner: Shape  # Of all its cells, and of the rows between those.
    ends: list[tuple[bytes, int, int]]  # The address, packets and degree of each.


class Measure(Struct, frozen=True, array_like=True):
    degrees: bool
    min_packets: Count

    def of(self, cells: Cells, *, cut: bool = False) -> Strip:
        """Unless the cells are `cut` from a larger section, every row is an inner one."""
        cells = cells[cells.counts >= self.min_packets] if self.min_packets > 1 else cells
        rows, ends = rows_of(cells), []
        if cut and len(rows):
            edges = rows[np.unique([0, len(rows) - 1])]
            ends = [
                *zip(map(bytes, edges.addresses), edges.packets.tolist(), edges.degree.tolist(), strict=True)
            ]
            rows = rows[1:-1]
        shape = self.of_rows(cells.section, rows.packets, rows.degree)
        if not cells.section.by_destination:
            shape = Shape(int(cells.counts.sum()), (self._binned(cells.counts), *shape.histograms[1:]))
        return Strip(shape, ends)

    def of_rows(self, section: Section, packets: Words, degrees: Words) -> Shape:
        own, none = (self._binned(packets), self._binned(degrees)), (Histogram(), Histogram())
        return Shape(0, (Histogram(), *(none + own if section.by_destination else own + none)))

    def joined(self, section: Section, strips: Sequence[Strip], *, is_all: bool) -> Strip:
        """Put together a window's first strips of one section. Unless that is all, the last row may go on."""
        sums: dict[bytes, tuple[int, int]] = {}
        for address, packets, degree in (end for strip in strips for end in strip.ends):
            before = sums.get(address, (0, 0))
            sums[address] = before[0] + packets, before[1] + degree
        last = [] if is_all or not sums else [sums.popitem()]
        whole = np.array(list(sums.values()), np.uint64).reshape(-1, 2)
        inner = sum((strip.inner for strip in strips), self.of_rows(section, *whole.T))
        return Strip(inner, [(address, *counts) for address, counts in last])

    def finish(self, site: JobSite, shape: Shape) -> Measured:
        """A fit takes milliseconds, so it is made here and not by the reader."""
        site.pause()
        histograms = zip(NAMES, shape.histograms, strict=True) if self.degrees else ()
        return Measured(astuple(shape.stats), {name: fitted(own) for name, own in histograms})

    def _binned(self, values: Words) -> Histogram:
        return Histogram.of(values) if self.degrees else Histogram((len(values),), int(values.max(initial=0)))


def _added_up(windows: list[Cells], ratios: Iterable[int]) -> Iterator[list[Cells]]:
    """Yield the windows of each size, each a sum of so many of the size before. The last may be short."""
    for ratio in ratios:
        yield (windows := [add(windows[at : at + ratio]) for at in range(0, len(windows), ratio)])


class Block(Struct, frozen=True, array_like=True):
    rows: list[Run]  # For each size, a list of `Row` that is marked with its length.
    seconds: tuple[int, int]  # Of its first and last packets.
    tile: Ref | None  # If that was asked for.
    samples: tuple[bytes, ...]


class AddBlock(Job[Block], frozen=True):
    parts: Parts
    sizes: Annotated[tuple[Size, ...], Meta(max_length=32)]  # Each divides the next.
    measure: Measure
    keep: bool

    def run(self, site: JobSite) -> Block:
        count = sum(max(end - start, 0) for _, start, end in self.parts)
        step = self.sizes[0] if self.sizes else count
        if not 0 < count <= min(BLOCK_PACKETS, step * BLOCK_WINDOWS) or count % step:
            raise HypersumError("a block must be a few whole windows")
        families, firsts_s, lasts_s = self._smallest(site, step)
        shapes = [[Shape()] * (count // size) for size in self.sizes]
        ratios = [size // before for before, size in pairwise([step, *self.sizes])]
        tiled = list[Cells]()
        while families:
            smallest = families.pop()
            tiled += self._measure(site, smallest, ratios, shapes)
            for at, cells in enumerate(smallest):  # One by one, so that both orders are never held whole.
                smallest[at] = transpose(cells)
            tiled += self._measure(site, smallest, ratios, shapes)
            del smallest
        output = Output(site)
        for size, own in zip(self.sizes, shapes, strict=True):
            times = zip(firsts_s[:: size // step], lasts_s[size // step - 1 :: size // step], strict=False)
            rows = list(map(Row, times, [self.measure.finish(site, shape) for shape in own]))
            output.put(records.encode(rows), len(rows))
        tiled.sort(key=lambda cells: cells.section)
        samples = sample_keys(tiled, SAMPLE_WORDS, offset=sum(map(len, tiled)))
        tile = site.keep(encode(tiled)) if self.keep else None
        return Block(output.runs, (firsts_s[0], lasts_s[-1]), tile, samples)

    def _smallest(self, site: JobSite, size: int) -> tuple[list[list[Cells]], list[int], list[int]]:
        """Return each family's smallest windows, and the seconds of their first and of their last packets."""
        fetched = zip(read_all(site, [run for run, _, _ in self.parts]), self.parts, strict=True)
        keys = PacketKeys.joined([PacketKeys.from_bytes(data).between(*part[1:]) for data, part in fetched])
        if keys.weight > BLOCK_BYTES + 4 * RUN_BYTES:  # The parts at its ends may be denser than their runs.
            raise HypersumError("a block has too many IPv6 packets")
        ends_v6 = np.cumsum(keys.is_v6.reshape(-1, size).sum(axis=1))
        ends_v4 = np.arange(size, len(keys) + 1, size) - ends_v6
        families = [
            [count_packets(section, window) for window in np.split(own, ends[:-1])]
            for section, own, ends in zip(SOURCES, (keys.v4, keys.v6), (ends_v4, ends_v6), strict=True)
            if len(own)
        ]
        firsts_s, lasts_s = (keys.seconds[at::size].tolist() for at in (0, size - 1))
        return families, firsts_s, lasts_s

    def _measure(
        self, site: JobSite, windows: list[Cells], ratios: Sequence[int], shapes: list[list[Shape]]
    ) -> list[Cells]:
        """Add one section of the smallest windows to the `shapes`. Return their sum if that is to be kept."""
        levels = _added_up(windows, ratios)
        for found in shapes:
            windows = next(levels)
            for at, cells in enumerate(windows[: len(found)]):
                site.pause()
                found[at] += self.measure.of(cells).inner
        return [add(windows)] if self.keep else []


class AddTiles(Job[list[list[Strip]]], frozen=True):
    """Measure a range of one section, in the whole windows of each size that some blocks make up."""

    tiles: list[list[Ref]]  # Of each smallest window's blocks.
    ratios: Annotated[
        list[Annotated[int, Meta(ge=1)]], Meta(max_length=32)
    ]  # Of each size to the one before.
    lo: Annotated[bytes, Meta(min_length=1)]
    hi: bytes
    measure: Measure

    def run(self, site: JobSite) -> list[list[Strip]]:
        slices = iter(read_slices(site, [tile for own in self.tiles for tile in own], self.lo, self.hi))
        none, smallest, held_bytes = Cells.allocate(Section(self.lo[0]), 0), list[Cells](), 0
        for own in self.tiles:
            site.pause()
            smallest.append(
                concatenate([*sum_tiles([next(slices) for _ in own], self.lo, self.hi)] or [none])
            )
            require_room([held_bytes := held_bytes + smallest[-1].keys.nbytes])
        found, whole, levels = [], len(smallest), _added_up(smallest, self.ratios)
        del smallest
        for ratio, windows in zip(self.ratios, levels, strict=True):
            site.pause()
            whole //= ratio
            found.append([self.measure.of(cells, cut=True) for cells in windows[:whole]])
        return found
