"""Keeps a section's summary exact as cells are added, at a cost that follows the new cells.

Values only grow. So a new top list lies within the old one and the entries that changed, and the histogram
changes only by the rows that did. That needs each new cell's old count, and its row's old packets and degree.
An index has those in *runs*. A run has the totals so far of what some rounds changed, so the newest run that
has a key is right. `native/matrix_index.h` has the layout, and journal/tile-index.md the figures.
"""

import os
from bisect import insort
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from hypersum.errors import Corrupt
from hypersum.matrix.cells import Cells, Stop, check_sums
from hypersum.matrix.keys import Section
from hypersum.matrix.summarize import Outlines, section_summary
from hypersum.matrix.summary import TOP, Ranking, Row, Rows, SectionSummary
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

    Its top lists are right only as far down as the `floors`.
    """
    section, seed = new.section, _new_seed()
    changes = Outlines({section: tuple(map(max, floors, old.floors() if old else floors))})[section]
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
    bins = Counter(dict(enumerate(changes.inner.histogram)))
    if old:
        bins.update(dict(enumerate(old.inner.histogram)))
        bins.update(_bins(old.first, old.last))
    bins.subtract(_bins(first, last))
    histogram = [bins[at] % 2**64 for at in range(max(bins) + 1)]
    while histogram and not histogram[-1]:
        histogram.pop()
    no_ends = (), [(row.address, row.packets) for row in inner], [(row.address, row.degree) for row in inner]
    top_cells, by_packets, by_degree = map(_ranked, old.lists if old else [()] * 3, no_ends, changes.lists)
    return SectionSummary(
        cells=sum(part.cells for part in parts),
        packets=packets,
        fingerprint=sum(part.fingerprint for part in parts) % 2**64,
        top_cells=top_cells,
        first=first,
        inner=Rows(by_packets, by_degree, tuple(histogram)),
        last=last,
    )


def _bins(*rows: Row | None) -> list[int]:
    return [row.degree.bit_length() - 1 for row in rows if row]


def _place(entry: tuple[bytes, int]) -> tuple[int, bytes]:
    return -entry[1], entry[0]


def _ranked(old: Ranking, *later: Iterable[tuple[bytes, int]]) -> Ranking:
    """A key's last value counts."""
    if not (changed := {key: value for entries in later for key, value in entries}):
        return old
    ranking = [entry for entry in old if entry[0] not in changed]
    if 10 * len(changed) > len(ranking):
        return tuple(sorted([*ranking, *changed.items()], key=_place)[:TOP])
    for entry in changed.items():
        insort(ranking, entry, key=_place)
    return tuple(ranking[:TOP])
