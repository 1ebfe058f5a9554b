"""Exact top lists. The largest value comes first; a tie goes to IPv4, then to the lower address."""

from collections.abc import Iterable
from operator import index, itemgetter
from typing import Literal, TypeVar, get_args

from msgspec import Struct

from hypersum.analysis.addresses import Words, packed
from hypersum.analysis.reductions import MAX_TOP, Piece, Take, Tally
from hypersum.analysis.rows import joined, largest
from hypersum.analysis.view import View
from hypersum.errors import HypersumError
from hypersum.matrix.keys import addressed_sections
from hypersum.plan.manifest import SHORT_TOP

T = TypeVar("T")
Measure = Literal["fan-out", "fan-in", "src-packets", "dst-packets", "links"]
ByteMeasure = Literal["src-bytes", "dst-bytes", "link-bytes"]
IN_BYTES = {"src-bytes": "src-packets", "dst-bytes": "dst-packets", "link-bytes": "links"}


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
    if by in IN_BYTES:
        view, by = view.in_bytes(), IN_BYTES[by]
    if by == "links":
        return top_links(view, n)
    by_destination = by in ("fan-in", "dst-packets")
    measure: Literal["packets", "degree"] = "degree" if by.startswith("fan") else "packets"
    sections = addressed_sections(by_destination)
    ranking: list[tuple[bytes, int]] = []
    if summary := view.summary(sections) if n <= SHORT_TOP else view.stored_summary(sections, n):
        ranking += getattr(summary.rows(by_destination), f"by_{measure}")[:n]
    else:
        for section in sections:
            for rows in joined(view.reduce(section, Tally(n, measure))):
                values = getattr(rows, measure)
                found = ((packed(rows.addresses[i]), int(values[i])) for i in contenders(values, ranking, n))
                ranking = best(ranking, found, n)
    return [
        Ranked(view.selection.rollup.rows(by_destination).text(address), value) for address, value in ranking
    ]


def top_links(view: View, n: int) -> list[Link]:
    sections = addressed_sections(False)
    if summary := view.stored_summary(sections, n):
        ranking = [(src + dst, value) for src, dst, value in summary.top_cells()[:n]]
    else:
        ranking = top_cells((piece for section in sections for piece in view.reduce(section, Take(n))), n)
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
    if by not in (names := (*get_args(Measure), *IN_BYTES)):
        raise HypersumError(f"can't rank by {by!r}: use one of {', '.join(names)}")
    return by


def check_length(n: int) -> int:
    """Return it as Python's own integer, which a request can carry."""
    if not 1 <= n <= MAX_TOP:
        raise HypersumError(f"-n {n}: a top list has 1 to {MAX_TOP:,} entries: export for more")
    return index(n)
