"""The pass that makes a hunt's profile, as it was first written. `native/survey.c` replaced it.

The native loop has since required a beacon's steady hours to be at most two apart.
"""

from collections.abc import Callable, Iterable, Sequence
from itertools import islice
from typing import Annotated, ClassVar

import numpy as np
from msgspec import Meta

from hypersum.analysis.hunt.calls import as_rows
from hypersum.analysis.hunt.measures import (
    DAY,
    HOST,
    HOST_INSIDE,
    HOURLY,
    IPV6,
    MEASURE_SHIFT,
    PEER,
    SORT,
    SORTS,
    UNITS,
    WIDTH,
    Floats,
    Ints,
    Marks,
    Measure,
    Profile,
    are_at,
    in_units,
    subnets,
)
from hypersum.analysis.jobs.reductions import Reduction
from hypersum.analysis.shared.addresses import Addresses, Words
from hypersum.analysis.shared.rows import column_of, largest, row_of, run_starts
from hypersum.forks import cached
from hypersum.matrix.cells import Cells, count_keys
from hypersum.matrix.keys import Section
from hypersum.matrix.table import NONE, Fields
from hypersum.matrix.table import column_of as values_of

ICMP, TCP, UDP, ICMPV6 = 1, 6, 17, 58
FIRST_EPHEMERAL = 32768  # Most systems call from a port above this.
MOST = 4096  # Records of each sort in a profile.
MAX_PULSE = 3600  # Calls in an hour. More are a stream.
HOST_SHARE = 50  # The most that one host adds to its subnet's minute, so that only a spread load shows.
_JOINED_AT_ONCE = 32
_TIME_BITS = 11

# A number for each group of rows, a time, and a value. They are distinct and sorted by the first two.
Entries = tuple[Ints, Ints, Words]
Naming = Callable[[Ints], tuple[Ints, Words, Words | int]]  # Gives some groups' sides, hosts and peers.


def largest_of_each(sorts: Ints, sizes: Floats, most: int, cuts: Words) -> Marks:
    """Mark the records to keep, and raise the `cuts` to the size of those that go."""
    kept = sizes >= 1
    for sort in np.flatnonzero(np.bincount(sorts[kept].astype(np.intp)) > most):
        own = np.flatnonzero(kept & (sorts == sort))
        kept[own] = False
        kept[own[largest(sizes[own].view(np.uint64), most)]] = True  # They order as their bits do.
        cuts[sort] = max(int(cuts[sort]), int(np.ceil(sizes[own[~kept[own]]].max() - 1e-6)))
    return kept


class Columns:
    """The columns of some rows. `native/survey.c` reads calls from them in the same way."""

    def __init__(self, cells: Cells) -> None:
        self.cells, self.fields = cells, Fields(cells)
        self.packets, self.bytes = cells.counts, values_of(cells, "bytes")

    @cached
    def opens(self) -> Words:
        return np.ascontiguousarray(values_of(self.cells, "opens"))

    @cached
    def accepts(self) -> Words:
        return values_of(self.cells, "accepts")

    @cached
    def protocol(self) -> Ints:
        return self.fields.protocol

    @cached
    def ports(self) -> tuple[Ints, Ints]:
        return self.fields.source_port, self.fields.destination_port

    @cached
    def times(self) -> Ints:
        return self.fields.time

    @cached
    def hours(self) -> Ints:
        return self.times // 60 if self.cells.section.has_minutes else self.times

    @cached
    def is_to_server(self) -> Marks:
        """Mark the rows that open, or that go to the lower port, unless callers use that too."""
        source, target = self.ports
        is_lower = (target.view(np.uint32) <= source.view(np.uint32)) & (target < FIRST_EPHEMERAL)
        return np.asarray((self.opens > 0) | (is_lower & (target != NONE)))

    @cached
    def is_blind(self) -> Marks:
        """Mark the rows that have neither flags nor ports, so that they may be calls or replies."""
        has_neither = np.ones(257, bool)
        has_neither[[ICMP, TCP, UDP, ICMPV6]] = False
        return np.asarray(has_neither.take(self.protocol) & (self.ports[0] == NONE) & (self.ports[1] == NONE))


class Calls(Columns):
    @cached
    def calls(self) -> Words:
        """The opens, or where a protocol has none, the packets that may be requests."""
        may_be = self.is_blind | (self.is_to_server & (self.protocol != TCP) & (self.opens == 0))
        return np.where(may_be, self.packets, self.opens)

    def hosts(self, rows: Ints) -> Words:
        """Return the hosts of some rows, in two words each."""
        keys = self.cells.keys
        return (
            keys[rows, :2]
            if self.cells.section.address_size > 4
            else _widened(keys[rows, 0] >> np.uint64(32))
        )

    def peers(self, rows: Ints) -> Words:
        keys = self.cells.keys
        return (
            keys[rows, 2:4]
            if self.cells.section.address_size > 4
            else _widened(keys[rows, 0] & np.uint64(0xFFFFFFFF))
        )


def _widened(addresses: Words) -> Words:
    return np.column_stack([np.zeros_like(addresses), addresses])


class Survey(Reduction[bytes], frozen=True):
    """Its result is a compressed `Profile`."""

    reads_rows: ClassVar[bool] = True
    inside: Addresses
    most: Annotated[int, Meta(ge=1, le=MOST)] = MOST  # Of each sort in one scan.

    @property
    def answer_bytes(self) -> int:
        return 1 << 16

    @property
    def is_bounded(self) -> bool:
        return True

    def apply(self, layers: Sequence[Cells]) -> bytes:
        if not (cells := as_rows(layers)):
            return Profile.joined([], MOST).compressed()
        own = _Range(Calls(cells), self)
        own.received() if cells.section.by_destination else own.sent()
        return Profile(np.concatenate(own.records), own.cuts, own.ends).compressed()

    def merge(self, results: Iterable[bytes], section: Section) -> bytes:
        parts, whole = map(Profile.expanded, results), Profile.joined([], MOST)
        while some := list(islice(parts, _JOINED_AT_ONCE)):
            whole = Profile.joined([whole, *some], MOST)
        return whole.compressed()


class _Range:
    """One scan's rows, and the records that they give. Links and hosts go by their numbers in it."""

    def __init__(self, rows: Calls, survey: Survey) -> None:
        self.rows, self.most, self.inside, keys = rows, survey.most, survey.inside, rows.cells.keys
        self.link_starts = run_starts(keys[:, :-1])
        links = keys.take(self.link_starts, axis=0)[:, :-1]
        self.host_starts = run_starts(hosts := row_of(links))  # Among the links.
        self.link = _numbers(self.link_starts, len(keys))  # Of each row.
        self.host = _numbers(self.host_starts, len(links))  # Of each link.
        self.host_rows = self.link_starts[self.host_starts]
        self.is_inside = survey.inside.holds(hosts[self.host_starts])
        self.has_inside_peer = survey.inside.holds(column_of(links))
        self.ends = rows.hosts(np.array([0, -1]))
        self.records, self.cuts = [np.zeros((0, WIDTH), np.uint64)], np.zeros(SORTS, np.uint64)

    def sent(self) -> None:
        rows, starts = self.rows, self.link_starts
        packets, opens = _sums(rows.packets, starts), _sums(rows.opens, starts)
        for measure, values, totals in (
            (Measure.PACKETS, rows.packets, packets),
            (Measure.OPENS, rows.opens, opens),
            (Measure.BYTES, rows.bytes, _sums(rows.bytes, starts)),
        ):
            self._keep(measure, self._by_link(totals >= UNITS[measure].hour, values), self._links)
        at = _within(starts, packets >= UNITS[Measure.DATAGRAMS].hour, len(self.link))
        at = at[rows.protocol[at] != TCP]
        self._keep(Measure.DATAGRAMS, _added(self.link[at], rows.hours[at], rows.packets[at]), self._links)
        self._ports()
        self._pulses(opens)
        self._reach(packets == opens)
        self._services()
        is_large = self._or_ends(_sums(packets, self.host_starts) >= UNITS[Measure.SENT].day) & self.is_inside
        self._keep(Measure.SENT, self._by_hour(self.host_rows, is_large, rows.packets), self._hosts)

    def received(self) -> None:
        rows, size = self.rows, len(self.link)
        prefixes = subnets(rows.hosts(self.host_rows), IPV6 * (rows.cells.section.address_size > 4))
        first = run_starts(prefixes)
        packets, opens = _sums(rows.packets, self.host_rows), _sums(rows.opens, self.host_rows)

        def named(own: Ints) -> tuple[Ints, Words, int]:
            is_inside = self.inside.holds(
                prefixes[first[own], int(not (rows.cells.section.address_size > 4)) :]
            )
            return HOST_INSIDE * is_inside, prefixes[first[own]], 0

        def by_minute(marks: Marks, values: Words) -> Entries:
            at = _within(self.host_rows, marks, size)
            return _added(self.link[at], rows.times[at], values[at])

        for hourly, peak, values, totals in (
            (Measure.PACKETS_RECEIVED, Measure.PACKETS_A_MINUTE, rows.packets, packets),
            (Measure.OPENS_RECEIVED, Measure.OPENS_A_MINUTE, rows.opens, opens),
        ):
            is_large = self._or_ends(totals >= UNITS[hourly].hour)
            self._keep(hourly, self._by_hour(self.host_rows, is_large, values), self._hosts)
            if rows.cells.section.has_minutes:
                self._keep(peak, _peaks(by_minute(totals >= UNITS[peak].hour, values)), self._hosts)
        is_large = self._or_ends(_sums(packets, first) >= UNITS[Measure.SUBNET_PACKETS].hour)
        self._keep(
            Measure.SUBNET_PACKETS, self._by_hour(self.host_rows[first], is_large, rows.packets), named
        )
        if rows.cells.section.has_minutes:
            least, subnet = UNITS[Measure.SUBNET_A_MINUTE].hour, _numbers(first, len(packets))
            is_wide = self._or_ends(_sums(np.minimum(packets, HOST_SHARE), first) >= least)
            hosts, minutes, sums = by_minute(is_wide[subnet], rows.packets)
            spread = _added(subnet[hosts], minutes, np.minimum(sums, HOST_SHARE))
            self._keep(Measure.SUBNET_A_MINUTE, _peaks(spread), named)

    def _ports(self) -> None:
        rows = self.rows
        is_wide = np.diff(self.link_starts, append=len(self.link)) >= UNITS[Measure.PORTS].hour
        at = _within(self.link_starts, is_wide, len(self.link))
        at = at[rows.is_to_server[at]]
        services = self.link[at] << 26 | rows.protocol[at] << 17 | rows.ports[1][at] + 1
        self._count(Measure.PORTS, services, rows.hours[at], lambda own: own >> 26, self._links)

    def _reach(self, is_probe: Marks) -> None:
        """Count the peers that each host called, those of each side apart."""
        rows, links = self.rows, len(self.link_starts)
        degrees = np.diff(self.host_starts, append=links)
        least = np.where(self.is_inside, UNITS[Measure.NEIGHBOURS].hour, UNITS[Measure.PROBES].hour)
        at = _within(self.host_rows, self._or_ends(degrees >= least), len(self.link))
        at = at[rows.calls[at] > 0]
        called, hours, groups = self.link[at], rows.hours[at], self.host * 2 + self.has_inside_peer
        is_near = self.is_inside[self.host] & self.has_inside_peer
        for measure, marks in (
            (Measure.NEIGHBOURS, is_near),
            (Measure.PEERS, ~is_near),
            (Measure.PROBES, is_probe),
        ):
            own = np.flatnonzero(marks[called])
            self._count(measure, called[own], hours[own], groups.take, self._sides)

    def _pulses(self, opens: Words) -> None:
        """A link with few opens may be one long connection, so its requests stand in."""
        rows, least = self.rows, UNITS[Measure.PULSE].day
        is_long = np.diff(self.link_starts, append=len(self.link)) >= least
        at = _within(
            self.link_starts, is_long & (self.is_inside[self.host] | ~self.has_inside_peer), len(self.link)
        )
        is_held = (opens[self.link[at]] < least) & rows.is_to_server[at]
        links, hours, calls = _added(
            self.link[at], rows.hours[at], np.where(is_held, rows.packets[at], rows.calls[at])
        )
        if not len(links):
            return
        high, low = np.maximum(calls[1:], calls[:-1]), np.minimum(calls[1:], calls[:-1])
        is_even = (high - low <= 1 + high // 4) & (high <= MAX_PULSE) & (links[1:] == links[:-1])
        even = _sums(np.append(is_even, False).astype(np.uint64), first := _runs(links)) + 1
        is_steady = 3 * even >= 2 * np.diff(first, append=len(links))
        self._keep(Measure.PULSE, (links, hours, calls), self._links, even * is_steady)

    def _services(self) -> None:
        rows = self.rows
        at = _within(self.host_rows, self.is_inside, len(self.link))
        at = at[(rows.protocol[at] == TCP) & (rows.ports[0][at] >= 0)]
        ports = self.link[at] << 16 | rows.ports[0][at]
        at = at[np.isin(ports, ports[rows.accepts[at] > 0], kind="sort")]
        links = self.link[at]
        groups = (self.host[links] * 2 + self.has_inside_peer[links]) << 16 | rows.ports[0][at]

        def services(own: Ints) -> tuple[Ints, Words, Words]:
            return *self._sides(own >> 16)[:2], np.column_stack([0 * own, own & 0xFFFF]).astype(np.uint64)

        self._keep(
            Measure.SERVED, _added(groups, rows.hours[at], rows.packets[at] - rows.accepts[at]), services
        )

    def _links(self, links: Ints) -> tuple[Ints, Words, Words]:
        sides = HOST_INSIDE * self.is_inside[self.host[links]] + self.has_inside_peer[links]
        return sides, self.rows.hosts(self.link_starts[links]), self.rows.peers(self.link_starts[links])

    def _hosts(self, hosts: Ints) -> tuple[Ints, Words, int]:
        return HOST_INSIDE * self.is_inside[hosts], self.rows.hosts(self.host_rows[hosts]), 0

    def _sides(self, groups: Ints) -> tuple[Ints, Words, int]:
        """Name groups that are a host's number and a bit for the side of its peers."""
        sides, hosts, _ = self._hosts(groups >> 1)
        return sides + (groups & 1), hosts, 0

    @staticmethod
    def _or_ends(marks: Marks) -> Marks:
        marks[[0, -1]] = True
        return marks

    def _by_link(self, marks: Marks, values: Words) -> Entries:
        at = _within(self.link_starts, marks, len(values))
        return _added(self.link[at], self.rows.hours[at], values[at])

    def _by_hour(self, starts: Ints, marks: Marks, values: Words) -> Entries:
        """Add up the marked runs of rows."""
        at = _within(starts, marks, len(values))
        groups = np.repeat(np.flatnonzero(marks), np.diff(starts, append=len(values))[marks])
        return _added(groups, self.rows.hours[at], values[at])

    def _count(
        self, measure: Measure, items: Ints, hours: Ints, group_of: Callable[[Ints], Ints], names: Naming
    ) -> None:
        """Count each group's distinct items, in each hour and in the day."""
        pairs = np.sort(items << 5 | hours)
        pairs = pairs[_runs(pairs)]
        groups, ones = group_of(pairs >> 5), np.ones(len(pairs), np.uint64)
        once = np.sort(groups[_runs(pairs >> 5)])
        self._keep(measure, _added(groups, pairs & 31, ones), names, np.diff(_runs(once), append=len(once)))

    def _keep(self, measure: Measure, entries: Entries, names: Naming, days: Ints | None = None) -> None:
        """Make records of the largest groups. A day is the sum of its hours, unless it is given."""
        groups, hours, values = entries
        if not len(groups):
            return
        first = _runs(groups)
        days = _sums(values, first) if days is None else days
        sides, hosts, peers = names(groups[first])
        sorts = measure << MEASURE_SHIFT | IPV6 * (self.rows.cells.section.address_size > 4) | sides
        is_open = are_at(sorts, hosts, self.ends)
        sizes = in_units(sorts, np.maximum.reduceat(values, first), days) * ~is_open
        kept = largest_of_each(sorts, sizes, self.most, self.cuts) | is_open
        records = np.zeros((int(kept.sum()), WIDTH), np.uint64)
        records[:, SORT], records[:, HOST], records[:, DAY] = sorts[kept], hosts[kept], days[kept]
        records[:, PEER] = peers if isinstance(peers, int) else peers[kept]
        at = _within(first, kept, len(groups))
        records[:, HOURLY][_numbers(_runs(groups[at]), len(at)), hours[at] % 24] = values[at]
        self.records.append(records)


def _runs(values: Ints) -> Ints:
    return run_starts(values[:, None])


def _numbers(starts: Ints, size: int) -> Ints:
    """Give each item the number of its run."""
    steps = np.zeros(size, np.int64)
    steps[starts[1:]] = 1
    return np.cumsum(steps, out=steps)


def _within(starts: Ints, marks: Marks, size: int) -> Ints:
    """Return the positions of the items in the marked runs."""
    own = np.flatnonzero(marks)
    firsts = starts[own]
    lengths = np.where(own + 1 < len(starts), starts.take(own + 1, mode="clip"), size) - firsts
    return np.asarray(np.repeat(firsts - np.cumsum(lengths) + lengths, lengths) + np.arange(lengths.sum()))


def _sums(values: Words, starts: Ints) -> Words:
    """Several times faster than `add.reduceat` when most runs are short."""
    totals = np.zeros(len(values) + 1, np.uint64)
    np.cumsum(values, out=totals[1:])
    return np.diff(totals.take(np.append(starts, len(values))))


def _peaks(by_minute: Entries) -> Entries:
    """Keep each hour's busiest minute."""
    groups, minutes, values = by_minute
    first = _runs(groups * 24 + minutes // 60)
    return groups[first], minutes[first] // 60, np.maximum.reduceat(values, first) if len(first) else values


def _added(groups: Ints, times: Ints, values: Words) -> Entries:
    own = np.flatnonzero(values)
    keys = (groups << _TIME_BITS | times).take(own).view(np.uint64)
    sums = count_keys(Section.SRC4, keys, values.take(own))
    keys = sums.keys[:, 0].view(np.int64)
    return keys >> _TIME_BITS, keys & (1 << _TIME_BITS) - 1, sums.counts
