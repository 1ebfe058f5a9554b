"""What is known of a key range without reading its cells: totals, top lists and degrees.

Merging the summaries of neighbouring ranges gives exactly the summary of their union, however the
cuts fall. A cut can fall inside a row, so a range's first and last rows are kept apart from the
ranking until their neighbours are known.
"""

from bisect import bisect_right
from collections.abc import Iterable, Mapping, Sequence
from itertools import chain, zip_longest
from operator import itemgetter

from msgspec import Struct
from msgspec.structs import replace

from hypersum.errors import InvariantError
from hypersum.matrix.keys import Section, addressed_sections

TOP = 1000  # The entries of a top list. `native/matrix.h` has the same number.

# (a row's address, or a cell's row and column; its value). Largest value first, then smallest key.
Ranking = tuple[tuple[bytes, int], ...]
# The least value that can still enter each of a section's `lists`. Values only grow, so once a range has a
# full list, no part of that range needs to report a value below the list's last.
Floors = Mapping[Section, tuple[int, ...]]
NO_FLOORS: Floors = {}


class Row(Struct, frozen=True, array_like=True):
    address: bytes
    packets: int
    degree: int


class Rows(Struct, frozen=True, array_like=True):
    """Rows that are known whole."""

    by_packets: Ranking = ()
    by_degree: Ranking = ()
    histogram: tuple[int, ...] = ()  # Entry i counts the rows with a degree in [2**i, 2**(i + 1)).

    @classmethod
    def of(cls, row: Row) -> "Rows":
        histogram = (0,) * (row.degree.bit_length() - 1) + (1,)
        return cls(((row.address, row.packets),), ((row.address, row.degree),), histogram)


class SectionSummary(Struct, frozen=True, array_like=True):
    """At least one cell of one section."""

    cells: int
    packets: int
    fingerprint: int
    top_cells: Ranking
    first: Row
    inner: Rows
    last: Row | None  # None if `first` is the only row.

    @classmethod
    def bare(cls, cells: int, packets: int, fingerprint: int) -> "SectionSummary":
        """Return one of totals alone. It has all in one row without an address, so it merges like others."""
        return cls(cells, packets, fingerprint, (), Row(b"", packets, cells), Rows(), None)

    @property
    def lists(self) -> tuple[Ranking, Ranking, Ranking]:
        return self.top_cells, self.inner.by_packets, self.inner.by_degree

    def floors(self) -> tuple[int, ...]:
        return tuple(ranking[-1][1] if len(ranking) == TOP else 0 for ranking in self.lists)

    def after(self, before: "SectionSummary") -> "SectionSummary":
        """Return it with the entries of its range's earlier top lists that its own don't replace."""
        top_cells, by_packets, by_degree = map(reranked, before.lists, self.lists)
        return replace(self, top_cells=top_cells, inner=Rows(by_packets, by_degree, self.inner.histogram))

    def above(self, floors: Sequence[int]) -> "SectionSummary":
        top_cells, by_packets, by_degree = (
            ranking[: bisect_right(ranking, -floor, key=lambda entry: -entry[1])]
            for ranking, floor in zip(self.lists, floors, strict=True)
        )
        return replace(self, top_cells=top_cells, inner=Rows(by_packets, by_degree, self.inner.histogram))


class Summary(Struct, frozen=True, array_like=True):
    """Readers take the range as whole. Addresses are 4 or 16 bytes, and IPv4 wins a tie."""

    sections: dict[Section, SectionSummary] = {}

    def floors(self) -> Floors:
        return {section: part.floors() for section, part in self.sections.items()}

    def above(self, floors: Floors) -> "Summary":
        """Return it without the entries of its top lists that are below the floors."""
        return Summary({at: it.above(floors[at]) if at in floors else it for at, it in self.sections.items()})

    def total(self, by_destination: bool) -> tuple[int, int]:
        """Packets and fingerprint of one orientation, with the unaddressed packets and without minutes."""
        rows = [at for at in self.sections if not at.has_minutes]
        parts = self._parts(at for at in rows if not at.links or at.by_destination == by_destination)
        return sum(part.packets for part in parts), sum(part.fingerprint for part in parts) % 2**64

    @property
    def packets(self) -> int:
        return self.total(by_destination=False)[0]

    @property
    def cells(self) -> int:
        """Addressed cells, counted once."""
        return sum(part.cells for part in self._parts(addressed_sections(False)))

    @property
    def stored_cells(self) -> int:
        """Cells over all sections."""
        return sum(part.cells for part in self.sections.values())

    @property
    def unaddressed(self) -> int:
        """Packets without addresses."""
        return sum(part.packets for part in self._parts([Section.UNADDRESSED]))

    def rows(self, by_destination: bool) -> Rows:
        """The top lists and degree histogram of all sources, or of all destinations."""
        rows = []
        for part in self._parts(addressed_sections(by_destination)):
            rows += [Rows.of(part.first), part.inner]
            if part.last:
                rows.append(Rows.of(part.last))
        return _join_rows(rows)

    def top_cells(self) -> list[tuple[bytes, bytes, int]]:
        """(source, destination, packets) of the largest addressed cells."""
        top = _rank(part.top_cells for part in self._parts(addressed_sections(False)))
        return [(key[: len(key) // 2], key[len(key) // 2 :], packets) for key, packets in top]

    def quantities(self) -> dict[str, int]:
        """The Graph Challenge's nine quantities, over addressed packets."""
        sources, destinations = self.rows(by_destination=False), self.rows(by_destination=True)
        return {
            "n_packets": self.packets - self.unaddressed,
            "n_links": self.cells,
            "max_packets": _largest(self.top_cells()),
            "n_sources": sum(sources.histogram),
            "max_source_packets": _largest(sources.by_packets),
            "max_fan_out": _largest(sources.by_degree),
            "n_destinations": sum(destinations.histogram),
            "max_destination_packets": _largest(destinations.by_packets),
            "max_fan_in": _largest(destinations.by_degree),
        }

    def _parts(self, sections: Iterable[Section]) -> list[SectionSummary]:
        return [self.sections[section] for section in sections if section in self.sections]


class RisingFloors:
    """Shortens the summaries of disjoint ranges as they come, so that thousands of them can be held."""

    def __init__(self) -> None:
        self._largest: dict[Section, list[list[int]]] = {}  # The values of each top list so far.

    def trimmed(self, summary: Summary) -> Summary:
        """Return it without the entries that can't be in the top lists of them all."""
        floors = {}
        for section, part in summary.sections.items():
            pairs = zip(self._largest.get(section, [[], [], []]), part.lists, strict=True)
            largest = [sorted([*old, *map(itemgetter(1), new)], reverse=True)[:TOP] for old, new in pairs]
            self._largest[section] = largest
            floors[section] = tuple(values[-1] if len(values) == TOP else 0 for values in largest)
        return summary.above(floors)


def merge(summaries: Iterable[Summary]) -> Summary:
    """Summarize the union of disjoint ranges, given in key order."""
    parts: dict[Section, list[SectionSummary]] = {}
    for summary in summaries:
        for section, part in summary.sections.items():
            parts.setdefault(section, []).append(part)
    return Summary({section: _join_section(parts[section]) for section in sorted(parts)})


def _join_section(parts: Sequence[SectionSummary]) -> SectionSummary:
    packets = sum(part.packets for part in parts)
    if packets >> 64:
        raise InvariantError("a matrix's packet total does not fit in 64 bits")
    edges: list[Row] = []  # The rows that touch a cut, with their pieces added.
    inners: list[list[Rows]] = []  # What lies between each of those and the next.
    for part in parts:
        if not edges or edges[-1].address < part.first.address:
            edges.append(part.first)
            inners.append([])
        elif (row := edges[-1]).address == part.first.address:
            edges[-1] = Row(row.address, row.packets + part.first.packets, row.degree + part.first.degree)
        else:
            raise InvariantError("summaries were merged out of key order")
        if part.last:
            inners[-1].append(part.inner)
            edges.append(part.last)
            inners.append([])
    inner = inners[0]
    for row, after in zip(edges[1:-1], inners[1:-1], strict=True):
        inner += [Rows.of(row), *after]
    return SectionSummary(
        cells=sum(part.cells for part in parts),
        packets=packets,
        fingerprint=sum(part.fingerprint for part in parts) % 2**64,
        top_cells=_rank(part.top_cells for part in parts),
        first=edges[0],
        inner=_join_rows(inner),
        last=edges[-1] if len(edges) > 1 else None,
    )


def _join_rows(parts: Sequence[Rows]) -> Rows:
    return Rows(
        _rank(part.by_packets for part in parts),
        _rank(part.by_degree for part in parts),
        tuple(map(sum, zip_longest(*(part.histogram for part in parts), fillvalue=0))),
    )


def _rank(rankings: Iterable[Ranking]) -> Ranking:
    """The rankings come in key order, so a stable sort by value breaks ties by key."""
    return tuple(sorted(chain.from_iterable(rankings), key=itemgetter(1), reverse=True)[:TOP])


def reranked(old: Ranking, new: Sequence[tuple[bytes, int]]) -> Ranking:
    """Return a top list with some new entries, and new values of old ones."""
    return tuple(sorted(dict((*old, *new)).items(), key=lambda one: (-one[1], one[0]))[:TOP]) if new else old


def _largest(ranking: Sequence[tuple[*tuple[bytes, ...], int]]) -> int:
    return ranking[0][-1] if ranking else 0
