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
from hypersum.matrix.keys import Section
from hypersum.native import _loops

Words = npt.NDArray[np.uint64]
Records = npt.NDArray[np.void]
_THINNING_SLOTS = 1 << 16  # 512 KiB, which stays in a core's cache.
_PACK_KEY = [struct.Struct(f">B{section.words}Q").pack for section in Section]

_loops.use_vectors(True)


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
    if counts is None and section.words == 1:
        return count_parts(section, [keys])
    counts = np.ones(len(keys), np.uint64) if counts is None else np.ascontiguousarray(counts, np.uint64)
    keys, spare = np.ascontiguousarray(keys), Cells.allocate(section, len(keys))
    slots = np.zeros(min(len(keys) + 1, _THINNING_SLOTS), np.uint64)
    return _sorted(_filled(spare, _loops.thin(section.words, keys, counts, spare.keys, spare.counts, slots)))


def count_parts(section: Section, parts: Sequence[Words]) -> Cells:
    """Count packets' keys that come in several arrays."""
    keys = np.concatenate(parts)
    if section.words > 1:
        return count_keys(section, keys)
    # NumPy's vector sort is several times faster than any sort that carries a count along.
    keys.sort(axis=0)
    cells = Cells(section, keys, np.empty(len(keys), np.uint64))
    return cells[: _loops.count_repeats(1, cells.keys, cells.counts)]


def _sorted(spare: Cells, *, columns_in_order: bool = False) -> Cells:
    """Sort cells and add repeats. It overwrites its argument.

    Vector sorts put the cells nearly in order, by column and then by row. The native sort finishes
    any order, but is fast only where little is left to do.
    """
    section, keys = spare.section, spare.keys
    if section.words == 1 or columns_in_order:
        order = _rough_order(_leading_bits(keys[:, :2]))
    else:
        order = _rough_order(_leading_bits(keys[:, 2:]))
        order = order.take(_rough_order(_leading_bits(keys[:, :2]).take(order)))
    cells = Cells(section, keys.take(order, axis=0), spare.counts.take(order))
    return _filled(cells, _loops.sort(section.words, cells.keys, cells.counts, keys, spare.counts))


def _leading_bits(keys: Words) -> Words:
    """A word for each key, which starts at the first bit in which any two of them differ."""
    for index in range(keys.shape[1] if len(keys) else 0):
        words = keys[:, index].copy()
        if differing := int(words.min() ^ words.max()).bit_length():
            words <<= np.uint64(64 - differing)
            return words
    return np.zeros(len(keys), np.uint64)


def _rough_order(words: Words) -> npt.NDArray[np.int64]:
    """Positions, in stable order of all but the words' lowest bits. It overwrites its argument."""
    low_bits = np.uint64(2 ** len(words).bit_length() - 1)
    words &= ~low_bits
    words |= np.arange(len(words), dtype=np.min_scalar_type(len(words)))
    words.sort()
    return (words & low_bits).view(np.int64)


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
    if section.words > 1 or len(cells) >> 32:
        return _sorted(Cells(section, _swap_halves(cells.keys), cells.counts.copy()), columns_in_order=True)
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
    """Every `stride`-th key of the chunks taken as one sequence, from position `offset % stride`."""
    samples: list[bytes] = []
    for chunk in cells:
        samples += map(chunk.key, range(offset % stride, len(chunk), stride))
        offset -= len(chunk)
    return tuple(samples)


def _swap_halves(keys: Words) -> Words:
    halves = keys.view(f"V{4 * keys.shape[1]}")
    return halves[:, ::-1].copy().view(np.uint64)


def _filled(out: Cells, size: int) -> Cells:
    return out[: check_sums(size)]
