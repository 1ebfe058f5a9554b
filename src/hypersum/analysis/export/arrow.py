"""Cells as Arrow tables, with the same text as in CSV."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from hypersum.analysis.columns import Sized
from hypersum.analysis.export import text
from hypersum.analysis.selection import Rollup
from hypersum.matrix.cells import Words


def schema(period: str | None, values: Sequence[str] = ("packets",)) -> pa.Schema:
    """`period` names a last column."""
    kinds = {"src": pa.string(), "dst": pa.string()}
    kinds |= {name: pa.string() if name == "service" else pa.uint64() for name in values}
    kinds |= {period: pa.string()} if period else {}
    return pa.schema(pa.field(name, kind, nullable=False) for name, kind in kinds.items())


def table(rows: Sized, rollup: Rollup, period: str | None, schema: pa.Schema) -> pa.Table:
    """Take at most 20 million cells, since a column's text must stay under 2 GiB."""
    cells, sizes, services = rows
    columns = [*map(strings, text.key_text(cells, rollup)), array(cells.counts)]
    columns += [] if sizes is None else [array(sizes)]
    columns += [] if services is None else [strings(text.services(services))]
    columns += [strings(text.repeated(period, len(cells)))] if period else []
    return pa.Table.from_arrays(columns, schema=schema)


def array(numbers: NDArray[np.integer]) -> pa.Array:
    # `pa.array` would do, but it imports pandas, which takes longer than a small export.
    return pa.Array.from_buffers(
        pa.from_numpy_dtype(numbers.dtype), len(numbers), [None, pa.py_buffer(numbers)]
    )


def strings(column: Words) -> pa.Array:
    data, offsets = text.with_offsets(column)
    return pa.StringArray.from_buffers(len(column), pa.py_buffer(offsets), pa.py_buffer(data))
