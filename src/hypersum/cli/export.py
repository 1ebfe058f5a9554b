"""`hypersum export`, and `hypersum anonymize` for the lists that go with an anonymised export."""

import sys
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from hypersum.cli.common import Json, found_nothing, note, output_path, print_json
from hypersum.cli.selection import ByService, Group, GroupDst, GroupSrc, WithBytes, selects
from hypersum.errors import HypersumError

if TYPE_CHECKING:
    from hypersum.analysis.reader.view import View

Format = StrEnum("Format", "csv parquet mtx grb d4m")


def register(app: typer.Typer) -> None:
    for command in (export, anonymize):
        app.command()(command)


@selects(new_since=True)
def export(
    view: "View",
    out: Annotated[str, typer.Option(metavar="FILE|-", help="Where to write. - is standard output.")] = "-",
    kind: Annotated[
        Format | None, typer.Option("--format", help="By default FILE's ending, or csv if it has none.")
    ] = None,
    each: Annotated[
        Literal["hour", "day"] | None, typer.Option(help="Keep these apart, in a last column.")
    ] = None,
    anonymize: Annotated[
        Path | None, typer.Option(metavar="KEYFILE", help="Apply Crypto-PAn with this 32-byte key.")
    ] = None,
    group: Group = None,
    group_src: GroupSrc = None,
    group_dst: GroupDst = None,
    with_bytes: WithBytes = False,
    by_service: ByService = False,
    table: Annotated[
        bool, typer.Option("--table", help="A row for each link, service, tap and hour, with every column.")
    ] = False,
    minutes: Annotated[
        Literal["tap", "dst"] | None,
        typer.Option(help="A row for each minute of a tap, or of a destination."),
    ] = None,
) -> None:
    """Write the selected cells for other tools."""
    from hypersum.analysis.export import files as export
    from hypersum.analysis.export.output import is_stream

    path = output_path(out)
    ending = Path(out).suffix[1:].lower() or Format.csv
    if not (kind := kind or Format.__members__.get(ending)):
        # Plain CSV under a name such as day.csv.gz or day.json would fail only when it is read.
        raise HypersumError(f"{out}: no format has that ending: use .{', .'.join(Format)}, or give --format")

    def on_empty() -> None:
        if kind != Format.parquet and (
            path is None or is_stream(path)
        ):  # The others come with their caveats.
            found_nothing()

    if (table or minutes) and (each or with_bytes or by_service or group or group_src or group_dst):
        raise HypersumError(
            "--table and --minutes give every column: drop --each, --bytes, --by-service and --group"
        )
    if group or group_src or group_dst:
        from hypersum.analysis.export.groups import export_groups
        from hypersum.analysis.query.groups import Grouped

        if anonymize or by_service:
            raise HypersumError("groups are exported without --anonymize and --by-service: drop those")
        grouped = Grouped.of(view.in_bytes() if with_bytes else view, group, group_src, group_dst)
        return export_groups(grouped, kind, path, each, on_empty)
    key = None
    if anonymize is not None:
        from hypersum.analysis.export.anonymize import read_key

        key = read_key(anonymize)
    if table or minutes:
        from hypersum.analysis.export.table import Table, export_table

        if not export_table(Table(view, minutes=minutes, key=key), kind, path, on_lack=note):
            on_empty()
    elif rest := export.export(
        view, kind, path, key=key, each=each, with_bytes=with_bytes, by_service=by_service, on_empty=on_empty
    ):
        note(f"{kind} holds only IPv4: the IPv6 and unaddressed cells are in {rest}")


def anonymize(
    key_file: Annotated[Path, typer.Argument(metavar="KEYFILE", help="The key of `export --anonymize`.")],
    listed: Annotated[list[str], typer.Argument(metavar="ADDRESS|PREFIX|@FILE...")],
    as_json: Json = False,
) -> None:
    """Print what some prefixes become in an anonymised export. Only --json shows the real ones too."""
    from hypersum.analysis.export.anonymize import anonymized_prefixes, read_key
    from hypersum.analysis.lists.reader import entries
    from hypersum.analysis.shared.notation import address_text, prefixes

    key = read_key(key_file)
    real = list(dict.fromkeys(prefix for entry in entries(listed, files=True) for prefix in prefixes(*entry)))
    new = anonymized_prefixes(real, key)
    if as_json:
        pairs = zip(real, new, strict=True)
        print_json([{"address": address_text(*a), "anonymized": address_text(*b)} for a, b in pairs])
    else:  # In their new order, since the list's own would tell the recipient something of the real ones.
        new.sort(key=lambda prefix: (len(prefix[0]), prefix))
        sys.stdout.writelines(f"{address_text(*prefix)}\n" for prefix in new)
