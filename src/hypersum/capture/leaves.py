"""Add windows into leaves: each packet goes into exactly one leaf, of its own hour.

Which windows share a leaf depends only on the packets, so counting a capture again, on any
number of threads, gives the same leaves.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

from hypersum.capture.census import LEAF_WINDOWS, Leaf
from hypersum.capture.window import SECTIONS, HourKeys
from hypersum.matrix.cells import Cells, add, count_keys, fingerprint_keys, sample_keys, transpose
from hypersum.matrix.keys import Section
from hypersum.matrix.tile import encode

# Windows are added in two steps. Most of the work is then done while the file is still arriving,
# and what waits for a leaf has lost most of its repeats.
STEP_WINDOWS = 8
STEP_BYTES = 12 << 20
LEAF_BYTES = 28 << 20  # Making a leaf needs about three times what waits for it.
_SUM_BYTES = 1024  # Python's own objects, which matter when windows are split over many hours.


@dataclass(frozen=True, slots=True)
class Sum:
    """The matrix of some windows' packets in one hour."""

    epoch_hour: int
    windows: int
    packets: int
    fingerprint: int  # Of the packets as they were parsed, so that it checks every later step.
    cells: dict[Section, Cells]

    @property
    def size(self) -> int:
        return _SUM_BYTES + sum(cells.keys.nbytes + cells.counts.nbytes for cells in self.cells.values())


def sum_keys(hour: HourKeys) -> Sum:
    return Sum(
        hour.epoch_hour,
        windows=1,
        packets=sum(map(len, hour.keys.values())),
        fingerprint=sum(fingerprint_keys(*item) for item in hour.keys.items()) % 2**64,
        cells={section: count_keys(section, keys) for section, keys in hour.keys.items()},
    )


def add_sums(sums: Sequence[Sum]) -> Sum:
    parts = {section: [each.cells[section] for each in sums if section in each.cells] for section in SECTIONS}
    return Sum(
        sums[0].epoch_hour,
        windows=sum(each.windows for each in sums),
        packets=sum(each.packets for each in sums),
        fingerprint=sum(each.fingerprint for each in sums) % 2**64,
        cells={section: add(cells) for section, cells in parts.items() if cells},
    )


def steps(sums: Iterable[Sum]) -> Iterator[list[Sum]]:
    return _groups(sums, STEP_WINDOWS, STEP_BYTES)


def leaf_groups(sums: Iterable[Sum]) -> Iterator[list[Sum]]:
    return _groups(sums, LEAF_WINDOWS, LEAF_BYTES)


def _groups(sums: Iterable[Sum], max_windows: int, max_bytes: int) -> Iterator[list[Sum]]:
    """Gather sums by hour. When too much is waiting, the hour with the most goes first."""
    groups: dict[int, list[Sum]] = defaultdict(list)
    sizes: dict[int, int] = defaultdict(int)
    waiting = 0

    def release(hour: int) -> list[Sum]:
        nonlocal waiting
        waiting -= sizes.pop(hour)
        return groups.pop(hour)

    for item in sums:
        hour = item.epoch_hour
        windows = item.windows + sum(each.windows for each in groups[hour])
        if windows > max_windows:
            windows = item.windows
            yield release(hour)
        groups[hour].append(item)
        sizes[hour] += item.size
        waiting += item.size
        if windows == max_windows:
            yield release(hour)
        while waiting > max_bytes:
            yield release(max(sizes, key=sizes.__getitem__))
    for hour in sorted(groups):
        yield release(hour)


def make_leaf(sums: list[Sum], sample_stride: int) -> Leaf:
    """Empties `sums`, to free their memory before the transposition takes more."""
    total = add_sums(sums)
    sums.clear()
    chunks = list(total.cells.values())
    chunks += [transpose(cells) for cells in chunks if cells.section != Section.UNADDRESSED]
    samples = sample_keys(chunks, sample_stride, offset=total.fingerprint)
    return Leaf(total.epoch_hour, encode(chunks), sum(map(len, chunks)), samples)
