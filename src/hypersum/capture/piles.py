"""A pile: the keys of one section's packets on their way to being cells. Each packet is counted once.

Sorting is what turns keys into cells. Most packets repeat an earlier one's key, so a large pile
counts those in a table and keeps only the others for the sort.
"""

from collections.abc import Iterator

import numpy as np

from hypersum.errors import InvariantError
from hypersum.matrix.cells import Cells, Words, count_keys, count_packets, transpose
from hypersum.matrix.keys import Section
from hypersum.native import _loops

TABLE_BYTES = 2 << 20
MIN_SIFTED = 1 << 16  # Fewer packets are sorted in less time than a table takes to clear.
RESTING_PARTS = 7  # So many go straight to the sort after one that had few repeats, as in a flood.
_OBJECT_BYTES = 512  # Python's own share of an array, which matters when a window has many hours.


class Pile:
    def __init__(self, section: Section) -> None:
        self.size = 0  # The bytes that it takes, if every key that it keeps becomes a cell.
        self._section = section
        self._parts: list[Words] = []
        self._table: Words | None = None
        self._packets = self._repeats = self._resting = 0

    def put(self, keys: Words) -> None:
        """Add a packet for each key. The caller may then reuse the array."""
        self._packets += len(keys)
        if self._resting or self._packets < MIN_SIFTED:
            self._resting = max(0, self._resting - 1)
        else:
            keys = self._sift(keys)
        self._parts.append(keys.copy())
        self.size += keys.nbytes + 8 * len(keys) + _OBJECT_BYTES

    def _sift(self, keys: Words) -> Words:
        if self._table is None:
            self._table = np.zeros(TABLE_BYTES // 8, np.uint64)
            self.size += TABLE_BYTES
        out = np.empty_like(keys)
        kept = _loops.sift(self._section.words, self._table, keys, out)
        self._repeats += len(keys) - kept
        self._resting = RESTING_PARTS if kept > 0.9 * len(keys) else 0
        return out[:kept]

    def cells(self) -> Cells:
        """Empties the pile, so that its memory is freed whoever still refers to it."""
        keys, table = np.concatenate(self._parts), self._table
        self._parts, self._table = [], None
        cells = count_packets(self._section, keys)
        if table is not None:
            added = _loops.add_repeats(self._section.words, table, cells.keys, cells.counts)
            if added != self._repeats:
                raise InvariantError(f"{self._repeats} packets were set aside, and {added} came back")
        return cells


class ServicePile:
    """The same for noted keys, which become packets and bytes by link and service."""

    def __init__(self, section: Section) -> None:
        self.size = 0
        self._section = section
        self._parts: list[Words] = []  # Rows, here and in the table: a link, a service, packets and bytes.
        self._table: Words = np.zeros((0, section.words + 3), np.uint64)

    def put(self, keys: Words) -> None:
        width = self._table.shape[1]
        if (slots := min(len(keys), TABLE_BYTES // 8 // width)) > 2 * len(self._table):
            self._keep(self._table[self._table[:, -2] > 0])
            self._table = np.zeros((slots, width), np.uint64)
            self.size += self._table.nbytes
        out = np.empty((len(keys), width), np.uint64)
        self._keep(out[: _loops.sift_services(self._section.words, self._table, keys, out)].copy())

    def _keep(self, rows: Words) -> None:
        self._parts.append(rows)
        self.size += 2 * rows.nbytes + _OBJECT_BYTES  # A row may become two cells.

    def sums(self) -> Iterator[tuple[Section, Words, Words, Words]]:
        """Empty the pile. Yield each orientation's section, sorted keys, packets and bytes."""
        rows = np.concatenate([*self._parts, self._table.compress(self._table[:, -2] > 0, axis=0)])
        self._parts, self._table, section = [], rows[:0].copy(), self._section.with_service
        keys = np.ascontiguousarray(rows[:, : section.words])
        # One sort carries both sums in a word, unless wire lengths are absurd.
        bits = int(rows[:, -2].sum()).bit_length()
        if int(rows[:, -1].sum()).bit_length() + bits <= 64:
            both = count_keys(section, keys, rows[:, -1] << np.uint64(bits) | rows[:, -2])
            cells = Cells(section, both.keys, both.counts & np.uint64(2**bits - 1))
            sizes = both.counts >> np.uint64(bits)
        else:
            cells = count_keys(section, keys, rows[:, -2])
            sizes = count_keys(section, keys, rows[:, -1]).counts
        del rows, keys
        yield section, cells.keys, cells.counts, sizes
        if section.has_service:
            other = transpose(Cells(section, cells.keys, np.arange(len(cells), dtype=np.uint64)))
            order = other.counts.view(np.int64)
            yield other.section, other.keys, cells.counts.take(order), sizes.take(order)
