"""Exact source-by-destination packet matrices. `open` and `read` are the ways in from Python.

Every command and every node imports this file, so it imports nothing until it is asked to.
"""

from os import PathLike
from typing import TYPE_CHECKING, Literal

from hypersum.errors import HypersumError
from hypersum.forks import refuse_if_forked_in_a_call

if TYPE_CHECKING:
    from hypersum.analysis.algebra.assoc import Assoc
    from hypersum.analysis.algebra.day import Store

__all__ = ["HypersumError", "open", "read"]

MAX_CELLS = 50_000_000


def open(store: str | PathLike[str], *, max_cells: int = MAX_CELLS) -> "Store":
    """Open a folder made by `build`, or a cluster's client file.

    An operation that must hold more than `max_cells` cells at once, at up to 100 bytes each, is refused.
    """
    refuse_if_forked_in_a_call()
    from hypersum.analysis.algebra.day import Store

    return Store(store, max_cells)


def read(
    source: object, *, byte_order: Literal["numeric", "reversed"] | None = None, max_cells: int = MAX_CELLS
) -> "Assoc":
    """Load an export, the Graph Challenge's files, a table or a sparse matrix, or the sum of a list of them.

    `byte_order` says how an index stands for an IPv4 address. `reversed` has the first octet in the low byte.
    """
    refuse_if_forked_in_a_call()
    from hypersum.analysis.algebra import foreign

    return foreign.read(source, byte_order, max_cells)
