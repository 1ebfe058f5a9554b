"""For each entry of a list: the first and last hour in which it was at either end of a packet.

Each day's own matrix says who was there, so only an entry's first and last days are read by the hour.
Short rows come to the reader, which counts their peers. A long one, like a scanner's, stays on the nodes.
"""

import heapq
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain, islice, product
from threading import Lock
from typing import Any, Literal, TypeVar

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from hypersum.analysis.addresses import Addresses, Ends, Words, comparable, packed
from hypersum.analysis.asking import recipe_of, results, sweep, sweep_apart
from hypersum.analysis.export import text
from hypersum.analysis.notation import range_text
from hypersum.analysis.reductions import Peers, Reduction, Take, Tally
from hypersum.analysis.rows import Indexes, column_of, distinct, join, row_of, rows_of, run_starts
from hypersum.analysis.scan import Recipe
from hypersum.analysis.selection import MAX_PERIODS, Filter, Rollup
from hypersum.analysis.spill import summed
from hypersum.analysis.threads import each
from hypersum.analysis.times import hour_text
from hypersum.analysis.view import View, pages_of
from hypersum.forks import cached
from hypersum.matrix.cells import Cells, count_keys
from hypersum.matrix.keys import addressed_sections
from hypersum.periods import HOURS

R = TypeVar("R")
End = Literal["src", "dst"]

_BATCH = 1 << 13
_NEVER = np.iinfo(np.int32).max
LONG_ROW = 512  # Cells, in one tile.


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
    searches = [Search(view, firsts, lasts, ends) for firsts, lasts in entries if len(firsts)]
    for step in Search.read_days, Search.read_hours:
        each(step, searches)
    for search in searches:
        yield from search.sightings(unseen)


class Search:
    """One family's entries. A time counts the hours of the selected days, from zero."""

    def __init__(self, view: View, firsts: Words, lasts: Words, ends: Sequence[End]) -> None:
        view.require_all_links("a list can't be looked for")
        view = view.where(rollup=Rollup(), min_packets=1)
        order = np.lexsort([*lasts.T[::-1], *firsts.T[::-1]])
        order = order[run_starts(np.hstack([firsts[order], lasts[order]]))]
        self._view, self._firsts, self._lasts = view, firsts[order], lasts[order]
        self._ends, self._is_ipv6 = ends, firsts.shape[1] == 2
        self._bounds = comparable(self._firsts), comparable(self._lasts)
        self._layers = [(layer, self._bounds[0][layer]) for layer in _disjoint_layers(*self._bounds)]
        self._noting = Lock()
        self._packets, self.peers = np.zeros((2, len(order)), np.uint64)
        self.first, self.last = np.full(len(order), _NEVER, np.int32), np.full(len(order), -1, np.int32)

    def read_days(self) -> None:
        """Count packets and peers, and leave the number of a day in place of each time."""
        everyone = Addresses.covering([(self._firsts, self._lasts)])
        days, long_rows = list(self._view.split("day").values()), [self._firsts[:0].astype(np.uint64)]

        def short_rows(end: End) -> Iterator[Cells]:
            for day, (piece, rows) in self._sweep(days, end, everyone, Peers(LONG_ROW)):
                long_rows.append(rows.addresses)
                self._note(rows.addresses, day)
                for cells in piece.cells():
                    self._note(row_of(cells.keys), day)
                    yield cells

        def all_rows() -> Iterator[Cells]:
            """A row that is long on some day is dropped on all, and then read whole if a prefix needs it."""
            chunks = summed(*map(short_rows, self._ends))
            first = list(islice(chunks, 1))  # By now all days have been read.
            long = Addresses.covering([(addresses := distinct(long_rows), addresses)])
            yield from (cells[~long.holds(row_of(cells.keys))] for cells in chain(first, chunks))
            is_wide = (self._firsts != self._lasts).any(axis=1)
            wide = Addresses.covering([(self._firsts[is_wide], self._lasts[is_wide])])
            periods = [self._view]
            if self._view.selection.period_count > MAX_PERIODS:  # Too many for a node to add.
                periods, wide = days, everyone
            for end in self._ends:
                for _, piece in self._sweep(periods, end, long & wide, Take()):
                    yield from piece.cells()
            if (singles := long & ~wide).count():
                self._count_on_nodes(singles)

        for cells in summed(chain.from_iterable(map(self._by_entry, all_rows()))):
            rows = rows_of(cells)
            at = rows.addresses[:, -1]
            self._packets[at] += rows.packets
            self.peers[at] += rows.degree

    def _count_on_nodes(self, addresses: Addresses) -> None:
        """For entries of one address each."""
        recipe = self._recipe(self._ends[0], addresses, Tally())
        if len(self._ends) > 1:
            recipe = replace(recipe, filter=Filter(src=addresses), mirrored=self._view.selection.filter)
        for rows in sweep(self._view.source, [self._view.pages()] * len(self._ends), recipe):
            for found, at in self.holders(rows.addresses):
                self._packets[at] += rows.packets[found]
                self.peers[at] += rows.degree[found]

    def read_hours(self) -> None:
        first_day, last_day = self.first.copy(), self.last.copy()
        self.first[:], self.last[:] = _NEVER, -1

        def read(day: int, end: End) -> None:
            for time, rows in self.by_hour(day, end, (first_day == day) | (last_day == day), Tally()):
                self._note(rows.addresses, time)

        numbers = np.union1d(first_day[last_day >= 0], last_day[last_day >= 0]).tolist()
        each(lambda pair: read(*pair), list(product(numbers, self._ends)))

    def by_hour(
        self, day: int, end: End, due: NDArray[np.bool_], reduction: Reduction[R]
    ) -> Iterator[tuple[int, R]]:
        """Reduce some entries' rows in each hour of a day, and yield each result with its time."""
        entries = Addresses.covering([(self._firsts[due], self._lasts[due])])
        hours = list(self._view.where(days=self._view.selection.days[day : day + 1]).split("hour").values())
        for at, result in self._sweep(hours, end, entries, reduction):
            yield day * len(HOURS) + hours[at].selection.hours[0], result

    def names(self, at: Indexes) -> list[str]:
        firsts, lasts = self._firsts[at], self._lasts[at]
        addresses = text.to_list(text.prefix_text(firsts.astype(np.uint64), 128))
        for n in np.flatnonzero((firsts != lasts).any(axis=1)).tolist():
            addresses[n] = range_text(packed(firsts[n]), packed(lasts[n]))
        return addresses

    @cached
    def hour_names(self) -> list[str]:
        return [hour_text(day, hour) for day in self._view.selection.days for hour in HOURS]

    def sightings(self, unseen: bool) -> Iterator[list[Sighting]]:
        names = [*self.hour_names, None]  # The last is for -1.
        self.first[self.last < 0] = -1
        for start in range(0, len(self._firsts), _BATCH):
            at = np.arange(start, min(start + _BATCH, len(self._firsts)))
            if not len(at := at if unseen else at[self.last[at] >= 0]):
                continue
            hours = (map(names.__getitem__, end[at].tolist()) for end in (self.first, self.last))
            yield list(
                map(Sighting, self.names(at), *hours, self._packets[at].tolist(), self.peers[at].tolist())
            )

    def _by_entry(self, cells: Cells) -> Iterator[Cells]:
        """Yield every cell with its entry's number as the row."""
        for found, at in self.holders(row_of(cells.keys)):
            peers, counts = column_of(cells.keys[found]), cells.counts[found]
            if cells.section.by_destination and "src" in self._ends:
                inside = self._holds(at, comparable(peers))
                # A packet within an entry is counted at its source too.
                np.subtract.at(self._packets, at[inside], counts[inside])
            rows = np.zeros_like(peers)
            rows[:, -1] = at
            yield count_keys(addressed_sections(False)[self._is_ipv6], join(rows, peers), counts)

    def _note(self, addresses: Words, time: int) -> None:
        for _, at in self.holders(addresses):
            with self._noting:
                self.first[at] = np.minimum(self.first[at], time)
                self.last[at] = np.maximum(self.last[at], time)

    def _recipe(self, end: End, wanted: Addresses, reduction: Reduction[Any]) -> Recipe:
        chosen = replace(self._view.selection, filter=self._view.selection.filter.within(**{end: wanted}))
        return recipe_of(chosen, addressed_sections(end == "dst")[self._is_ipv6], reduction)

    def _sweep(
        self, periods: Sequence[View], end: End, wanted: Addresses, reduction: Reduction[R]
    ) -> Iterator[tuple[int, R]]:
        recipe = self._recipe(end, wanted, reduction)
        for at, found in sweep_apart(self._view.source, pages_of(periods), recipe):
            yield from ((at, result) for result in results(recipe, [found]))

    def holders(self, addresses: Words) -> Iterator[tuple[Indexes, Indexes]]:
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
