"""What each part of the hunt and host pages shows, as a function of a pinned view."""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from ipaddress import ip_network
from typing import get_args

import numpy as np

from hypersum.analysis.addresses import Addresses, Words, packed
from hypersum.analysis.hunt import search as hunt
from hypersum.analysis.query import host, stats, top
from hypersum.analysis.reductions import Tabulate
from hypersum.analysis.rows import column_of, row_of
from hypersum.analysis.selection import Rollup
from hypersum.analysis.view import Totals, View, each
from hypersum.errors import HypersumError
from hypersum.matrix.keys import Section, addressed_sections
from hypersum.matrix.summary import Summary
from hypersum.periods import HOURS

Query = Mapping[str, str]

HEAT_BITS = 6  # A heat map is 64 prefixes square.
TOP_SHOWN = 10
FEW_ROWS = 4096


@dataclass(frozen=True, kw_only=True)
class _Summarized(View):
    """A view whose summary is known, so that the seven readers of it cost one pass over the tiles."""

    known: Summary

    def summary(self, sections: Iterable[Section] = Section) -> Summary:
        return Summary({at: self.known.sections[at] for at in sections if at in self.known.sections})


def overview(view: View, _: Query) -> object:
    view = _Summarized(**vars(view), known=view.summary())
    return {
        "totals": view.totals(),
        "stats": stats.stats(view),
        "degrees": stats.degrees(view),
        "top": {by: top.top(view, by, TOP_SHOWN) for by in get_args(top.Measure)},
    }


def hourly(view: View, _: Query) -> object:
    hours = [view.where(hours=(hour,)) for hour in HOURS]
    by = view.selection.filter
    for by_destination, rows in enumerate((by.src, by.dst)):
        if rows is not None and _size(rows) <= FEW_ROWS:
            # One scan across the hours takes a tenth of the CPU of one for each.
            sums = np.zeros((2, len(hours)), np.uint64)
            for section in addressed_sections(bool(by_destination)):
                for table in view.reduce(section, Tabulate(), hours):
                    sums += np.stack([table.packets, table.degree]).sum(axis=1)
            return [Totals(packets, cells, 0) for packets, cells in sums.T.tolist()]
    return each(View.totals, hours)


def _size(addresses: Addresses) -> int:
    return sum(int.from_bytes(last) - int.from_bytes(first) + 1 for first, last in addresses.ranges())


def heat(view: View, query: Query) -> object:
    """Return [row, column, packets] for the parts of two prefixes. The longer is widened to match."""
    try:
        windows = [ip_network(query.get(axis, "0.0.0.0/0").strip(), False) for axis in ("rows", "columns")]
    except ValueError as error:
        raise HypersumError(f"{error}: the map needs two prefixes, such as 10.0.0.0/8") from None
    if windows[0].version != windows[1].version:
        raise HypersumError("the map's two prefixes must both be IPv4, or both IPv6")
    width = windows[0].max_prefixlen
    length = min(window.prefixlen for window in windows)
    rows, columns = (str(window.supernet(new_prefix=length)) for window in windows)
    bits = min(length + HEAT_BITS, width)
    side = 1 << bits - length
    inside = view.selection.filter.within(src=Addresses.parse([rows]), dst=Addresses.parse([columns]))

    def place(address: Words) -> int:
        return (int.from_bytes(packed(address)) >> width - bits) % side

    cells = [
        (place(row), place(column), packets)
        for chunk in view.where(filter=inside, rollup=Rollup.both(min(bits, 32), bits)).cells()
        for row, column, packets in zip(
            row_of(chunk.keys), column_of(chunk.keys), chunk.counts.tolist(), strict=True
        )
    ]
    starts = [str(int(ip_network(window).network_address)) for window in (rows, columns)]
    return {"width": width, "length": length, "bits": bits, "starts": starts, "cells": cells}


def findings(view: View, query: Query) -> object:
    notes: list[str] = []
    ignored = [query["exclude"]] if query.get("exclude") else []
    return {"found": hunt.hunt(view, ignored=ignored, on_note=notes.append), "notes": notes}


PANELS: dict[str, Callable[[View, Query], object]] = {
    "overview": overview,
    "hourly": hourly,
    "heat": heat,
    "findings": findings,
    "host": lambda view, query: host.host(view, query.get("address", "").strip(), TOP_SHOWN),
}
