"""The addressed cells that differ between two selections of periods."""

from collections.abc import Iterator

import numpy as np
from msgspec import Struct

from hypersum.analysis.query.top import best, check_length
from hypersum.analysis.reductions import Changes, Compare
from hypersum.analysis.view import View
from hypersum.matrix.cells import Cells, Words
from hypersum.matrix.keys import Section, addressed_sections

_CHUNK_CELLS = 1 << 16


class Change(Struct, frozen=True):
    src: str
    dst: str
    packets: int
    against: int
    change: int


def changes(
    view: View, against: View, *, new: bool = False, gone: bool = False
) -> Iterator[tuple[Cells, Words]]:
    """Stream them all in key order: cells, whose counts may here be 0, and their counts in `against`."""
    for found in _compare(view, against, new, gone, None):
        section = Section.SRC4 if found.keys.shape[1] == 1 else Section.SRC6
        for start in range(0, len(found.keys), _CHUNK_CELLS):
            part = slice(start, start + _CHUNK_CELLS)
            yield Cells(section, found.keys[part], found.now[part]), found.before[part]


def largest_changes(
    view: View, against: View, n: int, *, new: bool = False, gone: bool = False
) -> tuple[list[Change], int]:
    """Return the `n` largest, up or down, and how many there are in all."""
    check_length(n)
    ranking: list[tuple[tuple[bytes, int, int], int]] = []
    matched = 0
    for found in _compare(view, against, new, gone, n):
        ranking = best(ranking, ((entry, abs(entry[1] - entry[2])) for entry in _entries(found)), n)
        matched += found.matched
    ends = view.selection.rollup.ends
    return [Change(*ends(key), now, before, now - before) for (key, now, before), _ in ranking], matched


def _compare(view: View, against: View, new: bool, gone: bool, top: int | None) -> Iterator[Changes]:
    # A threshold on each side alone would make a cell that merely grew past it look new.
    reduction = Compare(new, gone, view.selection.min_packets, top)
    for section in addressed_sections(False):
        yield from view.where(min_packets=1).reduce(section, reduction, [view, against])


def _entries(found: Changes) -> Iterator[tuple[bytes, int, int]]:
    keys = found.keys.astype(">u8").view(np.dtype((np.void, 8 * found.keys.shape[1])))[:, 0]
    return zip(keys.tolist(), found.now.tolist(), found.before.tolist(), strict=True)
