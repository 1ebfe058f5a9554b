"""Matrices by site, AS or country. The nodes add the cells up, and the reader names the groups."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from itertools import chain

from hypersum.analysis.addresses import Words, words_of
from hypersum.analysis.export import text
from hypersum.analysis.grouping import GroupTable, Regroup
from hypersum.analysis.labels import named_prefixes
from hypersum.analysis.notation import V4, V6
from hypersum.analysis.query.top import IN_BYTES, Link, Ranked, best, check_length, check_measure, contenders
from hypersum.analysis.reductions import Take
from hypersum.analysis.rows import column_of, join, joined, row_of, rows_of
from hypersum.analysis.spill import summed
from hypersum.analysis.view import View
from hypersum.errors import HypersumError
from hypersum.matrix.cells import Cells, transpose
from hypersum.matrix.keys import Section, addressed_sections

OTHER = "other"  # The group of the addresses that a file doesn't name.
_BATCH = 1 << 14


class Groups:
    """Every address's group, by the longest prefix in a file of labels. They are numbered by name."""

    def __init__(self, file: str) -> None:
        prefixes = sorted(named_prefixes(file))
        self.names = [*sorted({name for *_, name in prefixes} - {OTHER}), OTHER]
        numbers, self.tables = {name: number for number, name in enumerate(self.names)}, {}
        for width in V4, V6:
            runs = _runs(
                width, ((first, bits, name) for size, first, bits, name in prefixes if size == width)
            )
            starts = words_of(b"".join(start.to_bytes(width) for start in runs), width)
            self.tables[width] = GroupTable.of(
                len(numbers), starts, [numbers[name] for name in runs.values()]
            )


def _runs(width: int, prefixes: Iterator[tuple[int, int, str]]) -> dict[int, str]:
    """Return where each run of addresses begins, in order, and its name. Sorted prefixes nest or follow."""
    size = 1 << 8 * width
    runs, around = {0: OTHER}, [(size + 1, OTHER)]  # The ends of the prefixes that hold the present address.
    for first, bits, name in chain(prefixes, [(size, 0, OTHER)]):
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
        for whole in chain(unaddressed, self._cells(by_destination=False)):
            for cells in (whole[at : at + _BATCH] for at in range(0, len(whole), _BATCH)):
                yield *self._texts(cells), cells.counts.tolist()

    def top(self, by: str, n: int = 20) -> list[Ranked] | list[Link]:
        """Rank as `top` does. A group is one peer, and a tie goes to the earlier name."""
        if by in IN_BYTES:
            return Grouped(self.view.in_bytes(), self.ends).top(IN_BYTES[by], n)
        n, side = check_length(n), check_measure(by) in ("fan-in", "dst-packets")
        if by == "links":
            links: list[tuple[tuple[str, str], int]] = []
            for cells in self._cells(by_destination=False):
                if at := contenders(cells.counts, links, n):
                    pairs = zip(
                        *self._texts(Cells(cells.section, cells.keys[at], cells.counts[at])), strict=True
                    )
                    links = best(links, zip(pairs, cells.counts[at].tolist(), strict=True), n)
            return [Link(*pair, value) for pair, value in links]
        ranking, sums = list[tuple[str, int]](), Counter[int]()
        for rows in joined(map(rows_of, self._cells(side))):
            values = rows.degree if by.startswith("fan") else rows.packets
            if self.ends[side]:  # A group may have a row in each family.
                sums.update(dict(zip(rows.addresses[:, -1].tolist(), values.tolist(), strict=True)))
            elif at := contenders(values, ranking, n):
                found = zip(self._names(side, rows.addresses[at]), values[at].tolist(), strict=True)
                ranking = best(ranking, found, n)
        if groups := self.ends[side]:
            ranking = best([], ((groups.names[number], sums[number]) for number in sorted(sums)), n)
        return [Ranked(*entry) for entry in ranking]

    def _cells(self, by_destination: bool) -> Iterator[Cells]:
        least = self.view.selection.min_packets
        # Where the end that isn't grouped is the rows, each scan has its sums nearly whole.
        sections = addressed_sections(by_destination if all(self.ends) else bool(self.ends[0]))
        sums = summed(*map(partial(self._sweep, by_destination), sections))
        return filter(len, (cells[cells.counts >= least] for cells in sums))

    def _sweep(self, by_destination: bool, section: Section) -> Iterator[Cells]:
        tables = [groups.tables[section.address_size] if groups else None for groups in self.ends]
        reduction = Regroup(*(reversed(tables) if section.by_destination else tables))
        for piece in self.view.where(min_packets=1).reduce(section, reduction):
            for cells in piece.cells():
                if all(self.ends):  # No address is left, so the families add up.
                    keys = join(row_of(cells.keys)[:, -1:], column_of(cells.keys)[:, -1:])
                    yield Cells(Section.SRC4, keys, cells.counts)
                else:
                    yield cells if section.by_destination == by_destination else transpose(cells)

    def _texts(self, cells: Cells) -> tuple[list[str], list[str]]:
        if cells.section is Section.UNADDRESSED:
            sources, reasons = map(text.to_list, text.key_text(cells, self.view.selection.rollup))
            return sources, reasons
        return self._names(False, row_of(cells.keys)), self._names(True, column_of(cells.keys))

    def _names(self, side: bool, addresses: Words) -> list[str]:
        if groups := self.ends[side]:
            return [groups.names[number] for number in addresses[:, -1].tolist()]
        bits = self.view.selection.rollup.rows(side).bits(V4 if addresses.shape[1] == 1 else V6)
        return text.to_list(text.prefix_text(addresses, bits))
