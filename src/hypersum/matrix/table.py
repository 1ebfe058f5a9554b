"""The table's cells: four sums for each link, service, tap and hour, and for each tap and minute.

A key is a link's key and a last word. In a *row* that word has the service, the tap and the hour. In the
sections of minutes it has the tap and the minute of the day. The protocol and the ports are stored as one
more than their value, or as 0 for none. docs/formats.md defines it all.
"""

from collections.abc import Collection
from typing import Final

import numpy as np
import numpy.typing as npt

from hypersum.errors import InvariantError
from hypersum.matrix.cells import Cells, Words, check_sums, count_keys
from hypersum.matrix.keys import TABLE_SECTIONS, Section
from hypersum.native import _loops

COLUMNS: Final = "packets", "bytes", "opens", "accepts"
SERVICE = "protocol", "source_port", "destination_port"
FIELDS = *SERVICE, "tap", "time"
MAX_TAP = 2**16 - 1
NO_HOUR = 24  # The hour of a row that has the whole day's sums.
NONE = -1  # The protocol or the port of a row that has none.

Numbers = npt.NDArray[np.int32]

# Each field's lowest bit, and its number of bits.
_ROW = {
    "protocol": (55, 9),
    "source_port": (38, 17),
    "destination_port": (21, 17),
    "tap": (5, 16),
    "time": (0, 5),
}
_MINUTE = {"tap": (11, 16), "time": (0, 11)}
_BY_PREFIX = {section.prefix: section for section in TABLE_SECTIONS}


def _layout(section: Section) -> dict[str, tuple[int, int]]:
    if not section.in_table:
        raise InvariantError(f"section {section.name} is no part of the table")
    return _MINUTE if section.has_minutes else _ROW


class Fields:
    """The fields of some cells' last words. Each is worked out when it is asked for."""

    def __init__(self, cells: Cells) -> None:
        self._words, self._layout = cells.keys[:, -1], _layout(cells.section)

    def __getitem__(self, name: str) -> Numbers:
        """Return one of FIELDS. A protocol or a port is its real number, or NONE."""
        lowest, bits = (0, 0) if name in SERVICE and name not in self._layout else self._layout[name]
        stored = (self._words >> np.uint64(lowest)).astype(np.int32) & np.int32((1 << bits) - 1)
        return stored - np.int32(1) if name in SERVICE else stored

    @property
    def protocol(self) -> Numbers:
        return self["protocol"]

    @property
    def source_port(self) -> Numbers:
        return self["source_port"]

    @property
    def destination_port(self) -> Numbers:
        return self["destination_port"]

    @property
    def lower_port(self) -> Numbers:
        """The lower of the ports that a row has, which names its service in a list."""
        ports = self.source_port.view(np.uint32), self.destination_port.view(np.uint32)  # NONE is then last.
        return np.minimum(*ports).view(np.int32)

    @property
    def tap(self) -> Numbers:
        """The tap's number in the table's manifest, or 0 in a leaf."""
        return self["tap"]

    @property
    def time(self) -> Numbers:
        """The hour of a row, or the minute of the day."""
        return self["time"]


def fields(cells: Cells) -> Fields:
    """Return the fields of the cells' last words."""
    return Fields(cells)


def last_words(section: Section, **values: npt.ArrayLike) -> Words:
    """Return the last words that have these FIELDS, given as `fields` returns them. The others are clear."""
    words, layout = np.zeros((), np.uint64), _layout(section)
    for name, value in values.items():
        lowest, bits = layout[name]
        stored = np.asarray(value, np.int64) + (name in SERVICE)
        if np.any(stored >> bits):
            raise InvariantError(f"a row's {name} is out of range")
        words = words | stored.astype(np.uint64) << np.uint64(lowest)
    return words


def column_of(cells: Cells, column: str) -> Words:
    """Return a view of the values in one of COLUMNS."""
    if column == "packets":
        return cells.counts
    if cells.more is None:
        raise InvariantError(f"section {cells.section.name} has no {column}")
    return cells.more[:, COLUMNS.index(column) - 1]


def stamp_of(section: Section, tap: int) -> tuple[int, int]:
    """Return the bits that stand for a tap in a last word, and all the bits of that field."""
    if not 0 <= tap <= MAX_TAP:
        raise InvariantError(f"a table has no tap {tap}")
    lowest, _ = _layout(section)["tap"]
    return tap << lowest, MAX_TAP << lowest


def unstamped(bound: bytes) -> bytes:
    """Return the low bound from which a leaf has all the rows that are at or above `bound` once stamped."""
    section = _BY_PREFIX.get(bound[:1])
    if section is None or len(bound) <= 8 * section.words - 7:
        return bound
    size, cleared = 1 + 8 * section.words, sum(_layout(section)["tap"])
    return (
        (int.from_bytes(bound[:size].ljust(size, b"\0")) >> cleared << cleared).to_bytes(size).rstrip(b"\0")
    )


def factor(tap: int, hour: int | None = None) -> int:
    """Return what turns a receipt's print into a tile's fingerprint. Minutes take no hour."""
    return _odd(2**16 + tap) * (1 if hour is None else _odd(hour)) % 2**64


def _odd(word: int) -> int:
    """SplitMix64's step, as in the native fingerprints, with its lowest bit set."""
    word = (word + 0x9E3779B97F4A7C15) % 2**64
    word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    word = (word ^ word >> 27) * 0x94D049BB133111EB % 2**64
    return word ^ word >> 31 | 1


def folded(cells: Cells, keep: Collection[str]) -> Cells:
    """Clear all FIELDS but those to keep, and add the cells that then match. A cleared hour is NO_HOUR."""
    if unknown := set(keep) - set(FIELDS):
        raise InvariantError(f"the table has no field {min(unknown)}")
    layout = _layout(cells.section)
    if layout.keys() <= set(keep):
        return cells
    cleared = sum((1 << bits) - 1 << at for name, (at, bits) in layout.items() if name not in keep)
    change = np.array([NO_HOUR if layout is _ROW and "time" not in keep else 0, cleared], np.uint64)
    out = Cells.allocate(cells.section, len(cells))
    outputs = out.keys, out.counts, *cells.further, *out.further
    out = out[: check_sums(_loops.fold_keys(cells.section.words, cells.keys, cells.counts, change, *outputs))]
    is_in_order = not cleared & cleared + 1  # No field that stays lies below one that went.
    return out if is_in_order else count_keys(out.section, out.keys, out.counts, out.more)


def with_lower_ports(rows: Cells, *, keeps_taps: bool) -> Cells:
    """Clear each row's higher port, and add those that then match. A link is left with few enough to hold."""
    own, keys = Fields(rows), rows.keys.copy()
    is_to_lower = own.destination_port == own.lower_port
    keys[:, -1] = last_words(
        rows.section,
        protocol=own.protocol,
        source_port=np.where(is_to_lower, NONE, own.source_port),
        destination_port=np.where(is_to_lower, own.destination_port, NONE),
        tap=own.tap * keeps_taps,
        time=own.time,
    )
    return count_keys(rows.section, keys, rows.counts, rows.more)


def links_of(cells: Cells, column: str) -> Cells:
    """Return one of COLUMNS as an ordinary matrix, without zeros."""
    at = COLUMNS.index(column)
    values = cells.further[0].reshape(-1)[at - 1 :] if at and len(cells) > 1 else column_of(cells, column)
    out = Cells.allocate(cells.section.links, len(cells))
    return out[: check_sums(_loops.sum_links(cells.section.words, cells.keys, values, out.keys, out.counts))]
