"""One address: its packets and peers, both ways, hour by hour or day by day."""

from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from itertools import chain
from typing import Any, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from hypersum.analysis.jobs.reductions import Summarize, Tabulate, Take, Total
from hypersum.analysis.jobs.scan import Recipe
from hypersum.analysis.query.top import Ranked, best, check_length, top_cells
from hypersum.analysis.reader.asking import Pages, recipe_of, sweep, sweep_each
from hypersum.analysis.reader.records import Records
from hypersum.analysis.reader.view import Each, View, pages_of
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.notation import V4, meanings, prefix_length, prefix_range, range_text
from hypersum.analysis.shared.rows import joined
from hypersum.analysis.shared.selection import MAX_PERIODS, Lengths, Rollup
from hypersum.analysis.shared.threads import each as in_parallel
from hypersum.errors import HypersumError, NotFound
from hypersum.matrix.keys import addressed_sections
from hypersum.plan.manifest import SHORT_TOP
from hypersum.store.source import Source


class Traffic(Struct, frozen=True):
    """In a total, peers are counted once however many hours they appear in, and there is no day or hour."""

    day: str | None
    hour: int | None
    sent: int
    destinations: int
    received: int
    sources: int
    sent_bytes: int | None = None  # None unless they can be had at once.
    received_bytes: int | None = None


class Host(Struct, frozen=True):
    address: str
    total: Traffic
    hours: Records[Traffic]  # Or days, whose `hour` is None.
    top_destinations: list[Ranked]
    top_sources: list[Ranked]

    def to_pandas(self) -> Any:
        """Return a row for each hour or day."""
        return self.hours.to_pandas()


def host(view: View, address: str, n: int = 10, each: Each = "hour") -> Host:
    """A prefix counts as one host. With a roll-up, the host is the prefix that holds `address`.

    `--rollup-src` applies to the peers that it hears from, and `--rollup-dst` to those that it reaches.
    """
    n = check_length(n)
    *plain, written = meanings(address)
    found = _profile(view, *written, n, each)
    is_there = found.total.sent + found.total.received
    return found if is_there or not plain else _profile(view, *plain[0], n, each)


class _Side(NamedTuple):
    """What a host sent, or what it received, in each of some periods."""

    packets: list[int]
    peers: list[int]
    top: Sequence[tuple[bytes, int]]  # The first period's largest cells.


def _profile(view: View, first: bytes, last: bytes, n: int, each: Each) -> Host:
    chosen, width = view.selection, len(first)
    if (bits := prefix_length(first, last)) is None:
        raise HypersumError(f"{range_text(first, last)} is a range: a host is an address or a prefix")
    bits = min(bits, max(chosen.rollup.src.bits(width), chosen.rollup.dst.bits(width)))
    first, last = prefix_range(first, bits)
    only, itself = Addresses.of([(first, last)]), Lengths(v4=bits) if width == V4 else Lengths(v6=bits)
    rollups = Rollup(itself, chosen.rollup.dst), Rollup(chosen.rollup.src, itself)
    periods = view.split(
        each := "day" if chosen.service is not None and view.lack("services by hour") else each
    )
    earlier = pages_of([view.earlier] if view.earlier else [])

    def read(of_bytes: bool, is_received: bool) -> _Side:
        by = chosen.filter.within(**{"dst" if is_received else "src": only})
        own = view.in_bytes() if of_bytes else view
        section = addressed_sections(is_received)[width != V4]
        recipe = recipe_of(replace(own.selection, filter=by, rollup=rollups[is_received]), section, Take())
        if of_bytes and not earlier and chosen.min_packets <= 1:
            adding = replace(recipe, reduction=Total(), rollup=Rollup())
            found = sweep_each(view.source, pages_of(list(own.split(each).values())), adding)
            return _Side(list(map(sum, found)), [], ())
        # Bytes add up, so only peers need the sum of the periods.
        layers = own.split(each).values() if of_bytes else [view, *periods.values()]
        return _read_side(view.source, pages_of(list(layers)), earlier, recipe, 0 if of_bytes else n)

    def read_both(of_bytes: bool) -> list[_Side]:
        with suppress(*[NotFound] * of_bytes):  # The links don't need the table.
            return list(in_parallel(partial(read, of_bytes), [False, True]))
        return []

    sent, received, *sizes = chain(*in_parallel(read_both, [False] if view.lack_of_bytes else [False, True]))
    columns = [*sent[:2], *received[:2], *([sum(side.packets), *side.packets] for side in sizes)]
    total, *hours = (
        Traffic(*period, *values) for period, *values in zip([(None, None), *periods], *columns, strict=True)
    )
    caveats = view.caveats()
    ranked = (
        Records((Ranked(peer.text(key[width:]), value) for key, value in side.top), Ranked, caveats)
        for side, peer in ((sent, chosen.rollup.dst), (received, chosen.rollup.src))
    )
    return Host(range_text(first, last), total, Records(hours, Traffic, caveats), *ranked)


def _read_side(source: Source, pages: Pages, earlier: Pages, recipe: Recipe, n: int) -> _Side:
    """The recipe leaves one row."""
    packets, peers = list[int](), list[int]()
    if earlier:  # The periods share one reading of those.
        for start in range(0, len(pages), MAX_PERIODS):
            some = pages[start : start + MAX_PERIODS]
            rows = list(joined(sweep(source, [*some, *earlier], replace(recipe, reduction=Tabulate()))))
            packets += rows[0].packets[0].tolist() if rows else [0] * len(some)
            peers += rows[0].degree[0].tolist() if rows else [0] * len(some)
    else:
        found = sweep_each(
            source, pages, replace(recipe, reduction=Summarize(n if 0 < n <= SHORT_TOP else 1))
        )
        parts = [[summary.sections[recipe.section] for summary in own] for own in found]
        packets += (sum(part.packets for part in own) for own in parts)
        peers += (sum(part.cells for part in own) for own in parts)
        if n <= SHORT_TOP:
            return _Side(packets, peers, best([], (cell for part in parts[0] for cell in part.top_cells), n))
    pieces = sweep(source, [pages[0], *earlier], replace(recipe, reduction=Take(n))) if n else ()
    return _Side(packets, peers, top_cells(pieces, n))
