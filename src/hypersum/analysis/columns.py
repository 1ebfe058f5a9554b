"""Cells with their bytes, and perhaps their services, as further columns."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np

from hypersum.analysis.reductions import Take
from hypersum.analysis.rows import find, run_starts
from hypersum.analysis.view import View
from hypersum.matrix.cells import Cells, Words, concatenate
from hypersum.matrix.keys import Section, addressed_sections
from hypersum.matrix.services import links_of


class Sized(NamedTuple):
    cells: Cells  # With packets. A link comes once for each of its services, if those are given.
    bytes: Words | None = None
    services: Words | None = None

    def part(self, which: Any) -> "Sized":
        return Sized(self.cells[which], *(None if column is None else column[which] for column in self[1:]))


def names_of(*, with_bytes: bool, by_service: bool) -> list[str]:
    return ["packets", "bytes", "service"][: 3 if by_service else 1 + with_bytes]


def sized(
    view: View,
    *,
    with_bytes: bool,
    by_service: bool,
    cells_of: Callable[[View], Iterable[Cells]] = View.cells,
) -> Iterator[Sized]:
    """Stream a view's cells in key order. A day that lacks the columns is refused before the first."""
    if by_service:
        (view := view.measured()).reading(by_service=True)
        return _by_service(view)
    if not with_bytes:
        return map(Sized, cells_of(view))
    return _joined(cells_of(view), iter(cells_of(view.where(min_packets=1).in_bytes())))


def _joined(packets: Iterable[Cells], sizes: Iterator[Cells]) -> Iterator[Sized]:
    """Either may have cells that the other lacks: those below `min_packets`, and those of no bytes."""
    held = next(sizes, None)
    for cells in packets:
        found, end = np.zeros(len(cells), np.uint64), cells.key(-1) + b"\0"
        while held is not None:
            count = held.position(end)
            if count and held.section is cells.section:
                start = cells.position(held.key(0))
                if np.array_equal(cells.keys[start : start + count], held.keys[:count]):
                    found[start : start + count] = held.counts[:count]
                else:
                    theirs, own = find(held.keys[:count], cells.keys)
                    found[own] = held.counts[theirs]
            if held := held[count:]:
                break
            held = next(sizes, None)
        yield Sized(cells, found)


def _by_service(view: View) -> Iterator[Sized]:
    def read(view: View, section: Section) -> Iterator[Cells]:
        return (cells for piece in view.reduce(section, Take()) for cells in piece.cells())

    only = view.selection.service
    plain = View.cells if only is not None else lambda own: read(own, Section.UNADDRESSED)
    for rows in sized(view, with_bytes=True, by_service=False, cells_of=plain):
        yield rows._replace(services=np.full(len(rows.cells), only or 0, np.uint64))
    for section in addressed_sections(False) if only is None else ():
        chunks = read(view.reading(by_service=True, min_packets=1), section.with_service)
        for cells in _whole_links(chunks):
            if (rows := _of_links_with(view.selection.min_packets, _unpaired(cells))).cells:
                yield rows


def _whole_links(chunks: Iterable[Cells]) -> Iterator[Cells]:
    """Cut the chunks anew, so that none parts the services of a link."""
    waiting = list[Cells]()
    for chunk in chunks:
        cells = concatenate([*waiting, chunk])
        last = int(run_starts(links_of(cells))[-1])
        waiting = [cells[last:]]
        yield from filter(len, [cells[:last]])
    yield from waiting


def _unpaired(cells: Cells) -> Sized:
    """Make one row of each cell of packets and the cell of bytes after it."""
    starts = np.flatnonzero(cells.keys[:, -1] & np.uint64(1) == 0)
    packets, links = cells.counts[starts], np.ascontiguousarray(links_of(cells)[starts])
    sizes = np.add.reduceat(cells.counts, starts) - packets
    return Sized(Cells(cells.section.without_service, links, packets), sizes, cells.keys[starts, -1] >> 1)


def _of_links_with(min_packets: int, rows: Sized) -> Sized:
    """Keep all the rows of each link whose services have so many packets together."""
    if min_packets <= 1:
        return rows
    starts = run_starts(rows.cells.keys)
    passes = np.add.reduceat(rows.cells.counts, starts) >= min_packets
    return rows.part(np.repeat(passes, np.diff(starts, append=len(rows.cells))))
