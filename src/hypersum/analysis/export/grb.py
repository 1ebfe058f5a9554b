"""SuiteSparse:GraphBLAS's serialised matrix (the layout of version 9), written in bounded memory.

The library's own serialiser needs the whole matrix in memory, 32 GB for a full day. Here the four
arrays of its hypersparse form wait in temporary files until their lengths are known. The matrix is
2^32 square, by row, in numeric address order, and INT64, since GraphBLAS's UINT32 sums and
UINT64 differences wrap silently.
"""

import shutil
import struct
import tempfile
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack
from itertools import accumulate, pairwise
from typing import IO, BinaryIO

import numpy as np
import zstandard

from hypersum.analysis.export.counts import signed
from hypersum.analysis.export.workers import on_all_cores
from hypersum.analysis.shared.rows import column_of, row_of
from hypersum.matrix.cells import Cells

BLOCK_BYTES = 1 << 22

_HEADER = struct.Struct("<Q 2i 11q 2f 2i 10i")
_INT64, _VERSION, _ZSTD = 8, 9_004_005, 3001
_HYPER_SWITCH, _BITMAP_SWITCH, _ANY_SPARSITY, _HYPERSPARSE_BY_ROW = 0.0625, 0.4, 15, 4
_TYPE_NAME = b"\0GrB_INT64\0"  # It follows the matrix's own.


def write_grb(chunks: Iterable[Cells], out: BinaryIO, name: Callable[[], str]) -> None:
    """Write IPv4 cells, which come in key order. The name is asked for once all have come."""
    with ExitStack() as stack:
        packed, *arrays = (stack.enter_context(tempfile.TemporaryFile()) for _ in range(6))
        starts, rows, _bitmap, columns, counts = arrays
        cell_count, last_row = 0, -1
        for cells in chunks:
            row = row_of(cells.keys)[:, 0].astype(np.int64)
            first = np.flatnonzero(np.diff(row, prepend=last_row))
            starts.write((first + cell_count).astype("<i8").data)
            rows.write(row[first].astype("<i8").data)
            columns.write(column_of(cells.keys)[:, 0].astype("<u8").data)
            counts.write(signed(cells.counts).astype("<i8").data)
            cell_count, last_row = cell_count + len(cells), int(row[-1])
        starts.write(cell_count.to_bytes(8, "little"))

        names = name().encode() + _TYPE_NAME
        lengths = [array.tell() for array in arrays]
        sizes = [
            [packed.write(block) for block in on_all_cores(_compress, _blocks(array))] for array in arrays
        ]
        ends = np.array([end for blocks in sizes for end in accumulate(blocks)], "<i8")
        row_count = lengths[1] // 8
        out.write(
            _HEADER.pack(
                _HEADER.size + ends.nbytes + packed.tell() + len(names),
                *(_INT64, _VERSION, 1 << 32, 1 << 32, row_count, row_count, cell_count, 8),
                *lengths,
                *(_HYPER_SWITCH, _BITMAP_SWITCH, _ANY_SPARSITY, _HYPERSPARSE_BY_ROW),
                *(field for blocks in sizes for field in (len(blocks), _ZSTD)),
            )
        )
        out.write(ends.data)
        packed.seek(0)
        shutil.copyfileobj(packed, out)
        out.write(names)


def _blocks(array: IO[bytes]) -> Iterator[bytes]:
    if not (length := array.tell()):
        return
    # The reader finds the cuts by dividing in floating point, which is exact for a power of two.
    count = 1 << (length // BLOCK_BYTES).bit_length()
    array.seek(0)
    for lo, hi in pairwise(i * length // count for i in range(count + 1)):
        yield array.read(hi - lo)
    array.truncate(0)


def _compress(block: bytes) -> bytes:
    return zstandard.compress(block, 1)
