"""For each entry of a list: the first and last hour in which it was at either end of a packet.

Each day's own matrix says who was there, so only an entry's first and last days are read by the hour.
The nodes add what an entry sent to what it received, so the reader gets one line for each, and no link.
"""

import heapq
from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from itertools import product
from operator import call
from threading import Lock
from typing import Any, Literal, NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from hypersum.analysis.export import text
from hypersum.analysis.jobs.grouping import GroupTable, Regroup
from hypersum.analysis.jobs.reductions import Reduction, Sight, Take, Tally
from hypersum.analysis.jobs.scan import Recipe
from hypersum.analysis.reader.asking import recipe_of, results, sweep, sweep_apart
from hypersum.analysis.reader.view import View, pages_of
from hypersum.analysis.shared.addresses import Addresses, Ends, Words, comparable, packed
from hypersum.analysis.shared.notation import range_text
from hypersum.analysis.shared.rows import Indexes, Rows, column_of, row_of, run_starts
from hypersum.analysis.shared.selection import Filter, Rollup
from hypersum.analysis.shared.threads import each
from hypersum.analysis.shared.times import period_text
from hypersum.forks import cached
from hypersum.matrix.keys import addressed_sections
from hypersum.periods import HOURS

End = Literal["src", "dst"]

_BATCH = 1 << 13
_NEVER = np.iinfo(np.int32).max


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
    days, hours = ([partial(step, own) for own in searches] for step in (Search.read_days, Search.read_hours))
    for steps in [days + hours] if len(view.manifests) == 1 else [days, hours]:
        each(call, steps)
    for search in searches:
        yield from search.sightings(unseen)


class _Layer(NamedTuple):
    """Entries of which no two overlap: single addresses, or else ranges."""

    entries: Indexes
    firsts: NDArray[Any]  # Their first addresses, as they compare.
    table: GroupTable | None  # It numbers the ranges. A filter keeps all other addresses from it.


class Search:
    """One family's entries. A time counts the hours of the selected days, from zero."""

    def __init__(self, view: View, firsts: Words, lasts: Words, ends: Sequence[End]) -> None:
        view.require_all_links("a list can't be looked for")
        self._view = view.where(rollup=Rollup(), min_packets=1)
        self._days = list(self._view.split("day").values())
        order = np.lexsort([*lasts.T[::-1], *firsts.T[::-1]])
        order = order[run_starts(np.hstack([firsts[order], lasts[order]]))]
        self._firsts, self._lasts = firsts[order], lasts[order]
        self._ends, self._is_ipv6 = ends, firsts.shape[1] == 2
        self._layers = _disjoint_layers(comparable(self._firsts), comparable(self._lasts))
        self._noting = Lock()
        self._packets, self.peers = np.zeros((2, len(order)), np.uint64)
        self.first_day, self._first = np.full((2, len(order)), _NEVER, np.int32)
        self.last_day, self._last = np.full((2, len(order)), -1, np.int32)

    def read_days(self) -> None:
        """Find each entry's packets, its peers, and its first and last day."""
        source, pages, by = self._view.source, pages_of(self._days), self._view.selection.filter
        for layer in self._due(np.ones(len(self.peers), bool)):
            wanted, table = self._addresses(layer), layer.table
            recipe = self._recipe(self._ends[0], wanted, Sight(table.count if table else 0))
            if len(self._ends) > 1:
                recipe = replace(recipe, filter=Filter(src=wanted), mirrored=by)
            if table:  # With its peers as the rows, each scan can count a range's by itself.
                recipe = replace(recipe, section=recipe.section.transposed, groups=table)
            for lines in sweep(source, pages * len(self._ends), recipe):
                at, (packets, peers, first, last) = self._entries(layer, lines[:, :-4]), lines[:, -4:].T
                self._packets[at] += packets
                self.peers[at] += peers
                self.first_day[at] = np.minimum(self.first_day[at], first)
                self.last_day[at] = np.maximum(self.last_day[at], last)
            if table and len(self._ends) > 1:  # A packet within a range has been counted at both ends.
                recipe = self._recipe("src", wanted, Regroup(table, table))
                recipe = replace(recipe, filter=recipe.filter.within(dst=wanted))
                for _, found in sweep_apart(source, pages, recipe):
                    for cells in next(results(recipe, [found])).cells():
                        own = cells[row_of(cells.keys)[:, -1] == column_of(cells.keys)[:, -1]]
                        self._packets[self._entries(layer, row_of(own.keys))] -= own.counts

    def read_hours(self) -> None:
        """Find each entry's first and last hour. Of a single day, it needn't wait for `read_days`."""

        def read(day: int, end: End) -> None:
            due = (self.first_day == day) | (self.last_day == day) | (len(self._days) == 1)
            for time, at, _, _ in self.by_hour(day, end, due, with_peers=False):
                with self._noting:
                    self._first[at] = np.minimum(self._first[at], time)
                    self._last[at] = np.maximum(self._last[at], time)

        is_seen = self.last_day >= 0
        days = np.union1d(self.first_day[is_seen], self.last_day[is_seen]) if len(self._days) > 1 else [0]
        days = [int(day) for day in days if not self._days[day].lack_of_hours]
        each(lambda pair: read(*pair), list(product(days, self._ends)))

    def by_hour(
        self, day: int, end: End, due: NDArray[np.bool_], *, with_peers: bool
    ) -> Iterator[tuple[int, Indexes, Words, Words]]:
        """Yield a time of that day, with entries that were at this end then, their peers and packets."""
        hours = list(self._days[day].split("hour").values())
        for layer in self._due(due):
            reduction: Reduction[Any] = Take() if with_peers else Tally(among=len(layer.entries))
            if layer.table:
                everybody = GroupTable.of(1, np.zeros_like(self._firsts[:1]), [0])
                reduction = Regroup(layer.table, None if with_peers else everybody)
            recipe = self._recipe(end, self._addresses(layer), reduction)
            for at, found in sweep_apart(self._view.source, pages_of(hours), recipe):
                time, (result,) = day * len(HOURS) + hours[at].selection.hours[0], results(recipe, [found])
                if isinstance(result, Rows):
                    parts = [(result.addresses, np.zeros_like(result.addresses), result.packets)]
                else:
                    parts = [(row_of(own.keys), column_of(own.keys), own.counts) for own in result.cells()]
                yield from (
                    (time, self._entries(layer, rows), peers, packets) for rows, peers, packets in parts
                )

    def _due(self, due: NDArray[np.bool_]) -> Iterator[_Layer]:
        for at in filter(len, (layer[due[layer]] for layer in self._layers)):
            is_wide = (self._firsts[at[0]] != self._lasts[at[0]]).any()
            table = GroupTable.of(len(at), self._firsts[at], range(len(at))) if is_wide else None
            yield _Layer(at, comparable(self._firsts[at]), table)

    def _addresses(self, layer: _Layer) -> Addresses:
        return Addresses.covering([(self._firsts[layer.entries], self._lasts[layer.entries])])

    def _entries(self, layer: _Layer, rows: Words) -> Indexes:
        """Return the entry that each row of a result stands for."""
        if layer.table:
            return layer.entries[rows[:, -1]]
        return layer.entries[layer.firsts.searchsorted(comparable(rows).astype(layer.firsts.dtype))]

    def names(self, at: Indexes) -> list[str]:
        firsts, lasts = self._firsts[at], self._lasts[at]
        addresses = text.to_list(text.prefix_text(firsts.astype(np.uint64), 128))
        for n in np.flatnonzero((firsts != lasts).any(axis=1)).tolist():
            addresses[n] = range_text(packed(firsts[n]), packed(lasts[n]))
        return addresses

    @cached
    def hour_names(self) -> list[str]:
        """A day that has been thinned gives only its date."""
        days = ((own.selection.days[0], own.lack_of_hours) for own in self._days)
        return [period_text(day, None if lack else hour) for day, lack in days for hour in HOURS]

    def sightings(self, unseen: bool) -> Iterator[list[Sighting]]:
        names = [*self.hour_names, None]  # The last is for -1.
        for day in (day for day, own in enumerate(self._days) if own.lack_of_hours):
            self._first[self.first_day == day] = self._last[self.last_day == day] = day * len(HOURS)
        self._first[self._last < 0] = -1
        for start in range(0, len(self._firsts), _BATCH):
            at = np.arange(start, min(start + _BATCH, len(self._firsts)))
            if not len(at := at if unseen else at[self._last[at] >= 0]):
                continue
            hours = (map(names.__getitem__, end[at].tolist()) for end in (self._first, self._last))
            yield list(
                map(Sighting, self.names(at), *hours, self._packets[at].tolist(), self.peers[at].tolist())
            )

    def _recipe(self, end: End, wanted: Addresses, reduction: Reduction[Any]) -> Recipe:
        chosen = replace(self._view.selection, filter=self._view.selection.filter.within(**{end: wanted}))
        return recipe_of(chosen, addressed_sections(end == "dst")[self._is_ipv6], reduction)


def _disjoint_layers(firsts: Words, lasts: Words) -> list[Indexes]:
    """Share sorted entries among few layers, so that no two of one overlap. Addresses have their own."""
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
