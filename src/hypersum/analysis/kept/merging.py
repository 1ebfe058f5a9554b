"""Put a tap's packets in one order, though its files may cover the same time, as capture threads' do.

Files are merged by time, and each keeps its own order. So a packet goes by the latest time that its file
has shown so far, but by none after that of the file's last packet: one stray time then moves no packet out
of its file's own stretch. Of packets with one time, those of the file that began earlier come first.

Runs of keys that overlap no other are used as they lie. The rest are cut into slices of time, by their
samples, and a job sorts each slice. So memory doesn't grow with the files' sizes.
"""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import Annotated, NamedTuple

import numpy as np
from msgspec import Meta, Struct
from numpy.typing import NDArray

from hypersum.analysis.jobs.job import Job
from hypersum.analysis.kept import keys
from hypersum.analysis.kept.jobs import Output, Run
from hypersum.analysis.kept.keys import Marks, PacketKeys, Timed, peak_ends, read_with_times, without_times
from hypersum.analysis.shared.selection import Count
from hypersum.analysis.shared.threads import each
from hypersum.errors import HypersumError
from hypersum.protocol.jobs import JobSite

SLICE_BYTES = 24 << 20  # By `PacketKeys.weight`. Sorting takes about four times as much.
# Each file may add one sample's packets to a slice, so this allows for over 100 busy files at one moment.
MAX_SLICE_BYTES = 96 << 20
FETCHED_RUNS = 4  # At once.


class Point(NamedTuple):
    """A place in a tap's order: just after a packet. Points sort as those packets do."""

    time_us: Count  # By which the packet goes.
    serial: Count  # Of its run.
    end: Count  # How many of the run's packets have gone by.


class Placed(Struct, frozen=True, array_like=True, gc=False):
    """A run, and the times between which its packets go."""

    run: Run
    serial: Count  # Among the tap's runs, file by file.
    least_us: Count
    most_us: Count

    def point(self, time_us: int, end: int) -> Point:
        return Point(min(max(time_us, self.least_us), self.most_us), self.serial, end)

    @property
    def ends(self) -> tuple[Point, Point]:
        return self.point(self.least_us, 1), self.point(self.most_us, Marks.of(self.run).packets)

    def packets_up_to(self, point: Point, times_us: NDArray[np.int64]) -> int:
        """`times_us` are those by which its packets go."""
        if self.serial == point.serial:
            return point.end
        return int(times_us.searchsorted(point.time_us, "right" if self.serial < point.serial else "left"))


class SortSlice(Job[list[Run]], frozen=True):
    """Merge the packets between two points. Each run of the result is marked with their number."""

    runs: Annotated[list[Placed], Meta(min_length=1)]  # By serial.
    after: Point
    last: Point

    def run(self, site: JobSite) -> list[Run]:
        held_bytes = 0

        def fetch(placed: Placed) -> Timed:
            nonlocal held_bytes
            if held_bytes > MAX_SLICE_BYTES:
                raise HypersumError("too many of a tap's files cover one moment to merge: select less")
            whole, times_us = read_with_times(site, placed.run)
            times_us = np.maximum.accumulate(times_us).clip(placed.least_us, placed.most_us)
            start, end = (placed.packets_up_to(point, times_us) for point in (self.after, self.last))
            part = whole.between(start, end)
            held_bytes += part.weight
            return part, times_us[start:end].copy()

        site.pause()
        parts, times = zip(*each(fetch, self.runs, FETCHED_RUNS), strict=True)
        site.pause()
        order, unsorted = np.concatenate(times).argsort(kind="stable"), PacketKeys.joined(parts)
        del parts, times
        merged, output = unsorted.reordered(order), Output(site)
        del unsorted, order
        step = max(len(merged) * keys.RUN_BYTES // max(merged.weight, 1), 1)
        for start in range(0, len(merged), step):
            site.pause()
            part = merged.between(start, start + step)
            output.put(part.to_bytes(), len(part), weight=part.weight)
        return output.runs


def in_time_order(files: Sequence[Sequence[Run]]) -> Iterator[Run | SortSlice]:
    """Yield a tap's packets as runs that are marked with their number, and as jobs that return such runs.

    Each file is its runs from `KeepKeys`, in order.
    """
    group, reach = list[Placed](), Point(0, 0, 0)
    for placed in sorted(_placed(files), key=lambda placed: placed.ends):
        first, last = placed.ends
        if first > reach:
            yield from _merged(group)
            group = []
        group.append(placed)
        reach = max(reach, last)
    yield from _merged(group)


def _placed(files: Sequence[Sequence[Run]]) -> Iterator[Placed]:
    serial = 0
    for runs in sorted(files, key=lambda runs: Marks.of(runs[0]).first_us):
        marks = list(map(Marks.of, runs))
        reached_us, last_us = 0, max(marks[0].first_us, marks[-1].last_us)
        for run, own in zip(runs, marks, strict=True):
            least_us = min(max(reached_us, own.first_us), last_us)
            reached_us = min(max(reached_us, own.peaks_us[-1]), last_us)
            yield Placed(run, serial, least_us, reached_us)
            serial += 1


def _merged(group: list[Placed]) -> Iterator[Run | SortSlice]:
    """Each run of the group overlaps another, unless it is the only one."""
    if len(group) <= 1:
        yield from (without_times(placed.run) for placed in group)
        return
    samples = sorted(
        (placed.point(peak_us, end), placed.run.weight / len(marks.peaks_us))
        for placed in group
        for marks in [Marks.of(placed.run)]
        for peak_us, end in zip(marks.peaks_us, peak_ends(marks.packets), strict=True)
    )
    cuts, weight = list[Point](), 0.0
    for point, share in samples:
        if (weight := weight + share) >= SLICE_BYTES or point == samples[-1][0]:
            cuts.append(point)
            weight = 0.0
    slices = [list[Placed]() for _ in cuts]
    for placed in sorted(group, key=lambda placed: placed.serial):
        first, last = (bisect_left(cuts, point) for point in placed.ends)
        for own in slices[first : last + 1]:
            own.append(placed)
    for own, ends in zip(slices, pairwise([Point(0, 0, 0), *cuts]), strict=True):
        yield SortSlice(own, *ends)
