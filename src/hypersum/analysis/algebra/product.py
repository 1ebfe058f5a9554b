"""The matrix product, by python-graphblas. Unaddressed cells have no address to meet at, so take no part."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from importlib import import_module
from typing import Any

import numpy as np
from numpy.typing import NDArray

from hypersum.analysis.addresses import Addresses, packed
from hypersum.analysis.algebra.terms import Term, check_size, in_range, join, load, values
from hypersum.analysis.rows import column_of, distinct, find, row_of
from hypersum.analysis.view import View
from hypersum.errors import HypersumError
from hypersum.matrix.cells import Cells, Words
from hypersum.matrix.keys import Section

MAX_NARROWING_KEYS = 100_000  # More than this make a selection that is slower than reading on.


class MissingExtra(HypersumError, ImportError):
    """An optional library isn't installed."""


def extra(module: str) -> Any:
    """Import one of the libraries of the `algebra` extra."""
    try:
        return import_module(module)
    except ModuleNotFoundError as error:
        remedy = "run `pip install '.[algebra]'` in hypersum's folder"
        raise MissingExtra(f"{error.name} is not installed: {remedy}") from None


@dataclass(frozen=True)
class Product(Term):
    left: Term
    right: Term
    max_cells: int

    def chunks(self) -> Iterator[Cells]:
        # The side with less to read goes first, and says which keys of the other matter.
        if _weight(self.left) <= _weight(self.right):
            left = self._load(self.left)
            right = self._load(self.right.select(_narrowing(left, column_of), None))
        else:
            right = self._load(self.right)
            left = self._load(self.left.select(None, _narrowing(right, row_of)))
        for section in sorted(left.keys() & right.keys()):
            if len(cells := _multiply(left[section], right[section], self.max_cells)):
                yield cells

    def select(self, rows: Addresses | None, columns: Addresses | None) -> Term:
        return replace(self, left=self.left.select(rows, None), right=self.right.select(None, columns))

    def transpose(self) -> Term:
        return replace(self, left=self.right.transpose(), right=self.left.transpose())

    def views(self) -> list[View]:
        return self.left.views() + self.right.views()

    def _load(self, term: Term) -> dict[Section, Cells]:
        parts = load(term.chunks(), self.max_cells)
        return {cells.section: cells for cells in parts if cells.section != Section.UNADDRESSED}


def numbered(addresses: Words) -> tuple[Words, NDArray[np.intp]]:
    """Return the different addresses in order, and the place of each given one among them."""
    different = distinct([addresses])
    return different, find(addresses, different)[1]


def _weight(term: Term) -> int:
    return sum(view.totals().cells for view in term.views())


def _narrowing(parts: dict[Section, Cells], end: Callable[[Words], Words]) -> Addresses | None:
    keys = [distinct([end(cells.keys)]) for cells in parts.values()]
    if sum(map(len, keys)) > MAX_NARROWING_KEYS:
        return None
    return Addresses.of((packed(key), packed(key)) for family in keys for key in family)


def _multiply(left: Cells, right: Cells, max_cells: int) -> Cells:
    gb = extra("graphblas")
    rows, i = numbered(row_of(left.keys))
    columns, j = numbered(column_of(right.keys))
    inner, k = numbered(np.concatenate([column_of(left.keys), row_of(right.keys)]))
    left_k, right_k = k[: len(left)], k[len(left) :]
    meetings = np.bincount(left_k, minlength=len(inner)) @ np.bincount(right_k, minlength=len(inner))
    check_size(min(int(meetings), len(rows) * len(columns)), max_cells)

    def product(a: NDArray[Any], b: NDArray[Any]) -> Any:
        first = gb.Matrix.from_coo(i, left_k, a, nrows=len(rows), ncols=len(inner))
        second = gb.Matrix.from_coo(right_k, j, b, nrows=len(inner), ncols=len(columns))
        return first.mxm(second, gb.semiring.plus_times).new().to_coo()

    # GraphBLAS's integers wrap silently, so the magnitudes are multiplied first.
    in_range(product(*(np.abs(values(cells)).astype(float) for cells in (left, right)))[2])
    row, column, sums = product(values(left), values(right))
    order = np.lexsort((column, row))
    order = order[sums[order] != 0]
    return Cells(left.section, join(rows[row[order]], columns[column[order]]), sums[order].view(np.uint64))
