"""`hypersum delete`."""

from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import astuple, replace

from hypersum.cli.common import DayOrRange, Json, Store, connect, count_text, note, print_json, size_text
from hypersum.errors import HypersumError, NotFound
from hypersum.paths import is_dir
from hypersum.periods import parse_day


def delete(
    day: DayOrRange,
    store: Store,
    captures: Annotated[bool, typer.Option("--captures", help="Delete only the stored captures.")] = False,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only say what would go.")] = False,
    give_up: Annotated[
        bool, typer.Option("--give-up", help="Delete a day that lost data keeps from being published.")
    ] = False,
    wrong: Annotated[
        bool, typer.Option("--wrong", help="The day is wrong, so archives are to set it aside too.")
    ] = False,
    unarchived: Annotated[
        bool, typer.Option("--unarchived", help="Delete it without reading it back from the home archive.")
    ] = False,
    yes: Annotated[bool, typer.Option("--yes", help="Go ahead, though the range has several days.")] = False,
    as_json: Json = False,
) -> None:
    """Delete a day from a folder or a cluster. A cluster refuses while any of it is unpublished.

    In a cluster that has archives, the day is read back from the home archive, and expires into it.
    """
    if is_dir(store):
        if captures or give_up:
            raise HypersumError(
                f"{store} is a folder, which deletes only whole days: leave out --captures and --give-up"
            )
        return _delete_from_folder(day, store, dry_run=dry_run, wrong=wrong, yes=yes, as_json=as_json)
    from hypersum.analysis.shared.threads import each
    from hypersum.protocol import api

    cluster = connect(store)
    home = cluster.call(api.GetHome(), busy_s=120)
    if wrong and home and ".." in day:  # Days that have expired can be wrong too.
        from hypersum.archive.leaving import days_to_withdraw

        days = days_to_withdraw(cluster, day)
    else:
        days = cluster.days_in(day, 120)
    call = api.Delete(days[0], captures, give_up=give_up, wrong=wrong, unarchived=unarchived)

    def ask(some: list[str], *, dry_run: bool, busy_s: float = 120) -> dict[str, api.Deletion]:
        calls = [replace(call, day=one, dry_run=dry_run) for one in some]
        return dict(zip(some, each(lambda one: cluster.call(one, busy_s=busy_s), calls, 16), strict=True))

    parts = {}
    # So that one unpublished day stops all of them, and before any matrix is read, which may take long.
    if dry_run or captures or home or len(days) > 1:
        parts = ask(days, dry_run=True)
    if not (yes or dry_run):
        _require_one(days, "the captures of " * captures)
    expiring = {one for one, part in parts.items() if part.expiring_days}
    if home and expiring:
        from hypersum.archive.leaving import expire_for_room

        expire_for_room(cluster, home, expiring, dry_run=dry_run)
    if not dry_run:
        rest = [one for one in days if one not in expiring]
        parts |= ask(rest, dry_run=False, busy_s=3600 if captures else 120)
    if wrong and not dry_run:
        from hypersum.archive.leaving import withdraw_wrong

        unheard, standing, found = withdraw_wrong(cluster, home, days)
        if foreign := sorted(one for one, part in parts.items() if part.taken_back_days and one not in found):
            note(
                f"{count_text(len(foreign), 'day')}, first {foreign[0]}, came from an archive that wasn't "
                "told, and still serves that: run `hypersum archive` to it, or `--withdraw` there"
            )
        for name, life in standing:
            note(
                f"{life} still stands for {name}. "
                f"If that is wrong too, run `hypersum archive {name} --withdraw` there"
            )
        for place, error in unheard.items():
            note(f"{place} may serve what was deleted until `hypersum archive` has run to it: {error}")
        if home and home.place in unheard:
            raise HypersumError("the cluster has deleted it, but its home archive has yet to set it aside")
    gone = api.Deletion(*map(sum, zip(*map(astuple, parts.values()), strict=True)))
    day = days[0] if len(days) == 1 else f"{len(days):,} days from {days[0]} to {days[-1]}"
    if as_json:
        return print_json(gone)
    sizes = [
        "" if gone.unmeasured_days else f" ({size_text(n)})" for n in (gone.capture_bytes, gone.matrix_bytes)
    ]
    verb, receipts = "would delete" if dry_run else "deleted", count_text(gone.captures, "receipt")
    fate = "would expire" if dry_run else "expired"
    print(
        f"{day}: {verb} the captures of {receipts}{sizes[0]}"
        + ("" if captures else f" and the matrices{sizes[1]}")
        + (", of a size that no audit has measured yet" if gone.unmeasured_days else "")
        + (f". {count_text(len(expiring), 'day')} {fate} into {home.place}" if home and expiring else "")
    )


def _require_one(days: list[str], what: str = "") -> None:
    if len(days) > 1:
        raise HypersumError(
            f"this would delete {what}{len(days):,} days for good, from {min(days)} to {max(days)}, "
            "so nothing was deleted: add --yes if you mean that, or --dry-run to see what would go"
        )


def _delete_from_folder(
    text: str, folder: Path, *, dry_run: bool, wrong: bool, yes: bool, as_json: bool
) -> None:
    from hypersum import build

    first, dots, last = text.partition("..")
    first, last = parse_day(first), parse_day(last if dots else first)
    if not (yes or dry_run or first == last):
        _require_one(list(build.delete(folder, first, last, dry_run=True)))
    if not (days := build.delete(folder, first, last, dry_run=dry_run, wrong=wrong)):
        raise NotFound(f"{folder} has no captures of {text}: see `hypersum days`")
    if as_json:
        return print_json({"captures": sum(days.values())})
    for day, receipts in days.items():
        verb = "would delete" if dry_run else "deleted"
        print(f"{day}: {verb} the matrices and {count_text(receipts, 'receipt')}")


def register(app: typer.Typer) -> None:
    app.command()(delete)
