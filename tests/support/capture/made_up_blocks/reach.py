"""Whether a zstd frame's matches stay within its window, as RFC 8878 demands.

The library takes one that doesn't if its buffer happens to reach that far, and a piece's decoder has other
bytes there. A checksum would show that. Without one, only this makes every reader give the same answer.

A block's table of offsets nearly always shows that none can be too large. Otherwise its sequences are read.
"""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import lru_cache

from hypersum.capture.streams import Chunk
from tests.support.capture.made_up_blocks import blocks
from tests.support.capture.made_up_blocks.blocks import DESCRIBED, OLDEST_OFFSET, ONE_SYMBOL, REPEATED, Table

_LITERALS, _OFFSETS, _MATCHES = range(3)
_PREDEFINED = (
    [4, 3, *[2] * 11, 1, 1, 1, *[2] * 9, 3, 2, *[1] * 5, *[-1] * 4],
    [*[1] * 6, 2, 2, 2, *[1] * 15, *[-1] * 5],
    [1, 4, 3, *[2] * 6, *[1] * 37, *[-1] * 7],
)
# The extra bits after each code of a length.
_LITERAL_BITS = [*[0] * 16, 1, 1, 1, 1, 2, 2, 3, 3, 4, *range(6, 17)]
_MATCH_BITS = [*[0] * 32, 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, *range(7, 17)]
_MOST_STATES = 512

State = tuple[int, int, int]  # Its code, the bits to read for the next state, and what to add to those.


class Reach:
    def __init__(self, window_bytes: int, tables: Sequence[Table | None] = (None, None, None)) -> None:
        self._most, self._tables = window_bytes + OLDEST_OFFSET, list(tables)

    def is_exceeded_by(self, block: Chunk) -> bool:
        """Take the frame's next compressed block. One that makes no sense is for the library to refuse."""
        if len(block) <= blocks.HEAD_BYTES or not (at := blocks.modes_at(block)):
            return False
        own = blocks.tables(block[at:])
        self._tables = [
            old if new[0] == REPEATED else new for new, old in zip(own, self._tables, strict=True)
        ]
        tables = [table for table in self._tables if table]
        with suppress(IndexError, ValueError):
            if 2 << len(_shares(_OFFSETS, tables[_OFFSETS])) - 1 > self._most + 1:
                start = at + 1 + sum(len(description) for _, description in own)
                count = _count(block[blocks.literals_end(block) : at])
                return any(value > self._most for value in offset_values(bytes(block[start:]), count, tables))
        return False


def offset_values(stream: bytes, count: int, tables: Sequence[Table]) -> Iterator[int]:
    """Those of a block's sequences. Their stream is read backwards, from below its highest bit."""
    left = 8 * (len(stream) - 1) + stream[-1].bit_length() - 1

    def read(bits: int) -> int:
        nonlocal left
        if (left := left - bits) < 0:
            raise ValueError
        return int.from_bytes(stream[left // 8 : left // 8 + 8], "little") >> left % 8 & (1 << bits) - 1

    literals, offsets, matches = (_states(kind, table) for kind, table in enumerate(tables))
    literal, offset, match = (one[read(len(one).bit_length() - 1)] for one in (literals, offsets, matches))
    for number in range(1, count + 1):
        yield (1 << offset[0]) + read(offset[0])
        read(_MATCH_BITS[match[0]] + _LITERAL_BITS[literal[0]])
        if number < count:
            literal = literals[literal[2] + read(literal[1])]
            match = matches[match[2] + read(match[1])]
            offset = offsets[offset[2] + read(offset[1])]


def _count(field: Chunk) -> int:
    """Of a block's sequences."""
    if len(field) == 3:
        return int.from_bytes(field[1:], "little") + 0x7F00
    return field[0] if len(field) == 1 else int.from_bytes(field) - 0x8000


def _shares(kind: int, table: Table) -> list[int]:
    """Each code's share of a table's states, where -1 stands for less than one."""
    mode, description = table
    if mode == ONE_SYMBOL:
        return [0] * description[0] + [1]
    return blocks.described(description)[0] if mode == DESCRIBED else _PREDEFINED[kind]


@lru_cache(16)
def _states(kind: int, table: Table) -> list[State]:
    shares = _shares(kind, table)
    if (size := sum(map(abs, shares))) > _MOST_STATES or size.bit_count() != 1:
        raise ValueError
    rare = [code for code, share in enumerate(shares) if share < 0]
    places = (step * (size // 2 + size // 8 + 3) % size for step in range(size))
    spread = (code for code, share in enumerate(shares) for _ in range(share))
    placed = sorted(zip((place for place in places if place < size - len(rare)), spread, strict=True))
    states, nexts = [], list(map(abs, shares))
    for code in [code for _, code in placed] + rare[::-1]:
        bits = size.bit_length() - nexts[code].bit_length()
        states.append((code, bits, (nexts[code] << bits) - size))
        nexts[code] += 1
    return states
