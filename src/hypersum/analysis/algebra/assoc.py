"""Associative arrays in the style of D4M: matrices and vectors whose keys are addresses.

They are immutable and lazy: an operator builds an expression, and only a result reads tiles.
Values are exact integers, and a zero is the same as no cell.
"""

import heapq
import html
import operator
from collections.abc import Iterable, Iterator
from itertools import islice
from numbers import Integral, Real
from typing import TYPE_CHECKING, Any, ClassVar, Generic, Literal, TypeVar, overload

import numpy as np
from numpy.typing import NDArray

from hypersum.analysis.algebra.keys import Keys, addresses, pair
from hypersum.analysis.algebra.product import Product, extra, numbered
from hypersum.analysis.algebra.terms import (
    MAX_VALUE,
    Elementwise,
    Operator,
    RowSums,
    Stored,
    Term,
    check_size,
    load,
    values,
)
from hypersum.analysis.export import text
from hypersum.analysis.export.workers import batches
from hypersum.analysis.rows import column_of, row_of
from hypersum.analysis.selection import hours_text
from hypersum.analysis.view import View
from hypersum.errors import HypersumError
from hypersum.matrix.cells import Cells
from hypersum.matrix.keys import Section
from hypersum.periods import HOURS

if TYPE_CHECKING:
    import graphblas
    import pandas
    import pyarrow
    import scipy.sparse

A = TypeVar("A")  # What an operator returns.
K = TypeVar("K")  # A cell's key.

SHOWN_CELLS = 10
BATCH_WORDS = 1 << 18
OBJECT_COST = 4  # A cell in a Python dictionary takes this many times the memory of one in a table.


class _Array(Generic[A, K]):
    """What matrices and vectors share."""

    _labels: ClassVar[tuple[str, ...]]
    __array_ufunc__ = None  # So that a NumPy number on the left defers to the operators here.

    def __init__(self, term: Term, max_cells: int) -> None:
        self._term = term
        self._max_cells = max_cells
        rollups = {view.selection.rollup for view in term.views()}
        if len(rollups) > 1:
            raise HypersumError("these arrays have keys of different lengths: give both the same rollup()")
        self._rollup = rollups.pop()

    def _like(self, term: Term) -> A:
        raise NotImplementedError

    def __add__(self, other: A) -> A:
        return self._combine(operator.add, other)

    def __sub__(self, other: A) -> A:
        return self._combine(operator.sub, other)

    def __mul__(self, other: A | int) -> A:
        """Multiply cell by cell, or by a whole number."""
        if isinstance(other, Integral):
            factor = max(-MAX_VALUE, min(int(other), MAX_VALUE))
            return self._like(Elementwise(lambda a: a * factor, (self._term,)))
        return self._combine(operator.mul, other)

    __rmul__ = __mul__

    def __neg__(self) -> A:
        return self * -1

    def __abs__(self) -> A:
        return self._like(Elementwise(np.abs, (self._term,)))

    def __and__(self, other: A) -> A:
        return self._combine(np.logical_and, other)

    def __or__(self, other: A) -> A:
        return self._combine(np.logical_or, other)

    def __gt__(self, other: A | float) -> A:
        return self >= int(other) + 1 if isinstance(other, Integral) else self._compare(operator.gt, other)

    def __ge__(self, other: A | float) -> A:
        term = self._term
        if isinstance(term, Stored) and not term.ones and isinstance(other, Integral):
            least = max(term.view.selection.min_packets, min(int(other), MAX_VALUE))
            return self._like(Stored(term.view.where(min_packets=least), term.transposed))
        return self._compare(operator.ge, other)

    def __lt__(self, other: A | float) -> A:
        return self._compare(operator.lt, other)

    def __le__(self, other: A | float) -> A:
        return self._compare(operator.le, other)

    def __eq__(self, other: A | float) -> A:  # type: ignore[override]
        return self._compare(operator.eq, other)

    def __ne__(self, other: A | float) -> A:  # type: ignore[override]
        return self._compare(operator.ne, other)

    def __bool__(self) -> bool:
        raise TypeError("an array is neither true nor false: use A.nnz, or A.equals(B)")

    def logical(self) -> A:
        """Put 1 in every cell that has a value."""
        if isinstance(term := self._term, Stored):
            return self._like(Stored(term.view, term.transposed, ones=True))
        return self._like(Elementwise(lambda a: a != 0, (term,)))

    def without(self, other: A) -> A:
        """Keep the cells that `other` doesn't have."""
        return self._combine(lambda a, b: a * (b == 0), other)

    def equals(self, other: "_Array[A, K]") -> bool:
        return next(Elementwise(operator.ne, (self._term, other._term)).chunks(), None) is None

    @property
    def nnz(self) -> int:
        """How many cells have a value."""
        return self._term.count()

    def items(self) -> Iterator[tuple[K, int]]:
        """Stream the keys and values, in address order."""
        for cells in self._term.chunks():
            for start in range(0, len(cells), 4096):
                yield from self._items(cells[start : start + 4096])

    def largest(self, n: int = 10) -> list[tuple[K, int]]:
        """Return the keys with the largest values. A tie goes to the lower address."""
        best: list[tuple[K, int]] = []
        for cells in batches(self._term.chunks(), BATCH_WORDS):
            top = np.argsort(-values(cells), kind="stable")[: max(n, 0)]
            more = self._items(Cells(cells.section, cells.keys[top], cells.counts[top]))
            best = heapq.nlargest(n, [*best, *more], key=operator.itemgetter(1))
        return best

    def to_dict(self) -> dict[K, int]:
        parts = self._load(self._max_cells // OBJECT_COST)
        return {key: value for cells in batches(parts, BATCH_WORDS) for key, value in self._items(cells)}

    def to_arrow(self) -> "pyarrow.Table":
        import pyarrow as pa

        from hypersum.analysis.export.arrow import array, strings

        def table(cells: Cells) -> pa.Table:
            keys = map(strings, text.key_text(cells, self._rollup)[: len(self._labels)])
            return pa.Table.from_arrays([*keys, array(values(cells))], names=self._columns)

        parts = batches(self._load(self._max_cells), BATCH_WORDS)
        return pa.concat_tables(map(table, [Cells.allocate(Section.SRC4, 0), *parts]))

    def to_pandas(self) -> "pandas.DataFrame":
        extra("pandas")
        return self.to_arrow().to_pandas()

    def __repr__(self) -> str:
        rows, notes = self._shown()
        widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
        lines = ["  ".join([*map(str.ljust, keys, widths), value.rjust(widths[-1])]) for *keys, value in rows]
        return "\n".join([self._title(), *lines, *notes])

    def _repr_html_(self) -> str:
        (header, *body), notes = self._shown()

        def row(tag: str, cells: Iterable[str]) -> str:
            return "<tr>" + "".join(f"<{tag}>{html.escape(cell)}</{tag}>" for cell in cells) + "</tr>"

        title, after = html.escape(self._title()), html.escape(" ".join(notes))
        rows = "".join(row("td", cells) for cells in body)
        return f"<p>{title}</p><table><thead>{row('th', header)}</thead>{rows}</table><p>{after}</p>"

    @property
    def _columns(self) -> list[str]:
        return [
            *self._labels,
            "packets" if isinstance(self._term, Stored) and not self._term.ones else "value",
        ]

    def _title(self) -> str:
        sources = dict.fromkeys(name for view in self._term.views() for name in _describe(view))
        return f"{type(self).__name__} of {'; '.join(sources)}"

    def _shown(self) -> tuple[list[list[str]], list[str]]:
        first = list(islice(self.items(), SHOWN_CELLS + 1))
        rows = [[*(key if isinstance(key, tuple) else [key]), f"{value:,}"] for key, value in first]
        notes = ["..."] if len(rows) > SHOWN_CELLS else [] if rows else ["(no cells)"]
        if notes == ["..."] and isinstance(self._term, Stored):
            notes = [f"... {self.nnz:,} cells, which sum to {self._term.total():,}"]
        notes += dict.fromkeys(note for view in self._term.views() for note in view.caveats())
        return [self._columns, *rows[:SHOWN_CELLS]], notes

    def _items(self, cells: Cells) -> Iterator[tuple[Any, int]]:
        keys = [text.to_list(column) for column in text.key_text(cells, self._rollup)[: len(self._labels)]]
        return zip(zip(*keys, strict=True) if len(keys) > 1 else keys[0], values(cells).tolist(), strict=True)

    def _load(self, max_cells: int) -> list[Cells]:
        if isinstance(self._term, Stored):
            check_size(self.nnz, max_cells)  # Before anything is fetched.
        return load(self._term.chunks(), max_cells)

    def _combine(self, function: Operator, other: object) -> A:
        if not isinstance(other, _Array) or other._labels != self._labels:
            return NotImplemented  # type: ignore[no-any-return]
        return self._like(Elementwise(function, (self._term, other._term)))

    def _compare(self, test: Operator, other: object) -> A:
        """Against a number, keep the cells that pass. Against an array, put 1 where the test holds."""
        if isinstance(other, Real):
            return self._like(Elementwise(lambda a: a * test(a, other), (self._term,)))
        # Not the left's values: Python turns `a < b` into `b > a` when b is of a subclass.
        return self._combine(test, other)


class Vector(_Array["Vector", str]):
    """A value for each address: the sums of a matrix's rows, or of its columns."""

    _labels = ("address",)

    def _like(self, term: Term) -> "Vector":
        return Vector(term, self._max_cells)

    def __getitem__(self, keys: Keys) -> "Vector":
        return self._like(self._term.select(addresses(keys, self._rollup), None))

    def __iter__(self) -> Iterator[str]:
        return (key for key, _ in self.items())

    def sum(self) -> int:
        return self._term.total()


class Assoc(_Array["Assoc", tuple[str, str]]):
    """A value for each pair of addresses. Rows are sources and columns destinations, until `.T`."""

    _labels = ("src", "dst")

    def _like(self, term: Term) -> "Assoc":
        return Assoc(term, self._max_cells)

    def __getitem__(self, keys: tuple[Keys, Keys]) -> "Assoc":
        return self._like(self._term.select(*pair(keys, self._rollup)))

    def __iter__(self) -> Iterator[tuple[str, str, int]]:
        return ((*key, value) for key, value in self.items())

    def __matmul__(self, other: "Assoc") -> "Assoc":
        if not isinstance(other, Assoc):
            return NotImplemented
        extra("graphblas")
        return self._like(Product(self._term, other._term, self._max_cells))

    @property
    def T(self) -> "Assoc":
        return self._like(self._term.transpose())

    @overload
    def sum(self) -> int: ...
    @overload
    def sum(self, axis: Literal[0, 1]) -> Vector: ...
    def sum(self, axis: int | None = None) -> int | Vector:
        """Add up everything, each row (`axis=1`) or each column (`axis=0`)."""
        if axis is None:
            return self._term.total()
        if axis not in (0, 1):
            raise HypersumError(f"axis={axis!r}: use 1 to sum each row, or 0 to sum each column")
        return Vector(RowSums(self._term if axis else self._term.transpose()), self._max_cells)

    def row_keys(self) -> list[str]:
        """Return the rows that have a cell, in the order of `compact=True`."""
        return self._keys(0)

    def column_keys(self) -> list[str]:
        return self._keys(1)

    def to_graphblas(self, *, compact: bool = False) -> "graphblas.Matrix":
        """Index by numeric IPv4 address, or with `compact` by place in `row_keys` and `column_keys`."""
        gb = extra("graphblas")
        rows, columns, data, (height, width) = self._coordinates(compact)
        return gb.Matrix.from_coo(rows, columns, data, nrows=height, ncols=width)

    def to_scipy(self, *, compact: bool = False) -> "scipy.sparse.coo_array":
        """Index as `to_graphblas` does. Only a compact array is small enough for `tocsr()`."""
        sparse = extra("scipy.sparse")
        rows, columns, data, shape = self._coordinates(compact)
        return sparse.coo_array((data, (rows, columns)), shape=shape)

    def _keys(self, half: int) -> list[str]:
        keys: list[str] = []
        for cells in self._load(self._max_cells):
            _, first = np.unique(_places(cells, half), return_index=True)
            sample = Cells(cells.section, cells.keys[first], cells.counts[first])
            for batch in batches([sample], BATCH_WORDS):
                keys += text.to_list(text.key_text(batch, self._rollup)[half])
        return keys

    def _coordinates(self, compact: bool) -> tuple[NDArray[Any], NDArray[Any], NDArray[Any], tuple[int, int]]:
        parts = self._load(self._max_cells)
        if not compact and any(cells.section != Section.SRC4 for cells in parts):
            raise HypersumError(
                "this array has IPv6 or unaddressed cells, which have no 32-bit index: "
                'pass compact=True, or select A["0.0.0.0/0", :]'
            )
        indexes: tuple[list[NDArray[Any]], ...] = ([], [])
        sizes = [0, 0] if compact else [1 << 32, 1 << 32]
        for cells in parts:
            for half, index in enumerate(indexes):
                if compact:
                    index.append(_places(cells, half) + sizes[half])
                    sizes[half] = int(index[-1].max()) + 1
                else:
                    index.append((row_of, column_of)[half](cells.keys)[:, 0].astype(np.int64))
        rows, columns, data = (
            np.concatenate([np.empty(0, np.int64), *arrays]) for arrays in (*indexes, map(values, parts))
        )
        return rows, columns, data, (sizes[0], sizes[1])


def _places(cells: Cells, half: int) -> NDArray[np.intp]:
    if cells.section == Section.UNADDRESSED:
        return np.arange(len(cells)) * half  # One row, and a column for each reason.
    return numbered((row_of, column_of)[half](cells.keys))[1]


def _describe(view: View) -> Iterator[str]:
    hours = view.selection.hours
    when = f", hour {hours_text(hours)}" if len(hours) < len(HOURS) else ""
    for day, manifest in view.manifests.items():
        yield f"{day} {f'version {manifest.version}' if manifest.version else 'so far'}{when}"
