"""Summaries from cells. The result doesn't depend on how the cells are cut into chunks."""

from collections.abc import Iterable

import numpy as np

from hypersum.errors import InvariantError
from hypersum.matrix.cells import Cells, Hashing, Records, Words, check_sums
from hypersum.matrix.keys import Section
from hypersum.matrix.summary import NO_FLOORS, TOP, Floors, Ranking, Row, Rows, SectionSummary, Summary
from hypersum.native import _loops

# What the native loops have found in a section so far. `first` is set when that row ends.
_ROW = np.dtype([("packets", "u8"), ("degree", "u8"), ("key", "u8", 4)])
_RANKED = np.dtype([("value", "u8"), ("turn", "u8"), ("key", "u8", 4)])
_TOP = np.dtype([("length", "u8"), ("to_beat", "u8"), ("size", "u8"), ("entries", _RANKED, TOP)])
_LISTS = "by_count", "by_packets", "by_degree"
OUTLINE = np.dtype(
    [(name, "u8") for name in ("hashing", "cells", "packets", "fingerprint")]
    + [("histogram", "u8", 64), ("first", _ROW), ("last", _ROW)]
    + [(name, _TOP) for name in _LISTS]
)


class Outlines(dict[Section, Records]):
    """A summary in the making. Each section's cells must come in key order."""

    def __init__(self, floors: Floors = NO_FLOORS, top: int = TOP) -> None:
        self._floors, self._top = floors, top

    def __missing__(self, section: Section) -> Records:
        self[section] = outline = np.zeros(1, OUTLINE)
        outline["hashing"] = Hashing.of(section)
        floors = self._floors.get(section, (0, 0, 0)) if section.has_links else [2**64] * 3
        for name, floor in zip(_LISTS, floors, strict=True):
            outline[name]["length"], outline[name]["to_beat"] = self._top, max(0, floor - 1)
        return outline

    def take(self, cells: Cells) -> None:
        outline, words = self[cells.section], cells.section.words
        if (
            cells
            and outline["cells"][0]
            and cells.keys[0].tolist() <= outline["last"]["key"][0, :words].tolist()
        ):
            raise InvariantError("cells were summarized out of key order")
        check_sums(_loops.outline(words, cells.keys, cells.counts, outline, *cells.further))

    def summary(self) -> Summary:
        found = {section: outline[0] for section, outline in sorted(self.items())}
        return Summary(
            {section: section_summary(section, it) for section, it in found.items() if it["cells"]}
        )


def summarize(chunks: Iterable[Cells], top: int = TOP) -> Summary:
    """Summarize chunks in key order."""
    outlines = Outlines(top=top)
    for cells in chunks:
        outlines.take(cells)
    return outlines.summary()


def fold_rows(cells: Cells) -> tuple[Words, Words, Words]:
    """For each row: the position of its last cell, its packets and its degree."""
    ends, totals = np.empty((2, len(cells) + 1), np.uint64)
    ends[0] = totals[0] = 0
    rows = check_sums(_loops.fold_rows(cells.section.words, cells.keys, cells.counts, ends[1:], totals[1:]))
    return ends[1 : rows + 1] - 1, totals[1 : rows + 1] - totals[:rows], ends[1 : rows + 1] - ends[:rows]


def section_summary(section: Section, outline: np.void) -> SectionSummary:
    if not section.has_links:  # Only links are ranked, and totals grow without a look at old cells.
        return SectionSummary.bare(*(int(outline[name]) for name in ("cells", "packets", "fingerprint")))
    size, histogram = section.address_size, outline["histogram"].tolist()
    while histogram and not histogram[-1]:
        histogram.pop()
    first, last = (
        Row(row["key"].astype(">u8").tobytes()[:size], int(row["packets"]), int(row["degree"]))
        for row in (outline["first"], outline["last"])
    )
    return SectionSummary(
        cells=int(outline["cells"]),
        packets=int(outline["packets"]),
        fingerprint=int(outline["fingerprint"]),
        top_cells=_ranking(outline["by_count"], 2 * size),
        first=first if first.degree else last,
        inner=Rows(
            _ranking(outline["by_packets"], size), _ranking(outline["by_degree"], size), tuple(histogram)
        ),
        last=last if first.degree else None,
    )


def _ranking(top: np.void, key_bytes: int) -> Ranking:
    if not top["size"]:
        return ()
    entries = top["entries"][: top["size"]]
    order = np.lexsort((entries["turn"], ~entries["value"]))
    keys = entries["key"][order].astype(">u8").view(f"V{key_bytes}")[:, 0]
    return tuple(zip(keys.tolist(), entries["value"][order].tolist(), strict=True))
