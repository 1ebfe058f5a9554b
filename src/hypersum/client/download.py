"""A stored capture as a stream that survives the loss of the node that is sending it."""

import io
from collections.abc import Callable, Iterator

from hypersum.errors import Corrupt, Unavailable

RESTARTS = 3


class Download(io.RawIOBase):
    """Gives exactly `size` bytes or raises, so a broken download never looks like a short capture."""

    def __init__(self, begin: Callable[[], Iterator[bytes]], size: int) -> None:
        self._chunks = _resumed(begin(), begin, size)
        self._rest = memoryview(b"")

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: memoryview) -> int:  # type: ignore[override]
        self._rest = self._rest or memoryview(next(self._chunks, b""))
        size = min(len(buffer), len(self._rest))
        buffer[:size], self._rest = self._rest[:size], self._rest[size:]
        return size


def _resumed(chunks: Iterator[bytes], begin: Callable[[], Iterator[bytes]], size: int) -> Iterator[bytes]:
    given = 0
    for restarts_left in reversed(range(RESTARTS + 1)):
        offset = 0
        try:
            for chunk in chunks:
                offset += len(chunk)
                if offset > given:
                    yield chunk[given - offset :]
                    given = offset
            break
        except Unavailable:
            if not restarts_left:
                raise
        chunks = begin()
    if given != size:
        raise Corrupt(f"a stored capture of {size:,} bytes came back with {given:,}")
