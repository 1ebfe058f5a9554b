"""The options by which every reading command selects cells, written once."""

import functools
import inspect
from collections.abc import Callable
from typing import TYPE_CHECKING, Annotated, Any

import typer

from hypersum.cli.common import Store, note

if TYPE_CHECKING:
    from hypersum.analysis.view import View

Command = Callable[..., None]
CELL_OPTIONS = ("src", "dst", "either", "exclude", "rollup", "min_packets")
Length = Annotated[int, typer.Option("-n", metavar="N", help="How many to list.")]


def _addresses(meaning: str) -> Any:
    return typer.Option(metavar="ADDRESS|PREFIX|@FILE", help=f"{meaning} May be repeated.")


def _open(
    days: Annotated[
        str, typer.Argument(metavar="DAY", help="YYYY-MM-DD in UTC, today or yesterday; or DAY..DAY.")
    ],
    store: Store,
    hour: Annotated[str | None, typer.Option(metavar="H[-H]", help="Hours in UTC, ends included.")] = None,
    src: Annotated[list[str] | None, _addresses("Only these sources.")] = None,
    dst: Annotated[list[str] | None, _addresses("Only these destinations.")] = None,
    either: Annotated[list[str] | None, _addresses("Only cells with one of these at either end.")] = None,
    exclude: Annotated[list[str] | None, _addresses("No cell with one of these at either end.")] = None,
    rollup: Annotated[
        str | None, typer.Option(metavar="V4,V6", help="Add up to prefixes of these lengths, as in 24,48.")
    ] = None,
    min_packets: Annotated[int, typer.Option(metavar="N", help="Drop smaller cells, after adding up.")] = 1,
    so_far: Annotated[bool, typer.Option("--so-far", help="Read the newest snapshot.")] = False,
    version: Annotated[int | None, typer.Option(metavar="N", help="Read an older publication.")] = None,
) -> "View":
    from hypersum.analysis.addresses import Addresses
    from hypersum.analysis.selection import Selection
    from hypersum.analysis.store import open_source
    from hypersum.analysis.view import View
    from hypersum.matrix.cells import reuse_memory

    reuse_memory()
    selection = Selection.parse(
        days,
        hour=hour,
        src=src,
        dst=dst,
        either=either,
        exclude=exclude,
        rollup=rollup,
        min_packets=min_packets,
        so_far=so_far,
        version=version,
        files=True,
    )
    for name in "src", "dst", "either":
        if getattr(selection.filter, name) == Addresses():
            note(f"--{name}: the list has no address, so nothing is selected")
    return announced(View.open(open_source(store), selection))


def announced(view: "View") -> "View":
    """Say on standard error what the reader must know of this view before trusting it."""
    for caveat in view.caveats():
        note(caveat)
    return view


def selects(*, without: tuple[str, ...] = ()) -> Callable[[Command], Command]:
    """Replace a command's `view` parameter with the shared options, but for those in `without`."""
    shared = {name: p for name, p in inspect.signature(_open).parameters.items() if name not in without}

    def decorate(command: Command) -> Command:
        @functools.wraps(command)
        def run(**options: Any) -> None:
            chosen = {name: options.pop(name) for name in shared}
            command(view=_open(**chosen), **options)

        parameters = [
            parameter.replace(kind=inspect.Parameter.KEYWORD_ONLY)
            for name, own in inspect.signature(command).parameters.items()
            for parameter in (shared.values() if name == "view" else [own])
        ]
        run.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
        run.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
        return run

    return decorate
