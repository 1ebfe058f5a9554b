"""`hypersum export`."""

import signal
import sys
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hypersum.cli.common import note, require_folder_for
from hypersum.cli.selection import selects
from hypersum.errors import HypersumError

if TYPE_CHECKING:
    from hypersum.analysis.view import View

Format = StrEnum("Format", "csv parquet mtx grb d4m")


def register(app: typer.Typer) -> None:
    app.command()(export)


@selects()
def export(
    view: "View",
    out: Annotated[str, typer.Option(metavar="FILE|-", help="Where to write. - is standard output.")] = "-",
    kind: Annotated[
        Format | None, typer.Option("--format", help="By default FILE's ending, or csv if it has none.")
    ] = None,
    anonymize: Annotated[
        Path | None, typer.Option(metavar="KEYFILE", help="Apply Crypto-PAn with this 32-byte key.")
    ] = None,
) -> None:
    """Write the selected cells for other tools."""
    from hypersum.analysis.export import files as export
    from hypersum.matrix.cells import reuse_memory

    path = None if out in ("-", "/dev/stdout") else Path(out)
    if path:
        require_folder_for(path)
    ending = Path(out).suffix[1:].lower() or Format.csv
    if not (kind := kind or Format.__members__.get(ending)):
        # Plain CSV under a name such as day.csv.gz or day.json would fail only when it is read.
        raise HypersumError(f"{out}: no format has that ending: use .{', .'.join(Format)}, or give --format")
    key = None
    if anonymize is not None:
        from hypersum.analysis.export.anonymize import read_key

        key = read_key(anonymize)
        if path and path.exists() and path.samefile(anonymize):
            raise HypersumError(f"{out} is the key: write to another file")
    reuse_memory()
    # Unwind, as for Ctrl-C, so that the unfinished file is removed.
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    if rest := export.export(view, kind, path, key=key):
        note(f"{kind} holds only IPv4: the IPv6 and unaddressed cells are in {rest}")
