"""Lazy expressions over matrices, and the two that stand at their leaves.

A term streams its cells in key order. Selections and transposes are pushed down to the leaves, so
only the tiles that matter are read, and only a product holds its operands in memory.

Here a `Cells` always has a by-source section, and its counts are int64 or float64 values, none of them
zero. Unaddressed packets travel in front as a section of their own, but they are no row, column or link.
"""

from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from itertools import groupby
from math import fsum
from typing import Any

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from hypersum.analysis.jobs.scan_plans import MAX_RANGES
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import Addresses, comparable
from hypersum.analysis.shared.rows import column_of, filtered, join, row_of, run_starts
from hypersum.analysis.shared.selection import MAX_PERIODS, Filter, Lengths, Rollup
from hypersum.errors import HypersumError
from hypersum.matrix.cells import Cells, Words, concatenate
from hypersum.matrix.keys import Section

Values = NDArray[Any]

# Half of what fits, so that a floating-point estimate of a result is enough to rule out a wrap.
MAX_VALUE = 2**62
MAX_SENT_BYTES = 8 << 20  # Of a set that goes to the nodes with every scan: a million IPv4 ranges.
CHUNK_CELLS = 1 << 16


class TooLarge(HypersumError, MemoryError):
    """The result won't fit in memory. Select less."""


class Term(ABC):
    @abstractmethod
    def chunks(self) -> Iterator[Cells]:
        """Yield the cells in key order, in chunks that aren't empty."""

    @abstractmethod
    def select(self, by: Filter) -> "Term":
        """`src` is the rows and `dst` the columns. There is no `either`, and no prefix is cut."""

    @abstractmethod
    def transpose(self) -> "Term": ...

    @abstractmethod
    def leaves(self) -> list["Stored | Held"]: ...

    @property
    @abstractmethod
    def rollup(self) -> Rollup:
        """The prefix lengths of the rows, as `src`, and of the columns."""

    @property
    @abstractmethod
    def dtype(self) -> np.dtype[Any]: ...

    @property
    def unit(self) -> str:
        """The heading of the values in a table."""
        return "value"

    def links(self) -> Iterator[Cells]:
        return (cells for cells in self.chunks() if cells.section != Section.UNADDRESSED)

    def row_sums(self) -> Iterator[Cells]:
        """Yield each row's sum in column zero. A row may go on in the next chunk."""
        return (fold_rows(cells, np.add) for cells in self.links())

    def total(self) -> Any:
        parts = map(values, self.chunks())
        if self.dtype.kind == "f":
            return fsum(part.sum() for part in parts)
        # In halves, so that no partial sum can wrap.
        return sum((int((part >> 32).sum()) << 32) + int((part & 0xFFFFFFFF).sum()) for part in parts)

    def count(self) -> int:
        return sum(map(len, self.links()))


@dataclass(frozen=True)
class Stored(Term):
    """A view's packets, or with `ones` a 1 for each of its cells. Sums are made beside the tiles."""

    view: View
    transposed: bool = False
    ones: bool = False
    links_only: bool = False  # Without the unaddressed packets.
    added: bool = False  # It came of `+`.

    def chunks(self) -> Iterator[Cells]:
        return self._read(unaddressed=not self.links_only)

    def links(self) -> Iterator[Cells]:
        return self._read(unaddressed=False)

    def select(self, by: Filter) -> Term:
        if any(_is_long(keys) for keys in (by.src, by.dst, by.exclude)):
            near = Filter(*(keys and keys.coarse(MAX_RANGES) for keys in (by.src, by.dst)))
            return Masked(self._within(near), by)
        return self._within(by)

    def _within(self, by: Filter) -> "Stored":
        narrowed = self.view.selection.filter & (by.transposed if self.transposed else by)
        return replace(self, view=self.view.where(filter=narrowed))

    def transpose(self) -> Term:
        return replace(self, transposed=not self.transposed)

    def leaves(self) -> list["Stored | Held"]:
        return [self]

    @property
    def rollup(self) -> Rollup:
        return self.view.selection.rollup.transposed if self.transposed else self.view.selection.rollup

    @property
    def dtype(self) -> np.dtype[Any]:
        return np.dtype(np.int64)

    @property
    def unit(self) -> str:
        return "value" if self.ones or self.added else self.view.selection.column

    @property
    def is_linear(self) -> bool:
        """Whether adding its periods or its cells first gives the same as adding them afterwards."""
        return not self.ones and self.view.selection.min_packets <= 1

    def plus(self, other: "Stored") -> "Stored | None":
        """Return one view of both, if they are the same selection of different days."""
        mine, theirs = self.view, other.view
        manifests = dict(sorted((mine.manifests | theirs.manifests).items()))
        chosen = [structs.replace(view.selection, days=(), version=None) for view in (mine, theirs)]
        if (
            not (self.is_linear and other.is_linear and mine.source is theirs.source)
            or (self.transposed, self.links_only, chosen[0])
            != (other.transposed, other.links_only, chosen[1])
            or len(manifests) < len(mine.manifests) + len(theirs.manifests)
            or mine.selection.period_count + theirs.selection.period_count > MAX_PERIODS
            or any(view.earlier or view.skipped for view in (mine, theirs))
        ):
            return None
        found = {day: view.whole(day) for view in (mine, theirs) for day in view.manifests}
        both = View(mine.source, structs.replace(chosen[0], days=tuple(manifests)), manifests, found=found)
        return replace(self, view=both.noting([*mine.borrowed, *theirs.borrowed]), added=True)

    def row_sums(self) -> Iterator[Cells]:
        for rows in self.view.rows(by_destination=self.transposed):
            section = Section.SRC4 if rows.addresses.shape[1] == 1 else Section.SRC6
            sums = in_range(rows.degree if self.ones else rows.packets).astype(np.int64)
            yield valued(section, join(rows.addresses, np.zeros_like(rows.addresses)), sums)

    def total(self) -> int:
        totals = self.view.totals()
        return totals.cells if self.ones else totals.packets - totals.unaddressed * self.links_only

    def count(self) -> int:
        return self.view.totals().cells

    def _read(self, *, unaddressed: bool) -> Iterator[Cells]:
        for cells in self.view.cells(self.transposed, unaddressed=unaddressed):
            counts = np.ones_like(cells.counts) if self.ones else in_range(cells.counts)
            section = cells.section.transposed if self.transposed else cells.section
            yield valued(section, cells.keys, counts.view(np.int64))


@dataclass(frozen=True, eq=False)
class Held(Term):
    """Cells in memory, one `Cells` for each section that has any."""

    parts: list[Cells]
    name: str
    lengths: Rollup
    kind: np.dtype[Any]
    heading: str
    caveats: tuple[str, ...] = ()

    def chunks(self) -> Iterator[Cells]:
        return (part[at : at + CHUNK_CELLS] for part in self.parts for at in range(0, len(part), CHUNK_CELLS))

    def select(self, by: Filter) -> Term:
        return replace(self, parts=[kept for part in self.parts if (kept := filtered(part, by))])

    def transpose(self) -> Term:
        def turned(cells: Cells) -> Cells:
            if cells.section == Section.UNADDRESSED:
                return cells
            return collected(cells.section, join(column_of(cells.keys), row_of(cells.keys)), values(cells))

        return replace(self, parts=list(map(turned, self.parts)), lengths=self.lengths.transposed)

    def leaves(self) -> list["Stored | Held"]:
        return [self]

    @property
    def rollup(self) -> Rollup:
        return self.lengths

    @property
    def dtype(self) -> np.dtype[Any]:
        return self.kind

    @property
    def unit(self) -> str:
        return self.heading


@dataclass(frozen=True)
class Derived(Term):
    """A term that reads one other, and by default is like it."""

    inner: Term

    def leaves(self) -> list[Stored | Held]:
        return self.inner.leaves()

    @property
    def rollup(self) -> Rollup:
        return self.inner.rollup

    @property
    def dtype(self) -> np.dtype[Any]:
        return self.inner.dtype


@dataclass(frozen=True)
class Masked(Derived):
    """A selection that is too long to send, and so is applied here."""

    by: Filter

    def chunks(self) -> Iterator[Cells]:
        return filter(len, (filtered(cells, self.by) for cells in self.inner.chunks()))

    def select(self, by: Filter) -> Term:
        return replace(self, inner=self.inner.select(by))

    def transpose(self) -> Term:
        return Masked(self.inner.transpose(), self.by.transposed)

    @property
    def unit(self) -> str:
        return self.inner.unit


@dataclass(frozen=True)
class Relabelled(Derived):
    """Other prefix lengths for a family of which it has no cell."""

    lengths: Rollup

    def chunks(self) -> Iterator[Cells]:
        return self.inner.chunks()

    def select(self, by: Filter) -> Term:
        return replace(self, inner=self.inner.select(by))

    def transpose(self) -> Term:
        return Relabelled(self.inner.transpose(), self.lengths.transposed)

    @property
    def rollup(self) -> Rollup:
        return self.lengths

    @property
    def unit(self) -> str:
        return self.inner.unit


@dataclass(frozen=True)
class Noted(Derived):
    """A selection by vectors that have caveats. `index` holds those, and no cell."""

    index: Held

    def chunks(self) -> Iterator[Cells]:
        return self.inner.chunks()

    def select(self, by: Filter) -> Term:
        return replace(self, inner=self.inner.select(by))

    def transpose(self) -> Term:
        return replace(self, inner=self.inner.transpose())

    def leaves(self) -> list[Stored | Held]:
        return [*self.inner.leaves(), self.index]

    @property
    def unit(self) -> str:
        return self.inner.unit


def fitted(term: Term, wanted: Rollup) -> Term:
    """Take these lengths for any family that it lacks. A table doesn't show the length of such a family."""
    leaves = term.leaves()
    if term.rollup == wanted or not all(isinstance(leaf, Held) for leaf in leaves):
        return term
    has = {part.section for leaf in leaves if isinstance(leaf, Held) for part in leaf.parts}
    v4, v6 = (term.rollup if section in has else wanted for section in (Section.SRC4, Section.SRC6))
    return Relabelled(term, Rollup(Lengths(v4.src.v4, v6.src.v6), Lengths(v4.dst.v4, v6.dst.v6)))


def _is_long(keys: Addresses | None) -> bool:
    return keys is not None and len(keys.v4) + len(keys.v6) > MAX_SENT_BYTES


def values(cells: Cells) -> Values:
    return cells.counts


def valued(section: Section, keys: Words, numbers: Values) -> Cells:
    return Cells(section, keys, numbers)


def collected(section: Section, keys: Words, numbers: Values) -> Cells:
    """Build cells from keys in any order. Unlike `count_keys`, this takes signed and fractional values."""
    order = np.argsort(comparable(keys), kind="stable")
    cells = _fold(section, keys[order], numbers[order], np.add)
    return cells[cells.counts != 0]


def fold_rows(cells: Cells, operator: np.ufunc) -> Cells:
    """Reduce each row to one cell, in column zero. Its value may be zero."""
    rows = row_of(cells.keys)
    return _fold(cells.section, join(rows, np.zeros_like(rows)), values(cells), operator)


def _fold(section: Section, keys: Words, numbers: Values, operator: np.ufunc) -> Cells:
    starts = run_starts(keys)
    if operator is np.add and numbers.dtype.kind == "i":
        in_range(np.add.reduceat(np.abs(numbers).astype(float), starts))
    return valued(section, keys[starts], operator.reduceat(numbers, starts))


def load(chunks: Iterable[Cells], max_cells: int) -> list[Cells]:
    """Return one `Cells` for each section that has any."""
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
            'A["192.0.2.0/24", :], day.hour(14), day.rollup(16, 32) or A > 100, or raise max_cells'
        )


def in_range(numbers: Values) -> Values:
    if np.abs(numbers).max(initial=0) >= MAX_VALUE:
        raise HypersumError("a value would reach 2^62, where it can't be kept exact: use logical() first")
    return numbers
