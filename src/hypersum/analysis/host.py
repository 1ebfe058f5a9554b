"""One address: its packets and peers, both ways, hour by hour."""

from msgspec import Struct

from hypersum.analysis.addresses import V4, Addresses, parse_range
from hypersum.analysis.reductions import Tabulate
from hypersum.analysis.rows import joined
from hypersum.analysis.top import Ranked, check_length, top_links
from hypersum.analysis.view import View, each, pages_of
from hypersum.errors import HypersumError
from hypersum.matrix.keys import addressed_sections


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
    pages_of(layers)
    sent, received = (view.where(filter=chosen.filter.within(**{end: only})) for end in ("src", "dst"))

    def side(by_destination: bool) -> tuple[list[int], list[int], list[Ranked]]:
        own = received if by_destination else sent
        section = addressed_sections(by_destination)[len(first) != V4]
        for row in joined(own.reduce(section, Tabulate(), layers)):
            links = top_links(own, n, by_destination=by_destination)
            peers = [Ranked(link.src if by_destination else link.dst, link.value) for link in links]
            return row.packets[0].tolist(), row.degree[0].tolist(), peers
        return [0] * len(layers), [0] * len(layers), []

    (*out, destinations), (*back, sources) = each(side, [False, True])
    total, *hours = (
        Traffic(*period, *values)
        for period, *values in zip([(None, None), *periods], *out, *back, strict=True)
    )
    return Host(name, total, hours, destinations, sources)
