"""Exact top lists. The largest value comes first; a tie goes to IPv4, then to the lower address."""

from collections.abc import Iterable
from itertools import chain
from operator import index, itemgetter
from typing import Literal, TypeVar, get_args

from msgspec import Struct

from hypersum.analysis.jobs.reductions import MAX_TOP, Piece, Take, Tally
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import Words, packed
from hypersum.analysis.shared.rows import joined, largest
from hypersum.analysis.shared.selection import COLUMNS, Column
from hypersum.analysis.shared.threads import each
from hypersum.errors import HypersumError
from hypersum.matrix.keys import Section, addressed_sections
from hypersum.plan.manifest import SHORT_TOP

T = TypeVar("T")
Measure = Literal["fan-out", "fan-in", "src-packets", "dst-packets", "links"]
ColumnMeasure = Literal[
    "src-bytes", "dst-bytes", "link-bytes",
    "src-opens", "dst-opens", "link-opens",
    "src-accepts", "dst-accepts", "link-accepts",
]  # fmt: skip
# Each of those is a `Measure` of another column.
IN_COLUMNS: dict[str, tuple[Column, str]] = {
    f"{end}-{column}": (column, measure)
    for column in COLUMNS[1:]
    for end, measure in (("src", "src-packets"), ("dst", "dst-packets"), ("link", "links"))
}


class Ranked(Struct, frozen=True):
    address: str
    value: int


class Link(Struct, frozen=True):
    src: str
    dst: str
    value: int


def top(view: View, by: str, n: int = 20) -> list[Ranked] | list[Link]:
    check_measure(by)
    n = check_length(n)
    if by in IN_COLUMNS:
        column, by = IN_COLUMNS[by]
        view = view.counting(column)
    if by == "links":
        return top_links(view, n)
    by_destination = by in ("fan-in", "dst-packets")
    measure: Literal["packets", "degree"] = "degree" if by.startswith("fan") else "packets"
    sections = addressed_sections(by_destination)

    def of_section(section: Section) -> list[tuple[bytes, int]]:
        own: list[tuple[bytes, int]] = []
        for rows in joined(view.reduce(section, Tally(n, measure))):
            values = getattr(rows, measure)
            own = best(
                own, ((packed(rows.addresses[i]), int(values[i])) for i in contenders(values, own, n)), n
            )
        return own

    is_summarized = n <= SHORT_TOP and view.selection.is_of_all_packets  # Else one short list costs less.
    if summary := view.summary(sections) if is_summarized else view.stored_summary(sections, n):
        ranking = getattr(summary.rows(by_destination), f"by_{measure}")[:n]
    else:
        ranking = best([], chain(*each(of_section, sections)), n)
    return [
        Ranked(view.selection.rollup.rows(by_destination).text(address), value) for address, value in ranking
    ]


def top_links(view: View, n: int) -> list[Link]:
    sections = addressed_sections(False)
    if summary := view.stored_summary(sections, n):
        ranking = [(src + dst, value) for src, dst, value in summary.top_cells()[:n]]
    else:
        found = each(lambda section: top_cells(view.reduce(section, Take(n)), n), sections)
        ranking = best([], chain(*found), n)
    return [Link(*view.selection.rollup.ends(key), value) for key, value in ranking]


def top_cells(pieces: Iterable[Piece], n: int) -> list[tuple[bytes, int]]:
    """Rank the cells of pieces that come in key order. The keys are without their section."""
    ranking: list[tuple[bytes, int]] = []
    for piece in pieces:
        for cells in piece.cells():
            found = ((cells.key(i)[1:], int(cells.counts[i])) for i in contenders(cells.counts, ranking, n))
            ranking = best(ranking, found, n)
    return ranking


def contenders(values: Words, ranking: list[tuple[T, int]], n: int) -> list[int]:
    """Return the positions of the values that may enter the ranking."""
    kept = largest(values, n)
    return list(kept[values[kept] > (ranking[-1][1] if len(ranking) == n else 0)])


def best(ranking: list[tuple[T, int]], later: Iterable[tuple[T, int]], n: int) -> list[tuple[T, int]]:
    """Take in entries whose keys follow the ranking's. The sort is stable, so they lose ties."""
    return sorted([*ranking, *later], key=itemgetter(1), reverse=True)[:n]


def check_measure(by: str) -> str:
    if by not in (names := (*get_args(Measure), *IN_COLUMNS)):
        raise HypersumError(f"can't rank by {by!r}: use one of {', '.join(names)}")
    return by


def check_length(n: int) -> int:
    """Return it as Python's own integer, which a request can carry."""
    if not 1 <= n <= MAX_TOP:
        raise HypersumError(f"-n {n}: a top list has 1 to {MAX_TOP:,} entries: export for more")
    return index(n)
