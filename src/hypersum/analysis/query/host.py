"""One address: its packets and peers, both ways, hour by hour or day by day."""

from collections import defaultdict
from itertools import product
from typing import Any

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from hypersum.analysis.addresses import Addresses
from hypersum.analysis.asking import recipe_of, results, sweep, sweep_apart
from hypersum.analysis.notation import V4, meanings, prefix_length, prefix_range, range_text
from hypersum.analysis.query.top import Ranked, check_length, top_cells
from hypersum.analysis.records import Records
from hypersum.analysis.reductions import Tabulate, Take
from hypersum.analysis.rows import joined
from hypersum.analysis.scan import Found
from hypersum.analysis.selection import MAX_PERIODS, Lengths, Rollup
from hypersum.analysis.threads import each as in_parallel
from hypersum.analysis.view import Each, View, pages_of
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
    sent_bytes: int | None = None  # None unless they can be had at once.
    received_bytes: int | None = None


class Host(Struct, frozen=True):
    address: str
    total: Traffic
    hours: list[Traffic]  # Or days, whose `hour` is None.
    top_destinations: list[Ranked]
    top_sources: list[Ranked]

    def to_pandas(self) -> Any:
        """Return a row for each hour or day."""
        return Records(self.hours, Traffic).to_pandas()


def host(view: View, address: str, n: int = 10, each: Each = "hour") -> Host:
    """A prefix counts as one host. With a roll-up, the host is the prefix that holds `address`.

    `--rollup-src` applies to the peers that it hears from, and `--rollup-dst` to those that it reaches.
    """
    n = check_length(n)
    *plain, written = meanings(address)
    found = _with_bytes(view, *written, n, each)
    is_there = found.total.sent + found.total.received
    return found if is_there or not plain else _with_bytes(view, *plain[0], n, each)


def _with_bytes(view: View, first: bytes, last: bytes, n: int, each: Each) -> Host:
    def both(packets: Traffic, sizes: Traffic) -> Traffic:
        return replace(packets, sent_bytes=sizes.sent, received_bytes=sizes.received)

    if view.lack_of_bytes:
        return _profile(view, first, last, n, each)
    found, sizes = in_parallel(
        lambda n: _profile(view if n else view.in_bytes(), first, last, n, each), [n, 0]
    )
    return replace(
        found, total=both(found.total, sizes.total), hours=list(map(both, found.hours, sizes.hours))
    )


def _profile(view: View, first: bytes, last: bytes, n: int, each: Each) -> Host:
    chosen, width = view.selection, len(first)
    if (bits := prefix_length(first, last)) is None:
        raise HypersumError(f"{range_text(first, last)} is a range: a host is an address or a prefix")
    bits = min(bits, max(chosen.rollup.src.bits(width), chosen.rollup.dst.bits(width)))
    first, last = prefix_range(first, bits)
    only, itself = Addresses.of([(first, last)]), Lengths(v4=bits) if width == V4 else Lengths(v6=bits)
    rollups = Rollup(itself, chosen.rollup.dst), Rollup(chosen.rollup.src, itself)
    periods = view.split(each if chosen.service is None else "day")
    layers = [view, *periods.values()]
    pages, earlier = pages_of(layers), pages_of([view.earlier] if view.earlier else [])
    sections = [addressed_sections(by_destination)[width != V4] for by_destination in (False, True)]
    own = [
        replace(chosen, filter=chosen.filter.within(**{end: only}), rollup=rollup)
        for end, rollup in zip(("src", "dst"), rollups, strict=True)
    ]
    packets, peers = np.zeros((2, len(sections), len(layers)), np.uint64)

    def tabulate(side: int) -> list[Ranked]:
        recipe, found = recipe_of(own[side], sections[side], Tabulate()), defaultdict[int, list[Found]](list)
        for start in range(0, len(pages), MAX_PERIODS) if earlier else ():  # They share one reading of it.
            some = slice(start, start + MAX_PERIODS)
            for row in joined(sweep(view.source, pages[some] + earlier, recipe)):
                packets[side, some], peers[side, some] = row.packets[0], row.degree[0]
        for at, part in () if earlier else sweep_apart(view.source, pages, recipe):
            found[at].append(part)
        for at, parts in found.items():
            for row in joined(results(recipe, parts)):
                packets[side, at], peers[side, at] = row.packets[0, 0], row.degree[0, 0]
        return []

    def rank(side: int) -> list[Ranked]:
        if not n:
            return []
        pieces = sweep(view.source, pages[:1] + earlier, recipe_of(own[side], sections[side], Take(n)))
        peer = chosen.rollup.rows(by_destination=not side)
        return [Ranked(peer.text(key[width:]), value) for key, value in top_cells(pieces, n)]

    ranked = in_parallel(lambda pair: pair[0](pair[1]), list(product((rank, tabulate), (0, 1))))[:2]
    columns = np.stack([packets[0], peers[0], packets[1], peers[1]]).tolist()
    total, *hours = (
        Traffic(*period, *values) for period, *values in zip([(None, None), *periods], *columns, strict=True)
    )
    return Host(range_text(first, last), total, hours, *(Records(own, Ranked) for own in ranked))
