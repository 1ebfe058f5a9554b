"""`hypersum archive`."""

from collections.abc import Iterable
from typing import TYPE_CHECKING, Annotated

import typer

from hypersum.cli.common import Json, Store, connect, count_text, note, print_json, size_text
from hypersum.errors import HypersumError

if TYPE_CHECKING:
    from hypersum.archive.runs import Outcome

PLACE = "FOLDER-OR-URL"


def archive(
    days: Annotated[str, typer.Argument(metavar="DAYS", help="A day, DAY..DAY, or all.")],
    store: Store,
    to: Annotated[str | None, typer.Option(metavar=PLACE, help="A folder, or s3://BUCKET/PREFIX.")] = None,
    source: Annotated[
        str | None,
        typer.Option(
            "--from", metavar=PLACE, help="Take the days and the taps back from this archive instead."
        ),
    ] = None,
    check: Annotated[
        bool, typer.Option("--check", help="Also read back what the archive has already, and mend it.")
    ] = False,
    expire_here: Annotated[
        bool,
        typer.Option("--expire-here", help="Once, by hand: make this the archive into which days expire."),
    ] = False,
    age_rule: Annotated[
        int | None,
        typer.Option(
            metavar="DAYS", min=1, help="The archive removes objects of this age, so miss no older day."
        ),
    ] = None,
    choose: Annotated[
        bool,
        typer.Option("--choose", help="Give a day's readers the life in --store ARCHIVE#LIFE from now on."),
    ] = False,
    withdraw: Annotated[
        bool, typer.Option("--withdraw", help="Refuse the readers of --store ARCHIVE a day that is wrong.")
    ] = False,
    as_json: Json = False,
) -> None:
    """Copy published days off the site, or take them back. --store reads an archive by itself."""
    if (to is not None) + (source is not None) + choose + withdraw != 1 or (
        to is None and (check or expire_here or age_rule)
    ):
        raise HypersumError(
            "give either --to, --from, --choose or --withdraw. "
            "--check, --expire-here and --age-rule go only with --to"
        )
    if to is not None:
        from hypersum.archive.reporting import copy_and_report
        from hypersum.matrix.cells import reuse_memory

        reuse_memory()
        outcomes = copy_and_report(
            connect(store), days, to, check=check, expire_here=expire_here, age_rule_days=age_rule or 0
        )
        _tell(outcomes, copies=True, as_json=as_json)
    elif source is not None:
        _take_back(days, store, source, as_json=as_json)
    else:
        (_choose if choose else _withdraw)(days, store, as_json=as_json)


def _take_back(days: str, store: Store, source: str, *, as_json: bool) -> None:
    from hypersum.archive.reading import Archive
    from hypersum.archive.taking_back import take_days_back
    from hypersum.archive.taps import check_taps, take_taps_back

    cluster, origin = connect(store), Archive(source)
    outcomes = take_days_back(cluster, days, origin)
    try:
        taps = take_taps_back(cluster, origin)
        for verb, is_listed in ("Listed", True), ("Retired", False):
            if names := [tap.name for tap in taps if tap.listed == is_listed]:
                note(f"{verb} {', '.join(names)}, as the archive has it: see `hypersum tap list`")
        check_taps(origin)
    finally:  # A damaged list of taps holds up no day.
        _tell(outcomes, copies=False, as_json=as_json)


def _choose(day: str, store: Store, *, as_json: bool) -> None:
    from hypersum.archive.choosing import choose
    from hypersum.archive.reading import Archive, is_archive
    from hypersum.archive.runs import Outcome
    from hypersum.periods import parse_day

    if not is_archive(store):
        raise HypersumError(f"{store} is no archive: give --store ARCHIVE#LIFE")
    entry = choose(place := Archive(store), parse_day(day))
    if as_json:
        return print_json(Outcome(entry.day, entry.version))
    print(f"{entry.day} version {entry.version}: readers now get {place.life_text(entry)}")


def _withdraw(day: str, store: Store, *, as_json: bool) -> None:
    from hypersum.archive.choosing import withdraw
    from hypersum.archive.reading import Archive, is_archive
    from hypersum.archive.runs import Outcome
    from hypersum.periods import parse_day

    if not is_archive(store):
        raise HypersumError(f"{store} is no archive: give --store ARCHIVE, or see `hypersum retract`")
    entries = withdraw(place := Archive(store), day := parse_day(day))
    if as_json:
        return print_json(Outcome(day, set_aside=[entry.life for entry in entries]))
    lives = " or ".join(map(place.life_text, entries))
    print(f"{day} is withdrawn. Nothing is deleted, and --choose brings it back from {lives}")


def _tell(outcomes: Iterable["Outcome"], *, copies: bool, as_json: bool) -> None:
    failed, unchanged, elsewhere = 0, 0, list[str]()
    for outcome in outcomes:
        done = [f"{'copied' if copies else 'took back'} {size_text(outcome.copied_bytes)}"] * bool(
            outcome.copied_bytes
        )
        done += ["took back caveats that the cluster had forgotten"] * outcome.took_caveats
        done += [f"checked {size_text(outcome.checked_bytes)}"] * bool(outcome.checked_bytes)
        done += ["expired from the cluster"] * bool(outcome.expired and done)
        done += ["thinned, so it no longer has hours and minutes"] * outcome.thinned
        done += ["deleted from the archive, as `keep_archived_days` asks"] * outcome.removed
        done += [f"set aside the deleted life {life}" for life in outcome.set_aside]
        done += [f"stays in the cluster, since {outcome.stays}"] * bool(outcome.stays)
        failed += bool(outcome.error)
        is_absent = outcome.elsewhere or outcome.aged_out or (outcome.undecided and not copies)
        unchanged += not (done or outcome.error or is_absent)
        elsewhere += [outcome.day] * outcome.elsewhere
        if as_json:
            print_json(outcome)
        elif done:
            print(f"{outcome.day} version {outcome.version}: {'; '.join(done)}", flush=True)
        if outcome.error:
            note(f"{outcome.day}: {outcome.error}")
        if outcome.warning:
            note(outcome.warning)
    if unchanged and not as_json:
        print(f"The {'archive' if copies else 'cluster'} had {count_text(unchanged, 'day')} already.")
    if elsewhere:
        dates = " to ".join(dict.fromkeys((elsewhere[0], elsewhere[-1])))
        note(f"It lacks {count_text(len(elsewhere), 'day')} that expired into another archive: {dates}.")
    if failed:
        raise HypersumError(f"{count_text(failed, 'day')} failed. It is safe to run this again")


def register(app: typer.Typer) -> None:
    app.command()(archive)
