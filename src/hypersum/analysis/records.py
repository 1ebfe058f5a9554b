"""Lists of results that a notebook can turn into a table."""

from collections.abc import Iterable
from importlib import import_module
from typing import TYPE_CHECKING, Any, TypeVar

from hypersum.errors import HypersumError
from hypersum.forks import Lock

if TYPE_CHECKING:
    import pandas

T = TypeVar("T")

_starting_graphblas = Lock()


class MissingExtra(HypersumError, ImportError):
    """An optional library isn't installed."""


class Records(list[T]):
    """A list of structs or dictionaries. `kind` gives an empty one its columns."""

    def __init__(self, rows: Iterable[T] = (), kind: type | None = None) -> None:
        super().__init__(rows)
        self._fields = getattr(kind, "__struct_fields__", ())

    def to_pandas(self) -> "pandas.DataFrame":
        """Return a column for each field, and for each field of a struct within."""
        return extra("pandas").DataFrame(list(map(_flat, self)), columns=None if self else self._fields)


def _flat(row: Any) -> dict[str, Any]:
    if isinstance(row, dict):
        return row
    fields = ((name, getattr(row, name)) for name in row.__struct_fields__)
    parts = (_flat(value) if hasattr(value, "__struct_fields__") else {name: value} for name, value in fields)
    return {name: value for part in parts for name, value in part.items()}


def extra(module: str) -> Any:
    """Import one of the libraries of the `algebra` extra."""
    try:
        library = import_module(module)
        if module == "graphblas":
            with _starting_graphblas:  # It starts at its first use, which fails if two threads make it.
                _ = library.Matrix, library.Vector, library.semiring
        return library
    except ModuleNotFoundError as error:
        remedy = "run `pip install '.[algebra]'` in hypersum's folder"
        remedy += ", with Python 3.13 or older" * (module == "graphblas")
        raise MissingExtra(f"{error.name} is not installed: {remedy}") from None
