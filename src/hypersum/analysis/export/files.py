"""Writes a view's cells in other tools' formats, in key order and in bounded memory.

A file appears whole or not at all. No cell is dropped: those that a format can't hold go to a CSV
file beside it, and where there is no room for one, the export is refused before its first byte.
"""

from collections.abc import Callable, Iterable, Iterator
from hashlib import sha256
from pathlib import Path
from typing import BinaryIO, Literal, TypeVar

import numpy as np
from numpy.typing import NDArray

from hypersum.analysis.export import provenance, text
from hypersum.analysis.export.counts import signed
from hypersum.analysis.export.grb import write_grb
from hypersum.analysis.export.notes import noting
from hypersum.analysis.export.output import is_stream, writing
from hypersum.analysis.export.pairs import rest_of, writing_pair
from hypersum.analysis.export.provenance import REST_SUFFIX
from hypersum.analysis.export.workers import GROUP_WORDS, TEXT_WORDS, batches, on_all_cores
from hypersum.analysis.reader.columns import Sized, listed, listed_apart, names_of, sized
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.rows import column_of, row_of
from hypersum.analysis.shared.selection import Rollup
from hypersum.analysis.shared.times import period_text
from hypersum.errors import HypersumError, InvariantError
from hypersum.matrix.cells import Cells
from hypersum.matrix.keys import Section

T = TypeVar("T")


def export(
    view: View,
    kind: str,
    out: Path | None,
    *,
    key: bytes | None = None,
    each: Literal["hour", "day"] | None = None,
    with_bytes: bool = False,
    by_service: bool = False,
    on_empty: Callable[[], None] = lambda: None,
) -> Path | None:
    """Write to `out`, or to standard output. Return the file of the cells that didn't fit, if any.

    A format with room for only one value has the bytes in place of the packets. `on_empty` is called
    once an export without cells has been written.
    """
    if by_service and kind not in ("csv", "parquet"):
        raise HypersumError("--by-service needs csv or parquet: or export one --service")
    if with_bytes and kind not in ("csv", "parquet"):
        view, with_bytes = view.in_bytes(), False
    if each and kind not in ("csv", "parquet"):
        raise HypersumError(f"{kind} has no column for the {each}: use csv or parquet, or a file for each")
    with noting(out, [] if kind == "parquet" else view.notes()):  # Parquet holds them itself.
        rest, has_cells = _write(view, kind, out, key, each, with_bytes, by_service)
    if not has_cells:
        on_empty()
    return rest


def _write(
    view: View,
    kind: str,
    out: Path | None,
    key: bytes | None,
    each: Literal["hour", "day"] | None,
    with_bytes: bool,
    by_service: bool,
) -> tuple[Path | None, bool]:
    """Return the file of the cells that didn't fit, and whether there was any cell."""
    has_cells = False
    read = names_of(view.selection.column, with_bytes=with_bytes, by_service=by_service)
    rollup, names = view.selection.rollup, [*read]
    if (service := None if by_service or kind == "d4m" else view.selection.service) is not None:
        names.append("service")

    def renamed(chunks: Iterator[Cells]) -> Iterator[Cells]:
        if key is None:
            return chunks
        from hypersum.analysis.export.anonymize import anonymized

        return anonymized(chunks, key, rollup)

    parts = listed_apart(view, read, each) if each else [(("", None), listed(view, read))]

    def dated(key_words: int) -> Iterator[tuple[Sized, str | None]]:
        nonlocal has_cells
        for (day, hour), chunks in parts:
            period = period_text(day, hour) if day else None
            for cells in batches(renamed(chunks), key_words):
                rows = sized(cells, read)
                if service is not None:
                    rows = rows._replace(services=np.full(len(rows.cells), service, np.uint64))
                has_cells = True
                yield rows, period

    if kind in ("mtx", "grb"):
        return _export_ipv4(view, renamed(view.cells()), kind, out)
    with writing(out) as file:
        if kind == "parquet":
            from hypersum.analysis.export import arrow, parquet

            schema = arrow.schema(each, names)
            groups = on_all_cores(
                lambda batch: parquet.encode_group(arrow.table(batch[0], rollup, batch[1], schema)),
                dated(GROUP_WORDS),
            )
            parquet.join(groups, schema.with_metadata(provenance.metadata(view, anonymized=bool(key))), file)
        else:
            if kind == "csv":
                file.write(",".join(["src", "dst", *names, *filter(None, [each])]).encode() + b"\n")
            else:
                file.write(provenance.d4m_label(view.selection).encode())
            # D4M's ranges compare keys as text, so addresses need a fixed width.
            _write_text(dated(TEXT_WORDS), lambda batch: _lines(*batch, rollup, kind == "d4m"), file)
    return None, has_cells


def _export_ipv4(
    view: View, chunks: Iterable[Cells], kind: str, out: Path | None
) -> tuple[Path | None, bool]:
    ipv4 = view.where(filter=view.selection.filter.within(src=Addresses.parse(["0.0.0.0/0"]))).totals()
    other_packets = view.totals().packets - ipv4.packets
    rest_path = None if out is None or is_stream(out) else rest_of(out)
    unit = view.selection.column
    if other_packets and not rest_path:
        raise HypersumError(
            f"{kind} holds only IPv4, and {other_packets:,} selected {unit} are IPv6 or unaddressed: "
            f"write to a file, which gets a FILE{REST_SUFFIX} for them, or add --src 0.0.0.0/0"
        )

    digest = sha256(header := f"src,dst,{unit}\n".encode())

    def notes() -> list[str]:
        return provenance.index_notes(view.selection, other_packets, digest.hexdigest())

    def fitting(rest: BinaryIO | None) -> Iterator[Cells]:
        cell_count = 0
        for cells in batches(chunks, GROUP_WORDS):
            if cells.section == Section.SRC4:
                cell_count += len(cells)
                signed(cells.counts)  # SciPy reads Matrix Market's integers as int64 too.
                yield cells
            elif rest:
                rest.write(lines := _lines(Sized(cells), None, view.selection.rollup, fixed_width=False).data)
                digest.update(lines)
            else:
                raise InvariantError("the selection's totals missed cells that are not IPv4")
        if cell_count != ipv4.cells:
            raise InvariantError(f"{cell_count:,} IPv4 cells were read where {ipv4.cells:,} were counted")

    with writing_pair(out, has_rest=bool(other_packets)) as (file, rest):
        if rest:
            rest.write(header)
        if kind == "grb":
            write_grb(fitting(rest), file, name=lambda: " ".join([provenance.GRB_MARK, *notes()]))
        else:
            file.write(_mtx_header(ipv4.cells, notes(), unit))
            _write_text(batches(fitting(rest), TEXT_WORDS), _mtx_lines, file)
            if rest:  # Its digest is known only now, and the header keeps its length.
                file.seek(0)
                file.write(_mtx_header(ipv4.cells, notes(), unit))
    return rest_path if other_packets else None, bool(other_packets or ipv4.cells)


def _mtx_header(cell_count: int, notes: list[str], unit: str) -> bytes:
    lines = [
        "%%MatrixMarket matrix coordinate integer general",
        f"% {unit.title()} by source (row) and destination (column). {provenance.MTX_MARK}",
    ]
    lines += (f"% {note}" for note in notes)
    return "\n".join([*lines, f"{1 << 32} {1 << 32} {cell_count}\n"]).encode()


def _mtx_lines(cells: Cells) -> NDArray[np.uint8]:
    indexes = [end(cells.keys)[:, 0] + np.uint64(1) for end in (row_of, column_of)]
    return text.lines([text.numbers(column) for column in (*indexes, cells.counts)], b" ")


def _lines(rows: Sized, period: str | None, rollup: Rollup, fixed_width: bool) -> NDArray[np.uint8]:
    columns = [*text.key_text(cells := rows.cells, rollup, fixed_width=fixed_width), *text.value_text(rows)]
    return text.lines([*columns, text.repeated(period, len(cells))] if period else columns, b",")


def _write_text(items: Iterable[T], spell: Callable[[T], NDArray[np.uint8]], file: BinaryIO) -> None:
    for lines in on_all_cores(spell, items):
        file.write(lines.data)
