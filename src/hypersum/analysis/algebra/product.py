"""The matrix product, by python-graphblas. Unaddressed packets take no part."""

import os
import sys
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from hypersum.analysis.algebra.terms import Held, Stored, Term, check_size, in_range, load, valued, values
from hypersum.analysis.reader.records import extra
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.rows import column_of, distinct, find, join, prefix_ends, row_of
from hypersum.analysis.shared.selection import Filter, Rollup
from hypersum.matrix.cells import Cells, Words
from hypersum.matrix.keys import Section


@dataclass(frozen=True)
class Product(Term):
    """The left's columns and the right's rows have the same prefix lengths."""

    left: Term
    right: Term
    max_cells: int

    def chunks(self) -> Iterator[Cells]:
        # The side with less to read goes first, and says which keys of the other matter.
        if _weight(self.left) <= _weight(self.right):
            left = self._load(self.left)
            right = self._load(self.right, Filter(src=self._inner_keys(left, column_of)))
        else:
            right = self._load(self.right)
            left = self._load(self.left, Filter(dst=self._inner_keys(right, row_of)))
        for section in sorted(left.keys() & right.keys()):
            if len(cells := _multiply(left[section], right[section], self.max_cells)):
                yield cells

    def select(self, by: Filter) -> Term:
        if by.exclude is not None:  # It must not reach the keys at which the two meet.
            by = by.within(src=~by.exclude, dst=~by.exclude)
        return replace(
            self, left=self.left.select(Filter(by.src)), right=self.right.select(Filter(dst=by.dst))
        )

    def transpose(self) -> Term:
        return replace(self, left=self.right.transpose(), right=self.left.transpose())

    def leaves(self) -> list[Stored | Held]:
        return self.left.leaves() + self.right.leaves()

    @property
    def rollup(self) -> Rollup:
        return Rollup(self.left.rollup.src, self.right.rollup.dst)

    @property
    def dtype(self) -> np.dtype[Any]:
        return np.result_type(self.left.dtype, self.right.dtype)

    def _load(self, term: Term, by: Filter | None = None) -> dict[Section, Cells]:
        return {
            cells.section: cells for cells in load((term.select(by) if by else term).links(), self.max_cells)
        }

    def _inner_keys(self, parts: dict[Section, Cells], end: Callable[[Words], Words]) -> Addresses:
        lengths = self.right.rollup.src
        return Addresses.covering(prefix_ends(distinct([end(part.keys)]), lengths) for part in parts.values())


def numbered(addresses: Words) -> tuple[Words, NDArray[np.intp]]:
    """Return the different addresses in order, and the place of each given one among them."""
    different = distinct([addresses])
    return different, find(addresses, different)[1]


def _weight(term: Term) -> int:
    return sum(leaf.count() for leaf in term.leaves())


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

    kind = np.result_type(values(left), values(right))
    if kind.kind == "i":  # GraphBLAS's integers wrap silently, so the magnitudes are multiplied first.
        in_range(product(*(np.abs(values(cells)).astype(float) for cells in (left, right)))[2])
    row, column, sums = product(*(values(cells).astype(kind) for cells in (left, right)))
    order = np.lexsort((column, row))
    order = order[sums[order] != 0]
    return valued(left.section, join(rows[row[order]], columns[column[order]]), sums[order])


def _multiply_on_one_thread() -> None:
    """OpenMP's threads don't survive a fork, and a child that waited for them would hang."""
    if "graphblas.ss" in sys.modules:
        sys.modules["graphblas.ss"].config["nthreads"] = 1


os.register_at_fork(after_in_child=_multiply_on_one_thread)
