"""`hypersum archive`."""

from typing import Annotated

import typer

from hypersum.cli.common import Json, Store, connect, count_text, note, print_json, size_text
from hypersum.errors import HypersumError

PLACE = "FOLDER-OR-URL"


def archive(
    days: Annotated[str, typer.Argument(metavar="DAYS", help="A day, DAY..DAY, or all.")],
    store: Store,
    to: Annotated[str | None, typer.Option(metavar=PLACE, help="A folder, or s3://BUCKET/PREFIX.")] = None,
    source: Annotated[
        str | None,
        typer.Option("--from", metavar=PLACE, help="Take the days back from this archive instead."),
    ] = None,
    check: Annotated[
        bool, typer.Option("--check", help="Also read back what the archive has already, and mend it.")
    ] = False,
    expire_here: Annotated[
        bool,
        typer.Option("--expire-here", help="Once, by hand: make this the archive into which days expire."),
    ] = False,
    as_json: Json = False,
) -> None:
    """Copy published days off the site, or take them back. --store reads an archive by itself."""
    from hypersum.archive.copying import copy_days
    from hypersum.archive.reading import Archive
    from hypersum.archive.taking_back import take_days_back

    if to is not None and source is None:
        outcomes = copy_days(connect(store), days, Archive(to), check=check, expire_here=expire_here)
    elif source is not None and to is None and not (check or expire_here):
        outcomes = take_days_back(connect(store), days, Archive(source))
    else:
        raise HypersumError("give either --to or --from. --check and --expire-here go only with --to")
    failed, unchanged, elsewhere = 0, 0, list[str]()
    for outcome in outcomes:
        done = [f"{'copied' if to else 'took back'} {size_text(outcome.copied_bytes)}"] * bool(
            outcome.copied_bytes
        )
        done += ["took back caveats that the cluster had forgotten"] * outcome.took_caveats
        done += [f"checked {size_text(outcome.checked_bytes)}"] * bool(outcome.checked_bytes)
        done += ["expired from the cluster"] * bool(outcome.expired and done)
        done += [f"stays in the cluster, since {outcome.stays}"] * bool(outcome.stays)
        failed += bool(outcome.error)
        unchanged += not (done or outcome.error or outcome.elsewhere)
        elsewhere += [outcome.day] * outcome.elsewhere
        if as_json:
            print_json(outcome)
        elif done:
            print(f"{outcome.day} version {outcome.version}: {'; '.join(done)}", flush=True)
        if outcome.error:
            note(f"{outcome.day}: {outcome.error}")
    if unchanged and not as_json:
        print(f"The {'archive' if to else 'cluster'} had {count_text(unchanged, 'day')} already.")
    if elsewhere:
        dates = " to ".join(dict.fromkeys((elsewhere[0], elsewhere[-1])))
        note(f"It lacks {count_text(len(elsewhere), 'day')} that expired into another archive: {dates}.")
    if failed:
        raise HypersumError(f"{count_text(failed, 'day')} failed. It is safe to run this again")


def register(app: typer.Typer) -> None:
    app.command()(archive)
