"""The quantities that a hunt compares, and the profile that holds a day's largest of each.

A *record* is one measure of one host, link or service: a value for each hour, and one for the day. Its *sort*
is its measure, its family, and whether each end is inside.
"""

from bisect import bisect_left
from collections.abc import Iterable, Iterator
from enum import IntEnum
from typing import Any, NamedTuple

import numpy as np
import zstandard
from msgspec import Struct, field
from numpy.typing import NDArray

from hypersum.analysis.jobs.job import pack, unpack
from hypersum.analysis.shared.addresses import Addresses, Words, comparable, packed
from hypersum.analysis.shared.notation import prefix_range
from hypersum.analysis.shared.rows import run_starts

Floats = NDArray[np.float64]
Marks = NDArray[np.bool_]
Ints = NDArray[Any]


class Measure(IntEnum):
    """The first six are of a link, the next seven of its source, and the rest of its destination."""

    PORTS = 0  # The services that it called.
    OPENS = 1
    BYTES = 2
    DATAGRAMS = 3  # Its packets, but for TCP's.
    PACKETS = 4  # Never judged: they explain what a destination received.
    PULSE = 5  # The calls of a link that has about as many in each hour. Its day counts those hours.
    NEIGHBOURS = 6  # The inside hosts that an inside host called.
    PEERS = 7  # The hosts that it called otherwise.
    PROBES = 8  # The hosts to which it sent nothing but opens.
    TOUCHED = 9  # The hosts that it called with a few packets and no open, unless both are inside.
    SERVED = 10  # The packets that an inside host sent from a port on which it accepted calls.
    SENT = 11  # An inside host's packets. They are judged by their fall.
    LOAD = 12  # The same, judged by their rise.
    OPENS_A_MINUTE = 13  # In each hour's busiest.
    PACKETS_A_MINUTE = 14
    OPENS_RECEIVED = 15
    PACKETS_RECEIVED = 16
    SOURCES = 17
    SUBNET_PACKETS = 18  # Received by a /24 or a /48.
    SUBNET_A_MINUTE = 19  # The same, with only a few of each host's.

    @property
    def is_of_link(self) -> bool:
        return self <= Measure.PULSE

    @property
    def is_of_subnet(self) -> bool:
        return self >= Measure.SUBNET_PACKETS

    @property
    def is_received(self) -> bool:
        return self >= Measure.OPENS_A_MINUTE


class Unit(NamedTuple):
    """Less is not recorded, so a host with no record counts as having this much. 0 means never."""

    hour: int
    day: int
    text: str


UNITS = {
    Measure.PORTS: Unit(8, 12, "ports"),
    Measure.OPENS: Unit(30, 60, "connections"),
    Measure.BYTES: Unit(500_000, 750_000, "bytes"),
    Measure.DATAGRAMS: Unit(500, 1000, "packets"),
    Measure.PACKETS: Unit(100, 0, "packets"),
    Measure.PULSE: Unit(0, 6, "calls"),
    Measure.NEIGHBOURS: Unit(3, 3, "inside hosts"),
    Measure.PEERS: Unit(30, 60, "hosts"),
    Measure.PROBES: Unit(8, 12, "hosts"),
    Measure.TOUCHED: Unit(17, 34, "hosts"),
    Measure.SERVED: Unit(0, 1, "packets"),
    Measure.SENT: Unit(0, 200, "packets"),
    Measure.LOAD: Unit(600, 0, "packets"),
    Measure.OPENS_A_MINUTE: Unit(40, 0, "opens"),
    Measure.PACKETS_A_MINUTE: Unit(80, 0, "packets"),
    Measure.OPENS_RECEIVED: Unit(100, 0, "opens"),
    Measure.PACKETS_RECEIVED: Unit(600, 0, "packets"),
    Measure.SOURCES: Unit(33, 133, "sources"),
    Measure.SUBNET_PACKETS: Unit(600, 0, "packets"),
    Measure.SUBNET_A_MINUTE: Unit(400, 0, "packets"),
}
# What a day without the table can give. There, any packet may be a call.
OF_LINKS = frozenset(
    Measure[name] for name in ["DATAGRAMS", "PACKETS", "PULSE", "NEIGHBOURS", "PEERS", "SENT"]
)
OF_LINKS |= {Measure.PACKETS_RECEIVED, Measure.SUBNET_PACKETS, Measure.TOUCHED, Measure.LOAD, Measure.SOURCES}
BY_MINUTE = frozenset({Measure.OPENS_A_MINUTE, Measure.PACKETS_A_MINUTE, Measure.SUBNET_A_MINUTE})
MAX_SERVED = 1024  # Only a host's lowest ports have records, or a tarpit's would crowd out all other hosts'.

# A record's words. An IPv4 address has the second of its two, and a service has its port for a peer.
SORT, HOST, PEER, KEY, HOURLY, DAY, WIDTH = 0, slice(1, 3), slice(3, 5), slice(0, 5), slice(5, 29), 29, 30
PEER_INSIDE, HOST_INSIDE, IPV6, MEASURE_SHIFT = 1, 2, 4, 3
SORTS = len(Measure) << MEASURE_SHIFT
# A deferred row's words: its sort, the first and the last host, and the size and the lot of the largest.
FIRST_HOST, LAST_HOST, SIZE, LOT, DEFERRED_WIDTH = HOST, PEER, 5, 6, 7
_UNITS = np.array([[size or np.inf for size in UNITS[one][:2]] for one in Measure])
_LOTS = np.array([0x9E3779B97F4A7C15, 0xBF58476D1CE4E5B9, 0x94D049BB133111EB, 0xD6E8FEB86659FD93], np.uint64)


def in_units(sorts: Ints, peaks: Ints, days: Ints) -> Floats:
    """Return the size of records, by which they are kept."""
    units = _UNITS[sorts.astype(np.intp) >> MEASURE_SHIFT]
    return np.asarray(np.maximum(peaks / units[:, 0], days / units[:, 1]))


def sizes_of(records: Words) -> Floats:
    return in_units(records[:, SORT], records[:, HOURLY].max(axis=1), records[:, DAY])


def lots(records: Words) -> Words:
    """Return what ranks records of one size. It is the same each day, and favours no range of addresses."""
    return np.asarray(records[:, HOST.start : PEER.stop] @ _LOTS)


def subnets(addresses: Words, sorts: Ints | int) -> Words:
    """Return the /24 or /48 of each address, in a record's two words."""
    masks = np.array([[0, 0xFFFFFF00], [0xFFFFFFFFFFFF0000, 0]], np.uint64)
    return np.asarray(addresses & masks[np.asarray(sorts & IPV6 > 0, np.intp)])


def address_of(words: Words, sort: int) -> bytes:
    return packed(words if sort & IPV6 else words[1:])


def _beyond(records: Words, sizes: Floats, most: int) -> Iterator[Ints]:
    """Yield the positions of each sort's records that follow its `most` largest, the largest first."""
    sorts = np.where(sizes >= 1, records[:, SORT].astype(np.intp), SORTS)
    for sort in np.flatnonzero(np.bincount(sorts)[:SORTS] > most):
        own = np.flatnonzero(sorts == sort)
        yield own[np.lexsort((lots(records[own, KEY]), sizes[own]))[-most - 1 :: -1]]


def _raise(cuts: Words, sorts: Ints, sizes: Floats) -> None:
    np.maximum.at(cuts, sorts.astype(np.intp), np.ceil(sizes).astype(np.uint64))


def _with_peaks(records: Words) -> Words:
    """Give each subnet one record for those of its minutes, which are neighbours."""
    is_minute = (records[:, SORT] >> np.uint64(MEASURE_SHIFT) == Measure.SUBNET_A_MINUTE) & records[
        :, PEER
    ].any(axis=1)
    if not is_minute.any():
        return records
    minutes = records[is_minute]
    peaks = np.maximum.reduceat(minutes, run_starts(minutes[:, : HOST.stop]))
    peaks[:, PEER], peaks[:, DAY] = 0, UNITS[Measure.SUBNET_A_MINUTE].hour
    return np.concatenate([records[~is_minute], peaks])


class Profile(Struct, frozen=True, array_like=True):
    """The largest records of each sort, in some range of addresses."""

    records: Words
    cuts: Words  # For each sort, the most units that a record may have had which was left out.
    ends: Words  # The first and last host, which may go on in the next range. All their records are kept.
    # A row for the records of one sort that a scan held back. They may yet be among the day's largest.
    deferred: Words = field(default_factory=lambda: np.zeros((0, DEFERRED_WIDTH), np.uint64))

    @classmethod
    def joined(cls, parts: Iterable["Profile"], most: int, *, is_whole: bool = False) -> "Profile":
        """Join those of neighbouring ranges, given in order."""
        parts = [part for part in parts if len(part.ends)]
        if not parts:
            return cls(
                np.zeros((0, WIDTH), np.uint64), np.zeros(SORTS, np.uint64), np.zeros((0, 2), np.uint64)
            )
        records, cuts = np.concatenate([p.records for p in parts]), np.max([p.cuts for p in parts], axis=0)
        is_open = np.concatenate([_are_at(part.records, part.ends) for part in parts])
        ends = np.array([parts[0].ends[0], parts[-1].ends[-1]])
        shared, records = records[is_open], records[~is_open]
        if len(shared):
            shared = shared[np.argsort(comparable(shared[:, KEY]))]
            added = np.add.reduceat(shared, starts := run_starts(shared[:, KEY]))
            added[:, KEY] = shared[starts, KEY]
            subjects = comparable(added[:, : HOST.stop])
            added = added[np.arange(len(added)) - np.searchsorted(subjects, subjects) < MAX_SERVED]
            is_open = _are_at(added, ends) & (not is_whole)
            shared, records = added[is_open], np.concatenate([records, _with_peaks(added[~is_open])])
        records = _largest(records, most, cuts)
        return cls(np.concatenate([records, shared]), cuts, ends, np.concatenate([p.deferred for p in parts]))

    def shortened(self, most: int, floors: Floats) -> "Profile":
        """Cut one scan's records that are below their sort's floor, and defer those beyond the `most`."""
        records, cuts, rows = self.records, self.cuts.copy(), [self.deferred]
        is_open, sizes = _are_at(records, self.ends), sizes_of(records)
        kept = is_open | (sizes >= floors[records[:, SORT].astype(np.intp)])
        _raise(cuts, records[~kept, SORT], sizes[~kept])
        for own in _beyond(records, sizes * (kept & ~is_open), most):
            kept[own], hosts, first = False, records[own, HOST], own[:1]
            ends = hosts[np.lexsort(hosts.T[::-1])[[0, -1]]].ravel()
            rows.append(
                np.hstack([records[first, SORT], ends, sizes[first].view(np.uint64), lots(records[first])])[
                    None
                ]
            )
        return Profile(records[kept], cuts, self.ends, np.concatenate(rows))

    def _are_lacking(self, most: int) -> tuple[Marks, Floats]:
        floors, least_lots, sizes = np.ones(SORTS), np.zeros(SORTS, np.uint64), sizes_of(self.records)
        for own in _beyond(self.records, sizes, most - 1):
            sort = self.records[own[0], SORT]
            floors[sort], least_lots[sort] = sizes[own[0]], lots(self.records[own[:1]])[0]
        sorts, sizes = self.deferred[:, SORT].astype(np.intp), self.deferred[:, SIZE].view(np.float64)
        wins_tie = (sizes == floors[sorts]) & (self.deferred[:, LOT] >= least_lots[sorts])
        return (sizes > floors[sorts]) | wins_tie, floors

    def lacking(self, most: int) -> tuple[Addresses, Floats]:
        """Return the hosts whose deferred records belong among the largest, and each sort's least size."""
        (marks, floors), ranges = self._are_lacking(most), []
        for row in self.deferred[marks]:
            sort = int(row[SORT])
            first, last = address_of(row[FIRST_HOST], sort), address_of(row[LAST_HOST], sort)
            if Measure(sort >> MEASURE_SHIFT).is_received:  # No subnet may be read in part.
                bits = 48 if sort & IPV6 else 24
                first, last = prefix_range(first, bits)[0], prefix_range(last, bits)[1]
            ranges.append((first, last))
        return Addresses.of(ranges), floors

    def completed(self, more: "Profile", most: int) -> "Profile":
        """Take in the profile of the hosts that this one is `lacking`. The other deferred records are cut."""
        records, cuts = self.records, np.maximum(self.cuts, more.cuts)
        cut = np.concatenate([self.deferred[~self._are_lacking(most)[0]], more.deferred])
        _raise(cuts, cut[:, SORT], cut[:, SIZE].view(np.float64))
        if len(more.records):
            records = np.concatenate([more.records, records])
            records = records[np.unique(comparable(records[:, KEY]), return_index=True)[1]]
        return Profile(_largest(records, most, cuts), cuts, self.ends)

    def only(self, measures: Iterable[Measure]) -> "Profile":
        is_wanted = np.isin(np.arange(SORTS) >> MEASURE_SHIFT, list(measures))
        records = self.records[is_wanted[self.records[:, SORT].astype(np.intp)]]
        return Profile(records, self.cuts * is_wanted, self.ends)

    def in_order(self) -> "Profile":
        return Profile(
            self.records.take(np.argsort(self.records[:, SORT], kind="stable"), axis=0), self.cuts, self.ends
        )

    def of(self, measure: Measure) -> Words:
        """Return one measure's records, from a profile that is `in_order`."""
        first, end = (
            bisect_left(self.records[:, SORT], own << MEASURE_SHIFT) for own in (measure, measure + 1)
        )
        return self.records[first:end]

    def compressed(self) -> bytes:
        """It is copied, since the library's result keeps the room that all its input would need."""
        return bytes(memoryview(zstandard.ZstdCompressor(1, write_checksum=True).compress(pack(self))))

    @classmethod
    def expanded(cls, data: bytes) -> "Profile":
        return unpack(zstandard.decompress(data), cls)


def _largest(records: Words, most: int, cuts: Words) -> Words:
    """Return the records to keep, and raise the `cuts` to the size of those that go."""
    kept = (sizes := sizes_of(records)) >= 1
    for own in _beyond(records, sizes, most):
        kept[own] = False
        _raise(cuts, records[own[:1], SORT], sizes[own[:1]])
    return records[kept]


def are_at(sorts: Ints, hosts: Words, ends: Words) -> Marks:
    """Mark the records that may have another part in a neighbouring range. A link never has."""
    marks = np.zeros(len(sorts), bool)
    for end in (*ends, *subnets(ends, int(sorts[0]))) if len(sorts) else ():
        marks |= (hosts[:, 1] == end[1]) & (hosts[:, 0] == end[0])
    return np.asarray(marks & (sorts.astype(np.intp) >> MEASURE_SHIFT > Measure.PULSE))


def _are_at(records: Words, ends: Words) -> Marks:
    return are_at(records[:, SORT], records[:, HOST], ends)
