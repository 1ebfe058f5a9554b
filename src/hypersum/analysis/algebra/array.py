"""What matrices and vectors share: arithmetic, results and display.

They are immutable and lazy: an operator builds an expression, and only a result reads tiles.
Values are exact integers until something is divided, and a zero is the same as no cell.
"""

import heapq
import html
import json
import operator
from collections.abc import Iterable, Iterator
from dataclasses import replace
from itertools import chain, islice
from numbers import Integral, Real
from typing import TYPE_CHECKING, Any, ClassVar, Generic, Self, TypeVar

import numpy as np
from numpy.typing import NDArray

from hypersum.analysis.algebra import keys as notation
from hypersum.analysis.algebra.keys import Keys
from hypersum.analysis.algebra.operators import Elementwise, Operator, Rolled
from hypersum.analysis.algebra.product import numbered
from hypersum.analysis.algebra.terms import (
    MAX_VALUE,
    Held,
    Noted,
    Stored,
    Term,
    Values,
    check_size,
    fitted,
    load,
    valued,
    values,
)
from hypersum.analysis.export import text
from hypersum.analysis.export.provenance import CAVEATS_KEY
from hypersum.analysis.export.workers import batches
from hypersum.analysis.reader.records import extra
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.rows import column_of, row_of
from hypersum.analysis.shared.selection import Lengths, Rollup, parse_lengths
from hypersum.analysis.shared.times import hours_text
from hypersum.errors import HypersumError
from hypersum.forks import Public
from hypersum.matrix.cells import Cells
from hypersum.matrix.keys import Section
from hypersum.periods import HOURS

if TYPE_CHECKING:
    import pandas
    import pyarrow

A = TypeVar("A")  # What an operator returns.
K = TypeVar("K")  # A cell's key.
Number = Any  # An int, or after a division a float.

SHOWN_CELLS = 10
BATCH_WORDS = 1 << 18
OBJECT_COST = 4  # A cell in a Python dictionary takes this many times the memory of one in a table.


class Mismatch(HypersumError, TypeError):
    """The operands aren't of kinds that combine."""


class Array(Public, Generic[A, K]):
    _axes: ClassVar[tuple[str, ...]]
    __array_ufunc__ = None  # So that a NumPy number on the left defers to the operators here.

    def __init__(self, term: Term, max_cells: int) -> None:
        self._term = term
        self._max_cells = max_cells

    def _like(self, term: Term) -> A:
        raise NotImplementedError

    def _narrowed(self, term: Term) -> Self:
        """Wrap a selection or a roll-up of this array."""
        return self._like(term)  # type: ignore[return-value]

    def __add__(self, other: A | int) -> A:
        if isinstance(other, Integral) and not other:  # `sum` starts from zero.
            return self._like(self._term)
        mine, theirs = self._operands(other)
        both = mine.plus(theirs) if isinstance(mine, Stored) and isinstance(theirs, Stored) else None
        return self._like(both or Elementwise.of(operator.add, mine, theirs, linear=True))

    __radd__ = __add__

    def __sub__(self, other: A) -> A:
        return self._combine(operator.sub, other, linear=True)

    def __mul__(self, other: A | float) -> A:
        """Multiply cell by cell, or by a number."""
        if isinstance(other, Real):
            return self._map(lambda a: a * _beside(a, other), linear=True)
        return self._combine(operator.mul, other)

    __rmul__ = __mul__

    def __truediv__(self, other: A | float) -> A:
        """Divide by a number, or cell by cell where both have a value."""
        return self._divide(np.true_divide, other)

    def __floordiv__(self, other: A | float) -> A:
        return self._divide(np.floor_divide, other)

    def __rtruediv__(self, other: float) -> A:
        return self._map(lambda a: _quotient(np.true_divide, np.full(len(a), float(other)), a))

    def __neg__(self) -> A:
        return self * -1

    def __abs__(self) -> A:
        return self._map(np.abs)

    def __and__(self, other: A) -> A:
        return self._combine(np.logical_and, other)

    def __or__(self, other: A) -> A:
        return self._combine(np.logical_or, other)

    def __gt__(self, other: A | float) -> A:
        if isinstance(other, Integral) and isinstance(self._term, Stored):
            return self >= int(other) + 1
        return self._compare(operator.gt, other)

    def __ge__(self, other: A | float) -> A:
        term = self._term
        if isinstance(term, Stored) and not term.ones and isinstance(other, Integral):
            least = max(term.view.selection.min_packets, min(int(other), MAX_VALUE))
            return self._like(replace(term, view=term.view.where(min_packets=least), links_only=True))
        return self._compare(operator.ge, other)

    def __lt__(self, other: A | float) -> A:
        return self._compare(operator.lt, other)

    def __le__(self, other: A | float) -> A:
        return self._compare(operator.le, other)

    def __eq__(self, other: A | float) -> A:  # type: ignore[override]
        return self._compare(operator.eq, other) if isinstance(other, Array | Real) else NotImplemented

    def __ne__(self, other: A | float) -> A:  # type: ignore[override]
        return self._compare(operator.ne, other) if isinstance(other, Array | Real) else NotImplemented

    def __bool__(self) -> bool:
        raise TypeError("an array is neither true nor false: use A.nnz, or A.equals(B)")

    def logical(self) -> A:
        """Put 1 in every cell that has a value."""
        if isinstance(term := self._term, Stored):
            return self._like(replace(term, ones=True, links_only=True))
        return self._map(lambda a: a != 0)

    def without(self, other: A) -> A:
        """Keep the cells that `other` doesn't have."""
        return self._combine(lambda a, b: a * (b == 0), other)

    def equals(self, other: object) -> bool:
        """Whether both have the same keys and values, and the same unaddressed packets."""
        if not isinstance(other, Array) or other._axes != self._axes:
            return False
        mine, theirs = _alike(self._term, other._term)
        if mine.rollup != theirs.rollup:
            return False
        return next(Elementwise.of(operator.ne, mine, theirs, linear=True).chunks(), None) is None

    def load(self) -> A:
        """Evaluate now and keep the cells in memory, for a result that is used many times."""
        term = self._term
        parts = load(term.chunks(), self._max_cells)
        return self._like(
            Held(parts, self._origin(), term.rollup, term.dtype, term.unit, tuple(self.caveats))
        )

    @property
    def nnz(self) -> int:
        """How many cells have a value."""
        return self._term.count()

    def items(self) -> Iterator[tuple[K, Number]]:
        """Stream the keys and values, in address order."""
        for cells in self._term.links():
            for start in range(0, len(cells), 4096):
                yield from self._items(cells[start : start + 4096])

    def largest(self, n: int = 10) -> list[tuple[K, Number]]:
        """Return the keys with the largest values. A tie goes to the lower address."""
        best: list[tuple[K, Number]] = []
        for cells in batches(self._term.links(), BATCH_WORDS):
            top = np.argsort(-values(cells), kind="stable")[: max(n, 0)]
            more = self._items(Cells(cells.section, cells.keys[top], cells.counts[top]))
            best = heapq.nlargest(n, [*best, *more], key=operator.itemgetter(1))
        return best

    def to_dict(self) -> dict[K, Number]:
        parts = self._load(self._max_cells // OBJECT_COST)
        return {key: value for cells in batches(parts, BATCH_WORDS) for key, value in self._items(cells)}

    def to_arrow(self) -> "pyarrow.Table":
        """As in an export, unaddressed packets have rows too, so the last column adds up to `sum()`."""
        import pyarrow as pa

        return pa.Table.from_batches(self._arrow_batches(self._load(self._max_cells, unaddressed=True)))

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        """Stream the rows of `to_arrow` at any size, as DuckDB and Polars ask for them."""
        import pyarrow as pa

        parts = self._arrow_batches(cells for term in [self._term] for cells in term.chunks())
        return pa.RecordBatchReader.from_batches(next(parts).schema, parts).__arrow_c_stream__(
            requested_schema
        )

    def _arrow_batches(self, chunks: Iterable[Cells]) -> Iterator["pyarrow.RecordBatch"]:
        """The first is empty, and reads nothing."""
        import pyarrow as pa

        from hypersum.analysis.export.arrow import array, strings

        empty = valued(Section.SRC4, np.empty((0, 1), np.uint64), np.empty(0, self._term.dtype))
        notes = {CAVEATS_KEY: json.dumps(caveats)} if (caveats := self.caveats) else None
        for cells in chain([empty], batches(chunks, BATCH_WORDS)):
            keys = map(strings, text.key_text(cells, self._term.rollup)[: len(self._axes)])
            yield pa.record_batch(
                [*keys, array(values(cells))], names=[*self._axes, self._term.unit], metadata=notes
            )

    def to_pandas(self) -> "pandas.DataFrame":
        extra("pandas")
        table = self.to_arrow().to_pandas()
        table.attrs["caveats"] = self.caveats
        return table

    def __repr__(self) -> str:
        rows, notes = self._shown()
        widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
        lines = ["  ".join([*map(str.ljust, keys, widths), value.rjust(widths[-1])]) for *keys, value in rows]
        return "\n".join([f"{type(self).__name__} of {self._origin()}", *lines, *notes])

    def _repr_html_(self) -> str:
        (header, *body), notes = self._shown()

        def row(tag: str, cells: Iterable[str]) -> str:
            return "<tr>" + "".join(f"<{tag}>{html.escape(cell)}</{tag}>" for cell in cells) + "</tr>"

        title = html.escape(f"{type(self).__name__} of {self._origin()}")
        rows, after = "".join(row("td", cells) for cells in body), html.escape(" ".join(notes))
        return f"<p>{title}</p><table><thead>{row('th', header)}</thead>{rows}</table><p>{after}</p>"

    @property
    def caveats(self) -> list[str]:
        """Why the days behind this array may not be whole."""
        own = (
            leaf.caveats if isinstance(leaf, Held) else leaf.view.caveats() for leaf in self._term.leaves()
        )
        return list(dict.fromkeys(note for notes in own for note in notes))

    def _origin(self) -> str:
        return "; ".join(dict.fromkeys(name for leaf in self._term.leaves() for name in _describe(leaf)))

    def _shown(self) -> tuple[list[list[str]], list[str]]:
        first = list(islice(self.items(), SHOWN_CELLS + 1))
        rows = [[*(key if isinstance(key, tuple) else [key]), f"{value:,}"] for key, value in first]
        notes = ["..."] if len(rows) > SHOWN_CELLS else [] if rows else ["(no cells)"]
        if notes == ["..."] and isinstance(self._term, Stored):
            notes = [f"... {self.nnz:,} cells, which sum to {replace(self._term, links_only=True).total():,}"]
        return [[*self._axes, self._term.unit], *rows[:SHOWN_CELLS]], notes + self.caveats

    def _items(self, cells: Cells) -> Iterator[tuple[Any, Number]]:
        keys = [text.to_list(column) for column in text.key_text(cells, self._term.rollup)[: len(self._axes)]]
        return zip(zip(*keys, strict=True) if len(keys) > 1 else keys[0], values(cells).tolist(), strict=True)

    def _load(self, max_cells: int, *, unaddressed: bool = False) -> list[Cells]:
        if isinstance(self._term, Stored):
            check_size(self.nnz, max_cells)  # Before anything is fetched.
        return load(self._term.chunks() if unaddressed else self._term.links(), max_cells)

    def _keys(self, axis: int) -> list[str]:
        keys: list[str] = []
        for cells in self._load(self._max_cells):
            found, _ = numbered((row_of, column_of)[axis](cells.keys))
            bits = self._term.rollup.bits(cells.section)[axis]
            for at in range(0, len(found), BATCH_WORDS):
                keys += text.to_list(text.prefix_text(found[at : at + BATCH_WORDS], bits))
        return keys

    def _coordinates(self, compact: bool) -> tuple[list[NDArray[np.int64]], Values, list[int]]:
        """Return the indexes on each axis, the values, and each axis's size."""
        parts = self._load(self._max_cells)
        if not compact and any(cells.section != Section.SRC4 for cells in parts):
            raise HypersumError('IPv6 cells have no 32-bit index: pass compact=True, or select "0.0.0.0/0"')
        indexes, sizes = [], []
        for end in (row_of, column_of)[: len(self._axes)]:
            places, size = [np.empty(0, np.int64)], 0
            for cells in parts:
                if compact:
                    different, at = numbered(end(cells.keys))
                    places.append(at + size)
                    size += len(different)
                else:
                    places.append(end(cells.keys)[:, 0].astype(np.int64))
            indexes.append(np.concatenate(places))
            sizes.append(size if compact else 1 << 32)
        return indexes, np.concatenate([np.empty(0, self._term.dtype), *map(values, parts)]), sizes

    def _extreme(self, pick: np.ufunc) -> Number:
        found = [pick.reduce(values(cells)) for cells in self._term.links()]
        return pick.reduce(found).item() if found else 0

    def _addresses(self, keys: Keys, *lengths: Lengths) -> Addresses | None:
        """Read an index, for axes with these prefix lengths."""
        if isinstance(keys, Array) and len(keys._axes) > 1:
            raise Mismatch("a matrix can't be an index: use A * B.logical(), or index by B.sum(axis=1)")
        chosen = (
            notation.rows_of(keys._term, self._max_cells)
            if isinstance(keys, Array)
            else notation.written(keys)
        )
        if chosen is not None and any(notation.cuts_a_prefix(chosen, each) for each in lengths):
            raise HypersumError("these keys cut through a rolled-up prefix: select first, and then roll up")
        return chosen

    def _indexed(self, term: Term, *keys: Keys) -> Self:
        """Wrap a selection, with the caveats of the vectors among its keys."""
        for vector in keys:
            if isinstance(vector, Array) and (notes := tuple(vector.caveats)):
                if isinstance(term, Stored):
                    term = replace(term, view=term.view.noting(notes))
                else:
                    term = Noted(term, Held([], vector._origin(), term.rollup, term.dtype, term.unit, notes))
        return self._narrowed(term)

    def _rolled(self, v4: int, v6: int, *, rows: bool, columns: bool) -> Self:
        asked, term = parse_lengths(f"{v4},{v6}"), self._term

        def shorter(had: Lengths) -> Lengths:
            if had.v4 < asked.v4 < Lengths().v4 or had.v6 < asked.v6 < Lengths().v6:
                raise HypersumError(f"this is rolled up to {had} already, and {asked} would take that apart")
            return Lengths(min(had.v4, asked.v4), min(had.v6, asked.v6))

        old = term.rollup
        to = Rollup(shorter(old.src) if rows else old.src, shorter(old.dst) if columns else old.dst)
        if isinstance(term, Stored) and term.is_linear:
            view = term.view.where(rollup=to.transposed if term.transposed else to)
            return self._narrowed(replace(term, view=view))
        return self._narrowed(Rolled(term, to, self._max_cells))

    def _operands(self, other: object) -> tuple[Term, Term]:
        if not isinstance(other, Array) or other._axes != self._axes:
            kind = "vector" if len(self._axes) == 1 else "matrix"
            raise Mismatch(
                f"a {kind} combines only with another {kind}, and not with this {type(other).__name__}: "
                "to keep or drop a vector's addresses, use A[v, :] or A.exclude(v)"
            )
        mine, theirs = _alike(self._term, other._term)
        if mine.rollup != theirs.rollup:
            raise HypersumError("these arrays have keys of different lengths: give both the same rollup()")
        return mine, theirs

    def _map(self, function: Operator, *, linear: bool = False) -> A:
        return self._like(Elementwise.of(function, self._term, linear=linear))

    def _combine(self, function: Operator, other: object, *, linear: bool = False) -> A:
        return self._like(Elementwise.of(function, *self._operands(other), linear=linear))

    def _divide(self, divide: np.ufunc, other: object) -> A:
        if not isinstance(other, Real):
            return self._combine(lambda a, b: _quotient(divide, a, b), other)
        if not other:
            raise HypersumError("an array can't be divided by zero")
        if divide is np.true_divide:
            return self._map(lambda a: a / float(other), linear=True)
        return self._map(lambda a: a // _beside(a, other))

    def _compare(self, test: Operator, other: object) -> A:
        """Against a number, keep the cells that pass. Against an array, put 1 where the test holds."""
        if isinstance(other, Real):
            return self._map(lambda a: a * test(a, _beside(a, other)))
        # Not the left's values: Python turns `a < b` into `b > a` when b is of a subclass.
        return self._combine(lambda a, b: test(a, b) & np.logical_or(a, b), other)


def _alike(mine: Term, theirs: Term) -> tuple[Term, Term]:
    mine = fitted(mine, theirs.rollup)
    return mine, fitted(theirs, mine.rollup)


def _beside(numbers: Values, number: Real) -> Number:
    """Return a number as NumPy can combine it with these. No integer here reaches MAX_VALUE."""
    if isinstance(number, Integral) and numbers.dtype.kind == "i":
        return max(-MAX_VALUE, min(int(number), MAX_VALUE))
    return float(number)


def _quotient(divide: np.ufunc, a: Values, b: Values) -> Values:
    return np.asarray(divide(a * (b != 0), np.where(b, b, 1)))


def _describe(leaf: Stored | Held) -> Iterator[str]:
    if isinstance(leaf, Held):
        yield leaf.name
        return
    for day, manifest in leaf.view.manifests.items():
        hours = leaf.view.selection.hours_of(day)
        when = f", hour {hours_text(hours)}" if len(hours) < len(HOURS) else ""
        yield f"{day} {f'version {manifest.version}' if manifest.version else 'so far'}{when}"
