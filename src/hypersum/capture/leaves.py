"""Add windows into leaves: each packet goes into exactly one leaf, of its own hour.

Which windows share a leaf depends only on the packets, so counting again, on any number of threads,
gives the same leaves.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from xxhash import xxh3_64_intdigest

from hypersum.capture.census import LEAF_WINDOWS, Leaf
from hypersum.capture.piles import Pile
from hypersum.capture.window import SECTIONS, HourKeys
from hypersum.matrix.cells import sample_keys, transpose
from hypersum.matrix.keys import Section
from hypersum.matrix.tile import encode

LEAF_BYTES = 36 << 20  # Making a leaf needs about two and a half times what waits for it.


@dataclass(slots=True)
class Group:
    """The packets of some windows in one hour, not yet added together."""

    epoch_hour: int
    windows: int = 0
    piles: dict[Section, Pile] = field(default_factory=dict)

    @property
    def size(self) -> int:
        return sum(pile.size for pile in self.piles.values())

    def put(self, window: HourKeys) -> None:
        self.windows += 1
        for section, keys in window.keys.items():
            if section not in self.piles:
                self.piles[section] = Pile(section)
            self.piles[section].put(keys)


def leaf_groups(windows: Iterable[HourKeys]) -> Iterator[Group]:
    """Join the windows of each hour. When too much is waiting, the largest groups go first."""
    groups: dict[int, Group] = {}
    waiting = 0

    def release(epoch_hour: int) -> Group:
        nonlocal waiting
        waiting -= groups[epoch_hour].size
        return groups.pop(epoch_hour)

    for window in windows:
        hour = window.epoch_hour
        group = groups.setdefault(hour, Group(hour))
        waiting -= group.size
        group.put(window)
        waiting += group.size
        if group.windows == LEAF_WINDOWS:
            yield release(hour)
        if waiting > LEAF_BYTES:
            largest_last = sorted(groups, key=lambda hour: groups[hour].size)
            while waiting > LEAF_BYTES // 2:  # Down to half, so that the sort is rare.
                yield release(largest_last.pop())
    for hour in sorted(groups):
        yield release(hour)


def make_leaf(group: Group, sample_stride: int) -> Leaf:
    chunks = [group.piles[section].cells() for section in SECTIONS if section in group.piles]
    chunks += [transpose(cells) for cells in chunks if cells.section != Section.UNADDRESSED]
    data = encode(chunks)
    samples = sample_keys(chunks, sample_stride, offset=xxh3_64_intdigest(data))
    return Leaf(group.epoch_hour, data, sum(map(len, chunks)), samples)
