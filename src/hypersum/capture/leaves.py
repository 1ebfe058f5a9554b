"""Add windows into leaves: each packet goes into exactly one leaf of each kind, of its own hour.

Which windows share a leaf depends only on the packets, and on whether they are noted. So counting again gives
the same leaves, on any number of threads, and whatever other kinds are made beside them.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from hypersum.capture.census import LEAF_WINDOWS, Kind, Leaf
from hypersum.capture.piles import Fold, Pile, TallyPile
from hypersum.capture.window import HourKeys
from hypersum.matrix.cells import Cells, add, sample_keys, transpose
from hypersum.matrix.keys import Section
from hypersum.matrix.tile import TileWriter

LEAF_BYTES = 36 << 20  # Making leaves needs about three times what waits for them.
# Each band takes whole blocks of a leaf, so it has dozens. Smaller ones cost more CPU than they save bytes.
LEAST_BLOCK_WORDS, PACKETS_A_BLOCK_WORD = 4096, 128


@dataclass(slots=True)
class Group:
    """The packets of some windows in one hour, not yet added together into leaves."""

    epoch_hour: int
    windows: int = 0
    packets: int = 0
    fingerprint: int = 0
    piles: dict[Section, Pile | TallyPile] = field(default_factory=dict)

    @property
    def size(self) -> int:
        return sum(pile.size for pile in self.piles.values())

    def put(self, window: HourKeys) -> None:
        self.windows += 1
        self.packets += sum(map(len, window.keys.values()))
        self.fingerprint += window.sums.fingerprint
        for section, keys in window.keys.items():
            if section not in self.piles:
                self.piles[section] = (TallyPile if window.is_noted else Pile)(section)
            self.piles[section].put(keys)


def leaf_groups(windows: Iterable[HourKeys]) -> Iterator[Group]:
    """Join the windows of each hour. When too much is waiting, the largest groups go first."""
    groups, size = dict[int, Group](), 0

    def release(epoch_hour: int) -> Group:
        nonlocal size
        size -= groups[epoch_hour].size
        return groups.pop(epoch_hour)

    for window in windows:
        group = groups.setdefault(hour := window.epoch_hour, Group(hour))
        size -= group.size
        group.put(window)
        size += group.size
        if group.windows == LEAF_WINDOWS:
            yield release(hour)
        if size > LEAF_BYTES:
            largest_last = sorted(groups, key=lambda hour: groups[hour].size)
            while size > LEAF_BYTES // 2:  # Down to half, so that the sort is rare.
                yield release(largest_last.pop())
    yield from map(release, sorted(groups))


class _LeafWriter:
    def __init__(self, group: Group, kind: Kind, sample_stride: int) -> None:
        self._epoch_hour, self._kind, self._stride = group.epoch_hour, kind, sample_stride
        block_words = max(LEAST_BLOCK_WORDS, group.packets // PACKETS_A_BLOCK_WORD)
        self._tile = TileWriter(is_leaf=True, block_words=block_words)
        self._samples, self._offset = list[bytes](), group.fingerprint

    def write(self, chunks: Iterable[Cells]) -> None:
        for cells in chunks:
            self._tile.write(cells)
            self._samples += sample_keys([cells], self._stride, self._offset)
            self._offset -= cells.keys.size

    def finish(self) -> Leaf:
        return Leaf(self._epoch_hour, self._tile.finish(), self._tile.cells, tuple(self._samples), self._kind)


def make_leaves(group: Group, kinds: tuple[Kind, ...], sample_stride: int) -> list[Leaf]:
    """Add up a group's piles, and encode them in both orientations, as a leaf of each kind."""
    writers = {kind: _LeafWriter(group, kind, sample_stride) for kind in kinds}
    for kind, chunks in _sections(group):
        if kind in writers:
            writers[kind].write(chunks)
    return [writer.finish() for writer in writers.values()]


def _sections(group: Group) -> Iterator[tuple[Kind, Iterable[Cells]]]:
    """Yield each kind's sections in their order. One that is passed over costs nothing."""
    hour, piles = group.epoch_hour, [group.piles[section] for section in sorted(group.piles)]
    links = [pile.cells() for pile in piles if isinstance(pile, Pile)]
    yield Kind.PACKETS, links
    yield Kind.PACKETS, (transpose(cells) for cells in links if cells.section)
    if not (families := [pile.entries() for pile in piles if isinstance(pile, TallyPile)]):
        return
    addressed = [entries for entries in families if entries.section]
    for entries in families:
        yield Kind.PACKETS, entries.cells(Fold.LINKS, hour)
        yield Kind.TABLE, entries.cells(Fold.ROWS, hour)
    for entries in addressed:
        entries.transpose()
        yield Kind.PACKETS, entries.cells(Fold.LINKS, hour)
        yield Kind.TABLE, entries.cells(Fold.ROWS, hour)
    yield Kind.TABLE, [add([cells for own in families for cells in own.cells(Fold.TAP_MINUTES, hour)])]
    for entries in addressed:
        yield Kind.TABLE, entries.cells(Fold.DESTINATION_MINUTES, hour)
