"""Each address's counts in every hour of every day, which is all that the rules see of it.

Every measure adds up or is a maximum, so the tables of a row that a cut divided can be merged.
"""

from collections.abc import Sequence
from enum import IntEnum
from itertools import chain

import numpy as np
from msgspec import Struct

from hypersum.analysis.addresses import Addresses, Words, packed
from hypersum.analysis.rows import Indexes, filtered, key_ranges, passing, range_sums, rows_of
from hypersum.analysis.selection import Filter
from hypersum.matrix.cells import Cells, add
from hypersum.native import _loops
from hypersum.periods import WHOLE_DAY

PERIODS = WHOLE_DAY + 1  # The periods of one day: its hours, and then all of it.
# A cell of the days' union packs its packets, whether its column is inside, the number of its days, and the
# sum of their positions. native/ranges.c has the same numbers.
_DAYS_SHIFT, _INSIDE_SHIFT, _PACKETS_SHIFT, _MOST_PACKETS = 12, 18, 19, 2**32
PROBE_PACKETS = 5  # A scanner's tries of one address.


class Measure(IntEnum):
    PACKETS = 0
    PEERS = 1  # For a prefix, its links.
    TOP_PACKETS = 2  # Those of a host's busiest link, or of a prefix's busiest host.
    TOP_PEERS = 3  # Those of a prefix's widest host.
    HOSTS = 4  # Of a prefix.
    INSIDE_PACKETS, INSIDE_PEERS = 5, 6  # Of an inside host, to inside destinations.


TOTALS, TOPS = slice(Measure.TOP_PACKETS), slice(Measure.TOP_PACKETS, Measure.HOSTS)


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
        counts = self.counts + other.counts
        counts[TOPS] = np.maximum(self.counts[TOPS], other.counts[TOPS])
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
        counts = self.counts.copy()
        counts[TOPS] = np.maximum(counts[TOPS], host.counts[TOTALS])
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
        """`layers` are each day's hours. Adding those up costs less than fetching their stored sum."""
        days = (layers[at : at + WHOLE_DAY] for at in range(0, len(layers), WHOLE_DAY))
        self.days = [[*hours, add(hours)] for hours in days]
        self.section = layers[0].section
        self._inside, union = inside, add([_tagged(day[WHOLE_DAY], at) for at, day in enumerate(self.days)])
        # Over all the days.
        self.rows = rows_of(Cells(self.section, union.keys, union.counts >> np.uint64(_PACKETS_SHIFT)))
        columns = Filter(src=inside) if self.section.by_destination else Filter(dst=inside)
        union.counts[np.flatnonzero(passing(self.section, union.keys, columns))] |= 1 << _INSIDE_SHIFT
        self._union = union

    def days_of(self, keys: Words) -> Words:
        """Count the days that have each of these links, which are in order."""
        tags = range_sums(np.hstack([keys, keys]), [self._union])[0, 0]
        return np.asarray(tags % (1 << _INSIDE_SHIFT) >> _DAYS_SHIFT)

    def table(self, addresses: Words, bits: int) -> Table:
        """Tabulate only the whole days, for distinct prefixes of one length that are in order."""
        new, union = np.empty((len(New), len(self.days), len(addresses)), np.uint64), self._union
        _loops.sum_new(self.section.words, union.keys, union.counts, key_ranges(addresses, bits), new)
        return Table(addresses, self._counts(addresses, bits, [day[WHOLE_DAY:] for day in self.days]), new)

    def with_hours(self, days: Table, bits: int) -> Table:
        counts = self._counts(days.addresses, bits, [[*day[:WHOLE_DAY], day[0][:0]] for day in self.days])
        counts[:, :, WHOLE_DAY:] = days.counts
        return Table(days.addresses, counts, days.new)

    def _counts(self, addresses: Words, bits: int, days: Sequence[Sequence[Cells]]) -> Words:
        ranges, is_prefix = key_ranges(addresses, bits), bits < 8 * self.section.address_size
        layers, inner = list(chain(*days)), addresses[self._inside.holds(addresses)]
        counts = np.zeros((len(Measure), len(layers), len(addresses)), np.uint64)
        sums = range_sums(ranges, layers, by_row=is_prefix).swapaxes(0, 1)
        counts[: len(sums)] = sums
        if len(inner) and not is_prefix and not self.section.by_destination:
            lo, last = (self.section.prefix + packed(inner[end]) for end in (0, -1))
            sent = (layer.between(lo, last + b"\xff" * len(last)) for layer in layers)
            sums = range_sums(ranges, [filtered(cells, Filter(dst=self._inside)) for cells in sent])
            counts[Measure.INSIDE_PACKETS :] = sums.swapaxes(0, 1)[TOTALS]
        return counts.reshape(len(Measure), len(days), len(days[0]), len(addresses))


def _tagged(cells: Cells, day: int) -> Cells:
    tags = np.minimum(cells.counts, np.uint64(_MOST_PACKETS))
    tags <<= _PACKETS_SHIFT
    tags += (1 << _DAYS_SHIFT) + day
    return Cells(cells.section, cells.keys, tags)
