"""Keeps a section's summary exact as cells are added, at a cost that follows the new cells.

Values only grow. So a new top list lies within the old one and the entries that changed, and the histogram
changes only by the rows that did. That needs each new cell's old count, and its row's old packets and degree.
An index has those in *runs*. A run has the totals so far of what some rounds changed, so the newest run that
has a key is right. `native/matrix_index.h` has the layout, and journal/tile-index.md the figures.
"""

import os
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from hypersum.errors import Corrupt
from hypersum.matrix.cells import Cells, Stop, check_sums
from hypersum.matrix.keys import Section
from hypersum.matrix.summarize import Outlines, section_summary
from hypersum.matrix.summary import Rows, SectionSummary, reranked
from hypersum.native import _loops


class Map(NamedTuple):
    """Packed keys and their values. Each part is checked when it is used, and damage raises `Corrupt`."""

    data: memoryview
    entries: int
    seed: int  # Of its checksums.


class Run(NamedTuple):
    cells: Map  # Each one's count.
    rows: Map  # Each one's packets and degree.


def grow(
    old: SectionSummary | None, runs: Sequence[Run], new: Cells, floors: Sequence[int] = (0, 0, 0)
) -> tuple[SectionSummary, Run]:
    """Return the summary with the new cells, and the run that goes before `runs`, which are newest first.

    Its top lists have only the entries that have changed and reach the `floors`, and the rows that are no
    longer at an end. The lead has the others, in its band's last lists: see `plan.pages.next_page`.
    """
    section, seed = new.section, _new_seed()
    changes = Outlines({section: tuple(floors)})[section]
    rooms = np.empty((2, _loops.map_room(section.words, len(new))), np.uint8)
    stop, *sizes = _loops.grow_index(section.words, new.keys, new.counts, changes, tuple(runs), seed, *rooms)
    _check(stop)
    maps = (Map(room.data[:size], entries, seed) for room, (size, entries) in zip(rooms, sizes, strict=True))
    return _changed(old, section_summary(section, changes[0])), Run(*maps)


def overlay(section: Section, newer: Run, older: Run) -> Run:
    """Return one run that stands for both."""

    def one(new: Map, old: Map) -> Map:
        room = np.empty(_loops.map_room(section.words, old.entries + new.entries), np.uint8)
        stop, (size, entries) = _loops.overlay_maps(section.words, old, new, seed := _new_seed(), room)
        _check(stop)
        return Map(room.data[:size], entries, seed)

    return Run(*map(one, newer, older))


def _new_seed() -> int:
    return int.from_bytes(os.urandom(8))


def _check(stop: int) -> None:
    if check_sums(stop) == Stop.MALFORMED:
        raise Corrupt("a tile's index is damaged")


def _changed(old: SectionSummary | None, changes: SectionSummary) -> SectionSummary:
    """`changes` has what the totals and the whole histogram gain, and new values in its lists and ends."""
    parts = [old, changes] if old else [changes]
    if (packets := sum(part.packets for part in parts)) >> 64:
        check_sums(Stop.TOTAL_OVERFLOWED)
    ends = {row.address: row for part in parts for row in (part.first, part.last) if row}
    first, *inner = (ends[address] for address in sorted(ends))
    last = inner.pop() if inner else None
    histogram = [0] * 64
    gains = [gain for part in parts for gain in enumerate(part.inner.histogram)]
    for rows, sign in ((old.first, old.last) if old else (), 1), ((first, last), -1):
        gains += [(row.degree.bit_length() - 1, sign) for row in rows if row]
    for at, gain in gains:
        histogram[at] = (histogram[at] + gain) % 2**64
    while histogram and not histogram[-1]:
        histogram.pop()
    no_ends = (), [(row.address, row.packets) for row in inner], [(row.address, row.degree) for row in inner]
    top_cells, by_packets, by_degree = (
        reranked((), (*own, *new)) for own, new in zip(no_ends, changes.lists, strict=True)
    )
    return SectionSummary(
        cells=sum(part.cells for part in parts),
        packets=packets,
        fingerprint=sum(part.fingerprint for part in parts) % 2**64,
        top_cells=top_cells,
        first=first,
        inner=Rows(by_packets, by_degree, tuple(histogram)),
        last=last,
    )
