"""Associative arrays in the style of D4M: matrices and vectors whose keys are addresses."""

import operator
from collections.abc import Iterator
from dataclasses import replace
from typing import TYPE_CHECKING, Any, Literal, Self, overload

import numpy as np
from msgspec import structs

from hypersum.analysis.algebra.array import Array, Mismatch, Number
from hypersum.analysis.algebra.keys import Key, Keys
from hypersum.analysis.algebra.operators import Elementwise, RowFold
from hypersum.analysis.algebra.product import Product
from hypersum.analysis.algebra.terms import Stored, Term, fitted, values
from hypersum.analysis.jobs.reductions import Histogram
from hypersum.analysis.query import distributions, stats, top
from hypersum.analysis.query.distributions import Distribution
from hypersum.analysis.reader.records import Records, extra
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.selection import Filter, Rollup
from hypersum.errors import HypersumError
from hypersum.matrix.keys import Section, reason_text

if TYPE_CHECKING:
    import graphblas
    import scipy.sparse

Axis = Literal[0, 1]


class Vector(Array["Vector", str]):
    """A value for each address, such as the sums of a matrix's rows."""

    _axes = ("address",)

    def _like(self, term: Term) -> "Vector":
        return Vector(term, self._max_cells)

    def __getitem__(self, keys: Keys) -> "Vector":
        return self._indexed(self._term.select(Filter(self._addresses(keys, self._term.rollup.src))), keys)

    def __iter__(self) -> Iterator[str]:
        return (key for key, _ in self.items())

    def __contains__(self, key: Key) -> bool:
        return next(self[key]._term.links(), None) is not None

    @overload
    def __matmul__(self, other: "Assoc") -> "Vector": ...
    @overload
    def __matmul__(self, other: "Vector") -> Number: ...
    def __matmul__(self, other: "Assoc | Vector") -> Any:
        return other.T @ self if isinstance(other, Assoc) else self._combine(operator.mul, other).sum()

    def exclude(self, keys: Keys) -> "Vector":
        unwanted = self._addresses(keys, self._term.rollup.src)
        return self._indexed(self._term.select(Filter(Addresses() if unwanted is None else ~unwanted)), keys)

    def rollup(self, v4: int = 32, v6: int = 128) -> "Vector":
        """Add up to prefixes of these lengths."""
        return self._rolled(v4, v6, rows=True, columns=False)

    @property
    def shape(self) -> tuple[int]:
        return (self.nnz,)

    def sum(self) -> Number:
        return self._term.total()

    def max(self) -> Number:
        return self._extreme(np.maximum)

    def min(self) -> Number:
        return self._extreme(np.minimum)

    def top(self, n: int = 20) -> Records[top.Ranked]:
        return Records(
            (top.Ranked(*entry) for entry in self.largest(top.check_length(n))), top.Ranked, self.caveats
        )

    def distribution(self) -> Distribution:
        """Count the addresses by value, in bins of powers of two, and fit a law to them."""
        return _distribution(self._term)

    def keys(self) -> list[str]:
        """Return the addresses in the order of `compact=True`."""
        return self._keys(0)

    def to_graphblas(self, *, compact: bool = False) -> "graphblas.Vector":
        """Index by numeric IPv4 address, or with `compact` by place in `keys`."""
        gb = extra("graphblas")
        (index,), data, (size,) = self._coordinates(compact)
        return gb.Vector.from_coo(index, data, size=size)

    def to_scipy(self, *, compact: bool = False) -> "scipy.sparse.coo_array":
        sparse = extra("scipy.sparse")
        indexes, data, shape = self._coordinates(compact)
        return sparse.coo_array((data, tuple(indexes)), shape=tuple(shape))


class Assoc(Array["Assoc", tuple[str, str]]):
    """A value for each pair of addresses. Rows are sources and columns destinations, until `.T`."""

    _axes = ("src", "dst")

    def _like(self, term: Term) -> "Assoc":
        return Assoc(term, self._max_cells)

    def __getitem__(self, keys: tuple[Keys, Keys]) -> Self:
        if not isinstance(keys, tuple) or len(keys) != 2:
            raise HypersumError('give rows and columns, as in A["192.0.2.7", :] or A[:, "192.0.2.0/24"]')
        rollup = self._term.rollup
        by = Filter(self._addresses(keys[0], rollup.src), self._addresses(keys[1], rollup.dst))
        return self._indexed(self._term.select(by), *keys)

    def __iter__(self) -> Iterator[tuple[str, str, Number]]:
        return ((*key, value) for key, value in self.items())

    def __contains__(self, cell: tuple[Any, ...]) -> bool:
        """Whether `(src, dst)` has a value, or `(src, dst, value)` is a cell."""
        if not isinstance(cell, tuple) or len(cell) not in (2, 3):
            raise Mismatch(
                "ask for a pair, as in (src, dst) in A, or for one end, as in src in A.sum(axis=1)"
            )
        found = self[cell[0], cell[1]]
        return next((found == cell[2] if cell[2:] else found)._term.links(), None) is not None

    @overload
    def __matmul__(self, other: "Assoc") -> "Assoc": ...
    @overload
    def __matmul__(self, other: Vector) -> Vector: ...
    def __matmul__(self, other: "Assoc | Vector") -> "Assoc | Vector":
        if not isinstance(other, Array):
            raise Mismatch(f"@ takes a matrix or a vector, and not this {type(other).__name__}")
        left = fitted(self._term, Rollup(self._term.rollup.src, other._term.rollup.src))
        right = fitted(other._term, Rollup(left.rollup.dst, other._term.rollup.dst))
        if left.rollup.dst != right.rollup.src:
            raise HypersumError("the left's columns and the right's rows must have the same rollup()")
        extra("graphblas")
        return other._like(Product(left, right, self._max_cells))

    @property
    def T(self) -> "Assoc":
        return self._like(self._term.transpose())

    def either(self, keys: Keys) -> Self:
        """Keep the cells that have one of these addresses at either end."""
        term = self._term
        if (wanted := self._addresses(keys, term.rollup.src, term.rollup.dst)) is None:
            return self
        rows = term.select(Filter(src=wanted))
        if (
            isinstance(term, Stored)
            and isinstance(rows, Stored)
            and term.view.selection.filter.either is None
        ):
            by = structs.replace(term.view.selection.filter, either=wanted)
            return self._indexed(replace(term, view=term.view.where(filter=by)), keys)
        return self._indexed(Elementwise.of(operator.add, rows, term.select(Filter(~wanted, wanted))), keys)

    def exclude(self, keys: Keys) -> Self:
        """Drop the cells that have one of these addresses at either end."""
        unwanted = self._addresses(keys, self._term.rollup.src, self._term.rollup.dst)
        return self._indexed(self._term.select(Filter(exclude=unwanted or ~Addresses())), keys)

    def rollup(self, v4: int = 32, v6: int = 128, *, end: Literal["src", "dst"] | None = None) -> Self:
        """Add up to prefixes of these lengths: at both ends, only the rows (`src`), or only the columns."""
        if end not in (None, *self._axes):
            raise HypersumError(f'end={end!r}: use "src" for the rows, or "dst" for the columns')
        return self._rolled(v4, v6, rows=end != "dst", columns=end != "src")

    @property
    def shape(self) -> tuple[int, int]:
        """How many rows and columns have a cell."""
        if view := self._packets():
            found = stats.stats(view)
            return found.n_sources, found.n_destinations
        return self.logical().sum(axis=1).nnz, self.logical().sum(axis=0).nnz

    @property
    def unaddressed(self) -> dict[str, Number]:
        """The packets without addresses, by reason. They count in `sum()`, but are no cells."""
        term = self._term.select(Filter(exclude=~Addresses()))
        parts = (cells for cells in term.chunks() if cells.section == Section.UNADDRESSED)
        return {
            reason_text(code): value
            for cells in parts
            for code, value in zip(cells.keys[:, 0].tolist(), values(cells).tolist(), strict=True)
        }

    @overload
    def sum(self) -> Number: ...
    @overload
    def sum(self, axis: Axis) -> Vector: ...
    def sum(self, axis: Axis | None = None) -> Any:
        """Add up everything, each row (`axis=1`) or each column (`axis=0`)."""
        return self._term.total() if axis is None else self._fold(axis, np.add)

    @overload
    def max(self) -> Number: ...
    @overload
    def max(self, axis: Axis) -> Vector: ...
    def max(self, axis: Axis | None = None) -> Any:
        """The largest cell of all, of each row (`axis=1`) or of each column. With no cells it is 0."""
        if axis is None and (view := self._packets()):
            return next((link.value for link in top.top_links(view, 1)), 0)
        return self._extreme(np.maximum) if axis is None else self._fold(axis, np.maximum)

    @overload
    def min(self) -> Number: ...
    @overload
    def min(self, axis: Axis) -> Vector: ...
    def min(self, axis: Axis | None = None) -> Any:
        return self._extreme(np.minimum) if axis is None else self._fold(axis, np.minimum)

    def top(self, by: top.Measure | top.ColumnMeasure, n: int = 20) -> Records[Any]:
        """Rank rows, columns or cells. The measures that name packets add up the values."""
        if view := self._packets():
            return Records(top.top(view, by, n), top.Link if "link" in by else top.Ranked, self.caveats)
        if by in top.IN_COLUMNS:
            column, measure = top.IN_COLUMNS[by]
            raise HypersumError(f"only a day has {by}: compute from day.{column}, and rank by {measure}")
        if top.check_measure(by) == "links":
            return Records(
                (top.Link(*key, n) for key, n in self.largest(top.check_length(n))), top.Link, self.caveats
            )
        counted = self.logical() if by.startswith("fan") else self
        return counted.sum(axis=1 if by in ("fan-out", "src-packets") else 0).top(n)

    def stats(self) -> stats.Stats:
        """The Graph Challenge's nine quantities, with the values as packets."""
        if view := self._packets():
            return stats.stats(view)
        sums, degrees = self._margins()
        ends = [(each.nnz, total.max(), each.max()) for total, each in zip(sums, degrees, strict=True)]
        return stats.Stats(sums[0].sum(), self.nnz, self.max(), *ends[0], *ends[1])

    def distributions(self) -> dict[str, Distribution]:
        """The distributions of the links' packets, and of the packets and the peers at each end."""
        if view := self._packets():
            return distributions.distributions(view)
        sums, degrees = self._margins()
        terms = self._term, *(vector._term for vector in (sums[0], degrees[0], sums[1], degrees[1]))
        return dict(zip(distributions.NAMES, map(_distribution, terms), strict=True))

    def row_keys(self) -> list[str]:
        """Return the rows that have a cell, in the order of `compact=True`."""
        return self._keys(0)

    def column_keys(self) -> list[str]:
        return self._keys(1)

    def to_graphblas(self, *, compact: bool = False) -> "graphblas.Matrix":
        """Index by numeric IPv4 address, or with `compact` by place in `row_keys` and `column_keys`."""
        gb = extra("graphblas")
        indexes, data, (height, width) = self._coordinates(compact)
        return gb.Matrix.from_coo(*indexes, data, nrows=height, ncols=width, name=self._term.unit)

    def to_scipy(self, *, compact: bool = False) -> "scipy.sparse.coo_array":
        """Index as `to_graphblas` does. Only a compact array is small enough for `tocsr()`."""
        sparse = extra("scipy.sparse")
        indexes, data, shape = self._coordinates(compact)
        matrix = sparse.coo_array((data, tuple(indexes)), shape=tuple(shape))
        matrix.name = self._term.unit  # As in GraphBLAS, so that `hypersum.read` knows bytes again.
        return matrix

    def _packets(self) -> View | None:
        """Return the view that this is, if it is one, since the nodes can then do the work."""
        term = self._term
        return term.view if isinstance(term, Stored) and not term.ones and not term.transposed else None

    def _fold(self, axis: Axis, fold: np.ufunc) -> Vector:
        if axis not in (0, 1):
            raise HypersumError(f"axis={axis!r}: use 1 for each row, or 0 for each column")
        return Vector(RowFold(self._term if axis else self._term.transpose(), fold), self._max_cells)

    def _margins(self) -> list[list[Vector]]:
        """Return the sums of the rows and of the columns, and then their degrees."""
        return [[each.sum(axis=1), each.sum(axis=0)] for each in (self, self.logical())]


def _distribution(term: Term) -> Distribution:
    found = Histogram()
    for numbers in map(values, term.links()):
        if numbers.dtype.kind != "i" or numbers.min() < 1:
            raise HypersumError(
                "a distribution counts whole numbers from 1 up: take abs(A), or divide with //"
            )
        found += Histogram.of(numbers)
    return distributions.fitted(found)
