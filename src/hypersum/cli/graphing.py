"""Commands for other programs: rates, which gives a graph its points, and ask."""

import dataclasses
import json
import sys
from typing import Annotated, Literal

import typer

from hypersum.cli.common import Json, Store, connect, found_nothing, print_json_list, print_table
from hypersum.cli.drilling import Ports, Protocols
from hypersum.cli.selection import ROLLING_OPTIONS, Choice, selects
from hypersum.errors import HypersumError


def register(app: typer.Typer) -> None:
    for command in rates, ask:
        app.command()(command)


@selects(without=(*ROLLING_OPTIONS, "count"), needs_day=False, waits=True)
def rates(
    choice: Choice,
    each: Annotated[Literal["hour", "minute"], typer.Option(help="One row for each of these.")] = "hour",
    by_tap: Annotated[bool, typer.Option("--by-tap", help="And one for each tap.")] = False,
    start: Annotated[
        str | None, typer.Option("--from", metavar="TIME", help="An ISO time, in place of DAY.")
    ] = None,
    end: Annotated[str | None, typer.Option("--to", metavar="TIME", help="Up to this one.")] = None,
    proto: Protocols = None,
    port: Ports = None,
    as_json: Json = False,
) -> None:
    """Give the selected packets and bits a second, by hour or by minute."""
    from hypersum.analysis.kept.conditions import Conditions
    from hypersum.analysis.query.rates import Stretch
    from hypersum.analysis.query.rates import rates as measure

    if not bool(start) == bool(end) != bool(choice.days):
        raise HypersumError("give either the days, or both --from and --to")
    within = Stretch.parse(start, end) if start and end else None
    view = dataclasses.replace(choice, days=within.days if within else choice.days).open(summed=False)
    rows = measure(
        view, each, Conditions.parse(view.asked.days, proto=proto, port=port), by_tap=by_tap, within=within
    )
    if as_json:
        return print_json_list([rows] if rows else [])
    headers = "time", *["tap"] * by_tap, "packets", "bytes", "packets_per_s", "bits_per_s"
    print_table(headers, ([*row.values()] for row in rows))
    if not any(row["packets"] for row in rows):
        found_nothing()


def ask(
    question: Annotated[
        str,
        typer.Argument(metavar="JSON", help='As in \'{"question": "top", "days": "7d"}\', or - to read it.'),
    ],
    store: Store,
) -> None:
    """Have a node answer a question, and print its JSON. It works across releases."""
    from hypersum.protocol.asking import without_repeats

    text = sys.stdin.buffer.read() if question == "-" else question
    try:
        fields = json.loads(text, object_pairs_hook=without_repeats)
    except (ValueError, RecursionError) as error:
        raise HypersumError(f"the question isn't JSON: {error}") from None
    sys.stdout.buffer.write(connect(store).ask(fields) + b"\n")
