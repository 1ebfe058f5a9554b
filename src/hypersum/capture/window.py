"""A window: the keys and seconds of consecutive packets, in buffers that the native walk fills."""

import struct
from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
import numpy.typing as npt
from msgspec import Struct

from hypersum.capture import tunnels
from hypersum.capture.census import WINDOW_PACKETS, Span
from hypersum.capture.sample import MARK, NEVER_US, SAMPLE_MARKS, Sample, lowest
from hypersum.matrix.cells import Words
from hypersum.matrix.keys import Section

SECTIONS = (Section.UNADDRESSED, Section.SRC4, Section.SRC6)
NOTES = 2  # The words that follow a noted key.
UNTIMED = -1  # The second, and the hour, of packets that come before the file's first timestamp.
RUN_WORDS = 13 + len(tunnels.KINDS)
MARK_FIELDS = np.dtype([("rank", "<u4"), ("content", "<u4"), ("number", "<u4"), ("time_us", "<u8")])


class Sums(NamedTuple):
    """As in `HourCount`, over some packets."""

    fingerprint: int
    bytes: int
    bytes_fingerprint: int


@dataclass(frozen=True, slots=True)
class HourKeys:
    """The packets of one window in one hour."""

    window: int
    first_s: int
    last_s: int
    keys: dict[Section, Words]  # One for each packet, in the file's order. No section is empty.
    sums: Sums
    span: Span
    dropped: int
    merged: int
    tunnelled: list[int]

    @property
    def epoch_hour(self) -> int:
        return self.first_s // 3600

    @property
    def is_noted(self) -> bool:
        return all(keys.shape[1] > section.words for section, keys in self.keys.items())

    def dated(self, second: int) -> "HourKeys":
        """Return untimed packets as those of this second. Their notes are changed in place."""
        for keys in self.keys.values() if self.is_noted else ():
            keys[:, -NOTES] |= np.uint64(second // 60 % 1440)
        return replace(self, first_s=second, last_s=second)


class Position(Struct, frozen=True, array_like=True):
    """What the walk remembers of a capture's packets so far."""

    packets: int = 0
    identity: bytes = bytes(16)
    latest_s: int = UNTIMED
    # Under the trusting rule the rest isn't used, and may be anything.
    summed: bool = False  # Whether the latest IPv4 header has a right checksum.

    def is_possible(self) -> bool:
        return 0 <= self.packets < 2**48 and len(self.identity) == 16 and UNTIMED <= self.latest_s < 2**38


class Sampler:
    """The walk's `Sampler`. With more `room` than usual, it keeps every mark until it is cleared."""

    _HEAD = struct.Struct("<8Q")

    def __init__(
        self,
        room: int = 2 * SAMPLE_MARKS,
        most_rank: int = 2**32 - 1,
        times_us: tuple[int, int] = (0, NEVER_US),
    ) -> None:
        self.data = memoryview(np.empty(self._HEAD.size + room * MARK.size, np.uint8).data)
        self._HEAD.pack_into(self.data, 0, most_rank, *times_us, 0, NEVER_US, 0, False, 0)

    @property
    def marks(self) -> bytes:
        count = self._HEAD.unpack_from(self.data)[3]
        return bytes(self.data[self._HEAD.size :][: count * MARK.size])

    @property
    def first_at_midnight(self) -> int:
        return int(self._HEAD.unpack_from(self.data)[-1])

    def clear(self) -> None:
        struct.pack_into("<Q", self.data, 24, 0)

    def limit(self, most_rank: int) -> None:
        struct.pack_into("<Q", self.data, 0, most_rank)

    def sample(self) -> Sample:
        *_, first_us, last_us, is_unordered, _ = self._HEAD.unpack_from(self.data)
        return Sample(first_us, last_us, not is_unordered, lowest(self.marks))


class Window:
    def __init__(
        self,
        after: Position,
        room: int = WINDOW_PACKETS,
        sampler: Sampler | None = None,
        *,
        noted: bool = False,
    ) -> None:
        """A `noted` key has two further words, which `native/walk_notes.h` describes."""
        # The walk's `Filled`: the keys in each of SECTIONS, the runs, a Position, and `noted`.
        position = [after.latest_s, after.packets, *np.frombuffer(after.identity, "<i8"), after.summed]
        self.filled = np.array([0, 0, 0, 0, *position, noted], np.int64)
        self.sampler = sampler or Sampler()
        # A run is consecutive packets of one second: that second, its start in each section, Sums, a Span,
        # and the `dropped`, `merged` and `tunnelled` of an HourCount.
        self.runs = np.empty((room, RUN_WORDS), np.int64)
        self._fill_next([np.empty((room, section.words + NOTES * noted), np.uint64) for section in SECTIONS])

    def clear(self) -> None:
        """Keep only the latest second, which an untimed packet would take."""
        self.filled[:4] = 0

    def _fill_next(self, buffers: list[Words]) -> None:
        self.buffers = buffers
        # For the walk, since NumPy takes longer to lend a buffer than the walk to read a hundred packets.
        self.views = (*(array.data for array in (self.filled, self.runs, *buffers)), self.sampler.data)

    def __len__(self) -> int:
        filled = self.views[0]
        return filled[0] + filled[1] + filled[2]

    @property
    def latest_s(self) -> int:
        return int(self.filled[4])

    @property
    def packets(self) -> int:
        """The capture's packets up to the end of this window."""
        return self.views[0][5]

    @property
    def position(self) -> Position:
        identity = self.filled[6:8].astype("<i8").tobytes()
        return Position(self.packets, identity, self.latest_s, bool(self.filled[8]))

    @property
    def seconds(self) -> npt.NDArray[np.int64]:
        """Each run's second."""
        return self.runs[: self.filled[3], 0]

    def keys(self) -> dict[Section, Words]:
        """Views of the sections that have packets."""
        sizes = self.filled.tolist()
        return {section: self.buffers[section][: sizes[section]] for section in SECTIONS if sizes[section]}

    def take_keys(self) -> dict[Section, Words]:
        """The same, to keep. A buffer that is mostly full is given away, and the window gets another."""
        keys, buffers = self.keys(), [*self.buffers]
        for section, own in keys.items():
            if 2 * len(own) > len(buffers[section]):
                buffers[section] = np.empty_like(buffers[section])
            else:
                keys[section] = own.copy()
        self._fill_next(buffers)
        return keys

    def run_lengths(self, section: Section) -> npt.NDArray[np.int64]:
        return np.diff(self.runs[: self.filled[3], 1 + section], append=self.filled[section])

    def by_hour(self, index: int, *, keep_keys: bool) -> Iterator[HourKeys]:
        """The packets of a window that has some, in order of hour. It must then be cleared."""
        keys = self.take_keys() if keep_keys else self.keys()
        first_s, last_s = int(self.seconds.min()), int(self.seconds.max())
        sums, spans = self.runs[: self.filled[3], 4:7].view(np.uint64), self.runs[: self.filled[3], 7:10]
        remarks = self.runs[: self.filled[3], 10:]
        if first_s // 3600 == last_s // 3600:
            [span] = _joined(spans, [0])
            total = Sums(*sums.sum(axis=0).tolist())
            dropped, merged, *tunnelled = remarks.sum(axis=0).tolist()
            yield HourKeys(index, first_s, last_s, keys, total, span, dropped, merged, tunnelled)
            return

        seconds, hours = self.seconds, self.seconds // 3600
        lengths = {section: self.run_lengths(section) for section in keys}
        if (hours[1:] < hours[:-1]).any():
            # NumPy sorts narrow integers by radix, so a clock that jumps at every packet costs little.
            distinct = np.unique(hours)
            ranks = np.searchsorted(distinct, hours).astype(np.min_scalar_type(len(distinct)))
            runs = np.argsort(ranks, kind="stable")
            for section in keys:
                order = np.argsort(np.repeat(ranks, lengths[section]), kind="stable")
                keys[section], lengths[section] = keys[section].take(order, axis=0), lengths[section][runs]
            seconds, hours, sums, spans = seconds[runs], hours[runs], sums[runs], spans[runs]
            remarks = remarks[runs]
        starts = np.flatnonzero(np.diff(hours, prepend=UNTIMED - 1))  # Each hour's first run.
        bounds = {
            section: [0, *np.add.reduceat(lengths[section], starts).cumsum().tolist()] for section in keys
        }
        firsts, lasts = (extreme.reduceat(seconds, starts).tolist() for extreme in (np.minimum, np.maximum))
        totals, remarked = (np.add.reduceat(columns, starts).tolist() for columns in (sums, remarks))
        for rank, (first_s, last_s, span) in enumerate(
            zip(firsts, lasts, _joined(spans, starts.tolist()), strict=True)
        ):
            parts = {section: keys[section][at[rank] : at[rank + 1]] for section, at in bounds.items()}
            parts = {section: part for section, part in parts.items() if len(part)}
            total, (dropped, merged, *tunnelled) = Sums(*totals[rank]), remarked[rank]
            yield HourKeys(index, first_s, last_s, parts, total, span, dropped, merged, tunnelled)


def _joined(spans: npt.NDArray[np.int64], starts: list[int]) -> list[Span]:
    """Join the runs from each start on, as `Span.then` would. Each such group is later than those before."""
    firsts, lasts, disorders = spans.T
    disorders = disorders.copy()
    np.maximum(disorders[1:], np.maximum.accumulate(lasts[:-1]) - firsts[1:], out=disorders[1:])
    each = zip((np.minimum, np.maximum, np.maximum), (firsts, lasts, disorders), strict=True)
    return list(map(Span, *(extreme.reduceat(column, starts).tolist() for extreme, column in each)))
