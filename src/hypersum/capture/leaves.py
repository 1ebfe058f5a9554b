"""Add windows into leaves: each packet goes into exactly one leaf, of its own hour.

Windows are added in two steps. A batch of them is sorted into cells while the file is still
arriving, which removes most repeats, and batches are then merged. Which windows share a leaf
depends only on the packets, so counting again, on any number of threads, gives the same leaves.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from xxhash import xxh3_64_intdigest

from hypersum.capture.census import LEAF_WINDOWS, Leaf
from hypersum.capture.window import SECTIONS, HourKeys
from hypersum.matrix.cells import Cells, Words, add, count_parts, sample_keys, transpose
from hypersum.matrix.keys import Section
from hypersum.matrix.tile import encode

T = TypeVar("T")

BATCH_WINDOWS = 8  # One vector sort of 8 windows is cheaper than 8 sorts and 7 merges.
BATCH_BYTES = 8 << 20
LEAF_BYTES = 28 << 20  # Making a leaf needs about three times what waits for it.
_OBJECT_BYTES = 512  # Python's own share of an array, which matters when a window has many hours.


@dataclass(slots=True)
class Group(Generic[T]):
    """Parts of some windows in one hour, not yet added together: packets' keys, or cells."""

    epoch_hour: int
    windows: int = 0
    size: int = 0
    parts: dict[Section, list[T]] = field(default_factory=lambda: defaultdict(list))

    def put(self, section: Section, part: T, size: int) -> None:
        self.parts[section].append(part)
        self.size += size + _OBJECT_BYTES

    def absorb(self, other: "Group[T]") -> None:
        self.windows += other.windows
        self.size += other.size
        for section, parts in other.parts.items():
            self.parts[section] += parts
        other.parts.clear()


def batches(windows: Iterable[HourKeys]) -> Iterator[Group[Words]]:
    return _gather(map(_as_group, windows), BATCH_WINDOWS, BATCH_BYTES)


def count_batch(batch: Group[Words]) -> Group[Cells]:
    """Empties `batch`, so that its memory is freed whoever still refers to it."""
    counted = Group[Cells](batch.epoch_hour, batch.windows)
    while batch.parts:
        section = next(iter(batch.parts))
        cells = count_parts(section, batch.parts.pop(section))
        # The result is a view, which would keep room for every packet while it waits.
        cells = Cells(section, cells.keys.copy(), cells.counts.copy())
        counted.put(section, cells, cells.keys.nbytes + cells.counts.nbytes)
    return counted


def leaf_groups(counted: Iterable[Group[Cells]]) -> Iterator[Group[Cells]]:
    return _gather(counted, LEAF_WINDOWS, LEAF_BYTES)


def make_leaf(group: Group[Cells], sample_stride: int) -> Leaf:
    """Empties `group`, as `count_batch` does."""
    chunks = [add(group.parts.pop(section)) for section in SECTIONS if section in group.parts]
    chunks += [transpose(cells) for cells in chunks if cells.section != Section.UNADDRESSED]
    data = encode(chunks)
    samples = sample_keys(chunks, sample_stride, offset=xxh3_64_intdigest(data))
    return Leaf(group.epoch_hour, data, sum(map(len, chunks)), samples)


def _as_group(window: HourKeys) -> Group[Words]:
    group = Group[Words](window.epoch_hour, windows=1)
    for section, keys in window.keys.items():
        group.put(section, keys, keys.nbytes)
    return group


def _gather(items: Iterable[Group[T]], max_windows: int, max_bytes: int) -> Iterator[Group[T]]:
    """Join groups of the same hour. When too much is waiting, the largest go first."""
    groups: dict[int, Group[T]] = {}
    waiting = 0

    def release(epoch_hour: int) -> Group[T]:
        nonlocal waiting
        waiting -= groups[epoch_hour].size
        return groups.pop(epoch_hour)

    for item in items:
        hour = item.epoch_hour
        if hour in groups and groups[hour].windows + item.windows > max_windows:
            yield release(hour)
        waiting += item.size
        groups.setdefault(hour, Group(hour)).absorb(item)
        if groups[hour].windows == max_windows:
            yield release(hour)
        if waiting > max_bytes:
            largest_last = sorted(groups, key=lambda hour: groups[hour].size)
            while waiting > max_bytes // 2:  # Down to half, so that the sort is rare.
                yield release(largest_last.pop())
    for hour in sorted(groups):
        yield release(hour)
