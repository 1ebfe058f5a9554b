"""The whole table of some days, or its minutes, as named columns: in Parquet, in CSV or as an Arrow stream.

Days follow one another, and memory doesn't grow with them. A column that a day lacks is null in that day's
rows, so that no missing sum passes for 0. A port or a protocol that a packet doesn't have is -1.
"""

from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Literal, NamedTuple, get_args

import msgspec
import numpy as np

from hypersum.analysis.export import provenance, text
from hypersum.analysis.export.fields import Column, Named, Times, arrow_column, csv_column
from hypersum.analysis.export.notes import noting
from hypersum.analysis.export.output import writing
from hypersum.analysis.export.workers import GROUP_WORDS, TEXT_WORDS, batches, on_all_cores
from hypersum.analysis.reader import table
from hypersum.analysis.reader.caveats import Caveat
from hypersum.analysis.reader.records import extra
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.rows import column_of, link_keys, row_of
from hypersum.analysis.shared.selection import Column as Sum
from hypersum.analysis.shared.services import service_text
from hypersum.errors import HypersumError
from hypersum.forks import Public
from hypersum.matrix import table as stored
from hypersum.matrix.cells import Cells
from hypersum.matrix.services import PORT_BITS

if TYPE_CHECKING:
    import pandas
    import pyarrow

Minutes = Literal["tap", "dst"]
LACKS_KEY = "hypersum.lacks"

_NUMERIC = "family", "src_high", "src_low", "dst_high", "dst_low"
_SERVICE = "service", "protocol", "src_port", "dst_port"
NAMES: dict[Minutes | None, tuple[str, ...]] = {
    None: ("day", "hour", "src", "dst", *_SERVICE, "tap", *stored.COLUMNS, *_NUMERIC),
    "tap": ("day", "minute", "tap", *stored.COLUMNS),
    "dst": ("day", "minute", "dst", "tap", *stored.COLUMNS, "family", "dst_high", "dst_low"),
}
# The columns that come from each field of `analysis.reader.table.rows`.
_GIVES = {"ports": _SERVICE, "service": _SERVICE[:2], "tap": ("tap",), "hour": ("hour",)}
# A day is read by the first of these that it has. Releases before 0.11.0 kept services and hours apart.
_FIELDS = ("ports", "tap", "hour"), ("ports", "tap"), ("service",), ("hour",), ()


class _Day(NamedTuple):
    """How one day is read."""

    view: View
    by: tuple[str, ...] | None  # None if it has only its links.
    lacking: tuple[str, ...] = ()  # Columns.
    why: str = ""

    @classmethod
    def of_rows(cls, view: View) -> "_Day":
        sums: list[Sum] = [name for name in stored.COLUMNS if not view.lack(name)]
        by = next((by for by in _FIELDS if not view.lack(*table.needs_of(view.selection, by, sums))), None)
        if by is None:
            view.requiring()
            given = {"packets"} | (set() if view.lack("hours") else {"hour"})
        else:
            given = {*sums, *(name for field in by for name in _GIVES[field])}
        lacking = tuple(name for name in ("hour", *_SERVICE, "tap", *stored.COLUMNS) if name not in given)
        return cls(view, by, lacking, view.lack("bytes", "taps", "hours") if lacking else "")


class Table(Public):
    """The rows of a view's days, or their minutes. It is read anew for each result."""

    def __init__(
        self, view: View, *, minutes: Minutes | None = None, key: bytes | None = None, max_rows: int = 2**63
    ) -> None:
        if minutes not in NAMES:
            raise HypersumError(f"minutes={minutes!r}: they are kept by {' and by '.join(get_args(Minutes))}")
        self._view, self._minutes, self._key, self._max_rows = view.completed(), minutes, key, max_rows
        days = self._view.split("day").values()
        if minutes is None:
            self._days = list(map(_Day.of_rows, days))
            return
        table.require_minutes(view.selection, of=minutes)
        if not view.selection.skip_missing or all(day.lack("minutes") for day in days):
            self._view.requiring("minutes")
        wanted = ("minutes", "quiet minutes")[: 1 + (minutes == "dst")]
        self._days = [_Day(day, None if day.lack("minutes") else (), why=day.lack(*wanted)) for day in days]

    def __repr__(self) -> str:
        title = f"<table of {self._view.selection.range_text}: {', '.join(self.columns)}>"
        return "\n# ".join([title, *self.caveats])

    @property
    def columns(self) -> tuple[str, ...]:
        """The names of its columns, in order."""
        return NAMES[self._minutes]

    @property
    def lacks(self) -> dict[str, list[str]]:
        """For each day that lacks some columns, their names. They are null in its rows."""
        return {day.view.selection.days[0]: list(day.lacking) for day in self._days if day.lacking}

    @property
    def caveats(self) -> list[str]:
        """Why the days may not be whole, and why some lack columns."""
        return [caveat.text for caveat in (*self._view.notes(), *self.shortfalls())]

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        """Stream the rows at any size, as DuckDB and Polars ask for them."""
        return self.to_reader().__arrow_c_stream__(requested_schema)

    def to_reader(self) -> "pyarrow.RecordBatchReader":
        """Return a stream of batches, which reads the store as it goes."""
        import pyarrow as pa

        schema = self._schema()
        made = on_all_cores(partial(self._record_batch, schema), self._batches(GROUP_WORDS))
        return pa.RecordBatchReader.from_batches(schema, made)

    def to_arrow(self) -> "pyarrow.Table":
        """Return all the rows in memory, unless they are too many."""
        import pyarrow as pa

        found, rows = [], 0
        with self.to_reader() as reader:
            for batch in reader:
                if (rows := rows + len(batch)) > self._max_rows:
                    raise HypersumError(
                        f"the table has over {self._max_rows:,} rows: select less, raise max_cells, "
                        "or stream it with to_reader() or DuckDB"
                    )
                found.append(batch)
            return pa.Table.from_batches(found, reader.schema)

    def to_pandas(self) -> "pandas.DataFrame":
        """The same for pandas. A column of numbers that some day lacks has a nullable integer type."""
        pandas, rows = extra("pandas"), self.to_arrow()
        frame = rows.to_pandas()
        for name, column in zip(rows.column_names, rows.columns, strict=True):
            if column.null_count and frame[name].dtype == float:
                frame[name] = column.cast("int64").to_pandas(types_mapper=lambda _: pandas.Int64Dtype())
        frame.attrs["caveats"] = self.caveats
        return frame

    def shortfalls(self) -> list[Caveat]:
        """Say of each day that lacks a column, or minutes, what it lacks and why."""

        def told(day: _Day) -> str:
            return day.why + f". Its rows have nothing under {', '.join(day.lacking)}" * bool(day.lacking)

        return [Caveat(day.view.selection.days[0], "missing", told(day)) for day in self._days if day.why]

    def _schema(self) -> "pyarrow.Schema":
        import pyarrow as pa

        kinds = {
            **dict.fromkeys(("hour", "minute"), pa.timestamp("us", "UTC")),
            **dict.fromkeys((*_SERVICE[1:], "family"), pa.int32()),
            **dict.fromkeys(stored.COLUMNS, pa.int64()),
            **dict.fromkeys(_NUMERIC[1:], pa.uint64()),
        }
        notes = {provenance.CAVEATS_KEY: self.caveats, LACKS_KEY: self.lacks}
        metadata = provenance.metadata(self._view, anonymized=bool(self._key))
        metadata |= {name: msgspec.json.encode(value).decode() for name, value in notes.items()}
        return pa.schema([(name, kinds.get(name, pa.string())) for name in self.columns], metadata)

    def _record_batch(self, schema: "pyarrow.Schema", batch: "_Batch") -> "pyarrow.RecordBatch":
        import pyarrow as pa

        columns = [arrow_column(batch.column(own.name), own.type, len(batch.cells)) for own in schema]
        return pa.record_batch(columns, schema=schema)

    def _batches(self, key_words: int) -> Iterator["_Batch"]:
        for day in self._days:
            taps = table.tap_names(day.view) if day.by is not None else []
            for hour, chunks in self._parts(day):
                if self._key:
                    from hypersum.analysis.export.anonymize import anonymized

                    chunks = anonymized(chunks, self._key, day.view.selection.rollup)
                yield from (_Batch(day, taps, hour, cells) for cells in batches(chunks, key_words))

    def _parts(self, day: _Day) -> Iterator[tuple[int | None, Iterator[Cells]]]:
        """Yield a day's runs of cells in key order. A run of links comes with its hour."""
        if self._minutes:
            if day.by is not None:
                # `why` has told of the quiet destinations already.
                yield (
                    None,
                    table.minutes(day.view, of=self._minutes, on_lack=lambda _: None, may_lack_all=True),
                )
        elif day.by is not None:
            yield None, table.rows(day.view, day.by, [at for at in stored.COLUMNS if at not in day.lacking])
        else:
            periods = day.view.split("day" if "hour" in day.lacking else "hour")
            yield from ((hour, view.cells()) for (_, hour), view in periods.items())


class _Batch(NamedTuple):
    day: _Day
    taps: list[str]
    hour: int | None  # Of links, whose keys have none.
    cells: Cells

    def column(self, name: str) -> Column:
        cells, chosen = self.cells, self.day.view.selection
        if name in self.day.lacking:
            return None
        if name in stored.COLUMNS:
            return stored.column_of(cells, name)
        if name == "day":
            return Named(np.zeros(len(cells), np.int32), chosen.days)
        if name in ("hour", "minute"):
            steps = stored.fields(cells).time if self.hour is None else np.full(len(cells), self.hour)
            return Times(chosen.days[0], steps, 3600 if name == "hour" else 60)
        if name == "tap":
            return Named(stored.fields(cells).tap - 1, self.taps)
        return self._service(name) if name in _SERVICE else self._address(name)

    def _service(self, name: str) -> Column:
        own, selected = stored.fields(self.cells), self.day.view.selection.service
        if name != "service":
            return own[stored.SERVICE[_SERVICE.index(name) - 1]]
        if selected is not None:
            return Named(np.zeros(len(self.cells), np.int32), [service_text(selected)])
        different, places = np.unique(own.protocol + 1 << PORT_BITS | own.lower_port + 1, return_inverse=True)
        return Named(places, list(map(service_text, different.tolist())))

    def _address(self, name: str) -> Column:
        section, keys, (end, _, half) = self.cells.section.links, link_keys(self.cells), name.partition("_")
        if name == "family":
            return np.full(len(keys), 0 if not section else 4 if section.words == 1 else 6, np.int32)
        if not section and not half:
            return text.key_text(Cells(section, keys, self.cells.counts), self.day.view.selection.rollup)[
                end == "dst"
            ]
        is_row = (end == "dst") == section.by_destination
        addresses = (row_of if is_row else column_of)(keys)
        if not half:
            return text.prefix_text(addresses, self.day.view.selection.rollup.bits(section)[not is_row])
        is_zero = not section or (half == "high" and section.words == 1)
        return np.zeros(len(keys), np.uint64) if is_zero else addresses[:, -1 if half == "low" else 0]


def export_table(found: Table, kind: str, out: Path | None, on_lack: Callable[[str], None]) -> bool:
    """Write to `out`, or to standard output, and return whether there was any row.

    `on_lack` is first told of each day that lacks something.
    """
    if kind not in ("csv", "parquet"):
        raise HypersumError(f"{kind} holds one matrix, and the table has many columns: use csv or parquet")
    for caveat in found.shortfalls():
        on_lack(caveat.text)
    rows = 0

    def counted(key_words: int) -> Iterator[_Batch]:
        nonlocal rows
        for batch in found._batches(key_words):
            rows += len(batch.cells)
            yield batch

    def lines(batch: _Batch) -> memoryview:
        return text.lines(
            [csv_column(batch.column(name), len(batch.cells)) for name in found.columns], b","
        ).data

    with (
        noting(out, [*found._view.notes(), *found.shortfalls()] if kind == "csv" else []),
        writing(out) as file,
    ):
        if kind == "csv":
            file.write(",".join(found.columns).encode() + b"\n")
            file.writelines(on_all_cores(lines, counted(TEXT_WORDS // 2)))
        else:
            from hypersum.analysis.export import parquet

            schema = found._schema()
            groups = on_all_cores(
                lambda batch: parquet.encode_group(found._record_batch(schema, batch)), counted(GROUP_WORDS)
            )
            parquet.join(groups, schema, file)
    return bool(rows)
