"""Exact source-by-destination packet matrices. `open` is the way in from Python.

Every command and every node imports this file, so it imports nothing until it is asked to.
"""

from os import PathLike
from typing import TYPE_CHECKING

from hypersum.errors import HypersumError

if TYPE_CHECKING:
    from hypersum.analysis.algebra.day import Store

__all__ = ["HypersumError", "open"]


def open(store: str | PathLike[str], *, max_cells: int = 50_000_000) -> "Store":
    """Open a folder made by `build`, or a cluster's client file.

    An operation that must hold more than `max_cells` cells at once, at up to 100 bytes each, is refused.
    """
    from hypersum.analysis.algebra.day import Store

    return Store(store, max_cells)
