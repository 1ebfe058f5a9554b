"""Judges a cluster from its status, with the exit codes that monitoring systems expect."""

import math
import shlex
import time
from collections.abc import Callable, Iterator, Sequence
from enum import IntEnum

from msgspec import Struct

from hypersum.client.cluster import Cluster
from hypersum.client.machines import disk_text, split_silent
from hypersum.client.status import read_status
from hypersum.client.survival import Survival, survival
from hypersum.errors import HypersumError, Unavailable
from hypersum.periods import DAY_S
from hypersum.protocol import api, volumes
from hypersum.protocol.copies import Upkeep
from hypersum.protocol.placement import COPIES, Layout

SILENT_TAP_S = 2 * 3600  # Two of the longest usual rotations.
LAGGING_TAP_S = 600  # For one that sends its open files.
FILLING_SHARE = 0.85
CERTIFICATE_WARNING_DAYS = 21
CERTIFICATE_CRITICAL_DAYS = 3
TOKEN_WARNING_S = 7 * 86400
STOPPED_WATCHER_S = 90  # It has missed two reports.
GAVE_WAY_S = 86400  # For so long after a watcher has removed a file that it was to keep.
NAMES_SHOWN = 5
POLL_S = 1.0
AUDIT_WAIT_S = 8.0
KINDS = (  # Those of `judge`, each of which has a metric.
    *(
        "halted",
        "unproven-loss",
        "inexact",
        "late-bytes",
        "late-publication",
        "unsigned-day",
        "lost-data",
        "doubtful",
        "unchecked",
    ),
    *("unexplained", "missing-copies", "shared-machine", "lost-node", "catalog", "failing-disk", "hung-disk"),
    *(
        "lost-disk",
        "empty-disk",
        "mute-node",
        "bad-link",
        "stalled-process",
        "damage",
        "filling-disk",
        "full-disk",
        "unfit-file",
    ),
    *("slow-node", "wrong-clock", "settings", "certificate", "lagging-tap", "silent-tap", "archive"),
    *("tap-token", "full-spool"),
)


class Severity(IntEnum):
    OK = 0
    WARNING = 1  # Needs attention, but days are published and nothing is lost.
    CRITICAL = 2


class Reason(Struct, frozen=True):
    level: Severity
    kind: str
    message: str


def check(connect: Callable[[], Cluster]) -> list[Reason]:
    return examine(connect)[0]


def examine(connect: Callable[[], Cluster]) -> tuple[list[Reason], list[api.Tap], api.ClusterStatus | None]:
    """Return what is wrong, worst first, the taps and the status. One that can't be asked is critical."""
    try:
        cluster = connect()
        status = _checked_status(cluster)
        # A halted cluster answers nothing else.
        taps = [] if status.halted else cluster.call(api.ListTaps())
        return judge(status, taps, time.time()), taps, status
    except HypersumError as error:
        advice = "; most control nodes must be up: start them, or read their logs"
        message = f"{error}{advice}" if isinstance(error, Unavailable) else str(error)
        return [Reason(Severity.CRITICAL, "unreachable", message)], [], None


def unread_s(status: api.ClusterStatus) -> float | None:
    """Return the time within which every copy has been read, if each has. Later damage isn't known yet."""
    times_s = [report.unread_s for report in _live_reports(status).values()]
    return None if None in times_s else max(filter(None, times_s), default=None)


def _checked_status(cluster: Cluster) -> api.ClusterStatus:
    """Give audits that are owed a moment, since they may find a loss."""
    give_up_s = time.monotonic() + AUDIT_WAIT_S
    while (status := read_status(cluster, api.TROUBLES)).upkeep.unchecked and not status.halted:
        if time.monotonic() > give_up_s:
            break
        time.sleep(POLL_S / 2)
    return status


def wait_for_nodes(cluster: Cluster, nodes: Sequence[str], timeout_s: float) -> None:
    """Return once `nodes`, or else all that aren't draining, have said since this call that they serve."""
    give_up_s, first = time.monotonic() + timeout_s, None
    while True:
        status = cluster.call(api.NODES_ONLY, patience_s=max(give_up_s - time.monotonic(), api.CALL_S))
        # A node that was stopped a moment ago isn't yet known to be down, and its last report stands.
        first = status.reports if first is None else first
        members, reports = status.roster.members, _live_reports(status)
        fresh = {n for n, report in reports.items() if report != first.get(n)}
        wanted = nodes or [m.id for m in members if m.state != "draining"]
        fresh.intersection_update(wanted)
        up = [m for m in members if m.state == "in" and m.id in fresh]
        if not (late := sorted(set(wanted) - {m.id for m in up if not reports[m.id].etcd_waiting})):
            return
        if time.monotonic() > give_up_s and status.reports is not first:
            raise Unavailable(f"not in service after {timeout_s:g} s: {_some(late)}; see `hypersum status`")
        time.sleep(POLL_S)


def judge(status: api.ClusterStatus, taps: Sequence[api.Tap], now_s: float) -> list[Reason]:
    reasons = [
        *_days(status),
        *_copies(status),
        *_unexplained(status),
        *_agreement(status),
        *_nodes(status),
        *_control_nodes(status),
        *_machines(status, survival(status)),
        *_disks(status),
        *_certificates(status, now_s),
        *_keys(status),
        *_watchers(taps, now_s),
    ]
    for place, trouble in status.archive_troubles.items():
        reasons.append(Reason(Severity.WARNING, "archive", f"the last `archive` run to {place}: {trouble}"))
    silent = [tap for tap in taps if tap.listed and now_s - tap.last_heard_s > SILENT_TAP_S]
    for heard, span in (True, f"for {SILENT_TAP_S // 3600} hours"), (False, "yet"):
        if names := [tap.name for tap in silent if bool(tap.last_heard_s) == heard]:
            message = f"no upload {span} from {_some(names)}: check, or `tap retire`"
            reasons.append(Reason(Severity.WARNING, "silent-tap", message))
    live = (tap for tap in taps if tap.listed and tap.live and tap not in silent)
    if lagging := [
        f"{t.name} ({lag_s / 60:.0f} min)" for t in live if (lag_s := t.lag_s(now_s) or 0) > LAGGING_TAP_S
    ]:
        message = f"no recent packet from {_some(lagging)}: check the capture, the watcher and the clock"
        reasons.append(Reason(Severity.WARNING, "lagging-tap", message))
    return sorted(reasons, key=lambda reason: -reason.level)


def awaited_text(tap: api.Tap, signer: api.Signer) -> str:
    """Say which ledger a tap's sign-offs wait for, and what ends that."""
    retire = shlex.join(["hypersum", "tap", "retire", tap.name, "--ledger", signer.id])
    remedy = f"If that has ended for good, run `{retire}`"
    return f"{tap.name}'s sign-off waits for its watcher on {signer.host}. {remedy}"


def _watchers(taps: Sequence[api.Tap], now_s: float) -> Iterator[Reason]:
    watchers = [(tap.name, one) for tap in taps if tap.listed for one in tap.watchers]
    ends = ((name, one.token_expires_s) for name, one in watchers)
    if names := sorted({name for name, end_s in ends if end_s and end_s < now_s + TOKEN_WARNING_S}):
        message = f"the token of {_some(names)} expires within a week, or has: replace the client file"
        yield Reason(Severity.WARNING, "tap-token", message)
    if names := sorted({name for name, one in watchers if now_s - one.gave_way_s < GAVE_WAY_S}):
        message = (
            f"{_some(names)} had no room to keep files until they were archived: run `archive`, or add room"
        )
        yield Reason(Severity.WARNING, "full-spool", message)
    for tap in (tap for tap in taps if tap.listed and tap.partly_signed):
        heard = {w.signer.id for w in tap.watchers if w.signer and now_s - w.heard_s < STOPPED_WATCHER_S}
        for one in (one for one in tap.signers if tap.days_waiting_for(one) and one.id not in heard):
            yield Reason(Severity.WARNING, "silent-tap", awaited_text(tap, one))
    if names := sorted({name for name, one in watchers if one.is_full}):
        message = (
            f"the disk of {_some(names)} is full, so packets are lost: see the watcher's log, or add room"
        )
        yield Reason(Severity.WARNING, "full-spool", message)


def _days(status: api.ClusterStatus) -> Iterator[Reason]:
    if status.halted:
        yield Reason(Severity.CRITICAL, "halted", f"publication and deletion have stopped: {status.halted}")
    for kind, level, days in (
        ("inexact", Severity.CRITICAL, [day for day in status.days if day.alarm]),
        ("late-publication", Severity.CRITICAL, [day for day in status.days if day.late and not day.alarm]),
    ):
        for day in days[-NAMES_SHOWN:]:
            cause = day.waiting_for or f"{day.included} of {day.receipts} receipts are added up"
            yield Reason(
                level, kind, f"{day.day} {'does not add up' if day.alarm else 'is overdue'}: {cause}"
            )
        if rest := [day.day for day in days[:-NAMES_SHOWN]]:
            yield Reason(level, kind, f"the same holds for {_some(rest)}: see `hypersum status`")
    for close in status.closes:
        if close.unsigned_taps and not close.asked:
            message = (
                f"{close.day} was published without a sign-off from {_some(close.unsigned_taps)}: "
                "check those taps, or `tap retire` them"
            )
            yield Reason(Severity.WARNING, "unsigned-day", message)
    for day in [day for day in status.days if day.measuring_waits_for][-NAMES_SHOWN:]:
        text = f"the table of {day.day} waits, and so its captures stay: {day.measuring_waits_for}"
        yield Reason(Severity.WARNING, "late-bytes", text)
    if doubtful := [day.day for day in status.days if day.doubtful]:
        message = f"after a loss of records, {_some(doubtful)} may lack captures: send their files again"
        yield Reason(Severity.WARNING, "doubtful", message)


def _copies(status: api.ClusterStatus) -> Iterator[Reason]:
    damaged, upkeep = [usage for usage in status.usage if usage.lost], status.upkeep
    if upkeep.unchecked:
        yield Reason(Severity.WARNING, "unchecked", f"a loss might not be known yet: {upkeep.unchecked}")
    for usage in damaged[-NAMES_SHOWN:]:
        remedy = f"send them again, or run `hypersum salvage {usage.day}`"
        if usage.needs_archive:
            remedy = (
                "send any of them that are files again, or if an archive has the day, "
                f"run `hypersum archive {usage.day} --from ARCHIVE`"
            )
        if usage.only_bytes:
            remedy += (
                ". They hold only bytes and services: "
                f"`hypersum delete {usage.day} --captures` does without those, and keeps the packets' matrix"
            )
        message = (
            f"{usage.day} has too few copies to restore {_some(usage.lost, usage.lost_count)}: "
            f"bring their nodes back, {remedy}"
        )
        yield Reason(Severity.CRITICAL, "lost-data", message)
    if rest := [usage.day for usage in damaged[:-NAMES_SHOWN]]:
        yield Reason(
            Severity.CRITICAL, "lost-data", f"data of {_some(rest)} is lost too: see `hypersum usage`"
        )
    days = [usage.day for usage in status.usage if usage.missing_copies]
    if not (days := days or ["the journal"] * bool(upkeep.repairing_copies)):
        return
    if upkeep.waiting_s is None:
        wait = "none is made again while half of the cluster is silent"
    else:
        wait = f"they are made again in {duration_text(upkeep.waiting_s)}, unless the nodes come back"
    fates = (
        (upkeep.repairing_copies, f"are being made again ({moving_text(upkeep)})"),
        (upkeep.waiting_copies, f"are on silent nodes, and {wait}"),
        (upkeep.stuck_copies, "can't be made, since the disks that may take them are full: add nodes"),
    )
    causes = "; ".join(f"{count:,} {fate}" for count, fate in fates if count) or "they can't be made again"
    yield Reason(Severity.WARNING, "missing-copies", f"copies of {_some(days)} are missing: {causes}")


def _unexplained(status: api.ClusterStatus) -> Iterator[Reason]:
    if kept := [one for one in status.upkeep.unexplained if one.owners or one.bytes]:
        message = (
            f"{sum(one.bytes for one in kept) / 1e6:,.1f} MB that no day names are kept "
            f"({_some(sorted({one.reason for one in kept}))}): "
            "have those files sent again or copy them off the nodes, then run `hypersum discard`"
        )
        yield Reason(Severity.WARNING, "unexplained", message)


def duration_text(seconds: float) -> str:
    if seconds < 120:
        return f"{math.ceil(seconds)} s"
    return f"{seconds / 60:.0f} minutes" if seconds < 7200 else f"{seconds / 3600:.0f} hours"


def moving_text(upkeep: Upkeep) -> str:
    return f"{upkeep.moving_bytes / 1e6:,.1f} MB left to move, for about {duration_text(upkeep.moving_s)}"


def _agreement(status: api.ClusterStatus) -> Iterator[Reason]:
    upkeep = status.upkeep
    if upkeep.wrong_clocks:
        clocks = [
            f"{node} ({duration_text(abs(error_s))} {'ahead' if error_s > 0 else 'behind'})"
            for node, error_s in sorted(upkeep.wrong_clocks.items())
        ]
        message = f"the clock differs from the others on {_some(clocks)}, so "
        if upkeep.clocks_agree:
            message += "the time of most nodes is used: set it"
        else:
            others = _some(sorted(status.reports.keys() - upkeep.wrong_clocks.keys()))
            message += f"nothing expires or falls due: compare it with {others}, and set whichever is wrong"
        yield Reason(Severity.WARNING, "wrong-clock", message)
    if upkeep.other_settings:
        message = (
            f"cluster.toml on {_some(upkeep.other_settings)} has other settings than the cluster uses: "
            "give all control nodes the same file, and restart them"
        )
        yield Reason(Severity.WARNING, "settings", message)
    if upkeep.moving_bytes and not upkeep.repairing_copies and not upkeep.stuck_copies:
        yield Reason(Severity.OK, "moving", moving_text(upkeep))


def _nodes(status: api.ClusterStatus) -> Iterator[Reason]:
    def named(nodes: Sequence[str]) -> str:
        names = {member.id: disk_text(member) for member in status.roster.members if member.role}
        return _some([names.get(node, node) for node in nodes])

    # Only a drain that has ended shows that a node's copies are elsewhere. Those of one that is "out" or
    # draining are counted by the audits, which say if any is lost.
    lost = [m for m in status.roster.members if m.id in status.roster.down and not m.drained]
    if lost or status.empty_disks:
        by_machine = (machines := len(Layout(status.roster.members).machines)) >= COPIES
        gone = {m.machine if by_machine else m.id for m in lost if m.state == "in"}
        level = Severity.CRITICAL if len(gone) >= status.copies else Severity.WARNING
        if status.empty_disks:
            message = (
                f"the folder of {named(status.empty_disks)} is empty or unmounted, so it waits and counts as "
                "down: mount its disk, which no other --dir may share. If that is lost, mount a new one and "
                "run `hypersum cluster new-disk FOLDER` on its machine. A copy of its folder waits too, as "
                "does a new node that may be this one, and their logs give the command"
            )
            yield Reason(level, "empty-disk", message)
        if hung := [m.id for m in lost if m.id in status.reports and status.reports[m.id].hung]:
            message = f"the disk of {named(hung)} hangs, so it counts as down: check it, and restart the node"
            yield Reason(level, "hung-disk", message)
        if mute := [m.id for m in lost if m.id in status.reports and status.reports[m.id].mute]:
            message = f"{_some(mute)} can call no other node, so it counts as down: check its network"
            yield Reason(level, "mute-node", message)
        if doubted := list(status.upkeep.doubted):
            message = (
                f"{_some(doubted)} says that the catalog has lost a commit, and has no proof, so it counts "
                "as down: run `cluster restore --trust-unsigned` if you trust it, or else `cluster revoke`"
            )
            yield Reason(Severity.CRITICAL, "unproven-loss", message)
        rest = [m for m in lost if m.id not in (*hung, *mute, *doubted, *status.empty_disks)]
        disks, silent = split_silent(rest, status.roster.members, status.roster.down)
        if disks:
            message = (
                f"{_some(disks)} is down, and its machine is up: replace that disk, or `cluster drain` it"
            )
            yield Reason(level, "lost-disk", message)
        if silent:
            message = f"no heartbeat from {_some(silent)}: start again, or `cluster drain` for good"
            left = {m.machine for m in Layout(status.roster.members).ring if m.id not in status.roster.down}
            needed = "three" if by_machine else "both"
            waits = f". Uploads wait until {needed} machines are up" * (0 < len(left) < min(machines, COPIES))
            yield Reason(level, "lost-node", message + waits)
    if detoured := [node for node, report in _live_reports(status).items() if report.detoured]:
        message = f"{_some(detoured)} can call the coordinator only through another node: check its network"
        yield Reason(Severity.WARNING, "mute-node", message)
    up = {m.address: m.id for m in status.roster.members if m.id not in status.roster.down}
    callers = ((node, report) for node, report in _live_reports(status).items() if not report.detoured)
    if links := [f"from {node} to {up[at]}" for node, r in callers for at in r.unreached if at in up]:
        message = f"calls fail {_some(links)}, which slows or refuses some uploads: check the network"
        yield Reason(Severity.WARNING, "bad-link", message)
    if slow := [f"{node} ({resource})" for node, resource in status.slow.items()]:
        message = f"work goes round what is far slower than its peers: check {_some(slow)}"
        yield Reason(Severity.WARNING, "slow-node", message)
    if stalled := [node for node, report in _live_reports(status).items() if report.stalled]:
        message = f"a process of {_some(stalled)} has stopped answering: restart the node if that lasts"
        yield Reason(Severity.WARNING, "stalled-process", message)
    if failing := [node for node, report in _live_reports(status).items() if report.failing]:
        message = f"the disk of {named(failing)} can't be written, so its copies move to others: replace it"
        yield Reason(Severity.WARNING, "failing-disk", message)
    if damaged := [node for node, report in _live_reports(status).items() if report.damaged]:
        yield Reason(
            Severity.WARNING, "damage", f"damaged blobs were found on {named(damaged)}: check the disks"
        )


def _control_nodes(status: api.ClusterStatus) -> Iterator[Reason]:
    # A control node that was drained and switched off has left the roster, and still counts in etcd.
    reports = _live_reports(status)
    if not (members := max((report.etcd_members for report in reports.values()), default=0)):
        return
    waiting = [node for node, report in reports.items() if report.etcd_waiting]
    serving = sum(report.etcd_members > 0 for report in reports.values()) - len(waiting)
    if serving < members:
        spare = serving - (members // 2 + 1)
        advice = ["it can spare one more" if spare > 0 else "stop no other control node"]
        if serving + len(waiting) < members:
            down = [m.id for m in status.roster.members if m.control and m.id not in reports]
            advice.append(f"start or replace {_some(down) or 'the others'}")
        if waiting:
            advice.append(f"etcd isn't serving on {_some(waiting)}, whose log says why")
        message = f"{serving} of {members} control nodes serve the catalog: {'; '.join(advice)}"
        yield Reason(Severity.WARNING, "catalog", message)


def _machines(status: api.ClusterStatus, survives: Survival) -> Iterator[Reason]:
    """Having few machines is the operator's choice. Warn only where those that there are would allow more."""
    is_moving = any(usage.missing_copies for usage in status.usage)  # That has its own warning.
    is_whole = not any(m.id in status.roster.down and not m.drained for m in status.roster.members)
    if survives.is_doubled and is_whole and not is_moving:
        message = (
            f"some copies share a machine, so {survives.data_text()}: "
            "they move apart once the disks have room to spare: add disks, or `delete --captures` of old days"
        )
        yield Reason(Severity.WARNING, "shared-machine", message)
    if survives.control_sharing and survives.machines >= COPIES:
        message = f"{survives.catalog_text()}: give each control node a machine of its own"
        yield Reason(Severity.WARNING, "shared-machine", message)


def _disks(status: api.ClusterStatus) -> Iterator[Reason]:
    reports = _live_reports(status)
    remedy = "add nodes, or `delete` old days"
    why = f"; no capture is deleted early: {why}" if (why := status.upkeep.kept_though_full) else ""
    if unfit := status.upkeep.unfit_files:
        name = min(unfit, key=lambda name: unfit[name] == api.MAKING_ROOM)
        is_passing = unfit[name] == api.MAKING_ROOM
        yield Reason(
            Severity.WARNING if is_passing and not why else Severity.CRITICAL,
            "unfit-file",
            f"no room for {_some([name], len(unfit))}: {unfit[name]}{why if is_passing else f'; {remedy}'}",
        )
    if full := [node for node, report in reports.items() if report.full]:
        layout, roomy = Layout(status.roster.members), reports.keys() - full
        can_upload = layout.is_safe([member for member in layout.ring if member.id in roomy])
        level = Severity.WARNING if can_upload and not status.upkeep.uploads_stopped else Severity.CRITICAL
        yield Reason(level, "full-disk", f"no room for uploads on {_some(full)}: {remedy}{why}")
    if filling := [
        node
        for node, report in volumes.wholes(reports).items()
        if not report.full and report.used_bytes > FILLING_SHARE * (report.used_bytes + report.free_bytes)
    ]:
        yield Reason(
            Severity.WARNING, "filling-disk", f"over {FILLING_SHARE:.0%} used on {_some(filling)}: {remedy}"
        )


def _certificates(status: api.ClusterStatus, now_s: float) -> Iterator[Reason]:
    left = {node: (r.certificate_expires_s - now_s) / DAY_S for node, r in _live_reports(status).items()}
    if expiring := [node for node, days in left.items() if days < CERTIFICATE_WARNING_DAYS]:
        days = min(left.values())
        level = Severity.CRITICAL if days < CERTIFICATE_CRITICAL_DAYS else Severity.WARNING
        remedy = "run `cluster enroll` for each machine again, and restart it with its new file"
        yield Reason(
            level, "certificate", f"as little as {days:.1f} days left on {_some(expiring)}: {remedy}"
        )


def _keys(status: api.ClusterStatus) -> Iterator[Reason]:
    hosts = {member.address.rpartition(":")[0] for member in status.roster.members}
    can_enroll = len(hosts) > 1 and any(report.etcd_members for report in status.reports.values())
    if can_enroll and (nodes := [m.id for m in status.roster.members if not m.enrolled_s]):
        message = f"the authority's key is on {_some(nodes)}: give each machine its own with `cluster enroll`"
        yield Reason(Severity.OK, "shared-key", message)


def _live_reports(status: api.ClusterStatus) -> dict[str, api.NodeReport]:
    return {node: report for node, report in status.reports.items() if node not in status.roster.down}


def _some(names: Sequence[str], count: int = 0) -> str:
    more = max(count, len(names)) - min(len(names), NAMES_SHOWN)
    return ", ".join(names[:NAMES_SHOWN]) + (f" and {more} more" if more > 0 else "")
