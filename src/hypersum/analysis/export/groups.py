"""Writes a matrix that has the names of groups at one end or both."""

import csv
import io
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain
from pathlib import Path
from typing import Any, BinaryIO

from hypersum.analysis.export import provenance
from hypersum.analysis.export.counts import signed
from hypersum.analysis.export.notes import noting
from hypersum.analysis.export.output import writing
from hypersum.analysis.query.groups import Grouped
from hypersum.analysis.reader.view import Each
from hypersum.analysis.shared.services import service_text
from hypersum.analysis.shared.times import period_text
from hypersum.errors import HypersumError

Columns = Sequence[Sequence[Any]]


def export_groups(
    grouped: Grouped,
    kind: str,
    out: Path | None,
    each: Each | None,
    on_empty: Callable[[], None] = lambda: None,
) -> None:
    """Write to `out`, or to standard output. `on_empty` is called once an export without cells is written."""
    if kind not in ("csv", "parquet"):
        raise HypersumError(f"{kind} has no place for a group's name: use csv or parquet")
    view = grouped.view
    service = [] if view.selection.service is None else [service_text(view.selection.service)]
    values, has_cells = [view.selection.column, *["service"] * len(service)], False

    def batches() -> Iterator[Columns]:
        nonlocal has_cells
        for (day, hour), part in view.split(each).items() if each else [(("", None), view)]:
            labels = service + [period_text(day, hour)] * bool(each)
            for columns in Grouped(part, grouped.ends).batches():
                has_cells = True
                yield *columns, *([label] * len(columns[0]) for label in labels)

    with noting(out, view.notes() if kind == "csv" else []), writing(out) as file:
        if kind == "parquet":
            _write_parquet(values, each, batches(), provenance.metadata(view, anonymized=False), file)
        else:
            _write_csv(["src", "dst", *values, *filter(None, [each])], batches(), file)
    if not has_cells:
        on_empty()


def _write_csv(names: list[str], batches: Iterable[Columns], file: BinaryIO) -> None:
    for rows in chain([[names]], (zip(*columns, strict=True) for columns in batches)):
        csv.writer(text := io.StringIO(), lineterminator="\n").writerows(rows)
        file.write(text.getvalue().encode())


def _write_parquet(
    values: list[str], each: Each | None, batches: Iterable[Columns], notes: dict[str, str], file: BinaryIO
) -> None:
    import pyarrow as pa
    from pyarrow import parquet

    from hypersum.analysis.export import arrow

    schema = arrow.schema(each, values).with_metadata(notes)
    with parquet.ParquetWriter(file, schema, compression="zstd") as writer:
        for src, dst, counts, *labels in batches:
            table = pa.table([src, dst, signed(counts), *labels], names=schema.names)
            writer.write_table(table.cast(schema))
