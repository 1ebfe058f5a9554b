"""The shapes of constant-packet windows: the jobs behind `stats --window`.

    pieces -> keys in order -> blocks of whole windows -> a tile for each block -> larger windows

A piece's node keeps its keys, which tells the reader where every window starts. One job adds a block's
smallest windows into each larger size in turn. A window that is larger than a block is a sum of their tiles.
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
    unpacked,
)
from hypersum.analysis.query.distributions import NAMES, Distribution, fitted
from hypersum.analysis.query.stats import Stats
from hypersum.analysis.reductions import Histogram
from hypersum.analysis.rows import column_of, join, joined, row_of, rows_of, run_starts
from hypersum.analysis.selection import Count, Rollup
from hypersum.capture.cursor import Column
from hypersum.errors import HypersumError
from hypersum.matrix.add import sum_tiles
from hypersum.matrix.cells import Cells, Words, add, count_packets, sample_keys
from hypersum.matrix.keys import Section, addressed_sections
from hypersum.matrix.tile import TileWriter
from hypersum.plan import records
from hypersum.plan.receipt import Ref
from hypersum.protocol.jobs import JobSite

BLOCK_PACKETS = 1 << 21  # Their IPv6 cells take 80 MB.
BLOCK_WINDOWS = 1 << 12
RUN_PACKETS = 1 << 18
SAMPLE_WORDS = 1 << 16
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
    """Of a window, or of one orientation of it."""

    stats: tuple[int, ...]  # As `Stats` lists them.
    laws: dict[str, Distribution]

    def __add__(self, other: "Measured") -> "Measured":
        """Join the two orientations, of which each has zeros where the other has values."""
        return Measured(tuple(map(max, self.stats, other.stats)), self.laws | other.laws)


class Measure(Struct, frozen=True, array_like=True):
    degrees: bool
    min_packets: Count

    def of(self, section: Section, chunks: Iterable[Cells]) -> Shape:
        """The chunks come in key order."""
        packets, (links, sums, fans) = 0, [Histogram()] * 3

        def kept() -> Iterator[Cells]:
            nonlocal packets, links
            for cells in chunks:
                cells = cells[cells.counts >= self.min_packets] if self.min_packets > 1 else cells
                if not section.by_destination:
                    packets, links = packets + int(cells.counts.sum()), links + self._binned(cells.counts)
                yield cells

        for rows in joined(map(rows_of, filter(len, kept()))):
            sums, fans = sums + self._binned(rows.packets), fans + self._binned(rows.degree)
        none = Histogram(), Histogram()
        return Shape(
            packets, (links, *none, sums, fans) if section.by_destination else (links, sums, fans, *none)
        )

    def finish(self, shape: Shape, names: Sequence[str] = NAMES) -> Measured:
        """A fit takes milliseconds, so it is made here and not by the reader."""
        histograms = zip(NAMES, shape.histograms, strict=True) if self.degrees else ()
        return Measured(
            astuple(shape.stats), {name: fitted(own) for name, own in histograms if name in names}
        )

    def _binned(self, values: Words) -> Histogram:
        return Histogram.of(values) if self.degrees else Histogram((len(values),), int(values.max(initial=0)))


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
        writer, samples = TileWriter(), list[bytes]()
        for section in tuple(Section)[1:]:
            keys, ends = families[section.words > 1]
            if not len(keys):
                continue
            keys = join(column_of(keys), row_of(keys)) if section.by_destination else keys.copy()
            windows = [count_packets(section, own) for own in np.split(keys, ends[:-1])]
            for found, (before, size) in zip(shapes, pairwise([step, *self.sizes]), strict=True):
                windows = [
                    add(windows[at : at + size // before]) for at in range(0, len(windows), size // before)
                ]
                for at, cells in enumerate(windows[: len(found)]):
                    site.pause()
                    found[at] += self.measure.of(section, [cells])
            if self.keep:
                writer.write(total := add(windows))
                samples += sample_keys([total], SAMPLE_WORDS, offset=int(total.keys[0, -1]) + len(total))
        times = zip(seconds[::step].tolist(), seconds[step - 1 :: step].tolist(), strict=True)

        def finish(shape: Shape) -> Measured:
            site.pause()
            return self.measure.finish(shape)

        measured = [list(map(finish, own)) for own in shapes]
        return Block(measured, list(times), site.keep(writer.finish()) if self.keep else None, tuple(samples))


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


class AddTiles(Job[Measured], frozen=True):
    """Measure one orientation of a sum of blocks, reading one range of keys at a time."""

    tiles: tuple[Ref, ...]
    by_destination: bool
    cuts: tuple[bytes, ...]
    measure: Measure

    def run(self, site: JobSite) -> Measured:
        def chunks(section: Section) -> Iterator[Cells]:
            inside = (cut for cut in self.cuts if cut.startswith(section.prefix))
            for lo, hi in pairwise([section.prefix, *inside, bytes([section + 1])]):
                for cells in sum_tiles(read_slices(site, self.tiles, lo, hi), lo, hi):
                    site.pause()
                    yield cells

        shapes = (self.measure.of(s, chunks(s)) for s in addressed_sections(self.by_destination))
        return self.measure.finish(sum(shapes, Shape()), NAMES[3:] if self.by_destination else NAMES[:3])
