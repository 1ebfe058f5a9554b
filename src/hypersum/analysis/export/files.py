"""Writes a view's cells in other tools' formats, in key order and in bounded memory.

A file appears whole or not at all. No cell is dropped: those that a format can't hold go to a CSV
file beside it, and where there is no room for one, the export is refused before its first byte.
"""

import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, ExitStack, nullcontext
from pathlib import Path
from typing import BinaryIO

import numpy as np
from numpy.typing import NDArray

from hypersum.analysis.addresses import Addresses
from hypersum.analysis.export import text
from hypersum.analysis.export.grb import write_grb
from hypersum.analysis.export.workers import batches, on_all_cores
from hypersum.analysis.rows import column_of, row_of
from hypersum.analysis.selection import Rollup
from hypersum.analysis.view import View
from hypersum.errors import HypersumError, InvariantError
from hypersum.matrix.cells import Cells
from hypersum.matrix.keys import Section
from hypersum.store import durable

TEXT_WORDS = 1 << 16  # Key words in a batch of text, whose arrays then fit a core's cache.
GROUP_WORDS = 1 << 18  # And in a Parquet row group.
CSV_HEADER = b"src,dst,packets\n"
REST_SUFFIX = ".rest.csv"


def export(view: View, kind: str, out: Path | None, *, key: bytes | None = None) -> Path | None:
    """Write to `out`, or to standard output. Return the file of the cells that didn't fit, if any."""
    rollup = view.selection.rollup
    chunks = view.cells()
    if key is not None:
        from hypersum.analysis.export.anonymize import anonymized

        chunks = anonymized(chunks, key, rollup)
    if kind in ("mtx", "grb"):
        return _export_ipv4(view, chunks, kind, out)
    with _writing(out) as file:
        {"csv": _write_csv, "d4m": _write_d4m, "parquet": _write_parquet}[kind](chunks, rollup, file)
    return None


def _write_csv(chunks: Iterable[Cells], rollup: Rollup, file: BinaryIO) -> None:
    file.write(CSV_HEADER)
    _write_text(chunks, lambda cells: _triples(cells, rollup), file)


def _write_d4m(chunks: Iterable[Cells], rollup: Rollup, file: BinaryIO) -> None:
    # D4M's ranges compare keys as text, so addresses need a fixed width.
    _write_text(chunks, lambda cells: _triples(cells, rollup, fixed_width=True), file)


def _write_parquet(chunks: Iterable[Cells], rollup: Rollup, file: BinaryIO) -> None:
    from hypersum.analysis.export.arrow import SCHEMA, table
    from hypersum.analysis.export.parquet import encode_group, join

    join(
        on_all_cores(lambda cells: encode_group(table(cells, rollup)), batches(chunks, GROUP_WORDS)),
        SCHEMA,
        file,
    )


def _export_ipv4(view: View, chunks: Iterable[Cells], kind: str, out: Path | None) -> Path | None:
    ipv4 = view.where(filter=view.selection.filter.within(src=Addresses.parse(["0.0.0.0/0"]))).totals()
    other_packets = view.totals().packets - ipv4.packets
    rest_path = None if out is None or _is_stream(out) else out.with_name(out.name + REST_SUFFIX)
    if other_packets and not rest_path:
        raise HypersumError(
            f"{kind} holds only IPv4, and {other_packets:,} selected packets are IPv6 or unaddressed: "
            f"write to a file, which gets a FILE{REST_SUFFIX} for them, or add --src 0.0.0.0/0"
        )

    def fitting(rest: BinaryIO | None) -> Iterator[Cells]:
        cell_count = 0
        for cells in batches(chunks, GROUP_WORDS):
            if cells.section == Section.SRC4:
                cell_count += len(cells)
                yield cells
            elif rest:
                rest.write(_triples(cells, view.selection.rollup).data)
            else:
                raise InvariantError("the selection's totals missed cells that are not IPv4")
        if cell_count != ipv4.cells:
            raise InvariantError(f"{cell_count:,} IPv4 cells were read where {ipv4.cells:,} were counted")

    # The stack closes the main file last, so that it is never there without the rest.
    with ExitStack() as stack:
        file = stack.enter_context(_writing(out))
        rest = stack.enter_context(_writing(rest_path)) if other_packets else None
        if rest:
            rest.write(CSV_HEADER)
        if kind == "grb":
            write_grb(fitting(rest), file)
        else:
            file.write(_mtx_header(ipv4.cells, other_packets))
            _write_text(fitting(rest), _mtx_lines, file)
    if rest_path and not other_packets:
        rest_path.unlink(missing_ok=True)  # It would pass for a part of the new file.
    return rest_path if other_packets else None


def _mtx_header(cell_count: int, other_packets: int) -> bytes:
    lines = [
        "%%MatrixMarket matrix coordinate integer general",
        "% Packets by source (row) and destination (column). Index = numeric IPv4 address + 1.",
    ]
    if other_packets:
        lines.append(f"% {other_packets} IPv6 and unaddressed packets are in the {REST_SUFFIX} file.")
    return "\n".join([*lines, f"{1 << 32} {1 << 32} {cell_count}\n"]).encode()


def _mtx_lines(cells: Cells) -> NDArray[np.uint8]:
    indexes = [end(cells.keys)[:, 0] + np.uint64(1) for end in (row_of, column_of)]
    return text.lines([text.numbers(column) for column in (*indexes, cells.counts)], b" ")


def _triples(cells: Cells, rollup: Rollup, *, fixed_width: bool = False) -> NDArray[np.uint8]:
    return text.lines(
        [*text.key_text(cells, rollup, fixed_width=fixed_width), text.numbers(cells.counts)], b","
    )


def _write_text(chunks: Iterable[Cells], spell: Callable[[Cells], NDArray[np.uint8]], file: BinaryIO) -> None:
    for lines in on_all_cores(spell, batches(chunks, TEXT_WORDS)):
        file.write(lines.data)


def _writing(path: Path | None) -> AbstractContextManager[BinaryIO]:
    if path is None:
        return nullcontext(sys.stdout.buffer)
    if _is_stream(path):
        return path.open("wb")
    # A file that was private stays private.
    return durable.writing(path.resolve(), path.stat().st_mode & 0o777 if path.exists() else 0o666)


def _is_stream(path: Path) -> bool:
    """Say whether this is a pipe or a device, such as /dev/null, which a rename would destroy."""
    return path.exists() and not path.is_file()
