"""A window: the keys and seconds of consecutive packets, in buffers that the native walk fills."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
import numpy.typing as npt

from hypersum.matrix.cells import Words
from hypersum.matrix.keys import Section

SECTIONS = (Section.UNADDRESSED, Section.SRC4, Section.SRC6)
UNTIMED = -1  # The second of packets that come before the file's first timestamp.


@dataclass(frozen=True, slots=True)
class HourKeys:
    """The packets of one window in one hour."""

    epoch_hour: int
    first_s: int
    last_s: int
    keys: dict[Section, Words]  # One for each packet, in any order. No section is empty.


class Window:
    def __init__(self, capacity: int) -> None:
        # Keys in each of SECTIONS, then runs, then the second of the latest packet.
        self.filled = np.zeros(5, np.int64)
        # A run is a second, and how many of its consecutive packets went to each of SECTIONS.
        self.runs = np.empty((capacity, 4), np.int64)
        self.keys = [np.empty((capacity, section.words), np.uint64) for section in SECTIONS]
        self.reset(UNTIMED)

    def reset(self, second: int) -> None:
        """Empty the window. An untimed packet at its start will take `second`."""
        self.filled[:] = 0, 0, 0, 0, second

    def __len__(self) -> int:
        return sum(self.filled[:3].tolist())

    @property
    def latest_s(self) -> int:
        return int(self.filled[4])

    @property
    def seconds(self) -> npt.NDArray[np.int64]:
        """Each run's second, as a view."""
        return self.runs[: self.filled[3], 0]

    def hours(self) -> list[int]:
        hours = self.seconds // 3600
        return list(map(int, hours[:1] if (hours == hours[:1]).all() else np.unique(hours)))

    def by_hour(self) -> Iterator[HourKeys]:
        """The window's packets, in order of hour. The keys may be views of its buffers."""
        keys = {
            section: buffer[:size]
            for section, buffer, size in zip(SECTIONS, self.keys, self.filled.tolist(), strict=False)
            if size
        }
        if not keys:
            return
        first_s, last_s = int(self.seconds.min()), int(self.seconds.max())
        if first_s // 3600 == last_s // 3600:
            yield HourKeys(first_s // 3600, first_s, last_s, keys)
            return

        seconds = np.unique(self.seconds)
        hours, starts = np.unique(seconds // 3600, return_index=True)
        run_ranks = np.searchsorted(hours, self.seconds // 3600).astype(np.min_scalar_type(len(hours)))
        groups = {}
        for section, unsorted in keys.items():
            ranks = np.repeat(run_ranks, self.runs[: len(run_ranks), 1 + section])
            ends = np.bincount(ranks, minlength=len(hours)).cumsum()
            groups[section] = np.split(unsorted.take(np.argsort(ranks, kind="stable"), axis=0), ends)
        for rank, (hour, within) in enumerate(
            zip(hours.tolist(), np.split(seconds, starts[1:]), strict=True)
        ):
            keys = {section: parts[rank] for section, parts in groups.items() if len(parts[rank])}
            yield HourKeys(hour, int(within[0]), int(within[-1]), keys)
