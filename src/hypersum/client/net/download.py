"""A stored capture as a stream that survives the loss of the node that is sending it."""

import io
from collections.abc import Callable, Iterator

from hypersum.errors import Corrupt, Unavailable

RESTARTS = 3


class Download(io.RawIOBase):
    """Gives exactly `size` bytes or raises, so a broken download never looks like a short capture."""

    def __init__(self, begin: Callable[[int], Iterator[bytes]], size: int) -> None:
        """`begin` yields the bytes from an offset on. A capture that is gone fails here already."""
        chunks = _resumed(begin, size)
        self._rest, self._chunks = memoryview(next(chunks, b"")), chunks

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: memoryview) -> int:  # type: ignore[override]
        self._rest = self._rest or memoryview(next(self._chunks, b""))
        size = min(len(buffer), len(self._rest))
        buffer[:size], self._rest = self._rest[:size], self._rest[size:]
        return size


def _resumed(begin: Callable[[int], Iterator[bytes]], size: int) -> Iterator[bytes]:
    given = 0
    for restarts_left in reversed(range(RESTARTS + 1)):
        try:
            for chunk in filter(None, begin(given)):
                given += len(chunk)
                yield chunk
            break
        except Unavailable:
            if not restarts_left or not given:
                raise
    if given != size:
        raise Corrupt(f"a stored capture of {size:,} bytes came back with {given:,}")
