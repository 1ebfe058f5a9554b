"""A pile: the keys of one section's packets on their way to being cells. Each packet is counted once.

Sorting is what turns keys into cells. Most packets repeat an earlier one's key, so a large pile
counts those in a table and keeps only the others for the sort.
"""

from collections.abc import Iterator
from enum import IntEnum

import numpy as np

from hypersum.capture.window import NOTES
from hypersum.errors import InvariantError
from hypersum.matrix.block import BLOCK_CELLS
from hypersum.matrix.cells import Cells, Words, count_packets
from hypersum.matrix.keys import Section
from hypersum.matrix.tile import CHUNK_BLOCKS
from hypersum.native import _loops

TABLE_BYTES = 2 << 20
MIN_SIFTED = 1 << 16  # Fewer packets are sorted in less time than a table takes to clear.
RESTING_PARTS = 7  # So many go straight to the sort after one that had few repeats, as in a flood.
_HOUR_MINUTES = 64  # The room that the native loop wants for one destination's minutes.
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


class TallyPile:
    """The same for noted keys, which give the cells of both the links and the table.

    An *entry* is a link, a service and a minute, with a tally of some packets that have those. The pile's
    table has a slot for each of the latest entries, and what is pushed out waits for the sort.
    """

    def __init__(self, section: Section) -> None:
        self.size = 0
        self._section = section
        self._parts: list[Words] = []
        self._table: Words = np.zeros((0, section.words + NOTES), np.uint64)

    def put(self, keys: Words) -> None:
        """Add a packet for each noted key. The caller may then reuse the array."""
        width = self._table.shape[1]
        if (slots := min(len(keys), TABLE_BYTES // 8 // width)) > 2 * len(self._table):
            self._parts.append(self._table)
            self._table = np.zeros((slots, width), np.uint64)
            self.size += self._table.nbytes
        pushed = np.empty_like(keys)
        pushed.resize((_loops.sift_tallies(self._section, self._table, keys, pushed), width), refcheck=False)
        self._parts.append(pushed)
        self.size += pushed.nbytes + _OBJECT_BYTES

    def entries(self) -> "Entries":
        """Empty the pile."""
        parts, self._parts, self._table = [*self._parts, self._table], [], self._table[:0].copy()
        words, size = self._section.words, 0
        loose = np.empty((sum(map(len, parts)), words + NOTES), np.uint64)
        while parts:
            size += _loops.gather_entries(words, parts.pop(), loose[size:])
        _loops.sort_entries(words, loose[:size], entries := np.empty_like(loose[:size]))
        return Entries(self._section, entries)


class Fold(IntEnum):
    """What entries are added up by. The native loop knows these numbers."""

    LINKS = 0
    ROWS = 1
    DESTINATION_MINUTES = 2
    TAP_MINUTES = 3


class Entries:
    """One hour's entries, in the order of a section of the links. Every section follows from them."""

    def __init__(self, section: Section, entries: Words) -> None:
        self.section, self._entries = section, entries

    def transpose(self) -> None:
        """Go on in the other orientation."""
        size = _loops.transpose_entries(self.section.words, self._entries, np.empty_like(self._entries))
        self.section, self._entries = self.section.transposed, self._entries[:size]

    def cells(self, fold: Fold, epoch_hour: int) -> Iterator[Cells]:
        """Yield chunks in key order. Destinations' minutes need the orientation by destination."""
        own, left, hour = self.section, self._entries, epoch_hour % 24
        section = (own, own.rows, own.minutes, Section.TAP_MINUTES)[fold]
        while len(left):
            out = Cells.allocate(section, min(len(left) + _HOUR_MINUTES, CHUNK_BLOCKS * BLOCK_CELLS))
            taken, made = _loops.fold_entries(own.words, fold, hour, left, out.keys, out.counts, *out.further)
            yield out[:made]
            left = left[taken:]
