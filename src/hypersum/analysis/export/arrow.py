"""Cells as Arrow tables, with the same text as in CSV."""

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from hypersum.analysis.export import text
from hypersum.analysis.selection import Rollup
from hypersum.matrix.cells import Cells, Words

SCHEMA = pa.schema(
    pa.field(name, kind, nullable=False)
    for name, kind in (("src", pa.string()), ("dst", pa.string()), ("packets", pa.uint64()))
)


def table(cells: Cells, rollup: Rollup) -> pa.Table:
    """Take at most 20 million cells, since a column's text must stay under 2 GiB."""
    return pa.Table.from_arrays(
        [*map(strings, text.key_text(cells, rollup)), array(cells.counts)], schema=SCHEMA
    )


def array(numbers: NDArray[np.integer]) -> pa.Array:
    # `pa.array` would do, but it imports pandas, which takes longer than a small export.
    return pa.Array.from_buffers(
        pa.from_numpy_dtype(numbers.dtype), len(numbers), [None, pa.py_buffer(numbers)]
    )


def strings(column: Words) -> pa.Array:
    data, offsets = text.with_offsets(column)
    return pa.StringArray.from_buffers(len(column), pa.py_buffer(offsets), pa.py_buffer(data))
