"""A piece's packets as columns, in batches that are large enough for NumPy."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from hypersum.analysis.shared.rows import join, mask_of
from hypersum.analysis.shared.selection import Rollup
from hypersum.capture.census import WINDOW_PACKETS
from hypersum.capture.compression import Chunk
from hypersum.capture.cursor import Column, Packets, describe
from hypersum.matrix.cells import Words
from hypersum.matrix.keys import Section

BATCH_PACKETS = 1 << 15  # About. No batch has more than WINDOW_PACKETS.


@dataclass(frozen=True, slots=True)
class Frames:
    data: Chunk
    details: NDArray[np.void]
    indexes: NDArray[np.int64]  # In the capture.


@dataclass(frozen=True, slots=True)
class Batch:
    """Packets in their file's order. They last only until the next batch is asked for."""

    first: int  # None has a lower index in the capture, and none of an earlier batch has one so high.
    columns: Words  # By `Column`.
    keys: dict[Section, Words]  # Of the packets of each section.
    frames: Frames | None = None

    def __len__(self) -> int:
        return len(self.columns[0])

    def is_in(self, section: Section) -> NDArray[np.bool_]:
        return np.asarray(self.columns[Column.SECTION] == int(section))

    def where(self, keep: NDArray[np.bool_]) -> "Batch":
        if keep.all():
            return self
        at, frames = np.flatnonzero(keep), self.frames
        keys = {s: own[keep[self.is_in(s)]] for s, own in self.keys.items()} if len(at) else {}
        frames = frames and Frames(frames.data, frames.details.take(at), frames.indexes[at])
        return Batch(self.first, self.columns[:, at].copy("C"), keys, frames)

    def rolled_up(self, section: Section, rollup: Rollup) -> Words:
        return self.keys[section] & _key_mask(section, rollup)


@lru_cache(maxsize=16)
def _key_mask(section: Section, rollup: Rollup) -> Words:
    if section is Section.UNADDRESSED:
        return ~np.zeros(1, np.uint64)
    rows, columns = (mask_of(min(section.words, 2), bits)[None] for bits in rollup.bits(section))
    return join(rows, columns)


def with_frames(chunks: Iterable[Packets]) -> Iterator[Batch]:
    """Frames last only as long as their chunk, so each is a batch."""
    for packets in chunks:
        indexes = np.arange(packets.first, packets.first + len(packets.details))
        frames = Frames(packets.data, packets.details, indexes)
        yield Batch(packets.first, describe(packets.data, packets.details), packets.keys, frames)


def without_frames(chunks: Iterable[Packets]) -> Iterator[Batch]:
    """Each chunk is described while it is still in the core's own cache."""
    columns, first, size = np.empty((len(Column), WINDOW_PACKETS), np.uint64), 0, 0
    keys: dict[Section, list[Words]] = {}

    def batch() -> Batch:
        return Batch(
            first, columns[:, :size], {section: np.concatenate(own) for section, own in keys.items()}
        )

    for packets in chunks:
        if size and size + len(packets.details) > BATCH_PACKETS:
            yield batch()
            size, keys = 0, {}
        describe(packets.data, packets.details, columns, size)
        first, size = first if size else packets.first, size + len(packets.details)
        for section, own in packets.keys.items():
            keys.setdefault(section, []).append(own.copy())
    if size:
        yield batch()
