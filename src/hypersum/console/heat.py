"""The heat map: a roll-up of the selection inside a window, which is a prefix for each axis."""

from ipaddress import ip_network

from msgspec import Struct

from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import Addresses, Words, packed
from hypersum.analysis.shared.notation import V4, V6
from hypersum.analysis.shared.rows import column_of, row_of
from hypersum.analysis.shared.selection import Lengths, Rollup
from hypersum.console.query import FieldError, Prefix, Query, addresses_of, narrowed, prefix_of, read

HEAT_BITS = 6  # A heat map is at most 64 prefixes square.


class Axis(Struct, frozen=True):
    start: str  # The window's first address, as a decimal number, which JavaScript can read as a BigInt.
    length: int  # The window's prefix length,
    bits: int  # and that of each row or column in it.
    selected: str  # The part of this end's filter that is in the window.

    def place(self, address: Words) -> int:
        data = packed(address)
        return (int.from_bytes(data) >> 8 * len(data) - self.bits) % (1 << self.bits - self.length)


class Heat(Struct, frozen=True):
    width: int
    axes: list[Axis]
    cells: list[tuple[int, int, int]]  # Row, column and packets.


def heat(view: View, query: Query) -> Heat:
    """An axis that isn't given fits its filter. With neither, IPv6 is shown if there is no IPv4."""
    given = [read(query, axis, prefix_of) for axis in ("rows", "columns")]
    # A whole address space says nothing of the family that is wanted, if the other axis does.
    sizes = {window.max_prefixlen // 8 for window in given if window and window.prefixlen}
    if len(sizes) > 1:
        raise FieldError("columns", "the map's two prefixes must both be IPv4, or both IPv6")
    if sizes := sizes or {window.max_prefixlen // 8 for window in given if window}:
        return _draw(view, given, max(sizes))
    by = view.selection.filter
    if any(chosen is not None and not chosen.v4 for chosen in (by.src, by.dst, by.either)):
        return _draw(view, given, V6)
    first = _draw(view, given, V4)
    return first if first.cells or not (second := _draw(view, given, V6)).cells else second


def _around(chosen: Addresses | None, size: int) -> Prefix:
    """Return the longest prefix that holds a filter's addresses of one family."""
    ranges = list(chosen.ranges(size)) if chosen else []
    if not ranges:
        return ip_network((bytes(size), 0))
    first, last = ranges[0][0], ranges[-1][1]
    return ip_network((first, 8 * size - (int.from_bytes(first) ^ int.from_bytes(last)).bit_length()), False)


def _draw(view: View, given: list[Prefix | None], size: int) -> Heat:
    by, width = view.selection.filter, 8 * size
    windows = [
        window if window and window.max_prefixlen == width else _around(chosen, size)
        for window, chosen in zip(given, (by.src, by.dst), strict=True)
    ]
    down, across = axes = [
        Axis(
            str(int(window.network_address)),
            window.prefixlen,
            min(window.prefixlen + HEAT_BITS, width),
            narrowed(chosen, str(window)),
        )
        for window, chosen in zip(windows, (by.src, by.dst), strict=True)
    ]
    src, dst = (addresses_of(window) for window in windows)
    rollup = Rollup(*(Lengths(min(axis.bits, 32), axis.bits) for axis in axes))
    cells = [
        (down.place(row), across.place(column), packets)
        for chunk in view.where(filter=by.within(src=src, dst=dst), rollup=rollup).cells()
        for row, column, packets in zip(
            row_of(chunk.keys), column_of(chunk.keys), chunk.counts.tolist(), strict=True
        )
    ]
    return Heat(width, axes, cells)
