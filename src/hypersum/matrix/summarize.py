"""Summaries from cells. The result doesn't depend on how the cells are cut into chunks."""

from collections.abc import Iterable

import numpy as np

from hypersum.errors import InvariantError
from hypersum.matrix.cells import Cells, Words
from hypersum.matrix.summary import TOP, Ranking, Row, Rows, SectionSummary, Summary, merge
from hypersum.native import _loops

# What the native loop finds in a chunk. The tops are of cells, of rows by packets and of rows by
# degree. `first` and `last` are those rows' packets and degree.
_TOP = np.dtype([("to_beat", "u8"), ("size", "u8"), ("cells", "u8", TOP), ("values", "u8", TOP)])
OUTLINE = np.dtype(
    [(name, "u8") for name in ("transposed", "fingerprint", "packets")]
    + [("first", "u8", 2), ("last", "u8", 2), ("histogram", "u8", 64), ("tops", _TOP, 3)]
)


def summarize(chunks: Iterable[Cells]) -> Summary:
    """Summarize chunks in key order."""
    summary = Summary()
    for cells in chunks:
        summary = extend(summary, cells)
    return summary


def fold_rows(cells: Cells) -> tuple[Words, Words, Words]:
    """For each row: the position of its last cell, its packets and its degree."""
    ends, totals = np.empty((2, len(cells) + 1), np.uint64)
    ends[0] = totals[0] = 0
    rows = _check_total(_loops.fold_rows(cells.section.words, cells.keys, cells.counts, ends[1:], totals[1:]))
    return ends[1 : rows + 1] - 1, totals[1 : rows + 1] - totals[:rows], ends[1 : rows + 1] - ends[:rows]


def extend(summary: Summary, cells: Cells) -> Summary:
    """Take in cells whose keys follow all those that `summary` covers."""
    if not cells:
        return summary
    section, size = cells.section, cells.section.address_size
    records = np.zeros(1, OUTLINE)
    outline = records[0]
    outline["transposed"] = section.by_destination
    if known := summary.sections.get(section):
        rankings = known.top_cells, known.inner.by_packets, known.inner.by_degree
        outline["tops"]["to_beat"] = [top[-1][1] if len(top) == TOP else 0 for top in rankings]
    _check_total(_loops.outline(section.words, cells.keys, cells.counts, records))
    top_cells, by_packets, by_degree = outline["tops"]
    histogram = outline["histogram"].tolist()
    while histogram and not histogram[-1]:
        histogram.pop()
    last = Row(cells.key(-1)[1 : 1 + size], *outline["last"].tolist())
    alone = last.degree == len(cells)
    part = SectionSummary(
        cells=len(cells),
        packets=int(outline["packets"]),
        fingerprint=int(outline["fingerprint"]),
        top_cells=_ranking(cells, top_cells, 2 * size),
        first=last if alone else Row(cells.key(0)[1 : 1 + size], *outline["first"].tolist()),
        inner=Rows(_ranking(cells, by_packets, size), _ranking(cells, by_degree, size), tuple(histogram)),
        last=None if alone else last,
    )
    return merge([summary, Summary({section: part})])


def _ranking(cells: Cells, top: np.void, key_bytes: int) -> Ranking:
    if not (size := int(top["size"])):
        return ()
    data, stride = cells.keys[top["cells"][:size]].astype(">u8").tobytes(), 8 * cells.section.words
    keys = [data[start : start + key_bytes] for start in range(0, len(data), stride)]
    return tuple(zip(keys, top["values"][:size].tolist(), strict=True))


def _check_total(result: int) -> int:
    if result < 0:
        raise InvariantError("a matrix's packet total does not fit in 64 bits")
    return result
