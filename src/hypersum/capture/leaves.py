"""Add windows into leaves: each packet goes into exactly one leaf, of its own hour.

Which windows share a leaf depends only on the packets, so counting again, on any number of threads,
gives the same leaves.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

import numpy as np
from xxhash import xxh3_64_intdigest

from hypersum.capture.census import LEAF_WINDOWS, ONLY_PACKETS, Kind, Leaf
from hypersum.capture.piles import Pile, ServicePile
from hypersum.capture.window import HourKeys
from hypersum.matrix.cells import Cells, sample_keys, transpose
from hypersum.matrix.keys import Section
from hypersum.matrix.services import paired, without_zeros
from hypersum.matrix.tile import encode

LEAF_BYTES = 36 << 20  # Making a leaf needs about two and a half times what waits for it.


@dataclass(slots=True)
class Group:
    """The packets of some windows in one hour, not yet added together."""

    epoch_hour: int
    kinds: tuple[Kind, ...]
    windows: int = 0
    piles: dict[Section, Pile | ServicePile] = field(default_factory=dict)

    @property
    def size(self) -> int:
        return sum(pile.size for pile in self.piles.values())

    def put(self, window: HourKeys) -> None:
        self.windows += 1
        for section, keys in window.keys.items():
            if section not in self.piles:
                self.piles[section] = Pile(section) if self.kinds == ONLY_PACKETS else ServicePile(section)
            self.piles[section].put(keys)


def leaf_groups(windows: Iterable[HourKeys], kinds: tuple[Kind, ...] = ONLY_PACKETS) -> Iterator[Group]:
    """Join the windows of each hour. When too much is waiting, the largest groups go first."""
    groups: dict[int, Group] = {}
    waiting = 0

    def release(epoch_hour: int) -> Group:
        nonlocal waiting
        waiting -= groups[epoch_hour].size
        return groups.pop(epoch_hour)

    for window in windows:
        hour = window.epoch_hour
        group = groups.setdefault(hour, Group(hour, kinds))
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


def make_leaves(group: Group, sample_stride: int) -> list[Leaf]:
    """Return a leaf of each of the group's kinds, unless it would be empty."""
    chunks: dict[Kind, list[Cells]] = {kind: [] for kind in Kind}
    for pile in group.piles.values():
        if isinstance(pile, Pile):
            cells = pile.cells()
            chunks[Kind.PACKETS] += [cells, transpose(cells)] if cells.section else [cells]
            continue
        for section, keys, packets, sizes in pile.sums():
            # An unaddressed cell has no service. It is there so that the matrix adds up to the receipts.
            whole = (
                paired(section, keys, packets, sizes) if section else Cells(section, keys, packets + sizes)
            )
            chunks[Kind.SERVICES].append(whole)
            links = keys[:, : (plain := section.without_service).words]
            ends = np.flatnonzero(np.append((links[1:] != links[:-1]).any(axis=1), True))
            links = links.take(ends, axis=0)
            for kind, counts in (Kind.PACKETS, packets), (Kind.BYTES, sizes):
                if kind in group.kinds:
                    sums = np.diff(counts.cumsum().take(ends), prepend=np.uint64(0))
                    chunks[kind].append(without_zeros(Cells(plain, links, sums)))

    def leaf(kind: Kind) -> Leaf:
        data = encode(own := sorted(chunks.pop(kind), key=lambda cells: cells.section))
        samples = sample_keys(own, sample_stride, offset=xxh3_64_intdigest(data))
        return Leaf(group.epoch_hour, data, sum(map(len, own)), samples, kind)

    return [leaf(kind) for kind in group.kinds if any(chunks[kind])]
