"""The addresses and times of consecutive packets, as they wait in scratch for `stats --window`.

A run has the keys and their seconds. One that comes from a capture ends with the microseconds too, which
are as large as the keys, and are fetched only if the run has to be merged with others.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import groupby
from typing import Annotated, NamedTuple, Self

import numpy as np
from msgspec import Meta, Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from hypersum.analysis.kept.batches import Batch
from hypersum.analysis.kept.jobs import Chosen, Collector, Output, Run, packed, unpacked
from hypersum.analysis.shared.selection import Count, Rollup
from hypersum.capture.cursor import Column
from hypersum.matrix.cells import Words
from hypersum.matrix.keys import Section, addressed_sections
from hypersum.plan import records
from hypersum.protocol.jobs import JobSite

RUN_BYTES = 4 << 20  # By `PacketKeys.weight`, which makes 2^18 packets of IPv4.
PEAKS = 8  # Samples of each run's times.
SOURCES = addressed_sections(by_destination=False)
_STEP_TYPES = [np.iinfo(f"<i{size}") for size in (1, 2, 4, 8)]


class _Steps(Struct, frozen=True, array_like=True):
    """Times, each as a step from the one before, in the narrowest little-endian integers that hold all."""

    first: Count
    kind: Annotated[int, Meta(ge=0, lt=len(_STEP_TYPES))]
    steps: bytes

    @classmethod
    def of(cls, times: NDArray[np.int64]) -> Self:
        steps = np.diff(times)
        least, most = steps.min(initial=0), steps.max(initial=0)
        kind = next(at for at, own in enumerate(_STEP_TYPES) if own.min <= least and most <= own.max)
        return cls(int(times[0]), kind, steps.astype(_STEP_TYPES[kind].dtype).tobytes())

    def times(self) -> NDArray[np.int64]:
        steps = np.frombuffer(self.steps, _STEP_TYPES[self.kind].dtype)
        times = np.concatenate([np.array([self.first], np.int64), steps])
        return np.cumsum(times, out=times)


class _Stored(Struct, frozen=True, array_like=True):
    is_v6: bytes  # A byte for each packet.
    keys: tuple[bytes, bytes]  # Of each family, little-endian.
    seconds: _Steps


@dataclass(frozen=True, slots=True)
class PacketKeys:
    """Addressed packets in order. Each family's keys are an array of their own."""

    is_v6: NDArray[np.bool_]
    v4: Words
    v6: Words
    seconds: NDArray[np.int64]

    def __len__(self) -> int:
        return len(self.is_v6)

    @property
    def weight(self) -> int:
        """Return the bytes of their cells, if no two packets share one. Work is sized by this."""
        return self.v4.nbytes + self.v6.nbytes + 8 * len(self)

    @classmethod
    def joined(cls, parts: Sequence["PacketKeys"]) -> Self:
        arrays = ((part.is_v6, part.v4, part.v6, part.seconds) for part in parts)
        return cls(*map(np.concatenate, zip(*arrays, strict=True)))

    def between(self, start: int, end: int) -> "PacketKeys":
        """A few packets are copied, since a view of them would keep all the others in memory."""
        first, last = np.count_nonzero(self.is_v6[:start]), np.count_nonzero(self.is_v6[:end])
        v4, v6 = self.v4[start - first : end - last], self.v6[first:last]
        part = PacketKeys(self.is_v6[start:end], v4, v6, self.seconds[start:end])
        return part if 2 * len(part) > len(self) else PacketKeys.joined([part])

    def reordered(self, order: NDArray[np.intp]) -> "PacketKeys":
        is_v6, v6_so_far = self.is_v6[order], np.cumsum(self.is_v6, dtype=np.int32)[order]
        v4 = self.v4.take((order - v6_so_far)[~is_v6], axis=0)
        return PacketKeys(is_v6, v4, self.v6.take(v6_so_far[is_v6] - 1, axis=0), self.seconds[order])

    def to_bytes(self) -> bytes:
        keys = self.v4.ravel().data, self.v6.ravel().data
        return packed(records.encode((self.is_v6.data, keys, _Steps.of(self.seconds))))

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        stored = records.decode(unpacked(data), _Stored)
        v4, v6 = (
            np.frombuffer(keys, "<u8").reshape(-1, section.words)
            for keys, section in zip(stored.keys, SOURCES, strict=True)
        )
        return cls(np.frombuffer(stored.is_v6, bool), v4, v6, stored.seconds.times())


Timed = tuple[PacketKeys, NDArray[np.int64]]  # With each packet's microsecond.


class Marks(NamedTuple):
    """What a reader knows of a run of one capture's keys without fetching it."""

    capture: int
    place: int  # Orders it among its capture's runs.
    packets: int
    keys_end: int  # Where its microseconds start.
    first_us: int
    last_us: int
    peaks_us: tuple[int, ...]  # The latest time so far, at each of `peak_ends`.

    @classmethod
    def of(cls, run: Run) -> Self:
        capture, place, packets, keys_end, first_us, last_us = run.marks[:6]
        return cls(capture, place, packets, keys_end, first_us, last_us, run.marks[6:])


def without_times(run: Run) -> Run:
    """Return the keys of a run that has `Marks`, marked only with their number."""
    marks = Marks.of(run)
    return replace(run.part(0, marks.keys_end), marks=(marks.packets,), weight=run.weight)


def read_with_times(site: JobSite, run: Run) -> Timed:
    """Return the keys of a run that has `Marks`, and their microseconds."""
    data, end = run.read(site), Marks.of(run).keys_end
    return PacketKeys.from_bytes(data[:end]), records.decode(unpacked(data[end:]), _Steps).times()


def peak_ends(packets: int) -> list[int]:
    """Return after how many of a run's packets its times are sampled. The last is all of them."""
    step = -(-packets // PEAKS)
    return [*range(step, packets, step), packets]


class KeepKeys(Collector, frozen=True):
    """Its runs have `Marks`."""

    rollup: Rollup

    def collect(self, batches: Chosen, output: Output) -> None:
        for stretch, own in groupby(batches, lambda chosen: chosen[0]):
            held, place, weight = list[Timed](), 0, 0
            for _, batch in own:
                place = place if held else batch.first
                held.append(self._addressed(batch))
                if (weight := weight + held[-1][0].weight) >= RUN_BYTES:
                    put_with_times(held, stretch.share.capture, place, output)
                    held, weight = [], 0
            if weight:
                put_with_times(held, stretch.share.capture, place, output)

    def _addressed(self, batch: Batch) -> Timed:
        addressed = ~batch.is_in(Section.UNADDRESSED)
        v4, v6 = (
            batch.rolled_up(s, self.rollup) if s in batch.keys else np.empty((0, s.words), np.uint64)
            for s in SOURCES
        )
        times_us = batch.columns[Column.TIME_US].view(np.int64)[addressed]
        return PacketKeys(batch.is_in(Section.SRC6)[addressed], v4, v6, times_us // 10**6), times_us


def put_with_times(parts: Sequence[Timed], capture: int, place: int, output: Output) -> None:
    keys, times_us = PacketKeys.joined([own for own, _ in parts]), np.concatenate([own for _, own in parts])
    peaks_us = np.maximum.accumulate(np.maximum.reduceat(times_us, [0, *peak_ends(len(keys))[:-1]]))
    data = keys.to_bytes()
    marks = capture, place, len(keys), len(data), *times_us[[0, -1]].tolist(), *peaks_us.tolist()
    output.put(data + packed(records.encode(_Steps.of(times_us))), *marks, weight=keys.weight)
