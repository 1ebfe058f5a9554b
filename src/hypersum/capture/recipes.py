"""Decode in two steps, of which only the second needs the content that came before.

The first undoes the entropy coding of some blocks of zstd or gzip. That is four fifths of the work, and
leaves a *recipe* of literals and matches. The second follows the recipe, which is only copying.
"""

from collections.abc import Iterator
from enum import IntEnum
from typing import NamedTuple

from hypersum.native import _loops

BLOCK_BYTES = 128 << 10  # The most content that a recipe gives in one go, as does a block of zstd.
ENOUGH_BYTES = 1 << 20  # A recipe of this size takes no further blocks.
ROOM_BYTES = 4 << 20  # A deflate block has no limit, and one that needs more is left to the library.
_LEAST_LAP_BYTES = 1 << 20  # Smaller chunks would stay in a core's own cache, but cost more in Python.
_SPARE_BYTES = 64  # Copies overshoot.

# The descriptions of the tables that a zstd block may repeat: those of the literals' lengths, the offsets
# and the matches' lengths, each after its mode, and the literals' own. An unknown one is empty.
Tables = tuple[bytes, ...]
NO_TABLES: Tables = (b"",) * 4
FIRST_OFFSETS = (1, 4, 8)


class Status(IntEnum):
    GOES_ON = 0
    ENDED = 1  # With a frame's last block, or before a gzip member's.
    DECLINED = 2


class Declined(Exception):
    """Our own decoder doesn't take these bytes, so the library must judge the file."""

    def __init__(self, *, is_content_wrong: bool = False) -> None:
        self.is_content_wrong = is_content_wrong


class Recipe(NamedTuple):
    """It depends only on the input from `start` to `end`, and on the tables that it has `assumed`."""

    start: int  # In bytes for zstd, and in bits for gzip.
    end: int
    status: int
    data: memoryview  # Empty if it covers no block.
    assumed: Tables = NO_TABLES
    tables: Tables = NO_TABLES  # At its end.


def zstd_recipe(
    data: bytes | memoryview, start: int, tables: Tables, room: bytearray | None = None
) -> Recipe:
    """The recipe of some whole blocks from `start` on. It lies in `room`, or else in memory of its own."""
    out = room or _loops.blank(ROOM_BYTES)
    status, end, size, after = _loops.zstd_recipe(data, start, tables, out, ENOUGH_BYTES)
    size *= status != Status.DECLINED
    if not room:
        del out[size:]
    return Recipe(start, end, status, memoryview(out)[:size], tables, after)


def gzip_recipe(data: memoryview, start: int) -> Recipe:
    status, end, size = _loops.gzip_recipe(data, start, out := _loops.blank(ROOM_BYTES), ENOUGH_BYTES)
    del out[size:]
    return Recipe(start, end, status, memoryview(out))


class History:
    """The latest content, which matches repeat. It lies in a ring, where new content replaces the oldest."""

    def __init__(self, window_bytes: int, offsets: tuple[int, ...] = FIRST_OFFSETS) -> None:
        self.offsets = offsets  # The latest three, the newest first.
        self._window_bytes = window_bytes
        self._ring = memoryview(
            _loops.blank(max(window_bytes, _LEAST_LAP_BYTES) + BLOCK_BYTES + _SPARE_BYTES)
        )
        self._at = self._lap = 0  # Where the content ends, and where it ended on the way round before.

    def begin_with(self, size: int) -> memoryview:
        """The place that the caller must fill with the last `size` bytes so far, at most a window."""
        self._at = size
        return self._ring[:size]

    def follow(self, recipe: Recipe) -> Iterator[memoryview]:
        """The recipe's content, in chunks. Each lasts until the next is asked for."""
        done = 0
        while done < len(recipe.data):
            before, start = done, self._at
            done, self._at, self.offsets = _loops.follow_recipe(
                recipe.data, done, self._ring, self._window_bytes, start, self._lap, self.offsets
            )
            if done < 0:
                raise Declined
            if done == before:
                self._at, self._lap = 0, start
            elif self._at > start:
                yield self._ring[start : self._at]

    def window(self) -> bytes:
        """All the content that a later match may reach."""
        earlier = min(self._lap, max(self._window_bytes - self._at, 0))
        latest = self._ring[max(self._at - self._window_bytes, 0) : self._at]
        return b"".join((self._ring[self._lap - earlier : self._lap], latest))
