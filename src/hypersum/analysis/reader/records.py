"""Lists of results that a notebook can turn into a table."""

from collections.abc import Iterable, Sequence
from functools import cache
from importlib import import_module
from typing import TYPE_CHECKING, Any, TypeVar

from msgspec import Struct, defstruct
from msgspec.structs import astuple

from hypersum.analysis.export.counts import signed
from hypersum.errors import HypersumError
from hypersum.forks import Lock

if TYPE_CHECKING:
    import pandas

T = TypeVar("T")

_starting_graphblas = Lock()


class MissingExtra(HypersumError, ImportError):
    """An optional library isn't installed."""


class Records(list[T]):
    """A list of structs or dictionaries. `kind`, or a list of names, gives an empty one its columns.

    `caveats` says why the days behind it may not be whole. An empty list shows them, lest it pass for quiet.
    """

    def __init__(self, rows: Iterable[T], kind: type | Sequence[str] | None, caveats: Sequence[str]) -> None:
        super().__init__(rows)
        self._fields = kind if isinstance(kind, Sequence) else getattr(kind, "__struct_fields__", ())
        self.caveats = list(caveats)

    def __repr__(self) -> str:
        return super().__repr__() + ("" if self else "".join(f"\n# {text}" for text in self.caveats))

    def to_pandas(self) -> "pandas.DataFrame":
        """Return a column for each field, and for each field of a struct within."""
        return frame(list(map(_flat, self)), None if self else self._fields, self.caveats)


@cache
def counting(kind: type, column: str) -> type:
    """Return a kind of result whose field `packets` has the name of the column that it holds."""
    names: Sequence[str] = kind.__struct_fields__  # type: ignore[attr-defined]
    if column == "packets" or "packets" not in names:
        return kind
    return defstruct(kind.__name__, [column if name == "packets" else name for name in names], frozen=True)


def counted(rows: Iterable[Struct], column: str) -> list[Any]:
    """Return results with the kind that `counting` gives them."""
    return [row if column == "packets" else counting(type(row), column)(*astuple(row)) for row in rows]


def frame(rows: Sequence[Any], columns: Sequence[str] | None, caveats: Sequence[str]) -> "pandas.DataFrame":
    """Return a pandas table whose counts are signed, with the caveats in its `attrs`."""
    table = extra("pandas").DataFrame(rows, columns=columns)
    for name in table.select_dtypes("uint64"):  # pandas chooses that by itself for a number of 2^63.
        table[name] = signed(table[name])
    table.attrs["caveats"] = list(caveats)
    return table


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
