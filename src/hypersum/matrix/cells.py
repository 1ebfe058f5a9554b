"""A matrix in memory: sorted, distinct keys and their 64-bit counts, for any key width.

Nothing here changes its arguments, and a result may share memory with them. A count that would
pass 64 bits raises `InvariantError`.
"""

import struct
from collections.abc import Sequence
from enum import IntEnum

import numpy as np
import numpy.typing as npt
from msgspec import Struct

from hypersum.errors import InvariantError
from hypersum.matrix.keys import ALL_SECTIONS, Section
from hypersum.native import _loops

Words = npt.NDArray[np.uint64]
Records = npt.NDArray[np.void]
MORE_VALUES = 3
_SAMPLED_ADDRESSES = 512
# The native sort alone takes fewer cells than these in less time than NumPy's calls need: IPv4, IPv6.
_LEAST_RANKED = 150, 2000
_PACK_KEY = [struct.Struct(f">B{section.words}Q").pack for section in ALL_SECTIONS]

_loops.use_vectors(512)


class Stop(IntEnum):
    """Why a native loop ended early."""

    OVERFLOWED = -1
    TOTAL_OVERFLOWED = -2
    MALFORMED = -3
    MORE = -4


class Hashing(IntEnum):
    """Which fingerprint a section has."""

    BY_SOURCE = 0
    BY_DESTINATION = 1
    TAP_MINUTES = 2
    DESTINATION_MINUTES = 3

    @classmethod
    def of(cls, section: Section) -> "Hashing":
        return cls(2 * section.has_minutes + section.by_destination)


def check_sums(result: int) -> int:
    """Pass a native loop's result on, unless it says that a sum overflowed."""
    if result == Stop.OVERFLOWED:
        raise InvariantError("a cell's count does not fit in 64 bits")
    if result == Stop.TOTAL_OVERFLOWED:
        raise InvariantError("a matrix's packet total does not fit in 64 bits")
    return result


class Cells(Struct, frozen=True, eq=False, gc=False):
    section: Section
    keys: Words  # [n, section.words], contiguous. Most significant word first, so the row leads.
    counts: Words  # [n], contiguous, none of them 0.
    more: Words | None = (
        None  # [n, 3], contiguous: bytes, opens and accepts. Only the table's sections have it.
    )

    @classmethod
    def allocate(cls, section: Section, size: int) -> "Cells":
        """Room for a native loop to fill."""
        more = np.empty((size, MORE_VALUES), np.uint64) if section.in_table else None
        return cls(section, np.empty((size, section.words), np.uint64), np.empty(size, np.uint64), more)

    @property
    def further(self) -> tuple[Words, ...]:
        """`more`, as the last arguments of a native loop."""
        if self.section.in_table != (self.more is not None):
            raise InvariantError("the table's cells have four values, and all others have one")
        return () if self.more is None else (self.more,)

    @property
    def run(self) -> tuple[int, *tuple[Words, ...]]:
        """The cells as a native loop takes them."""
        arrays: tuple[Words, ...] = self.keys, self.counts, *self.further
        return int(self.section.words), *arrays

    def __len__(self) -> int:
        return len(self.counts)

    def __getitem__(self, which: slice | npt.NDArray[np.bool_]) -> "Cells":
        more = None if self.more is None else self.more[which]
        return Cells(self.section, self.keys[which], self.counts[which], more)

    def key(self, index: int) -> bytes:
        return _PACK_KEY[self.section](self.section, *self.keys[index].tolist())

    def position(self, bound: bytes) -> int:
        """How many keys are below `bound`."""
        return _loops.position(self.section.words, self.section.bound(bound), self.keys)

    def between(self, lo: bytes, hi: bytes) -> "Cells":
        return self[self.position(lo) : self.position(hi)]


def reuse_memory() -> None:
    """Have this process keep freed buffers, since faulting in a new one costs more than filling it."""
    _loops.keep_freed_memory(32 << 20, 128 << 20)  # The first is the most that glibc accepts.


def count_keys(
    section: Section, keys: Words, counts: Words | None = None, more: Words | None = None
) -> Cells:
    """Build cells from keys in any order, adding repeats. Each key stands for 1, or for its count.

    A section of the table needs `more` too.
    """
    keys = keys.reshape(-1, section.words)
    if counts is None and more is None:
        return count_packets(section, keys.copy())
    counts = np.empty(0, np.uint64) if counts is None else np.ascontiguousarray(counts, np.uint64)
    more = None if more is None else np.ascontiguousarray(more, np.uint64)
    return _sorted(Cells(section, np.ascontiguousarray(keys), counts, more))


def count_packets(section: Section, keys: Words) -> Cells:
    """Build cells from a key for each packet. Unlike the rest, it may overwrite its argument."""
    if section.words > 1:
        return _sorted(Cells(section, keys, np.empty(0, np.uint64)))
    # NumPy's vector sort is several times faster than any sort that carries a count along.
    keys.sort(axis=0)
    cells = Cells(section, keys, np.empty(len(keys), np.uint64))
    return cells[: _loops.count_repeats(1, cells.keys, cells.counts)]


def _sorted(cells: Cells, *, swapped: bool = False) -> Cells:
    """Sort cells and add repeats. No counts stand for 1 each. If `swapped`, transpose sorted ones.

    Vector sorts of their leading bits put the cells nearly in order, by column and then by row.
    The native sort fetches each cell once, and finishes what those bits leave tied.
    """
    section, keys = cells.section.transposed if swapped else cells.section, cells.keys
    ranked = _ranked(keys, swapped=swapped)
    out = Cells.allocate(section, len(keys))
    spare = np.empty(sum(part.size for part in out.run[1:]), np.uint64)
    loop = _loops.sort_transposed if swapped else _loops.sort
    outputs = out.keys, out.counts, spare, *cells.further, *out.further
    return _filled(out, loop(section.words, keys, cells.counts, ranked, *outputs))


def _ranked(keys: Words, *, swapped: bool) -> Words:
    """The keys' positions, nearly in order, each below the bits that put it there."""
    if len(keys) < _LEAST_RANKED[keys.shape[1] >= 4]:
        return np.arange(len(keys), dtype=np.uint64)
    if keys.shape[1] == 2 and not swapped:
        _loops.rank_words(2, keys, ranked := np.empty(len(keys), np.uint64))
        ranked.sort()
        return ranked
    positions = np.uint64(2 ** len(keys).bit_length() - 1)
    if keys.shape[1] < 4:
        digits = [keys[:, 0] << np.uint64(32) if swapped else _leading_bits(keys)]
    else:
        digits = _digits(keys[:, 2:4], positions) + ([] if swapped else _digits(keys[:, :2], positions))
        if keys.shape[1] == 5 and not swapped and _has_long_links(keys):
            digits = [_leading_bits(keys[:, 4:]), *filter(np.any, digits)]
    ranked = _sort_with_positions(digits.pop(0) & ~positions)
    for digit in digits:
        order = (ranked & positions).view(np.int64)
        ranked = _sort_with_positions(digit.take(order) & ~positions)
        ranked = ranked & ~positions | order.take((ranked & positions).view(np.int64)).view(np.uint64)
    return ranked


def _has_long_links(keys: Words) -> bool:
    """Whether links have so many rows, as in a flood with random ports, that last words need a sort too."""
    sample = keys[:: 1 + len(keys) // _SAMPLED_ADDRESSES, :4]
    return len(set(sample.sum(axis=1).tolist())) < len(sample) / 2


def _digits(addresses: Words, positions: np.uint64) -> list[Words]:
    """Words whose high bits nearly order IPv6 addresses, the most significant last."""
    leading, step = _leading_bits(addresses), 1 + len(addresses) // _SAMPLED_ADDRESSES
    distinct = len(set(addresses[::step].sum(axis=1).tolist()))
    if len(set((leading[::step] & ~positions).tolist())) >= 0.9 * distinct:
        return [leading]
    # One site's hosts among the world's differ only further on: in their subnet, or in the next word.
    shared = np.uint64(64 - int(positions).bit_length())
    return [addresses[:, 0] << shared | addresses[:, 1] >> (np.uint64(64) - shared), leading]


def _leading_bits(keys: Words) -> Words:
    """A word for each key, which starts at the first bit in which any two of them differ."""
    for index in range(keys.shape[1] if len(keys) else 0):
        words = keys[:, index].copy()
        if differing := int(words.min() ^ words.max()).bit_length():
            words <<= np.uint64(64 - differing)
            return words
    return np.zeros(len(keys), np.uint64)


def concatenate(chunks: Sequence[Cells]) -> Cells:
    """Join one or more chunks of one section, given in key order."""
    if len(chunks) == 1:
        return chunks[0]
    keys, counts = [chunk.keys for chunk in chunks], [chunk.counts for chunk in chunks]
    more = [chunk.more for chunk in chunks if chunk.more is not None]
    return Cells(
        chunks[0].section,
        np.concatenate(keys),
        np.concatenate(counts),
        np.concatenate(more) if more else None,
    )


def add(parts: Sequence[Cells]) -> Cells:
    """Sum one or more matrices of one section."""
    section = parts[0].section
    if any(part.section != section for part in parts):
        raise InvariantError("cells of different sections can't be added")
    filled = sorted(filter(len, parts), key=len)
    if len(filled) < 2:
        return (filled or parts)[0]
    size = sum(map(len, filled))
    out, spare = Cells.allocate(section, size), Cells.allocate(section, size)
    return _filled(out, _loops.add(*[cells.run for cells in (out, spare, *filled)]))


def transpose(cells: Cells) -> Cells:
    """The same addressed cells in the other orientation."""
    section = cells.section.transposed
    if section.words > 1 or len(cells) >> 32:
        return _sorted(cells, swapped=True)
    # Rows are in order already, so a cell's position can stand in for its row during the sort.
    # That leaves one plain word to sort, and the position then fetches the row and the count.
    out, rows = Cells.allocate(section, len(cells)), np.empty(len(cells), np.uint64)
    _loops.number_columns(1, cells.keys, cells.counts, out.keys, rows)
    out.keys.sort(axis=0)
    _loops.fetch_rows(1, rows, cells.counts, out.keys, out.counts)
    return out


def fingerprint(cells: Cells) -> int:
    """The sum of count * hash(source, destination) modulo 2**64, the same in either orientation.

    In the table, it also depends on the last word and the other values.
    """
    hashing = bytes([Hashing.of(cells.section)])
    return _loops.fingerprint(cells.section.words, cells.keys, cells.counts, hashing, *cells.further) % 2**64


def fingerprint_keys(section: Section, keys: Words) -> int:
    """The fingerprint of packets in any order, from one key each, with the source first."""
    return _loops.fingerprint_keys(section.words, keys) % 2**64


def sample_keys(cells: Sequence[Cells], stride: int, offset: int) -> tuple[bytes, ...]:
    """The key at every `stride`-th word of the chunks' keys taken as one sequence, from `offset % stride`."""
    samples: list[bytes] = []
    for chunk in cells:
        words = chunk.section.words
        samples += (chunk.key(at // words) for at in range(offset % stride, len(chunk) * words, stride))
        offset -= len(chunk) * words
    return tuple(samples)


def _sort_with_positions(words: Words) -> Words:
    """Put each word's position in its low bits, which are zero, and sort in place."""
    words |= np.arange(len(words), dtype=np.min_scalar_type(len(words)))
    words.sort()
    return words


def _filled(out: Cells, size: int) -> Cells:
    if size == Stop.MALFORMED:
        raise InvariantError("a cell's position lies past the end")
    return out[: check_sums(size)]
