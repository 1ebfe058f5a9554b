"""A column of the table's export, and its forms in Arrow and in CSV."""

import re
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.typing import NDArray

from hypersum.analysis.export import text
from hypersum.analysis.export.counts import signed
from hypersum.matrix.cells import Words

if TYPE_CHECKING:
    import pyarrow

Numbers = NDArray[np.integer]


class Named(NamedTuple):
    """Text with few different values."""

    places: Numbers  # In `names`.
    names: Sequence[str]


class Times(NamedTuple):
    """The starts of some hours or minutes of one day."""

    day: str
    steps: Numbers
    step_s: int

    @property
    def midnight(self) -> datetime:
        return datetime.fromisoformat(self.day).replace(tzinfo=UTC)


# An array has numbers, or with two dimensions text, as `text.py` makes it. None is null in every row.
Column = Named | Times | Numbers | None


def arrow_column(column: Column, kind: "pyarrow.DataType", rows: int) -> "pyarrow.Array":
    """Return it as an array of this type."""
    import pyarrow as pa

    from hypersum.analysis.export.arrow import array, strings

    if column is None:
        return pa.nulls(rows, kind)
    if isinstance(column, Named):
        return strings(text.strings(column.names).take(column.places, axis=0))
    if isinstance(column, Times):
        seconds = int(column.midnight.timestamp()) + column.steps.astype(np.int64) * column.step_s
        return array(seconds * 10**6).view(kind)
    if column.ndim == 2:
        return strings(column.view(np.uint64))
    return array(np.ascontiguousarray(signed(column) if kind == pa.int64() else column))


def csv_column(column: Column, rows: int) -> Words:
    """Return it as text, in which a null is empty."""
    if column is None:
        return np.zeros((rows, 1), np.uint64)
    if isinstance(column, Times):
        starts = (column.midnight + timedelta(seconds=s) for s in range(0, 86400, column.step_s))
        column = Named(column.steps, [f"{start.isoformat()[:19]}Z" for start in starts])
    if isinstance(column, Named):
        return text.strings(list(map(_quoted, column.names))).take(column.places, axis=0)
    if column.ndim == 2:
        return column.view(np.uint64)
    spelled = text.numbers(np.maximum(column, 0).astype(np.uint64))
    if len(absent := np.flatnonzero(column < 0)):
        spelled[absent], spelled[absent, 0] = 0, text.strings(["-1"])[0, 0]
    return spelled


def _quoted(name: str) -> str:
    return '"' + name.replace('"', '""') + '"' if re.search('[",\r\n]', name) else name
