"""Cells as Arrow tables, with the same text as in CSV. Counts are int64, and hours are times in UTC."""

from collections.abc import Sequence
from datetime import datetime

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from hypersum.analysis.export import text
from hypersum.analysis.export.counts import signed
from hypersum.analysis.reader.columns import Sized
from hypersum.analysis.shared.selection import Rollup
from hypersum.matrix.cells import Words
from hypersum.matrix.table import COLUMNS

# A day stays text, since pandas finds no row of a column of dates equal to "2027-01-04".
_KINDS = dict.fromkeys(COLUMNS, pa.int64()) | {"hour": pa.timestamp("us", "UTC")}


def schema(period: str | None, values: Sequence[str] = ("packets",)) -> pa.Schema:
    """`period` names a last column."""
    names = "src", "dst", *values, *filter(None, [period])
    return pa.schema(pa.field(name, _KINDS.get(name, pa.string()), nullable=False) for name in names)


def table(rows: Sized, rollup: Rollup, period: str | None, schema: pa.Schema) -> pa.Table:
    """Take at most 20 million cells, since a column's text must stay under 2 GiB."""
    cells, sizes, services = rows
    columns = [*map(strings, text.key_text(cells, rollup)), array(signed(cells.counts))]
    columns += [] if sizes is None else [array(signed(sizes))]
    columns += [] if services is None else [strings(text.services(services))]
    columns += [repeated(period, len(cells), schema.types[-1])] if period else []
    return pa.Table.from_arrays(columns, schema=schema)


def repeated(value: str, rows: int, kind: pa.DataType) -> pa.Array:
    """Return a column of text or of times, with one value in every row."""
    if kind == pa.string():
        return strings(text.repeated(value, rows))
    return array(np.full(rows, int(datetime.fromisoformat(value).timestamp()) * 10**6)).view(kind)


def array(numbers: NDArray[np.integer]) -> pa.Array:
    # `pa.array` would do, but it imports pandas, which takes longer than a small export.
    return pa.Array.from_buffers(
        pa.from_numpy_dtype(numbers.dtype), len(numbers), [None, pa.py_buffer(numbers)]
    )


def strings(column: Words) -> pa.Array:
    data, offsets = text.with_offsets(column)
    return pa.StringArray.from_buffers(len(column), pa.py_buffer(offsets), pa.py_buffer(data))
