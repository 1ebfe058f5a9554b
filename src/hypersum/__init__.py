"""Exact source-by-destination packet matrices. `open` and `read` are the ways in from Python.

Every command and every node imports this file, so it imports nothing until it is asked to.
"""

from os import PathLike, environ
from typing import TYPE_CHECKING, Literal

from hypersum.errors import HypersumError
from hypersum.forks import refuse_if_forked_in_a_call

if TYPE_CHECKING:
    from hypersum.analysis.algebra.assoc import Assoc
    from hypersum.analysis.algebra.day import Store
    from hypersum.analysis.algebra.keys import Keys
    from hypersum.analysis.shared.addresses import Addresses

__all__ = ["HypersumError", "keys", "open", "read"]

MAX_CELLS = 50_000_000


def open(store: str | PathLike[str] | None = None, *, max_cells: int = MAX_CELLS) -> "Store":
    """Open a folder made by `build`, or a cluster's client file. By default `HYPERSUM_STORE` names it.

    An operation that must hold more than `max_cells` cells at once, at up to 100 bytes each, is refused.
    """
    refuse_if_forked_in_a_call()
    from hypersum.analysis.algebra.day import Store

    if store is None and not (store := environ.get("HYPERSUM_STORE")):
        raise HypersumError("name a store, or set HYPERSUM_STORE")
    return Store(store, max_cells)


def keys(addresses: "Keys") -> "Addresses":
    """Return what may stand in an array's brackets as a set, which `~`, `|` and `&` combine."""
    refuse_if_forked_in_a_call()
    from hypersum.analysis.algebra.keys import written
    from hypersum.analysis.shared.addresses import Addresses

    return written(addresses) or ~Addresses()


def read(
    source: object, *, byte_order: Literal["numeric", "reversed"] | None = None, max_cells: int = MAX_CELLS
) -> "Assoc":
    """Load an export, the Graph Challenge's files, a table or a sparse matrix, or the sum of a list of them.

    `byte_order` says how an index stands for an IPv4 address. `reversed` has the first octet in the low byte.
    """
    refuse_if_forked_in_a_call()
    from hypersum.analysis.algebra import foreign

    return foreign.read(source, byte_order, max_cells)
