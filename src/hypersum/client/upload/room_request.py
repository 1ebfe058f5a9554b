"""Reads a file that lacks room to its end, and keeps only what it takes to ask for some."""

import io
from collections.abc import Iterator

from hypersum.capture.census import Leaf
from hypersum.capture.pieces import count_piece
from hypersum.plan import records
from hypersum.plan.receipt import Parent
from hypersum.protocol.api import AskForRoom
from hypersum.protocol.stripes import Bytes
from hypersum.work.pieces import first_carry

SAMPLE_STRIDE = 2**20  # The leaves' samples aren't used.


class _Stream(io.RawIOBase):
    def __init__(self, chunks: Iterator[Bytes]) -> None:
        self._chunks, self._left, self.size = chunks, memoryview(b""), 0

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: memoryview) -> int:  # type: ignore[override]
        self._left = self._left or memoryview(next(self._chunks, b""))
        size = min(len(buffer), len(self._left))
        buffer[:size], self._left = self._left[:size], self._left[size:]
        self.size += size
        return size


def request_for(tap: str, name: str, chunks: Iterator[Bytes], parent: Parent | None = None) -> AskForRoom:
    """Raises `Refused` for a file that no room would help."""
    raw, leaf_bytes = _Stream(chunks), list[int]()

    def on_leaf(leaf: Leaf) -> None:
        leaf_bytes.append(len(leaf.data))

    stream = io.BufferedReader(raw)
    census = count_piece(stream, first_carry(parent), last=True, on_leaf=on_leaf, sample_stride=SAMPLE_STRIDE)
    while stream.read1():  # What follows the last packet is stored too.
        pass
    return AskForRoom(tap, name, raw.size, sum(leaf_bytes), None, records.encode((census, parent)))
