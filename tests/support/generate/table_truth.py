"""What a generated day's table must hold, counted from the generator's records before they become files.

A `TableTruth` takes a few kilobytes at any size. It has totals and checksums, so an error in any field of any
row shows. `of_cells` works out the same from a stored table, and the two must be equal.
"""

from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
import numpy.typing as npt
from msgspec import Struct
from xxhash import xxh3_64_intdigest

from hypersum.errors import InvariantError
from hypersum.generate.flows import Network
from hypersum.generate.laws import Words, scramble
from hypersum.generate.lifelike import day as lifelike
from hypersum.generate.lifelike.site import Site
from hypersum.generate.records import Compression, stream
from hypersum.generate.traffic import File
from hypersum.matrix.cells import Cells
from hypersum.matrix.keys import Section
from hypersum.matrix.table import COLUMNS, NONE, column_of, fields
from hypersum.periods import DAY_S

BY_SOURCE, BY_DESTINATION, TAP_MINUTES, DESTINATION_MINUTES = PARTS = (
    "rows by source",
    "rows by destination",
    "taps' minutes",
    "destinations' minutes",
)
_IP_AT, _TCP, _SYN, _ACK = 30, 6, 0x02, 0x10
_Numbers = npt.NDArray[Any]


class TableTruth(Struct):
    """For each of PARTS and each tap: the total of each of COLUMNS, and then a checksum of each."""

    sums: dict[str, dict[str, list[int]]] = {}

    def add(self, other: "TableTruth") -> None:
        """Include the truth about other files, or about other cells."""
        for part, taps in other.sums.items():
            for tap, sums in taps.items():
                self._include(part, tap, sums)

    def _include(self, part: str, tap: str, sums: Sequence[int]) -> None:
        before = self.sums.setdefault(part, {}).get(tap, [0] * len(sums))
        self.sums[part][tap] = [(old + new) % 2**64 for old, new in zip(before, sums, strict=True)]

    def _count(self, part: str, tap: str, key: Iterable[_Numbers], values: Words) -> None:
        hashes = np.full(values.shape[1], xxh3_64_intdigest(tap.encode()), np.uint64)
        for numbers in key:
            hashes = scramble(hashes + numbers.astype(np.uint64))
        self._include(part, tap, [*values.sum(axis=1).tolist(), *(values @ (hashes | 1)).tolist()])

    def count_records(self, tap: str, records: npt.NDArray[np.void]) -> None:
        """Include pcap records of one layout: ARP, or TCP or UDP straight after an IP header."""
        if not len(records):
            return
        data = records.view(np.uint8).reshape(len(records), -1)

        def read(at: int, form: str) -> _Numbers:
            return np.ndarray(len(data), form, data, at, data.strides[:1]).astype(np.int64)

        second, values = read(0, "<u4") % DAY_S, np.zeros((len(COLUMNS), len(data)), np.uint64)
        values[0], values[1] = 1, read(12, "<u4")
        ethertype = bytes(data[0, _IP_AT - 2 : _IP_AT]).hex()
        if ethertype == "0806":
            self._count(BY_SOURCE, tap, [second // 3600], values)
        else:
            protocol_at, source_at, words = (9, 12, 1) if ethertype == "0800" else (6, 8, 4)
            ends = [read(_IP_AT + source_at + 4 * word, ">u4") for word in range(2 * words)]
            protocol, after = read(_IP_AT + protocol_at, "u1"), _IP_AT + source_at + 8 * words
            source, destination = read(after, ">u2"), read(after + 2, ">u2")
            flags = np.where(protocol == _TCP, read(after + 13, "u1") & (_SYN | _ACK), 0)
            values[2], values[3] = opens, accepts = flags == _SYN, flags == _SYN | _ACK
            cases = [
                opens,
                accepts,
                (source < 1024) & (destination > 1023),
                (source > 1023) & (destination < 1024),
            ]
            source_kept = np.select(cases, [NONE, source, source, NONE], source)
            destination_kept = np.select(cases, [destination, NONE, NONE, destination], destination)
            for part in BY_SOURCE, BY_DESTINATION:
                self._count(
                    part, tap, [*ends, protocol, source_kept, destination_kept, second // 3600], values
                )
            self._count(DESTINATION_MINUTES, tap, [*ends[words:], second // 60], values)
        self._count(TAP_MINUTES, tap, [second // 60], values)

    @classmethod
    def of_cells(cls, chunks: Iterable[Cells], tap_names: Sequence[str]) -> "TableTruth":
        """Return what some of a table's cells hold."""
        found = cls()
        for chunk in chunks:
            taps = fields(chunk).tap
            for number in np.unique(taps).tolist():
                cells = chunk[taps == number]
                values = np.stack([column_of(cells, column) for column in COLUMNS])
                found._count(_part_of(cells.section), tap_names[number - 1], _key_of(cells), values)
        return found

    def require(self, found: "TableTruth") -> None:
        """Raise unless a whole table holds this."""
        for part in PARTS:
            right, held = self.sums.get(part, {}), found.sums.get(part, {})
            for tap in sorted({*right, *held}):
                if right.get(tap) != held.get(tap):
                    raise InvariantError(
                        f"{tap}: the {part} hold {held.get(tap)}, but the truth is {right.get(tap)}"
                    )


def _part_of(section: Section) -> str:
    if section.has_minutes:
        return TAP_MINUTES if section is Section.TAP_MINUTES else DESTINATION_MINUTES
    return BY_DESTINATION if section.by_destination else BY_SOURCE


def _key_of(cells: Cells) -> list[_Numbers]:
    """Return the same fields as `count_records` hashes."""
    section, last = cells.section, fields(cells)
    if section.links is Section.UNADDRESSED:
        return [last.time]
    halves = list(cells.keys[:, :-1].astype(">u8").view(">u4").T)
    row, column = halves[: len(halves) // 2], halves[len(halves) // 2 :]
    if section.has_minutes:
        return [*row, last.time]
    ends = column + row if section.by_destination else row + column
    return [*ends, last.protocol, last.source_port, last.destination_port, last.time]


def table_truth_of(network: Network, files: Iterable[File]) -> TableTruth:
    """Make the files' records again, and count them."""
    truth = TableTruth()
    for file in files:

        def count(_: object, groups: list[npt.NDArray[np.void]], tap: str = file.tap) -> None:
            for records in groups:
                truth.count_records(tap, records)

        for _ in stream(network, file, Compression.NONE, on_records=count):
            pass
    return truth


def lifelike_table_truth_of(site: Site, files: Iterable[lifelike.File]) -> TableTruth:
    """The same for a lifelike day."""
    truth = TableTruth()
    for file in files:
        for slot, flows in lifelike.flows_in(site, file):
            for groups, _ in lifelike.records_in(site, file, slot, flows):
                for records in groups:
                    truth.count_records(file.tap, records)
    return truth
