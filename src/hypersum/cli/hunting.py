"""Commands for following a lead: host, diff, seen, hunt and taps."""

import dataclasses
import os
import shlex
import signal
import sys
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

import typer
from msgspec.structs import astuple, replace

from hypersum.cli.common import (
    Json,
    found_nothing,
    note,
    print_json,
    print_json_list,
    print_table,
    printable,
    told_caveats,
    told_lacks,
)
from hypersum.cli.reading import print_cells
from hypersum.cli.selection import (
    CELL_OPTIONS,
    ROLLING_OPTIONS,
    SET_OPTIONS,
    SUM_OPTIONS,
    Choice,
    LabelFiles,
    Length,
    WithBytes,
    announce,
    announced,
    open_labels,
    print_lack_of_bytes,
    print_rows,
    selects,
    tell_of_unread_bytes,
)
from hypersum.errors import NotFound
from hypersum.paths import exists, real_path

if TYPE_CHECKING:
    from hypersum.analysis.hunt.alerts import Channel
    from hypersum.analysis.hunt.follow import Search
    from hypersum.analysis.hunt.site_files import SiteFiles
    from hypersum.analysis.reader.caveats import Caveat
    from hypersum.analysis.reader.view import View

_SET = "ADDRESS|PREFIX|@FILE"
Home = Annotated[
    list[str] | None,
    typer.Option(metavar=_SET, help="The site's own addresses, which tell inside from outside."),
]
KnownFile = Annotated[
    Path | None, typer.Option(metavar="FILE", help="Findings to dismiss, as rows of kind,address,peer,until.")
]
Watch = Annotated[list[str] | None, typer.Option(metavar=_SET, help="Report any contact with these.")]


def register(app: typer.Typer) -> None:
    for command in (host, diff, seen, hunt, taps):
        app.command()(command)


@selects(new_since=True)
def host(
    address: Annotated[str, typer.Argument(metavar="ADDRESS", help="Or a prefix, as one host.")],
    view: "View",
    n: Length = 10,
    each: Annotated[Literal["hour", "day"], typer.Option(help="One row for each of these.")] = "hour",
    with_bytes: WithBytes = False,
    labels: LabelFiles = None,
    as_json: Json = False,
) -> None:
    """Show an address's packets, peers and bytes, both ways, hour by hour."""
    from hypersum.analysis.query.host import host as profile

    names = open_labels(labels)
    if with_bytes:
        view.in_bytes()
    found = profile(view, address, n, each)
    tell_of_unread_bytes(view, are_read=found.total.sent_bytes is not None, are_asked=with_bytes)
    if as_json:
        print_json(names.added_to(found))
        return
    if name := names.of(found.address):
        print(printable(f"{found.address}: {name}"))
    rows = [*map(astuple, found.hours), (found.address, "all", *astuple(found.total)[2:])]
    print_table(
        ("day", "hour", "sent", "destinations", "received", "sources", "sent_bytes", "received_bytes"), rows
    )
    print_lack_of_bytes(view)
    for title, peers in (("top destinations", found.top_destinations), ("top sources", found.top_sources)):
        if peers:
            print()
            print_rows(peers, (title, view.selection.column), names, as_json=False)
    if not (found.total.sent or found.total.received):
        found_nothing()


@selects()
def diff(
    view: "View",
    against: Annotated[
        list[str] | None, typer.Option(metavar="DAY", help="The days to compare with, if not the same.")
    ] = None,
    against_hour: Annotated[
        list[str] | None, typer.Option(metavar="H[-H]", help="Its hours, if not those of --hour.")
    ] = None,
    against_version: Annotated[int | None, typer.Option(metavar="N", help="Its older publication.")] = None,
    new: Annotated[bool, typer.Option("--new", help="Only links that it lacks.")] = False,
    gone: Annotated[bool, typer.Option("--gone", help="Only links that it alone has.")] = False,
    n: Annotated[int | None, typer.Option("-n", metavar="N", help="Only the N largest changes.")] = None,
    labels: LabelFiles = None,
    as_json: Json = False,
) -> None:
    """List the links whose packets differ between two days, in order of source."""
    from hypersum.analysis.query import listing
    from hypersum.analysis.query.diff import changes, largest_changes, open_against, unlike_sides
    from hypersum.analysis.reader.records import counted

    if against is None and against_hour is None and against_version is None:
        raise typer.BadParameter("give --against, --against-hour or --against-version")
    days, hours = (",".join(words) if words else None for words in (against, against_hour))
    other = open_against(view, days, hours, against_version, announced)
    for caveat in unlike_sides(view, other):
        announce(caveat)
        told_lacks.extend([caveat.text] * (caveat.kind == "no_tap"))
    columns, names = (view.selection.column, "against", "change"), open_labels(labels)
    if n is None:
        batches = listing.compared(changes(view, other, new=new, gone=gone))
        print_cells(batches, view, columns, names, as_json=as_json)
        return
    largest, matched = largest_changes(view, other, n, new=new, gone=gone)
    note(f"the largest {len(largest):,} of {matched:,} links that differ")
    print_rows(counted(largest, view.selection.column), ("src", "dst", *columns), names, as_json=as_json)


@selects(without=ROLLING_OPTIONS)
def seen(
    choice: Choice,
    links: Annotated[
        bool, typer.Option("--links", help="One row for each peer, with both directions.")
    ] = False,
    n: Annotated[
        int,
        typer.Option(
            "-n", metavar="N", min=0, max=2**62, help="With --links, an entry with more peers gets one row."
        ),
    ] = 1000,
    labels: LabelFiles = None,
    as_json: Json = False,
) -> None:
    """Give the first and last hour of each address or prefix in --either, or else in --src or --dst."""
    from hypersum.analysis.lists.reader import entries
    from hypersum.analysis.query.seen import End
    from hypersum.analysis.query.seen import seen as search
    from hypersum.analysis.reader.records import counted
    from hypersum.analysis.shared.addresses import ends_of

    ends: dict[str, list[End]] = {"either": ["src", "dst"], "src": ["src"], "dst": ["dst"]}
    if not (option := next((name for name in ends if getattr(choice, name)), None)):
        raise typer.BadParameter("give the addresses to look for, as in --either @FILE")
    names, listed = open_labels(labels), ends_of(entries(getattr(choice, option), files=True))
    view = dataclasses.replace(choice, **{option: None}).open(summed=False)  # type: ignore[arg-type]
    if links:
        from hypersum.analysis.query.contacts import Contact, contacts

        rows = contacts(view, listed, ends[option], n)
        if as_json:
            return print_json_list(map(names.added_to, rows))
        return print_rows(
            [row for batch in rows for row in batch], Contact.__struct_fields__, names, as_json=False
        )
    batches = (
        counted(own, view.selection.column) for own in search(view, listed, ends[option], unseen=as_json)
    )
    if not as_json:
        found = [sighting for batch in batches for sighting in batch]
        print_rows(found, ("address", "first", "last", view.selection.column, "peers"), names, as_json=False)
        note(f"{len(found):,} of the {sum(len(firsts) for firsts, _ in listed):,} listed were seen")
        return
    print_json_list(names.added_to(batch) if names else batch for batch in batches)


@selects(without=SUM_OPTIONS, needs_day=False)
def hunt(
    choice: Choice,
    baseline: Annotated[str, typer.Option(metavar="Nd", help="Earlier days to compare with.")] = "7d",
    home: Home = None,
    known: KnownFile = None,
    watch: Watch = None,
    everything: Annotated[bool, typer.Option("--all", help="Also list what earlier days had too.")] = False,
    ignore: Annotated[
        list[str] | None,
        typer.Option(metavar="ADDRESS|PREFIX|@FILE", help="The same as --exclude."),
    ] = None,
    follow: Annotated[
        bool, typer.Option("--follow", help="Run on, and print each new finding once, as a line of JSON.")
    ] = False,
    webhook: Annotated[
        str | None,
        typer.Option(metavar="URL", envvar="HYPERSUM_WEBHOOK", help="--follow also posts them here."),
    ] = None,
    webhook_header: Annotated[
        list[str] | None,
        typer.Option(metavar="'NAME: VALUE'|@FILE", help="A header for --webhook, such as its password."),
    ] = None,
    notify: Annotated[
        list[str] | None,
        typer.Option(metavar="URL|@FILE", help="--follow also tells this chat, mailbox or syslog."),
    ] = None,
    state: Annotated[Path | None, typer.Option(metavar="FILE", help="Where --follow remembers them.")] = None,
    labels: LabelFiles = None,
    as_json: Json = False,
) -> None:
    """Find what is new: scans, floods, guessing, transfers, beacons, services, silences and contacts."""
    from hypersum.analysis.hunt import search
    from hypersum.analysis.hunt.site_files import SiteFiles

    if not follow and (state or notify or (webhook and webhook != os.environ.get("HYPERSUM_WEBHOOK"))):
        raise typer.BadParameter("--webhook, --notify and --state go with --follow")
    if webhook_header and not (follow and webhook):
        raise typer.BadParameter("--webhook-header goes with --follow and --webhook")
    if not follow and not choice.days:
        raise typer.BadParameter("give a DAY, or --follow")
    choice = dataclasses.replace(choice, exclude=[*(choice.exclude or ()), *(ignore or ())])
    # A finding's command must work when pasted, and read the same cells.
    sets = {f"--{name.replace('_', '-')}": getattr(choice, name) for name in SET_OPTIONS}
    options = [word for option, items in sets.items() for item in items or () for word in (option, item)]
    named = any(word.startswith("--store") for word in sys.argv)
    ending = f" --store {shlex.quote(str(choice.store))}" if named else ""
    days, names = search.parse_baseline(baseline), open_labels(labels)
    once, files = cache(note), SiteFiles(home, known, watch, note)
    look = partial(search.hunt, baseline_days=days, recurring=everything, narrowed=options)

    def findings(view: "View", is_glance: bool = False) -> list[dict[str, Any]]:
        caveats = view.surprises() if follow else told_caveats

        def keep(caveat: "Caveat") -> None:
            if caveat.is_doubt and caveat not in caveats:
                caveats.append(caveat)

        if follow:
            found = look(
                view,
                on_caveat=keep,
                site=files.site,
                most=search.MAX_FOLLOWED,
                is_glance=is_glance,
                on_note=once,
                on_lack=once,
            )
        else:
            found = look(
                view,
                on_caveat=keep,
                site=files.site,
                lists_largest=True,
                on_note=note,
                on_lack=note,
                on_baseline=note,
            )
        listed = names.added_to([replace(each, command=each.command + ending) for each in found])
        # Each alert travels alone, so it has them all.
        return [each | {"caveats": caveats} if follow and caveats else each for each in listed]

    if follow:
        from hypersum.analysis.hunt.alerts import Webhook, services

        taps = [word for tap in choice.tap or () for word in ("--tap", tap)]
        identity = [str(real_path(choice.store)), choice.days, choice.hour, options + taps, days, webhook]
        identity += [watch] if watch else []  # A snapshot that was hunted without it is hunted again.
        _follow(
            choice,
            findings,
            files,
            state or _state_file(identity, [home, known and str(known), everything]),
            Webhook(webhook, webhook_header or ()) if webhook else None,
            services(notify or ()),
        )
        return
    view = choice.open(narrow=lambda whole, taps: search.of_taps(whole, taps, days))
    with suppress(NotFound):  # It is then hunted by its links, and a note says why.
        view = view.completed(may_move=True)
    if not (listed := findings(view)):
        found_nothing(as_json=as_json)
    (print_json if as_json else _print_findings)(listed)
    if not (listed or as_json):
        note(search.no_findings(view))


def _print_findings(findings: list[dict[str, Any]]) -> None:
    from hypersum.analysis.shared.times import hours_text

    for rank, found in enumerate(findings, 1):
        again = ", as on earlier days" if found["recurring"] else ""
        way = f", {found['direction']}" if found["direction"] else ""
        hours = f"{'hour' if len(found['hours']) == 1 else 'hours'} {hours_text(found['hours'])}"
        label = f" ({found['label']})" if found.get("label") else ""
        peer = f"; {found['peer']} is {found['peer_label']}" if found.get("peer_label") else ""
        print(
            printable(
                f"{rank}. {found['kind']} {found['address']}{label}{way}, {found['day']} {hours}{again}"
            )
        )
        print("  ", printable(found["why"] + peer))
        facts = [f"from {found['start'][11:16]}"] if found["start"] else []
        when = "in its busiest minute" if found["start"] else "on average over its hours"
        facts += [f"{found['rate']:,g} packets a second {when}"] if found["rate"] else []
        if found["sent_bytes"] is not None:
            facts.append(f"sent {found['sent_bytes']:,} bytes and received {found['received_bytes']:,}")
        facts += (f"{name}: {', '.join(found[name])}" for name in ("services", "taps") if found[name])
        if facts:
            print("  ", printable("; ".join(facts)))
        print("  ", printable(found["command"]))


def _state_file(identity: object, more: object) -> Path:
    """Release 0.7.0 named it without `more`. Its file is copied, so that an upgrade repeats nothing."""
    from hashlib import sha256

    from hypersum.store import durable
    from hypersum.tap.state import state_folder

    old, path = (
        state_folder() / f"hunt-{sha256(repr(own).encode()).hexdigest()[:16]}.sqlite"
        for own in (identity, (identity, more))
    )
    if exists(old) and not exists(path):
        with durable.writing(path, 0o600) as file:
            file.write(old.read_bytes())
    return path


def _follow(
    choice: Choice,
    findings: "Search",
    files: "SiteFiles",
    state: Path,
    webhook: "Channel | None",
    services: "list[Channel]",
) -> None:
    from hypersum.analysis.hunt.follow import Follower
    from hypersum.analysis.reader.store import open_source

    if choice.version is not None:
        raise typer.BadParameter("--follow reads the newest snapshots: drop --version")
    selection = dataclasses.replace(choice, days=choice.days or "today", so_far=True).selection()
    # `today` must move on at midnight.
    fixed = choice.days not in ("", "today")
    follower = Follower(
        open_source(choice.store),
        selection if fixed else replace(selection, days=()),
        findings,
        state,
        webhook=webhook,
        services=services,
        on_finding=print_json,
        on_note=note,
        edition=lambda: files.current().edition,
    )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    note(f"following new findings, which are remembered in {state}")
    follower.run()


@selects(without=CELL_OPTIONS)
def taps(view: "View", as_json: Json = False) -> None:
    """Show each tap's packets by hour, its writers, its gaps, its overlaps and its clock skew."""
    from hypersum.analysis.query.taps import taps as report
    from hypersum.analysis.reader.caveats import spans_text
    from hypersum.capture.tunnels import tunnel_notice
    from hypersum.cli.operating import print_watchers
    from hypersum.client.cluster import Cluster
    from hypersum.protocol.api import ListTaps

    reports = report(view)
    for tap in reports:
        if notice := tunnel_notice(tap.tunnelled, sum(tap.hours), tap.fragments):
            note(f"{tap.tap}: {notice}")
        if 0 < tap.mirror_packets < sum(tap.hours):
            share = f"{tap.mirror_packets:,} of its {sum(tap.hours):,} packets"
            note(f"{tap.tap}: only {share} of {tap.day} were counted with --mirror")
    if as_json:
        print_json(reports)
        return
    rows = (
        (r.day, r.tap, r.writers, r.files, r.packets, r.skew_s, spans_text(r.gaps), spans_text(r.overlaps))
        for r in reports
    )
    print_table(("day", "tap", "writers", "files", "packets", "skew (s)", "gaps", "overlaps"), rows)
    print()
    hours = sorted({hour for day in view.manifests for hour in view.selection.hours_of(day)})
    print_table(
        ("day", "tap", *map(str, hours)), ((r.day, r.tap, *(r.hours[h] for h in hours)) for r in reports)
    )
    if isinstance(view.source, Cluster):
        print_watchers(view.source.call(ListTaps()))
