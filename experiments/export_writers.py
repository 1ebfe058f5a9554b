"""The ways of writing text and Parquet that lost, beside those that won.

    python experiments/export_writers.py STORE DAY

It takes every eighth row group of the day, and prints the least of three timings of each way.
"""

import io
import ipaddress
import os
import sys
import time

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

from hypersum.analysis.export import arrow as export_arrow
from hypersum.analysis.export import files as export
from hypersum.analysis.export import parquet as export_parquet
from hypersum.analysis.export import text as export_text
from hypersum.analysis.export.workers import batches, on_all_cores
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Rollup, Selection
from hypersum.matrix.cells import reuse_memory


def measure(name, function, cell_count):
    runs = []
    for _ in range(3):
        wall, cpu = time.perf_counter(), time.process_time()
        size = function()
        runs.append((time.perf_counter() - wall, time.process_time() - cpu))
    wall, cpu = (min(column) * 1e9 / cell_count for column in zip(*runs, strict=True))
    print(f"{name:44} {wall:7.0f} wall ns {cpu:7.0f} CPU ns {size / cell_count:5.1f} bytes")


def by_ipaddress(cells):
    pairs = zip(cells.keys[:, 0].tolist(), cells.counts.tolist(), strict=True)
    address = ipaddress.IPv4Address
    return "".join(f"{address(key >> 32)},{address(key & 0xFFFFFFFF)},{count}\n" for key, count in pairs)


def by_arrow(table):
    sink = io.BytesIO()
    pyarrow.csv.write_csv(table, sink, pyarrow.csv.WriteOptions(include_header=False, quoting_style="none"))
    return sink.tell()


def by_numpy_mask(cells):
    columns = [*export_text.key_text(cells, Rollup()), export_text.numbers(cells.counts)]
    padded = np.hstack(columns).reshape(-1).view(np.uint8)
    return len(padded[padded != 0]) + 3 * len(cells)


def one_writer(tables, **options):
    sink = pa.BufferOutputStream()
    options |= {"use_dictionary": ["packets"], "write_statistics": ["packets"]}
    with pq.ParquetWriter(sink, export_arrow.SCHEMA, **options) as writer:
        for table in tables:
            writer.write_table(table)
    return sink.tell()


def joined(tables):
    sink = io.BytesIO()
    export_parquet.join(on_all_cores(export_parquet.encode_group, tables), export_arrow.SCHEMA, sink)
    return sink.tell()


def main():
    reuse_memory()
    view = View.open(open_source(sys.argv[1]), Selection.parse(sys.argv[2], src=["0.0.0.0/0"]))
    groups = list(batches(view.cells(), export.GROUP_WORDS))[::8]
    pieces = list(batches(groups, export.TEXT_WORDS))
    tables = [export_arrow.table(cells, Rollup()) for cells in groups]
    print(f"{(count := sum(map(len, groups))):,} cells, load {os.getloadavg()[0]:.0f}")
    measure("CSV by ipaddress", lambda: len(by_ipaddress(pieces[0])), len(pieces[0]))
    delta = dict.fromkeys(["src", "dst"], "DELTA_LENGTH_BYTE_ARRAY")
    for name, function in {
        "CSV by PyArrow, from our tables": lambda: sum(
            by_arrow(export_arrow.table(c, Rollup())) for c in groups
        ),
        "CSV by tables and a NumPy mask": lambda: sum(map(by_numpy_mask, pieces)),
        "CSV as exported": lambda: sum(len(export._triples(cells, Rollup())) for cells in pieces),
        "Arrow tables": lambda: sum(export_arrow.table(cells, Rollup()).nbytes for cells in groups),
        "Parquet, one writer, uncompressed": lambda: one_writer(tables, compression="none"),
        "Parquet, one writer, Snappy": lambda: one_writer(tables, compression="snappy"),
        "Parquet, one writer, zstd": lambda: one_writer(tables, compression="zstd"),
        "Parquet, one writer, zstd, delta lengths": lambda: one_writer(
            tables, compression="zstd", column_encoding=delta
        ),
        "Parquet as exported: joined, Snappy": lambda: joined(tables),
    }.items():
        measure(name, function, count)


if __name__ == "__main__":
    main()
