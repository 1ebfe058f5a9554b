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
_SAMPLED_ADDRESSES = 512
_PACK_KEY = [struct.Struct(f">B{section.words}Q").pack for section in ALL_SECTIONS]

_loops.use_vectors(512)


class Stop(IntEnum):
    """Why a native loop ended early."""

    OVERFLOWED = -1
    TOTAL_OVERFLOWED = -2
    MALFORMED = -3
    MORE = -4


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

    @classmethod
    def allocate(cls, section: Section, size: int) -> "Cells":
        """Room for a native loop to fill."""
        return cls(section, np.empty((size, section.words), np.uint64), np.empty(size, np.uint64))

    def __len__(self) -> int:
        return len(self.counts)

    def __getitem__(self, which: slice | npt.NDArray[np.bool_]) -> "Cells":
        return Cells(self.section, self.keys[which], self.counts[which])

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


def count_keys(section: Section, keys: Words, counts: Words | None = None) -> Cells:
    """Build cells from keys in any order, adding repeats. Each key stands for 1, or for its count."""
    keys = keys.reshape(-1, section.words)
    if counts is None:
        return count_packets(section, keys.copy())
    return _sorted(section, np.ascontiguousarray(keys), np.ascontiguousarray(counts, np.uint64))


def count_packets(section: Section, keys: Words) -> Cells:
    """Build cells from a key for each packet. Unlike the rest, it may overwrite its argument."""
    if section.words > 1:
        return _sorted(section, keys, counts=np.empty(0, np.uint64))
    # NumPy's vector sort is several times faster than any sort that carries a count along.
    keys.sort(axis=0)
    cells = Cells(section, keys, np.empty(len(keys), np.uint64))
    return cells[: _loops.count_repeats(1, cells.keys, cells.counts)]


def _sorted(section: Section, keys: Words, counts: Words, *, swapped: bool = False) -> Cells:
    """Sort cells and add repeats. No counts stand for 1 each. If `swapped`, they are the sorted transpose.

    Vector sorts of their leading bits put the cells nearly in order, by column and then by row.
    The native sort fetches each cell once, and finishes what those bits leave tied.
    """
    positions = np.uint64(2 ** len(keys).bit_length() - 1)
    if section.address_size == 4:
        digits = [keys[:, 0] << np.uint64(32) if swapped else _leading_bits(keys)]
    else:
        digits = _digits(keys[:, 2:4], positions) + ([] if swapped else _digits(keys[:, :2], positions))
    ranked = _sort_with_positions(digits.pop(0) & ~positions)
    for digit in digits:
        order = (ranked & positions).view(np.int64)
        ranked = _sort_with_positions(digit.take(order) & ~positions)
        ranked = ranked & ~positions | order.take((ranked & positions).view(np.int64)).view(np.uint64)
    out, spare = Cells.allocate(section, len(keys)), np.empty(keys.size + len(keys), np.uint64)
    loop = _loops.sort_transposed if swapped else _loops.sort
    return _filled(out, loop(section.words, keys, counts, ranked, out.keys, out.counts, spare))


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
    return Cells(chunks[0].section, np.concatenate(keys), np.concatenate(counts))


def add(parts: Sequence[Cells]) -> Cells:
    """Sum one or more matrices of one section."""
    section = parts[0].section
    if any(part.section != section for part in parts):
        raise InvariantError("cells of different sections can't be added")
    filled = sorted(filter(len, parts), key=len)
    if len(filled) < 2:
        return (filled or parts)[0]
    size, words = sum(map(len, filled)), section.words
    out, spare = Cells.allocate(section, size), Cells.allocate(section, size)
    return _filled(out, _loops.add(*[(words, run.keys, run.counts) for run in (out, spare, *filled)]))


def transpose(cells: Cells) -> Cells:
    """The same addressed cells in the other orientation."""
    section = cells.section.transposed
    if section.words == 5:
        return _sorted(section, cells.keys.take([2, 3, 0, 1, 4], axis=1), cells.counts)
    if section.words == 2:  # Within a column, the cells are in order already.
        order = _sort_with_positions(cells.keys[:, 0] << np.uint64(32)).view(np.int64) & 2**32 - 1
        keys = cells.keys.take(order, axis=0)
        keys[:, 0] = keys[:, 0] << np.uint64(32) | keys[:, 0] >> np.uint64(32)
        return Cells(section, keys, cells.counts.take(order))
    if section.words > 1 or len(cells) >> 32:
        return _sorted(section, cells.keys, cells.counts, swapped=True)
    # Rows are in order already, so a cell's position can stand in for its row during the sort.
    # That leaves one plain word to sort, and the position then fetches the row and the count.
    out, rows = Cells.allocate(section, len(cells)), np.empty(len(cells), np.uint64)
    _loops.number_columns(1, cells.keys, cells.counts, out.keys, rows)
    out.keys.sort(axis=0)
    _loops.fetch_rows(1, rows, cells.counts, out.keys, out.counts)
    return out


def fingerprint(cells: Cells) -> int:
    """The sum of count * hash(source, destination) modulo 2**64, the same in either orientation."""
    loop = _loops.fingerprint_transposed if cells.section.by_destination else _loops.fingerprint
    return loop(cells.section.words, cells.keys, cells.counts) % 2**64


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
