"""Commands that read the kept captures: drill and packets."""

from typing import Annotated, Literal

import typer

from hypersum.cli.common import (
    Json,
    count_text,
    found_nothing,
    note,
    output_path,
    print_columns,
    print_json_list,
)
from hypersum.cli.selection import SUM_OPTIONS, Choice, LabelFiles, open_labels, selects
from hypersum.errors import NotFound
from hypersum.paths import is_file

Protocols = Annotated[
    list[str] | None,
    typer.Option("--proto", metavar="NAME|N", help="Only these IP protocols, as in tcp,udp."),
]
Ports = Annotated[
    list[str] | None, typer.Option("--port", metavar="N[-N]", help="Only these ports, at either end.")
]
From = Annotated[str | None, typer.Option("--from", metavar="TIME", help="As in 14:03, or DAYT14:03:07.5.")]
To = Annotated[str | None, typer.Option("--to", metavar="TIME", help="Only packets before this time.")]


def register(app: typer.Typer) -> None:
    for command in (drill, packets):
        app.command()(command)


@selects()
def drill(
    choice: Choice,
    by: Annotated[
        list[str],
        typer.Option(
            metavar="FIELD,...", help="Of src, dst, service, sport, dport, proto, tap, hour and minute."
        ),
    ],
    sort: Annotated[Literal["packets", "bytes"], typer.Option(help="What the largest rows are.")] = "packets",
    n: Annotated[int | None, typer.Option("-n", metavar="N", help="Only the N largest rows.")] = None,
    proto: Protocols = None,
    port: Ports = None,
    start: From = None,
    end: To = None,
    labels: LabelFiles = None,
    as_json: Json = False,
) -> None:
    """Count the kept captures again, by address, port, protocol, tap or time."""
    from hypersum.analysis.kept import drill as drilling
    from hypersum.analysis.kept.conditions import Conditions

    fields, names, view = drilling.parse_fields(by), open_labels(labels), choice.open()
    conditions = Conditions.parse(view.asked.days, proto=proto, port=port, start=start, end=end)
    with drilling.drill(view, fields, conditions, sort, n) as found:
        batches = (names.added_to_columns(columns) for columns in found.batches)
        if as_json:
            return print_json_list(map(drilling.as_rows, batches))
        for columns in batches if found.count else [{name: [] for name in (*fields, *drilling.VALUES)}]:
            for name in {"sport", "dport"} & set(fields):  # A port has no thousands.
                columns[name] = [None if port is None else str(port) for port in columns[name]]
            headers = sorted(columns, key=lambda name: name.endswith("label"))
            print_columns(headers, [columns[name] for name in headers])
    if not found.count:
        found_nothing()
    if n and n < found.count:
        note(f"the largest {n:,} of {found.count:,} rows, which have {found.packets:,} packets in all")


@selects(without=SUM_OPTIONS)
def packets(
    choice: Choice,
    out: Annotated[str, typer.Option(metavar="FILE.pcapng", help="Or FILE.pcap, or - for standard output.")],
    proto: Protocols = None,
    port: Ports = None,
    start: From = None,
    end: To = None,
) -> None:
    """Write the selected packets themselves in order of time, while their captures are kept."""
    from hypersum.analysis.export.notes import noting
    from hypersum.analysis.export.output import is_stream
    from hypersum.analysis.export.pcap import packet_file
    from hypersum.analysis.kept.conditions import Conditions
    from hypersum.analysis.kept.packets import write_packets
    from hypersum.analysis.kept.reading import all_taps

    view = choice.open()
    conditions = Conditions.parse(view.asked.days, proto=proto, port=port, start=start, end=end)
    with noting(path := output_path(out), view.notes()), packet_file(path, all_taps(view)) as file:
        found = write_packets(view, file, conditions)
        if found.missing and path and is_file(path) and path.stat().st_size:
            raise NotFound(
                f"{out} is left as it was, since some captures are gone: {found.cause}: "
                "to have what is still kept, write to a new file"
            )
    if found.missing:
        # The matrix can't say how many of the missing packets meet the conditions.
        is_known = found.expected and conditions == Conditions()
        share = (
            f"has only {found.selected:,} of the {found.expected:,}" if is_known else "may lack some of the"
        )
        raise NotFound(f"{out} {share} selected packets: {found.cause}")
    note(f"{count_text(found.chosen, 'packet')} from {count_text(len(found.captures), 'capture')}")
    if not found.chosen and (path is None or is_stream(path)):
        found_nothing()
