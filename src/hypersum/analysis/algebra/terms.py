"""Lazy expressions over stored matrices.

A term streams its cells in key order. Selections and transposes are pushed down to the stored
views, so only the tiles that matter are read, and only a product holds its operands in memory.

Here a `Cells` always has a by-source section, and its counts are the bits of signed values, none of
them zero. An unaddressed cell is its own transpose.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from itertools import groupby
from typing import Any

import numpy as np
from numpy.typing import NDArray

from hypersum.analysis.addresses import Addresses
from hypersum.analysis.reductions import Take
from hypersum.analysis.rows import row_of, run_starts
from hypersum.analysis.view import View
from hypersum.errors import HypersumError
from hypersum.matrix.cells import Cells, Words, add, concatenate
from hypersum.matrix.keys import LAST, Section

Values = NDArray[np.int64]
Operator = Callable[..., NDArray[Any]]

# Half of what fits, so that a floating-point estimate of a result is enough to rule out a wrap.
MAX_VALUE = 2**62


class TooLarge(HypersumError, MemoryError):
    """The result won't fit in memory. Select less."""


class Term(ABC):
    @abstractmethod
    def chunks(self) -> Iterator[Cells]:
        """Yield the cells in key order, in chunks that aren't empty."""

    @abstractmethod
    def select(self, rows: Addresses | None, columns: Addresses | None) -> "Term": ...

    @abstractmethod
    def transpose(self) -> "Term": ...

    @abstractmethod
    def views(self) -> list[View]:
        """Return what the term reads."""

    def row_sums(self) -> Iterator[Cells]:
        """Yield each row's sum in column zero. A row may go on in the next chunk."""
        return map(sum_rows, self.chunks())

    def total(self) -> int:
        # In halves, so that no partial sum can wrap.
        parts = map(values, self.chunks())
        return sum((int((part >> 32).sum()) << 32) + int((part & 0xFFFFFFFF).sum()) for part in parts)

    def count(self) -> int:
        return sum(map(len, self.chunks()))


@dataclass(frozen=True)
class Stored(Term):
    """A view's packets, or with `ones` a 1 for each of its cells. Sums are made beside the tiles."""

    view: View
    transposed: bool = False
    ones: bool = False

    def chunks(self) -> Iterator[Cells]:
        return map(self._valued, self.view.cells(by_destination=self.transposed))

    def select(self, rows: Addresses | None, columns: Addresses | None) -> "Stored":
        src, dst = (columns, rows) if self.transposed else (rows, columns)
        return replace(self, view=self.view.where(filter=self.view.selection.filter.within(src=src, dst=dst)))

    def transpose(self) -> Term:
        return replace(self, transposed=not self.transposed)

    def views(self) -> list[View]:
        return [self.view]

    def row_sums(self) -> Iterator[Cells]:
        yield from map(sum_rows, self._unaddressed())
        for rows in self.view.rows(by_destination=self.transposed):
            section = Section.SRC4 if rows.addresses.shape[1] == 1 else Section.SRC6
            sums = in_range(rows.degree if self.ones else rows.packets).astype(np.uint64)
            yield Cells(section, join(rows.addresses, np.zeros_like(rows.addresses)), sums)

    def total(self) -> int:
        return self.count() if self.ones else self.view.totals().packets

    def count(self) -> int:
        return self.view.totals().cells + sum(map(len, self._unaddressed()))

    def _unaddressed(self) -> Iterator[Cells]:
        pieces = self.view.reduce(Section.UNADDRESSED, Take())
        return (self._valued(cells) for piece in pieces for cells in piece.cells())

    def _valued(self, cells: Cells) -> Cells:
        section = cells.section.transposed if self.transposed else cells.section
        return Cells(section, cells.keys, np.ones_like(cells.counts) if self.ones else in_range(cells.counts))


@dataclass(frozen=True)
class Elementwise(Term):
    """An operator over one term, or over the union of two terms' keys with zero for a missing cell."""

    operator: Operator
    operands: tuple[Term, ...]

    def chunks(self) -> Iterator[Cells]:
        streams = [term.chunks() for term in self.operands]
        lined_up = _union(*streams) if len(streams) == 2 else ((c, [values(c)]) for c in streams[0])
        for cells, operands in lined_up:
            in_range(self.operator(*(operand.astype(float) for operand in operands)))
            result = self.operator(*operands).astype(np.int64)
            if result.any():
                yield Cells(cells.section, cells.keys, result.view(np.uint64))[result != 0]

    def select(self, rows: Addresses | None, columns: Addresses | None) -> Term:
        return replace(self, operands=tuple(term.select(rows, columns) for term in self.operands))

    def transpose(self) -> Term:
        return replace(self, operands=tuple(term.transpose() for term in self.operands))

    def views(self) -> list[View]:
        return [view for term in self.operands for view in term.views()]


@dataclass(frozen=True)
class RowSums(Term):
    """A vector, as a matrix whose only column is the address zero."""

    matrix: Term

    def chunks(self) -> Iterator[Cells]:
        return (cells[cells.counts != 0] for cells in self._whole_rows() if cells.counts.any())

    def select(self, rows: Addresses | None, columns: Addresses | None) -> Term:
        return RowSums(self.matrix.select(rows, None))

    def transpose(self) -> Term:
        raise TypeError("a vector has no transpose")

    def views(self) -> list[View]:
        return self.matrix.views()

    def _whole_rows(self) -> Iterator[Cells]:
        last = None
        for cells in self.matrix.row_sums():
            if last and last.key(0) == cells.key(0):
                cells = sum_rows(concatenate([last, cells]))
            elif last:
                yield last
            yield cells[:-1]
            last = cells[-1:]
        if last:
            yield last


def values(cells: Cells) -> Values:
    return cells.counts.view(np.int64)


def join(rows: Words, columns: Words) -> Words:
    """Make keys of rows and columns."""
    return rows << np.uint64(32) | columns if rows.shape[1] == 1 else np.hstack([rows, columns])


def sum_rows(cells: Cells) -> Cells:
    """Unlike `rows_of`, this takes signed values."""
    rows = np.zeros_like(cells.keys) if cells.section == Section.UNADDRESSED else row_of(cells.keys)
    starts = run_starts(rows)
    in_range(np.add.reduceat(np.abs(values(cells)).astype(float), starts))
    keys = join(rows[starts], np.zeros_like(rows[starts]))
    return Cells(cells.section, keys, np.add.reduceat(values(cells), starts).view(np.uint64))


def load(chunks: Iterable[Cells], max_cells: int) -> list[Cells]:
    """Return one `Cells` for each family that has any."""
    held = []
    cell_count = 0
    for cells in chunks:
        held.append(cells)
        cell_count += len(cells)
        check_size(cell_count, max_cells)
    return [concatenate(list(group)) for _, group in groupby(held, lambda cells: cells.section)]


def check_size(cell_count: int, max_cells: int) -> None:
    if cell_count > max_cells:
        raise TooLarge(
            f"this would hold more than {max_cells:,} cells in memory: select less, as in "
            'A["192.0.2.0/24", :], day.hour(14), day.rollup(16, 32) or A > 100, '
            "or raise max_cells in hypersum.open"
        )


def in_range(numbers: NDArray[Any]) -> NDArray[Any]:
    if np.abs(numbers).max(initial=0) >= MAX_VALUE:
        raise HypersumError("a value would reach 2^62, where it can't be kept exact: use logical() first")
    return numbers


def _union(left: Iterator[Cells], right: Iterator[Cells]) -> Iterator[tuple[Cells, list[Values]]]:
    """Yield the keys of both, each with its value on the left and on the right."""
    streams = (left, right)
    heads = [next(stream, None) for stream in streams]
    while any(heads):
        # Neither stream has anything more below the lower of the two heads' ends.
        bound = min(head.key(-1) + b"\0" if head else LAST for head in heads)
        taken: dict[int, Cells] = {}
        for side, head in enumerate(heads):
            if head and (size := head.position(bound)):
                taken[side] = head[:size]
                heads[side] = head[size:] or next(streams[side], None)
        # Adding marks of 1 and 2 merges the keys, and says which side has each.
        marks = add(
            [Cells(c.section, c.keys, np.full(len(c), 1 + side, np.uint64)) for side, c in taken.items()]
        )
        operands = [np.zeros(len(marks), np.int64) for _ in streams]
        for side, cells in taken.items():
            operands[side][marks.counts & np.uint64(1 + side) != 0] = values(cells)
        yield marks, operands
