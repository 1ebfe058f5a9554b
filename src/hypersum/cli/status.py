"""`status`, `health` and `usage`."""

import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from hypersum.cli.common import (
    Json,
    Store,
    connect,
    note,
    print_json,
    print_table,
    printable,
    size_text,
    time_text,
)
from hypersum.errors import HypersumError
from hypersum.periods import parse_day

if TYPE_CHECKING:
    from hypersum.analysis.reader.caveats import Caveat
    from hypersum.client.progress import Progress
    from hypersum.protocol.api import ClusterStatus, DayStatus
    from hypersum.protocol.copies import DayUsage
    from hypersum.store.source import Source

NODES_SHOWN = 40  # Of a larger cluster, only those that need attention are listed.
DAYS_JUDGED = 7  # Without a day, `status` reads the caveats of so many of the latest publications.
CAVEATS_PATIENCE_S = 2.0  # `status` is needed most while nodes are down, and then some manifests are too.
HEALTH_PATIENCE_S = 8.0  # Monitoring systems commonly give a check ten seconds.


def status(
    store: Store,
    day: Annotated[str | None, typer.Argument(metavar="[DAY]", help="The default is every day.")] = None,
    windows: Annotated[
        bool, typer.Option("--windows", help="List each receipt's windows, and whether they are included.")
    ] = False,
    as_json: Json = False,
) -> None:
    """Show the nodes, and exactly what each day does and does not include so far."""
    from hypersum.analysis.reader.store import open_source
    from hypersum.client.cluster import Cluster
    from hypersum.client.progress import progress
    from hypersum.client.status import read_status
    from hypersum.protocol import api

    day = parse_day(day) if day is not None else None
    source = open_source(store)
    call = api.GetStatus(first=day, last=day, tap_names="all" if as_json else "open")
    cluster = read_status(source, call) if isinstance(source, Cluster) else None
    if day is None:
        if windows:
            raise HypersumError("--windows needs a day: `hypersum status DAY --windows`")
        if as_json:
            print_json(cluster or {"days": source.days()})
        elif cluster:
            _print_nodes(cluster)
            _print_days(cluster.days)
            if any(one.unsigned_taps for one in cluster.days) or any(
                one.unsigned_taps for one in cluster.closes
            ):
                _print_ledgers(store, cluster, None)
        else:
            print_table(["day", "version", "packets"], map(msgspec.structs.astuple, source.days()))
        if not as_json:
            published = [one for one in (cluster.days if cluster else source.days()) if one.version]
            for caveat in _caveats(store, source, {one.day: one.version for one in published[-DAYS_JUDGED:]}):
                print(printable(caveat.text))
        return
    report = progress(source, day)
    state = None
    if isinstance(source, Cluster) and cluster and any(known.day == day for known in cluster.days):
        state = source.call(api.GetDay(day))
    expired = None
    if isinstance(source, Cluster) and cluster and not (report.receipts or cluster.halted):
        expired = source.call(api.ListExpired(day)).held
    caveats = _caveats(store, source, {day: report.version} if report.version else {})
    if as_json:
        fields = msgspec.structs.asdict(report) | ({"caveats": caveats} if caveats else {})
        fields |= {"expired": True} if expired else {}
        if not windows:
            del fields["receipts"]
        return print_json(fields | {"status": state, "roster": cluster.roster if cluster else None})
    if cluster:
        _print_nodes(cluster)
    if expired:
        fate = ", and been removed there" if expired.is_removed else ": give that as --store to see its files"
        print(f"{day}: version {expired.last_version} has expired into an archive{fate}")
    else:
        _print_progress(report, windows)
    for caveat in caveats:
        print(printable(caveat.text))
    if state:
        _print_waits(state)
        if cluster and state.unsigned_taps:
            _print_ledgers(store, cluster, day)
        _print_first_close(state)


def _caveats(store: Path, source: "Source", versions: dict[str, int]) -> "list[Caveat]":
    """Return why these versions of days may be incomplete, as their readers are told."""
    from hypersum.analysis.query.days import caveats_of_days
    from hypersum.client.cluster import Cluster

    brief = connect(store, CAVEATS_PATIENCE_S) if isinstance(source, Cluster) else source
    return caveats_of_days(brief, versions)


def _print_first_close(day: "DayStatus") -> None:
    if day.signed_s:
        print()
        print_table(["tap", "signed off"], [(tap, time_text(at_s)) for tap, at_s in day.signed_s.items()])
    if close := day.first_close:
        cause = "was asked for" if close.asked else "fell due"
        lacking = f", without a sign-off from {', '.join(close.unsigned_taps)}" * bool(close.unsigned_taps)
        print()
        print(
            printable(
                f"First published {time_text(close.published_s)}, {close.seconds} s after it {cause}{lacking}"
            )
        )
        for title, times in ("Steps ended after", close.timeline), ("Longest tasks, by node", close.slowest):
            print(
                printable(f"{title}: {', '.join(f'{name} ({s} s)' for name, s in times.items()) or 'none'}")
            )


def _print_nodes(cluster: "ClusterStatus") -> None:
    from hypersum.client.machines import disks_text
    from hypersum.client.survival import survival

    members, down, survives = cluster.roster.members, cluster.roster.down, survival(cluster)
    print(
        f"{sum(member.id not in down for member in members)} of {len(members)} nodes up; "
        f"coordinator {printable(cluster.coordinator)}, term {cluster.term}; "
        f"{survives.data_text()}"
    )
    if disks := disks_text(members, down):
        print(disks)
    if survives.control_sharing and survives.machines > 1:
        print(printable(survives.catalog_text()))
    if cluster.halted:
        print(f"HALTED: {printable(cluster.halted)}")
    rows = []
    for member in sorted(members, key=lambda member: (len(member.id), member.id)):
        report = cluster.reports.get(member.id)
        state: str = "down" if member.id in down and member.state == "in" else member.state
        if member.drained:
            state = "drained"
        elif member.id in cluster.empty_disks:
            state = "empty disk"
        elif state == "in" and report:
            state = "waiting for etcd" if report.etcd_waiting else "full" if report.full else state
        if len(members) <= NODES_SHOWN or state != "in":
            load = (size_text(report.used_bytes), size_text(report.free_bytes)) if report else (None, None)
            folder = (member.seat.folder if member.seat else "") + " (catalog)" * (member.role == "catalog")
            rows.append((member.id, member.address, member.zone, state, *load, member.machine, folder))
    if rows:
        headers = ["node", "address", "zone", "state", "used", "free", "machine", *["disk"] * bool(disks)]
        print_table(headers, [row[: len(headers)] for row in rows])
    print()


def _print_days(days: "tuple[DayStatus, ...]") -> None:
    print_table(
        ["day", "receipts", "included", "published", "version", "packets", "included packets"],
        [
            (d.day, d.receipts, d.included, d.published, d.version, d.packets, d.included_packets)
            for d in days
        ],
    )
    for day in days:
        _print_waits(day)


def _print_waits(day: "DayStatus") -> None:
    if day.waiting_for:
        print(printable(f"{day.day} is waiting: {day.waiting_for}"))
    if day.unsigned_taps and day.published < day.receipts:
        print(printable(f"{day.day} is not signed off by {', '.join(day.unsigned_taps)}"))


def _print_ledgers(store: Path, cluster: "ClusterStatus", day: str | None) -> None:
    """Name the watchers that a day waits for, though others of their tap have signed it off."""
    from hypersum.client.health import awaited_text
    from hypersum.protocol import api

    for tap in () if cluster.halted else connect(store).call(api.ListTaps()):
        for signer in tap.signers:
            if any(day in (None, one) for one in tap.days_waiting_for(signer)):
                print(printable(awaited_text(tap, signer)))


def _print_progress(report: "Progress", windows: bool) -> None:
    from hypersum.client.progress import by_file, first_of_files, runs_text

    print(
        f"{report.day}: " + (f"published as version {report.version}" if report.version else "not published")
    )
    files = first_of_files(by_file(report.receipts))
    included = sum(receipt.included for receipt in files)
    print_table(
        ["", "files", "windows", "packets"],
        [
            ("included", included, report.included_windows, report.included_packets),
            ("not yet", len(files) - included, report.pending_windows, report.pending_packets),
        ],
    )
    if not windows:
        return
    print()
    print_table(
        [
            "number",
            "receipt",
            "tap",
            "file",
            "state",
            "packets",
            "range",
            "windows",
            "by hour",
            "counted elsewhere",
        ],
        [
            (
                *(r.number, r.receipt, r.tap, r.file),
                "published" if r.published else "included" if r.included else "not yet",
                r.packets,
                runs_text((r.packet_range,)) if r.packets else "only a note" * r.is_note,
                runs_text(r.windows),
                " ".join(f"{hour:02}h:{runs_text(runs)}" for hour, runs in r.hours.items()),
                ", ".join(
                    [f"first {r.skipped_packets:,} packets"] * bool(r.skipped_packets)
                    + [f"packets {runs_text(r.holes)}"] * bool(r.holes)
                    + [*r.other_days]
                ),
            )
            for r in report.receipts
        ],
    )
    if any(r.is_note for r in report.receipts):
        print("A note has no packets of this day. It tells of its file's drops, or of how far it reaches.")


def health(store: Store, as_json: Json = False) -> None:
    """Check a cluster. Exits 0 if all is well, 1 on a warning, and 2 if anything is critical."""
    from hypersum.client.health import Severity, duration_text, examine, unread_s
    from hypersum.client.survival import survival

    reasons, taps, cluster = examine(lambda: connect(store, HEALTH_PATIENCE_S))
    read_s, survives = (unread_s(cluster), survival(cluster)) if cluster else (None, None)
    lags = {tap.name: round(lag_s, 1) for tap in taps if (lag_s := tap.lag_s(time.time())) is not None}
    level = max((reason.level for reason in reasons), default=Severity.OK)
    if as_json:
        verdict = {"status": level.name.lower(), "code": level, "reasons": reasons}
        machines = {"machines_survived": survives.data if survives and survives.is_counted else None}
        print_json(verdict | {"lag_s": lags, "unread_s": read_s and round(read_s, 1)} | machines)
    else:
        print("\n".join(printable(f"{r.level.name.lower()}: {r.message}") for r in reasons) or "ok")
        if survives:
            note(survives.data_text())
        if level == Severity.OK:
            within = read_s and f"each was written or read within about {duration_text(read_s)}"
            note(f"copies are counted by name and size, and {within or 'some are not yet read'}")
        if live := [f"{tap.name} {lags[tap.name]:.0f} s" for tap in taps if tap.live]:
            note(f"lag: {', '.join(live)}")
    raise typer.Exit(level.value)


def usage(store: Store, as_json: Json = False) -> None:
    """Show the space that each day takes in a cluster, with all its copies, and the space left."""
    from hypersum.client.health import moving_text
    from hypersum.client.status import read_status
    from hypersum.protocol import api, volumes

    cluster = read_status(connect(store), api.GetStatus(tap_names="none"))
    if cluster.halted:
        note(printable(f"The catalog is halted, so days may be missing: {cluster.halted}"))
    live = {node: report for node, report in cluster.reports.items() if node not in cluster.roster.down}
    used = sum(report.used_bytes for report in live.values())
    free = round(sum(volumes.free_shares(live).values()))
    moving = {"moving_bytes": cluster.upkeep.moving_bytes, "moving_s": cluster.upkeep.moving_s}
    if as_json:
        return print_json({"days": cluster.usage, "used_bytes": used, "free_bytes": free, **moving})
    print_table(["day", "captures", "matrices", "missing copies"], map(usage_row, cluster.usage))
    print(f"\n{size_text(used)} used and {size_text(free)} free on {len(live)} nodes")
    if cluster.upkeep.moving_bytes:
        print(moving_text(cluster.upkeep))


def usage_row(usage: "DayUsage") -> tuple[object, ...]:
    if not (usage.audited or usage.capture_bytes or usage.matrix_bytes):
        return usage.day, "not audited yet", None, None
    return usage.day, size_text(usage.capture_bytes), size_text(usage.matrix_bytes), usage.missing_copies


def register(app: typer.Typer) -> None:
    for command in (status, health, usage):
        app.command()(command)
