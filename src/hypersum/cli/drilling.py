"""Commands that look more closely than the hour or the link: drill, minutes and packets."""

from contextlib import ExitStack
from itertools import chain
from typing import TYPE_CHECKING, Annotated, Literal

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
from hypersum.cli.selection import (
    CELL_OPTIONS,
    SUM_OPTIONS,
    Choice,
    LabelFiles,
    announce,
    open_labels,
    selects,
)
from hypersum.errors import NotFound
from hypersum.paths import is_file

if TYPE_CHECKING:
    from hypersum.analysis.reader.view import View

Protocols = Annotated[
    list[str] | None,
    typer.Option("--proto", metavar="NAME|N", help="Only these IP protocols, as in tcp,udp."),
]
Ports = Annotated[
    list[str] | None, typer.Option("--port", metavar="N[-N]", help="Only these ports, at either end.")
]
From = Annotated[str | None, typer.Option("--from", metavar="TIME", help="As in 14:03, or DAYT14:03:07.5.")]
To = Annotated[str | None, typer.Option("--to", metavar="TIME", help="Only packets before this time.")]
Sort = Annotated[
    Literal["packets", "bytes", "opens", "accepts", "time"] | None,
    typer.Option(help="Put the largest of these first, or the earliest."),
]
First = Annotated[int | None, typer.Option("-n", metavar="N", help="Only the first N rows.")]


def register(app: typer.Typer) -> None:
    for command in (drill, minutes, packets):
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
    sort: Sort = None,
    n: First = None,
    proto: Protocols = None,
    port: Ports = None,
    start: From = None,
    end: To = None,
    labels: LabelFiles = None,
    as_json: Json = False,
) -> None:
    """Add packets up by address, service, port, protocol, tap or time."""
    from hypersum.analysis.kept import drill as drilling
    from hypersum.analysis.kept.conditions import Conditions

    def conditions_of(view: "View") -> Conditions:
        return Conditions.parse(view.asked.days, proto=proto, port=port, start=start, end=end)

    fields, names = drilling.parse_fields(by), open_labels(labels)
    view = choice.open(prepare=lambda view: drilling.prepared(view, fields, conditions_of(view), sort))
    with drilling.drill(view, fields, conditions_of(view), sort, n) as found:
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
        which = "first" if sort == "time" else "largest"
        note(f"the {which} {n:,} of {found.count:,} rows, which have {found.packets:,} packets in all")


@selects(
    without=(*(name for name in CELL_OPTIONS if name not in ("dst", "not_dst", "rollup_dst")),), waits=True
)
def minutes(
    view: "View",
    by: Annotated[
        list[str] | None,
        typer.Option(metavar="tap|dst", help="A row for each of these too. May be repeated."),
    ] = None,
    sort: Sort = "time",
    n: First = None,
    start: From = None,
    end: To = None,
    labels: LabelFiles = None,
    as_json: Json = False,
) -> None:
    """Give each minute's packets, bytes, opens and accepts, of some taps or destinations."""
    from hypersum.analysis.kept.conditions import Conditions
    from hypersum.analysis.kept.drill import as_rows
    from hypersum.analysis.query import minutes as stored
    from hypersum.analysis.reader.caveats import Caveat

    def tell(lack: str) -> None:
        announce(Caveat(lack.partition(" ")[0], "quiet_minutes", lack))

    names, named = stored.names_of(by or ()), open_labels(labels)
    conditions = Conditions.parse(view.asked.days, start=start, end=end)
    batches = map(named.added_to_columns, stored.minutes(view, names, conditions, tell, sort or "time", n))
    if as_json:
        return print_json_list(map(as_rows, batches))
    first = next(batches, None)
    for columns in chain([first or {name: [] for name in names}], batches):
        print_columns(list(columns), list(columns.values()))
    if not first:
        found_nothing()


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
    from hypersum.analysis.reader.caveats import Caveat

    view = choice.open()
    conditions = Conditions.parse(view.asked.days, proto=proto, port=port, start=start, end=end)
    path = output_path(out)
    with ExitStack() as beside, packet_file(path, view.store) as file:
        found = write_packets(view, file, conditions)
        if found.missing and path and is_file(path) and path.stat().st_size:
            raise NotFound(
                f"{out} is left as it was, since some captures are gone: {found.cause}: "
                "to have what is still kept, write to a new file"
            )
        lacks = []
        if found.missing:
            # The matrix can't say how many of the missing packets meet the conditions.
            is_known = found.expected and conditions == Conditions()
            share = f"has only {found.selected:,} of the {found.expected:,}"
            text = f"{out} {share if is_known else 'may lack some of the'} selected packets: {found.cause}"
            lacks.append(Caveat(view.selection.days[0], "left_out", text))
        beside.enter_context(noting(path, [*view.notes(), *lacks]))
    if lacks:
        raise NotFound(lacks[0].text)
    note(f"{count_text(found.chosen, 'packet')} from {count_text(len(found.captures), 'capture')}")
    if not found.chosen and (path is None or is_stream(path)):
        found_nothing()
