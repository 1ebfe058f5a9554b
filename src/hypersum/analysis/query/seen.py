"""For each entry of a list: the first and last hour in which it was at either end of a packet.

Each day's own matrix says who was there, so only an entry's first and last days are read by the hour.
"""

import heapq
from collections.abc import Iterable, Iterator, Sequence
from itertools import product
from typing import Any, Literal

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from hypersum.analysis.addresses import Addresses, Ends, Words, comparable, packed
from hypersum.analysis.export import text
from hypersum.analysis.notation import range_text
from hypersum.analysis.reductions import Piece, Reduction, Take, Tally
from hypersum.analysis.rows import Indexes, column_of, join, row_of, rows_of, run_starts
from hypersum.analysis.selection import hour_text
from hypersum.analysis.spill import summed
from hypersum.analysis.sweep import Job
from hypersum.analysis.unordered import sweep_unordered
from hypersum.analysis.view import View, pages_of
from hypersum.matrix.cells import Cells, count_keys
from hypersum.matrix.keys import addressed_sections
from hypersum.periods import HOURS

End = Literal["src", "dst"]

_BATCH = 1 << 13
_NEVER = np.iinfo(np.int16).max


class Sighting(Struct, frozen=True, gc=False):
    address: str
    first: str | None  # None if it was never seen.
    last: str | None
    packets: int
    peers: int  # Different addresses at the other end.


def seen(
    view: View, entries: Iterable[Ends], ends: Sequence[End], *, unseen: bool
) -> Iterator[list[Sighting]]:
    """Yield batches in address order. `entries` has one item for each family, and repeats count once."""
    pages_of(list(view.split("day").values()))
    for firsts, lasts in entries:
        if len(firsts):
            search = _Search(view, firsts, lasts, ends)
            search.read_days()
            search.read_hours()
            yield from search.sightings(unseen)


class _Search:
    """One family's entries. A time counts the hours of the selected days, from zero."""

    def __init__(self, view: View, firsts: Words, lasts: Words, ends: Sequence[End]) -> None:
        order = np.lexsort([*lasts.T[::-1], *firsts.T[::-1]])
        order = order[run_starts(np.hstack([firsts[order], lasts[order]]))]
        self._view, self._firsts, self._lasts = view, firsts[order], lasts[order]
        self._ends, self._is_ipv6 = ends, firsts.shape[1] == 2
        self._bounds = comparable(self._firsts), comparable(self._lasts)
        self._layers = [(layer, self._bounds[0][layer]) for layer in _disjoint_layers(*self._bounds)]
        self._packets, self._peers = np.zeros((2, len(order)), np.uint64)
        self._first, self._last = np.full(len(order), _NEVER, np.int16), np.full(len(order), -1, np.int16)

    def read_days(self) -> None:
        """Count packets and peers, and leave the number of a day in place of each time."""
        everyone, days = Addresses.covering([(self._firsts, self._lasts)]), self._view.split("day").values()
        wanted = [(number, day, end) for number, day in enumerate(days) for end in self._ends]
        jobs = [self._job(day, end, everyone, Take()) for _, day, end in wanted]
        pieces = sweep_unordered(self._view.source, jobs)
        for cells in summed(own for n, piece in pieces for own in self._by_entry(wanted[n][0], piece)):
            rows = rows_of(cells)
            at = rows.addresses[:, -1]
            self._packets[at] += rows.packets
            self._peers[at] += rows.degree

    def read_hours(self) -> None:
        first_day, last_day = self._first.copy(), self._last.copy()
        self._first[:], self._last[:] = _NEVER, -1
        days = list(self._view.split("day").values())
        due = [(first_day == number) | (last_day == number) for number in range(len(days))]
        hours = {
            number: list(day.split("hour").values()) for number, day in enumerate(days) if due[number].any()
        }
        pages_of([hour for own in hours.values() for hour in own])
        jobs, times = list[Job](), list[int]()
        for number, own in hours.items():
            entries = Addresses.covering([(self._firsts[due[number]], self._lasts[due[number]])])
            for end, hour in product(self._ends, own):
                jobs.append(self._job(hour, end, entries, Tally()))
                times.append(number * len(HOURS) + hour.selection.hours[0])
        for n, rows in sweep_unordered(self._view.source, jobs):
            for _, at in self._holders(rows.addresses):
                self._note(at, times[n])

    def sightings(self, unseen: bool) -> Iterator[list[Sighting]]:
        names: list[str | None] = [
            hour_text(day, hour) for day in self._view.selection.days for hour in HOURS
        ]
        names.append(None)  # For -1.
        self._first[self._last < 0] = -1
        for start in range(0, len(self._firsts), _BATCH):
            at = np.arange(start, min(start + _BATCH, len(self._firsts)))
            if not len(at := at if unseen else at[self._last[at] >= 0]):
                continue
            firsts, lasts = self._firsts[at], self._lasts[at]
            addresses = text.to_list(text.prefix_text(firsts.astype(np.uint64), 128))
            for n in np.flatnonzero((firsts != lasts).any(axis=1)).tolist():
                addresses[n] = range_text(packed(firsts[n]), packed(lasts[n]))
            hours = (map(names.__getitem__, end[at].tolist()) for end in (self._first, self._last))
            yield list(map(Sighting, addresses, *hours, self._packets[at].tolist(), self._peers[at].tolist()))

    def _by_entry(self, day_number: int, piece: Piece) -> Iterator[Cells]:
        """Yield every cell with its entry's number as the row."""
        for cells in piece.cells():
            for found, at in self._holders(row_of(cells.keys)):
                self._note(at, day_number)
                peers, counts = column_of(cells.keys[found]), cells.counts[found]
                if cells.section.by_destination and "src" in self._ends:
                    inside = self._holds(at, comparable(peers))
                    # A packet within an entry is counted at its source too.
                    np.subtract.at(self._packets, at[inside], counts[inside])
                rows = np.zeros_like(peers)
                rows[:, -1] = at
                yield count_keys(addressed_sections(False)[self._is_ipv6], join(rows, peers), counts)

    def _note(self, at: Indexes, time: int) -> None:
        self._first[at], self._last[at] = np.minimum(self._first[at], time), np.maximum(self._last[at], time)

    def _job(self, period: View, end: End, wanted: Addresses, reduction: Reduction[Any]) -> Job:
        chosen = replace(period.selection, filter=period.selection.filter.within(**{end: wanted}))
        return Job([period.pages()], addressed_sections(end == "dst")[self._is_ipv6], chosen, reduction)

    def _holders(self, addresses: Words) -> Iterator[tuple[Indexes, Indexes]]:
        """For each layer: which of these addresses it holds, and in which entries."""
        values = comparable(addresses).astype(self._bounds[0].dtype)
        for layer, firsts in self._layers:
            at = layer[firsts.searchsorted(values, "right") - 1]
            if len(found := np.flatnonzero(self._holds(at, values))):
                yield found, at[found]

    def _holds(self, at: Indexes, values: Words) -> NDArray[np.bool_]:
        return np.asarray((self._bounds[0][at] <= values) & (values <= self._bounds[1][at]))


def _disjoint_layers(firsts: Words, lasts: Words) -> list[Indexes]:
    """Share sorted entries among few layers, so that no two of one layer overlap."""
    if (firsts[1:] > lasts[:-1]).all():
        return [np.arange(len(firsts))]
    layers: list[list[int]] = []
    ends: list[tuple[object, int]] = []
    wide = np.flatnonzero(firsts != lasts)
    for at, first, last in zip(wide.tolist(), firsts[wide].tolist(), lasts[wide].tolist(), strict=True):
        if ends and ends[0][0] < first:
            layer = heapq.heappop(ends)[1]
        else:
            layer = len(layers)
            layers.append([])
        layers[layer].append(at)
        heapq.heappush(ends, (last, layer))
    return [layer for layer in (np.flatnonzero(firsts == lasts), *map(np.array, layers)) if len(layer)]
