"""Writes a matrix that has the names of groups at one end or both."""

import csv
import io
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain
from pathlib import Path
from typing import Any, BinaryIO

from hypersum.analysis.export import provenance
from hypersum.analysis.export.notes import noting
from hypersum.analysis.export.output import writing
from hypersum.analysis.query.groups import Grouped
from hypersum.analysis.services import service_text
from hypersum.analysis.times import hour_text
from hypersum.analysis.view import Each
from hypersum.errors import HypersumError

Columns = Sequence[Sequence[Any]]


def export_groups(grouped: Grouped, kind: str, out: Path | None, each: Each | None) -> None:
    """Write to `out`, or to standard output."""
    if kind not in ("csv", "parquet"):
        raise HypersumError(f"{kind} has no place for a group's name: use csv or parquet")
    view = grouped.view
    service = [] if view.selection.service is None else [service_text(view.selection.service)]
    names = [
        "src",
        "dst",
        provenance.unit_of(view.selection),
        *["service"] * len(service),
        *filter(None, [each]),
    ]

    def batches() -> Iterator[Columns]:
        for (day, hour), part in view.split(each).items() if each else [(("", None), view)]:
            labels = service + [day if hour is None else hour_text(day, hour)] * bool(each)
            for columns in Grouped(part, grouped.ends).batches():
                yield *columns, *([label] * len(columns[0]) for label in labels)

    with noting(out, view.notes() if kind == "csv" else []), writing(out) as file:
        if kind == "parquet":
            return _write_parquet(names, batches(), provenance.metadata(view, anonymized=False), file)
        for rows in chain([[names]], (zip(*columns, strict=True) for columns in batches())):
            csv.writer(text := io.StringIO(), lineterminator="\n").writerows(rows)
            file.write(text.getvalue().encode())


def _write_parquet(
    names: list[str], batches: Iterable[Columns], notes: dict[str, str], file: BinaryIO
) -> None:
    import pyarrow as pa
    from pyarrow import parquet

    schema = pa.schema(
        [(name, pa.uint64() if at == 2 else pa.string()) for at, name in enumerate(names)], notes
    )
    with parquet.ParquetWriter(file, schema, compression="zstd") as writer:
        for columns in batches:
            writer.write_table(pa.table(dict(zip(names, columns, strict=True)), schema=schema))
