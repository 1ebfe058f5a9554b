"""Summaries from cells. The result doesn't depend on how the cells are cut into chunks."""

from collections.abc import Iterable

import numpy as np

from hypersum.errors import InvariantError
from hypersum.matrix.cells import Cells, Words, fingerprint
from hypersum.matrix.summary import TOP, Ranking, Row, Rows, SectionSummary, Summary, merge
from hypersum.native import _loops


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
    rows = _loops.fold_rows(cells.section.words, cells.keys, cells.counts, ends[1:], totals[1:])
    if rows < 0:
        raise InvariantError("a matrix's packet total does not fit in 64 bits")
    return ends[1 : rows + 1] - 1, totals[1 : rows + 1] - totals[:rows], ends[1 : rows + 1] - ends[:rows]


def extend(summary: Summary, cells: Cells) -> Summary:
    """Take in cells whose keys follow all those that `summary` covers."""
    if not cells:
        return summary
    last_cells, packets, degrees = fold_rows(cells)
    size = cells.section.address_size

    def row(index: int) -> Row:
        return Row(cells.key(int(last_cells[index]))[1 : 1 + size], int(packets[index]), int(degrees[index]))

    def rank_inner_rows(values: Words, to_beat: Ranking) -> Ranking:
        best = _best(values[1:-1], to_beat) + 1
        return _ranking(cells.keys[last_cells[best]], size, values[best])

    known = summary.sections.get(cells.section)
    known_rows = known.inner if known else Rows()
    best_cells = _best(cells.counts, known.top_cells if known else ())
    part = SectionSummary(
        cells=len(cells),
        packets=int(packets.sum()),
        fingerprint=fingerprint(cells),
        top_cells=_ranking(cells.keys[best_cells], 2 * size, cells.counts[best_cells]),
        first=row(0),
        inner=Rows(
            rank_inner_rows(packets, known_rows.by_packets),
            rank_inner_rows(degrees, known_rows.by_degree),
            _histogram(degrees[1:-1]),
        ),
        last=row(-1) if len(packets) > 1 else None,
    )
    return merge([summary, Summary({cells.section: part})])


def _best(values: Words, to_beat: Ranking) -> np.ndarray[tuple[int, ...], np.dtype[np.intp]]:
    """Positions of the values that may enter the ranking, best first. Later keys lose ties."""
    contenders = np.flatnonzero(values > (to_beat[-1][1] if len(to_beat) == TOP else 0))
    if len(contenders) > 8 * TOP:
        # A plain sort is the fastest way to the threshold. `np.partition` is slow among so many ties.
        least = np.sort(values)[-TOP]
        contenders = np.concatenate([np.flatnonzero(values > least), np.flatnonzero(values == least)[:TOP]])
    return contenders[np.argsort(~values[contenders], kind="stable")[:TOP]]


def _ranking(keys: Words, size: int, values: Words) -> Ranking:
    data, stride = keys.astype(">u8").tobytes(), 8 * keys.shape[1]
    return tuple((data[i * stride : i * stride + size], value) for i, value in enumerate(values.tolist()))


def _histogram(degrees: Words) -> tuple[int, ...]:
    histogram: list[int] = []
    while len(degrees):
        larger = degrees.compress(degrees >= 2 << len(histogram))
        histogram.append(len(degrees) - len(larger))
        degrees = larger
    return tuple(histogram)
