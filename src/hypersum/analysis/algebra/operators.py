"""Terms that stream: cell-by-cell arithmetic, reductions of rows, and roll-ups."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import groupby
from typing import Any, NamedTuple

import numpy as np

from hypersum.analysis.algebra.terms import (
    CHUNK_CELLS,
    Derived,
    Held,
    Stored,
    Term,
    Values,
    check_size,
    collected,
    fold_rows,
    in_range,
    valued,
    values,
)
from hypersum.analysis.shared.rows import prefix_keys, row_of, run_starts
from hypersum.analysis.shared.selection import Filter, Lengths, Rollup
from hypersum.errors import HypersumError
from hypersum.forks import cached
from hypersum.matrix.cells import Cells, add, concatenate
from hypersum.matrix.keys import LAST, Section

Operator = Callable[..., Values]


class Step(NamedTuple):
    operator: Operator  # It gives zero for zeros, since it also sees the keys of other operands.
    arity: int
    linear: bool  # Only sums and multiples of packets keep the unaddressed ones.


@dataclass(frozen=True)
class Elementwise(Term):
    """Arithmetic over the union of some terms' keys, with zero for a missing cell.

    It is a flat program in postfix order, so a long chain of operators needs no deep stack.
    """

    program: tuple[Term | Step, ...]

    @classmethod
    def of(cls, operator: Operator, *operands: Term, linear: bool = False) -> "Elementwise":
        first, *others = (term.program if isinstance(term, cls) else (term,) for term in operands)
        return cls(
            (*first, *(item for other in others for item in other), Step(operator, len(operands), linear))
        )

    def chunks(self) -> Iterator[Cells]:
        return self._evaluate([term.chunks() for term in self._operands])

    def links(self) -> Iterator[Cells]:
        return self._evaluate([term.links() for term in self._operands])

    def select(self, by: Filter) -> Term:
        return Elementwise(
            tuple(item.select(by) if isinstance(item, Term) else item for item in self.program)
        )

    def transpose(self) -> Term:
        return Elementwise(
            tuple(item.transpose() if isinstance(item, Term) else item for item in self.program)
        )

    def leaves(self) -> list[Stored | Held]:
        return [leaf for term in self._operands for leaf in term.leaves()]

    @property
    def rollup(self) -> Rollup:
        return next(item for item in self.program if isinstance(item, Term)).rollup

    @cached
    def dtype(self) -> np.dtype[Any]:
        return self._run((np.empty(0, term.dtype) for term in self._operands), Section.SRC4).dtype

    @property
    def _operands(self) -> list[Term]:
        return [item for item in self.program if isinstance(item, Term)]

    def _evaluate(self, streams: Sequence[Iterator[Cells]]) -> Iterator[Cells]:
        kinds = [term.dtype for term in self._operands]
        for taken in _in_step(streams):
            present = [cells for cells in taken if cells is not None]
            union = add([_ones(cells) for cells in present])
            spread = (_spread(cells, union, kind) for cells, kind in zip(taken, kinds, strict=True))
            result = self._run(spread, union.section)
            if result.any():
                yield valued(union.section, union.keys, result)[result != 0]

    def _run(self, operands: Iterator[Values], section: Section) -> Values:
        stack: list[Values] = []
        for item in self.program:
            if isinstance(item, Term):
                stack.append(next(operands))
                continue
            arguments = stack[-item.arity :]
            if section == Section.UNADDRESSED and not item.linear:
                arguments = [np.zeros_like(argument) for argument in arguments]
            stack[-item.arity :] = [_apply(item.operator, arguments)]
        return stack[0]


def _apply(operator: Operator, arguments: list[Values]) -> Values:
    with np.errstate(over="ignore"):
        result = operator(*arguments)
        if result.dtype.kind == "i":  # NumPy's integers wrap silently.
            in_range(operator(*(argument.astype(float) for argument in arguments)))
    if result.dtype.kind == "f" and not np.isfinite(result).all():
        raise HypersumError("a value is too large for floating point: scale the array down first")
    return result.astype(np.int64) if result.dtype.kind == "b" else result


def _in_step(streams: Sequence[Iterator[Cells]]) -> Iterator[list[Cells | None]]:
    """Yield what each stream has in one range of keys after another."""
    heads = [next(stream, None) for stream in streams]
    while any(heads):
        # No stream has anything more below the lowest of the heads' ends.
        bound = min(head.key(-1) + b"\0" if head else LAST for head in heads)
        taken: list[Cells | None] = [None] * len(heads)
        for side, head in enumerate(heads):
            if head and (size := head.position(bound)):
                taken[side] = head[:size]
                heads[side] = head[size:] or next(streams[side], None)
        yield taken


def _ones(cells: Cells) -> Cells:
    return Cells(cells.section, cells.keys, np.ones(len(cells), np.uint64))


def _spread(cells: Cells | None, union: Cells, kind: np.dtype[Any]) -> Values:
    """Return the cells' values at the union's keys."""
    if cells is not None and len(cells) == len(union):
        return values(cells)
    spread = np.zeros(len(union), kind)
    if cells is not None:  # A merge is faster than a search, and shows where they are.
        spread[add([union, _ones(cells)]).counts != union.counts] = values(cells)
    return spread


@dataclass(frozen=True)
class RowFold(Derived):
    """A vector, as a matrix whose only column is the address zero."""

    operator: np.ufunc = np.add

    def chunks(self) -> Iterator[Cells]:
        return (cells[cells.counts != 0] for cells in self._whole_rows() if cells.counts.any())

    def select(self, by: Filter) -> Term:
        return replace(self, inner=self.inner.select(Filter(by.src)))

    def transpose(self) -> Term:
        raise TypeError("a vector has no transpose")

    @property
    def rollup(self) -> Rollup:
        return Rollup(self.inner.rollup.src, Lengths())

    def _whole_rows(self) -> Iterator[Cells]:
        last, folded = None, (fold_rows(cells, self.operator) for cells in self.inner.links())
        for cells in self.inner.row_sums() if self.operator is np.add else folded:
            if last and last.key(0) == cells.key(0):
                cells = fold_rows(concatenate([last, cells]), self.operator)
            elif last:
                yield last
            yield cells[:-1]
            last = cells[-1:]
        if last:
            yield last


@dataclass(frozen=True)
class Rolled(Derived):
    """Sums by prefix. It holds one row of the result at a time."""

    to: Rollup
    max_cells: int

    def chunks(self) -> Iterator[Cells]:
        for section, group in groupby(self.inner.chunks(), lambda cells: cells.section):
            yield from filter(len, self._roll(section, group))

    def select(self, by: Filter) -> Term:
        return replace(self, inner=self.inner.select(by))

    def transpose(self) -> Term:
        return replace(self, inner=self.inner.transpose(), to=self.to.transposed)

    @property
    def rollup(self) -> Rollup:
        return self.to

    def _roll(self, section: Section, chunks: Iterator[Cells]) -> Iterator[Cells]:
        if section == Section.UNADDRESSED:
            yield from chunks
            return

        def total(parts: list[Cells]) -> Cells:
            joined = concatenate(parts)
            return collected(section, joined.keys, values(joined))

        held: list[Cells] = []
        size = settled = 0
        for cells in chunks:
            held.append(valued(section, prefix_keys(cells, *self.to.bits(section)), values(cells)))
            # A long row is added up again only when it has doubled, or the work would be quadratic.
            if (size := size + len(cells)) >= max(2 * settled, CHUNK_CELLS):
                summed, last_row = total(held), row_of(held[-1].keys[-1:])
                still_open = len(summed) and np.array_equal(row_of(summed.keys[-1:]), last_row)
                whole = int(run_starts(row_of(summed.keys))[-1]) if still_open else len(summed)
                yield summed[:whole]
                held = [summed[whole:]]
                size = settled = len(held[0])
                check_size(size, self.max_cells)
        if held:
            yield total(held)
