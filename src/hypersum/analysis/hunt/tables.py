"""Each address's counts in every hour of every day, which is all that the rules see of it.

Every measure adds up or is a maximum, so the tables of a row that a cut divided can be merged.
"""

from collections.abc import Sequence
from enum import IntEnum

import numpy as np
from msgspec import Struct

from hypersum.analysis.addresses import Addresses, Words, comparable
from hypersum.analysis.rows import Indexes, Rows, column_of, host_bits, join, rows_of, taken
from hypersum.analysis.selection import Lengths
from hypersum.matrix.cells import Cells, add
from hypersum.periods import WHOLE_DAY

PERIODS = WHOLE_DAY + 1  # The layers of one day: its hours, and then all of it.
# A cell of the days' union packs its packets, the number of its days, and the sum of their positions.
_DAYS_SHIFT, _PACKETS_SHIFT, _MOST_PACKETS = 12, 18, 2**32
PROBE_PACKETS = 5  # A scanner's tries of one address.


class Measure(IntEnum):
    PACKETS = 0
    PEERS = 1  # For a prefix, its links.
    HOSTS = 2  # Of a prefix.
    INSIDE_PACKETS = 3  # Of an inside host, to inside destinations.
    INSIDE_PEERS = 4
    TOP_PACKETS = 5  # Those of a host's busiest link, or of a prefix's busiest host.
    TOP_PEERS = 6  # Those of a prefix's widest host.


class New(IntEnum):
    """Measures of a day's new links: those that no other day has."""

    PACKETS = 0
    PEERS = 1
    INSIDE_PEERS = 2
    PROBED = 3  # Peers with a few packets at most. People meet new ones all day, but have more to say.
    INSIDE_PROBED = 4


class Table(Struct, frozen=True, array_like=True):
    addresses: Words  # [n, words], in order.
    counts: Words  # [Measure, day, period, n]
    new: Words  # [New, day, n]

    def __len__(self) -> int:
        return len(self.addresses)

    def __getitem__(self, which: Indexes) -> "Table":
        return Table(self.addresses[which], self.counts.take(which, -1), self.new.take(which, -1))

    def __add__(self, other: "Table") -> "Table":
        """Merge two parts of the same rows."""
        counts, tops = self.counts + other.counts, slice(Measure.TOP_PACKETS, None)
        counts[tops] = np.maximum(self.counts[tops], other.counts[tops])
        return Table(self.addresses, counts, self.new + other.new)

    def side(self, is_inside: bool) -> "Table":
        """Count only the inside peers of these inside hosts, or only their outside ones."""
        counts, new = self.counts.copy(), self.new.copy()
        for own, whole, inner in (
            (counts, [Measure.PACKETS, Measure.PEERS], [Measure.INSIDE_PACKETS, Measure.INSIDE_PEERS]),
            (new, [New.PEERS, New.PROBED], [New.INSIDE_PEERS, New.INSIDE_PROBED]),
        ):
            own[whole], own[inner] = (own[inner], own[inner]) if is_inside else (own[whole] - own[inner], 0)
        return Table(self.addresses, counts, new)

    def with_host(self, host: "Table") -> "Table":
        """Let a prefix know the whole of a host of which each scan saw a part."""
        counts, tops = self.counts.copy(), slice(Measure.TOP_PACKETS, None)
        counts[tops] = np.maximum(counts[tops], host.counts[: Measure.HOSTS])
        return Table(self.addresses, counts, self.new)


def stacked(tables: Sequence[Table]) -> Table:
    return Table(
        np.concatenate([table.addresses for table in tables]),
        np.concatenate([table.counts for table in tables], axis=-1),
        np.concatenate([table.new for table in tables], axis=-1),
    )


class Layers:
    """The cells of one range of keys, in every period of every day."""

    def __init__(self, layers: Sequence[Cells], inside: Addresses) -> None:
        self.days = [layers[at : at + PERIODS] for at in range(0, len(layers), PERIODS)]
        self.section = layers[0].section
        union = add([_tagged(day[WHOLE_DAY], at) for at, day in enumerate(self.days)])
        tags = union.counts & np.uint64(2**_PACKETS_SHIFT - 1)
        union = Cells(self.section, union.keys, union.counts >> np.uint64(_PACKETS_SHIFT))
        self.rows = rows_of(union)  # Over all the days.
        self._new = [taken(union, tags == (1 << _DAYS_SHIFT) + at) for at in range(len(self.days))]
        self._new_inside = [taken(new, inside.holds(column_of(new.keys))) for new in self._new]
        self._probes = [taken(new, new.counts <= PROBE_PACKETS) for new in self._new]
        self._inside_probes = [taken(new, new.counts <= PROBE_PACKETS) for new in self._new_inside]
        self._inside = inside

    def table(self, addresses: Words, bits: int, periods: Sequence[int]) -> Table:
        """Tabulate these periods for distinct prefixes of one length, which are in order."""
        spare = host_bits(addresses, Lengths(min(bits, 32), bits))
        whole = np.broadcast_to(host_bits(addresses, Lengths(0, 0)), addresses.shape)
        keys = (
            comparable(join(addresses, np.zeros_like(addresses))),
            comparable(join(addresses | spare, whole)),
        )
        ends = comparable(addresses), comparable(addresses | spare)
        counts = np.zeros((len(Measure), len(self.days), len(periods), len(addresses)), np.uint64)
        new = np.zeros((len(New), len(self.days), len(addresses)), np.uint64)
        has_sides = not self.section.by_destination and self._inside.holds(addresses).any()
        for at, day in enumerate(self.days):
            for column, period in enumerate(periods):
                cells, out = day[period], counts[:, at, column]
                if not len(cells):
                    continue
                if spare.any():
                    own = comparable(cells.keys)
                    cells = cells[own.searchsorted(keys[0][0]) : own.searchsorted(keys[1][-1], "right")]
                    _fill_prefixes(out, rows_of(cells), ends)
                else:
                    runs = _Runs(cells.keys, keys)
                    out[Measure.PEERS], out[Measure.PACKETS] = runs.sizes, runs.reduce(np.add, cells.counts)
                    out[Measure.TOP_PACKETS] = runs.reduce(np.maximum, cells.counts)
                    if has_sides:
                        cells = taken(cells, self._inside.holds(column_of(cells.keys)))
                        runs = _Runs(cells.keys, keys)
                        out[Measure.INSIDE_PEERS] = runs.sizes
                        out[Measure.INSIDE_PACKETS] = runs.reduce(np.add, cells.counts)
            runs = _Runs(self._new[at].keys, keys)
            new[New.PEERS, at], new[New.PACKETS, at] = runs.sizes, runs.reduce(np.add, self._new[at].counts)
            new[New.INSIDE_PEERS, at] = _Runs(self._new_inside[at].keys, keys).sizes
            new[New.PROBED, at] = _Runs(self._probes[at].keys, keys).sizes
            new[New.INSIDE_PROBED, at] = _Runs(self._inside_probes[at].keys, keys).sizes
        return Table(addresses, counts, new)


class _Runs:
    """Where each of some disjoint ranges lies in sorted words."""

    def __init__(self, words: Words, ranges: tuple[Words, Words]) -> None:
        values = comparable(words)
        starts, ends = values.searchsorted(ranges[0]), values.searchsorted(ranges[1], "right")
        self.sizes = ends - starts
        self._found = np.flatnonzero(self.sizes)
        self._bounds = np.column_stack([starts[self._found], ends[self._found]]).ravel()

    def reduce(self, how: np.ufunc, values: Words) -> Words:
        out = np.zeros(len(self.sizes), np.uint64)
        if len(self._found):
            out[self._found] = how.reduceat(values[: self._bounds[-1]], self._bounds[:-1])[::2]
        return out


def _fill_prefixes(out: Words, hosts: Rows, ends: tuple[Words, Words]) -> None:
    runs = _Runs(hosts.addresses, ends)
    out[Measure.HOSTS] = runs.sizes
    out[Measure.PACKETS], out[Measure.PEERS] = (runs.reduce(np.add, v) for v in (hosts.packets, hosts.degree))
    out[Measure.TOP_PACKETS] = runs.reduce(np.maximum, hosts.packets)
    out[Measure.TOP_PEERS] = runs.reduce(np.maximum, hosts.degree)


def _tagged(cells: Cells, day: int) -> Cells:
    packets = np.minimum(cells.counts, np.uint64(_MOST_PACKETS)) << np.uint64(_PACKETS_SHIFT)
    return Cells(cells.section, cells.keys, packets + np.uint64((1 << _DAYS_SHIFT) + day))
