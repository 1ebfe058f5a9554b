"""One address: its packets and peers, both ways, hour by hour."""

import numpy as np
from msgspec import Struct

from hypersum.analysis.addresses import V4, Addresses, parse_range
from hypersum.analysis.reductions import Tabulate
from hypersum.analysis.rows import joined
from hypersum.analysis.sweep import by_holder
from hypersum.analysis.top import Ranked, check_length, top_links
from hypersum.analysis.view import View, each, pages_of
from hypersum.errors import HypersumError
from hypersum.matrix.keys import addressed_sections
from hypersum.periods import HOURS


class Traffic(Struct, frozen=True):
    """In a total, peers are counted once however many hours they appear in, and there is no day or hour."""

    day: str | None
    hour: int | None
    sent: int
    destinations: int
    received: int
    sources: int


class Host(Struct, frozen=True):
    address: str
    total: Traffic
    hours: list[Traffic]
    top_destinations: list[Ranked]
    top_sources: list[Ranked]


def host(view: View, address: str, n: int = 10) -> Host:
    """With a roll-up, the host is the prefix that holds `address`, and so is each peer."""
    check_length(n)
    chosen = view.selection
    first, last = parse_range(address)
    name = chosen.rollup.text(first)
    only = Addresses.parse([name])
    if chosen.rollup.text(last) != name:
        raise HypersumError(f"{address!r} is more than one host: for a /24, say, add --rollup 24")
    periods = [(day, hour) for day in chosen.days for hour in chosen.hours]
    layers = [view, *(view.where(days=(day,), hours=(hour,)) for day, hour in periods)]
    pages = pages_of(layers)

    def side(by_destination: bool) -> tuple[list[int], list[int], list[Ranked]]:
        own = view.where(filter=chosen.filter.within(**{"dst" if by_destination else "src": only}))
        section = addressed_sections(by_destination)[len(first) != V4]
        packets, peers = np.zeros((2, len(layers)), np.uint64)

        def fill(group: list[int]) -> None:
            for row in joined(own.reduce(section, Tabulate(), [layers[at] for at in group])):
                packets[group], peers[group] = row.packets[0], row.degree[0]

        # Most addresses only send or only receive. A request costs more than the slices that it reads.
        if links := top_links(own, n, by_destination=by_destination):
            each(fill, by_holder(pages, section.prefix + first), workers=len(HOURS) + 1)
        ranked = [Ranked(link.src if by_destination else link.dst, link.value) for link in links]
        return packets.tolist(), peers.tolist(), ranked

    (*out, destinations), (*back, sources) = each(side, [False, True])
    total, *hours = (
        Traffic(*period, *values)
        for period, *values in zip([(None, None), *periods], *out, *back, strict=True)
    )
    return Host(name, total, hours, destinations, sources)
