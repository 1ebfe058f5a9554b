"""Matrices by site, AS or country. The nodes add the cells up, and the reader names the groups.

With one end grouped, the other is read as the rows. Each scan then has its sums whole, as with a roll-up.
"""

from collections.abc import Container, Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import chain
from typing import Literal, TypeVar

from msgspec.structs import replace

from hypersum.analysis.export import text
from hypersum.analysis.jobs.grouping import GroupTable, Regroup
from hypersum.analysis.jobs.reductions import Reduction, Sight, Summarize, Take, Tally
from hypersum.analysis.query.stats import Report, Stats, sizes_of
from hypersum.analysis.query.top import (
    IN_COLUMNS,
    Link,
    Ranked,
    best,
    check_length,
    check_measure,
    contenders,
)
from hypersum.analysis.reader.labels import named_prefixes
from hypersum.analysis.reader.spill import summed
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import Words, words_of
from hypersum.analysis.shared.notation import V4, V6
from hypersum.analysis.shared.rows import (
    Rows,
    column_of,
    concatenate,
    join,
    joined,
    row_of,
    rows_of,
    sightings_added,
)
from hypersum.analysis.shared.threads import each
from hypersum.errors import HypersumError
from hypersum.matrix.cells import Cells, transpose
from hypersum.matrix.keys import Section, addressed_sections
from hypersum.matrix.summarize import summarize
from hypersum.matrix.summary import merge

R = TypeVar("R")

OTHER = "other"  # The group of the addresses that a file doesn't name. See `_apart`.
_BATCH = 1 << 14


class Groups:
    """Every address's group, by the narrowest entry in a file of labels. They are numbered by name."""

    def __init__(self, file: str) -> None:
        prefixes, embeddings = named_prefixes(file)
        self.given = {name for *_, name in prefixes}
        self.names = [*sorted(self.given), other := _apart(OTHER, self.given)]
        numbers, self.tables = {name: number for number, name in enumerate(self.names)}, {}
        for width in V4, V6:
            runs = _runs(
                width, ((first, bits, name) for size, first, bits, name in prefixes if size == width), other
            )
            starts = words_of(b"".join(start.to_bytes(width) for start in runs), width)
            self.tables[width] = GroupTable.of(
                len(numbers), starts, [numbers[name] for name in runs.values()]
            )
        if embeddings:
            self.tables[V6] = replace(self.tables[V6], embeddings=embeddings, ipv4_data=self.tables[V4].data)


def _apart(ours: str, given: Container[str]) -> str:
    """Return one of our own names, in as many parentheses as set it apart from the names in a user's file."""
    while ours in given:
        ours = f"({ours})"
    return ours


def _runs(width: int, prefixes: Iterator[tuple[int, int, str]], other: str) -> dict[int, str]:
    """Return where each run of addresses begins, in order, and its name. Sorted prefixes nest or follow."""
    size = 1 << 8 * width
    runs, around = {0: other}, [(size + 1, other)]  # The ends of the prefixes that hold the present address.
    for first, bits, name in chain(prefixes, [(size, 0, other)]):
        while around[-1][0] <= first:
            end, _ = around.pop()
            runs[end] = around[-1][1]
        runs[first] = name
        around.append((first + (size >> bits), name))
    del runs[size]
    return runs


@dataclass(frozen=True)
class Grouped:
    """A view's cells with one end or both added up by group. `min_packets` applies to those sums."""

    view: View
    ends: tuple[Groups | None, Groups | None]

    def __post_init__(self) -> None:
        rollup = self.view.selection.rollup
        if any(
            own and lengths != type(lengths)()
            for own, lengths in zip(self.ends, (rollup.src, rollup.dst), strict=True)
        ):
            raise HypersumError(
                "an end can be rolled up or grouped, but not both: roll up only the other end"
            )

    @classmethod
    def of(cls, view: View, both: str | None, src: str | None, dst: str | None) -> "Grouped":
        """Read the files of `--group`, `--group-src` and `--group-dst`."""
        groups = {file: Groups(file) for file in {src or both, dst or both} if file}
        return cls(view, (groups.get(src or both or ""), groups.get(dst or both or "")))

    def batches(self) -> Iterator[tuple[list[str], list[str], list[int]]]:
        """Yield sources, destinations and packets, the unaddressed first, and then in order of source."""
        unaddressed = (c for piece in self.view.reduce(Section.UNADDRESSED, Take()) for c in piece.cells())
        for whole in chain(unaddressed, self._by_source()):
            for cells in (whole[at : at + _BATCH] for at in range(0, len(whole), _BATCH)):
                yield *self._texts(cells), cells.counts.tolist()

    def top(self, by: str, n: int = 20) -> list[Ranked] | list[Link]:
        """Rank as `top` does. A group is one peer, and a tie goes by address before it goes by name."""
        if by in IN_COLUMNS:
            column, by = IN_COLUMNS[by]
            return Grouped(self.view.counting(column), self.ends).top(by, n)
        n, side = check_length(n), check_measure(by) in ("fan-in", "dst-packets")
        if by == "links":
            links: list[tuple[tuple[str, str], int]] = []
            for cells in self._both(False) if all(self.ends) else self._taken(Take(n)):
                if at := contenders(cells.counts, links, n):
                    pairs = zip(
                        *self._texts(Cells(cells.section, cells.keys[at], cells.counts[at])), strict=True
                    )
                    links = best(links, zip(pairs, cells.counts[at].tolist(), strict=True), n)
            return [Link(*pair, value) for pair, value in links]
        ranking: list[tuple[str, int]] = []
        measure: Literal["packets", "degree"] = "degree" if by.startswith("fan") else "packets"
        # A group's packets don't depend on its peers' groups, and with one end the nodes do all.
        if all(self.ends) and measure == "packets" and self.view.selection.min_packets <= 1:
            return Grouped(self.view, (None, self.ends[1]) if side else (self.ends[0], None)).top(by, n)
        for rows in self._rows(side, Tally(n, measure)):
            if at := contenders(values := getattr(rows, measure), ranking, n):
                found = zip(self._names(side, rows.addresses[at]), values[at].tolist(), strict=True)
                ranking = best(ranking, found, n)
        return [Ranked(*entry) for entry in ranking]

    def stats(self) -> Stats:
        """A group is one source or destination."""

        def of_end(side: bool) -> tuple[int, int, int]:
            if not self.ends[side]:
                rows = summary.rows(side)
                return sum(rows.histogram), rows.by_packets[0][1], rows.by_degree[0][1]
            groups = concatenate(list(self._rows(side, Tally())))
            return len(groups), int(groups.packets.max()), int(groups.degree.max())

        summary = summarize(self._both(False), 1) if all(self.ends) else merge(self._reduce(Summarize(1)))
        if not (parts := summary.sections.values()):
            return Stats(*[0] * len(Stats.__struct_fields__))
        packets, links = sum(part.packets for part in parts), sum(part.cells for part in parts)
        return Stats(
            packets, links, max(part.top_cells[0][1] for part in parts), *of_end(False), *of_end(True)
        )

    def reports(self, periods: Sequence[View]) -> list[Report]:
        """Return the `stats` of some of its periods, with their bytes."""
        found = each(lambda view: Grouped(view, self.ends).stats(), periods)
        return [Report(nine, {}, {}, size) for nine, size in zip(found, sizes_of(periods), strict=True)]

    def _by_source(self) -> Iterator[Cells]:
        if all(self.ends):
            return self._both(False)
        return summed(map(transpose, self._taken(Take()))) if self.ends[0] else self._taken(Take())

    def _rows(self, side: bool, tally: Tally) -> Iterable[Rows]:
        """Return one end's packets and degrees, in order: of all its groups, or those that `tally` keeps."""
        if all(self.ends):
            return joined(map(rows_of, self._both(side)))
        if not (groups := self.ends[side]):
            return joined(self._reduce(tally))
        if not (found := [lines[:, -5:] for lines in self._reduce(Sight(len(groups.names)))]):
            return []
        lines = sightings_added(found)  # A group may have a line in each family.
        return [Rows(lines[:, :1], lines[:, 1], lines[:, 2])]

    def _reduce(self, reduction: Reduction[R]) -> Iterator[R]:
        """With one end grouped."""
        (groups,) = filter(None, self.ends)
        for section in addressed_sections(by_destination=bool(self.ends[0])):
            yield from self.view.reduce(section, reduction, groups=groups.tables[section.address_size])

    def _taken(self, take: Take) -> Iterator[Cells]:
        return (cells for piece in self._reduce(take) for cells in piece.cells())

    def _both(self, by_destination: bool) -> Iterator[Cells]:
        """With both ends grouped, no address is left. So the families add up, and all keys are as IPv4's."""

        def sweep(section: Section) -> Iterator[Cells]:
            tables = [groups.tables[section.address_size] for groups in filter(None, self.ends)]
            reduction = Regroup(*(reversed(tables) if by_destination else tables))
            for piece in self.view.where(min_packets=1).reduce(section, reduction):
                for cells in piece.cells():
                    keys = join(row_of(cells.keys)[:, -1:], column_of(cells.keys)[:, -1:])
                    yield Cells(Section.SRC4, keys, cells.counts)

        sums = summed(*map(sweep, addressed_sections(by_destination)))
        return filter(len, (cells[cells.counts >= self.view.selection.min_packets] for cells in sums))

    def _texts(self, cells: Cells) -> tuple[list[str], list[str]]:
        if cells.section is Section.UNADDRESSED:
            ours = map(text.to_list, text.key_text(cells, self.view.selection.rollup))
            sources, reasons = (
                [_apart(name, groups.given if groups else ()) for name in names]
                for names, groups in zip(ours, self.ends, strict=True)
            )
            return sources, reasons
        src, dst = (column_of, row_of) if cells.section.by_destination else (row_of, column_of)
        return self._names(False, src(cells.keys)), self._names(True, dst(cells.keys))

    def _names(self, side: bool, addresses: Words) -> list[str]:
        if groups := self.ends[side]:
            return [groups.names[number] for number in addresses[:, -1].tolist()]
        bits = self.view.selection.rollup.rows(side).bits(V4 if addresses.shape[1] == 1 else V6)
        return text.to_list(text.prefix_text(addresses, bits))
