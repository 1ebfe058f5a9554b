"""The shapes of constant-packet windows: the jobs behind `stats --window`.

    pieces -> keys in order -> blocks of whole windows -> a tile for each block -> larger windows

A piece's node keeps its keys, which tells the reader where every window starts. One job adds a block's
smallest windows into each larger size in turn. Larger windows are added in the same way from the blocks'
tiles, with a job for each range of keys. So a cell crosses the network once, however many sizes there are.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby, pairwise
from typing import Annotated

import numpy as np
from msgspec import Meta, Struct
from msgspec.structs import astuple

from hypersum.analysis.kept.jobs import (
    Chosen,
    Collector,
    Job,
    Output,
    Run,
    packed,
    read_all,
    read_slices,
    require_room,
    unpacked,
)
from hypersum.analysis.query.distributions import NAMES, Distribution, fitted
from hypersum.analysis.query.stats import Stats
from hypersum.analysis.reductions import Histogram
from hypersum.analysis.rows import rows_of, run_starts
from hypersum.analysis.selection import Count, Rollup
from hypersum.capture.cursor import Column
from hypersum.errors import HypersumError
from hypersum.matrix.add import sum_tiles
from hypersum.matrix.cells import Cells, Words, add, concatenate, count_packets, sample_keys, transpose
from hypersum.matrix.keys import Section, addressed_sections
from hypersum.matrix.tile import encode
from hypersum.plan import records
from hypersum.plan.stored import Ref
from hypersum.protocol.jobs import JobSite

BLOCK_PACKETS = 1 << 21  # Their IPv6 cells take 80 MB.
BLOCK_WINDOWS = 1 << 12
RUN_PACKETS = 1 << 18
SAMPLE_WORDS = 1 << 14
_SOURCES = addressed_sections(by_destination=False)
Size = Annotated[int, Meta(ge=1, le=BLOCK_PACKETS)]
Parts = list[tuple[Run, Count, Count]]  # Runs of keys, each with a half-open range of its packets.


def block_packets(smallest: int) -> int:
    return min(BLOCK_PACKETS, smallest * BLOCK_WINDOWS)


class _Keys(Struct, frozen=True, array_like=True):
    """Consecutive addressed packets. Each array is little-endian."""

    is_v6: bytes  # A byte for each.
    keys: tuple[bytes, bytes]  # Of each family.
    seconds: bytes  # Each run of one second,
    starts: bytes  # and where it starts.


class KeepKeys(Collector, frozen=True):
    """A run's marks are its capture, an index that orders it there, and how many it has."""

    rollup: Rollup

    def collect(self, batches: Chosen, output: Output) -> None:
        for stretch, own in groupby(batches, lambda chosen: chosen[0]):
            held, first, count = list[list[np.ndarray]](), 0, 0
            for _, batch in own:
                first, addressed = first if held else batch.first, ~batch.is_in(Section.UNADDRESSED)
                keys = (
                    batch.rolled_up(s, self.rollup).ravel() if s in batch.keys else _NONE for s in _SOURCES
                )
                seconds = batch.columns[Column.TIME_US][addressed] // 10**6
                held.append([batch.is_in(Section.SRC6)[addressed], *keys, seconds])
                if (count := count + len(held[-1][0])) >= RUN_PACKETS:
                    output.put(_encoded(held), stretch.share.capture, first, count)
                    held, count = [], 0
            if count:
                output.put(_encoded(held), stretch.share.capture, first, count)


_NONE = np.empty(0, np.uint64)


def _encoded(batches: Sequence[Sequence[np.ndarray]]) -> bytes:
    is_v6, v4, v6, seconds = map(np.concatenate, zip(*batches, strict=True))
    starts = run_starts(seconds[:, None])
    return packed(
        records.encode((is_v6.data, (v4.data, v6.data), seconds[starts].data, starts.astype("<i8").data))
    )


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

    def joined(self, section: Section, strips: Sequence[Strip]) -> Shape:
        """Put together all of a window's strips of one section."""
        sums: dict[bytes, tuple[int, int]] = {}
        for address, packets, degree in (end for strip in strips for end in strip.ends):
            before = sums.get(address, (0, 0))
            sums[address] = before[0] + packets, before[1] + degree
        ends = np.array(list(sums.values()), np.uint64).reshape(-1, 2)
        return sum((strip.inner for strip in strips), self.of_rows(section, *ends.T))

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
    windows: list[list[Measured]]  # For each size, of each whole window.
    seconds: list[tuple[int, int]]  # Of the first and last packet of each smallest window, or of the block.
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
        fetched = zip(read_all(site, [run for run, _, _ in self.parts]), self.parts, strict=True)
        loaded = [_load(data, start, end) for data, (_, start, end) in fetched]
        is_v6, v4, v6, seconds = map(np.concatenate, zip(*loaded, strict=True))
        del loaded, fetched
        ends_v6 = np.cumsum(is_v6.reshape(-1, step).sum(axis=1))
        families = [(v4, np.arange(step, count + 1, step) - ends_v6), (v6, ends_v6)]
        shapes = [[Shape()] * (count // size) for size in self.sizes]
        ratios = [size // before for before, size in pairwise([step, *self.sizes])]
        tiled = list[Cells]()
        for section, (keys, ends) in zip(_SOURCES, families, strict=True):
            smallest = [count_packets(section, own) for own in np.split(keys, ends[:-1])] if len(keys) else []
            for side in (smallest, list(map(transpose, smallest))) if smallest else ():
                windows = side
                for found, windows in zip(shapes, _added_up(side, ratios), strict=True):
                    for at, cells in enumerate(windows[: len(found)]):
                        site.pause()
                        found[at] += self.measure.of(cells).inner
                tiled += [add(windows)] if self.keep else []
        tiled.sort(key=lambda cells: cells.section)
        samples = sample_keys(tiled, SAMPLE_WORDS, offset=sum(map(len, tiled)))
        times = zip(seconds[::step].tolist(), seconds[step - 1 :: step].tolist(), strict=True)
        measured = [[self.measure.finish(site, shape) for shape in own] for own in shapes]
        return Block(measured, list(times), site.keep(encode(tiled)) if self.keep else None, samples)


def _load(data: bytes, start: int, end: int) -> tuple[np.ndarray, ...]:
    kept = records.decode(unpacked(data), _Keys)
    is_v6 = np.frombuffer(kept.is_v6, bool)
    v4, v6 = (
        np.frombuffer(keys, "<u8").reshape(-1, s.words) for keys, s in zip(kept.keys, _SOURCES, strict=True)
    )
    first, last = np.count_nonzero(is_v6[:start]), np.count_nonzero(is_v6[:end])
    lengths = np.diff(np.clip(np.frombuffer(kept.starts, "<i8"), start, end), append=min(end, len(is_v6)))
    seconds = np.repeat(np.frombuffer(kept.seconds, "<i8"), lengths)
    own = is_v6[start:end], v4[start - first : end - last], v6[first:last], seconds
    # A view of a few packets would keep all of their run in memory.
    return own if 2 * (end - start) > len(is_v6) else tuple(map(np.copy, own))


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
