"""`hypersum retract`."""

from typing import TYPE_CHECKING, Annotated

import typer

from hypersum.cli.common import DayOrRange, Json, Store, count_text, note, print_json
from hypersum.cli.making import Timeout

if TYPE_CHECKING:
    from hypersum.retracting import Retraction

FILES_SHOWN = 10


def retract(
    day: DayOrRange,
    store: Store,
    tap: Annotated[
        list[str] | None, typer.Option(metavar="NAME", help="All this tap's files. May be repeated.")
    ] = None,
    file: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME", help="A file's name, TAP/NAME or receipt. May be repeated."),
    ] = None,
    undo: Annotated[bool, typer.Option("--undo", help="Let retracted files be sent again.")] = False,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only say what would go.")] = False,
    equal_too: Annotated[
        bool, typer.Option("--equal-too", help="Go ahead, though another tap may have sent the same file.")
    ] = False,
    yes: Annotated[bool, typer.Option("--yes", help="Go ahead, though several days change.")] = False,
    timeout_s: Timeout = 3600,
    as_json: Json = False,
) -> None:
    """Take a wrong file or tap out of a day, and add up the rest again. The right file can then be sent."""
    from hypersum import retracting

    days, others = set[str](), set[str]()
    for done in retracting.retract(
        store,
        day,
        taps=tap or (),
        files=file or (),
        undo=undo,
        dry_run=dry_run,
        equal_too=equal_too,
        many_days=yes,
        timeout_s=timeout_s,
    ):
        print_json(done) if as_json else _tell(done, undo=undo, dry_run=dry_run)
        days.add(done.day)
        others.update(other for one in done.files for other in one.other_days)
    if rest := sorted(others - days):
        note(f"This leaves {', '.join(rest)} alone, where the same files have packets too.")


def _tell(done: "Retraction", *, undo: bool, dry_run: bool) -> None:
    packets = count_text(sum(one.packets for one in done.files), "packet")
    what = f"{count_text(len(done.files), 'file')} with {packets}"
    if undo:
        print(f"{done.day}: {what} {'would' if dry_run else 'may now'} be sent again")
    elif done.is_repeated:
        print(f"{done.day}: had already retracted {what}")
    elif dry_run:
        print(f"{done.day}: would retract {what}")
    else:
        state = f"published as version {done.version}" if done.version else "still open"
        print(f"{done.day}: retracted {what}, and is {state}")
    for one in done.files[:FILES_SHOWN]:
        print(f"  {one.tap}/{one.name} (receipt {one.receipt}): {count_text(one.packets, 'packet')}")
    if (more := len(done.files) - FILES_SHOWN) > 0:
        print(f"  and {more:,} more, which --json lists")
    if shared := sorted({name for one in done.files for name in one.shares_with}):
        note(f"Some of those packets stay, since they also begin {', '.join(shared[:FILES_SHOWN])}.")


def register(app: typer.Typer) -> None:
    app.command()(retract)
