"""Prometheus metrics: every node's own, and on the coordinator the cluster's. `alerts.yml` uses them."""

from collections.abc import Mapping
from functools import partial
from typing import get_args

from msgspec.structs import replace

from hypersum.control.calls.readers import one_step
from hypersum.errors import Busy, Unavailable
from hypersum.protocol import api
from hypersum.server.node import Node

# All that a node says while the catalog is lost, since it can't check a token then.
HALTED = b"# TYPE hypersum_halted gauge\nhypersum_halted 1.0\n"

_OF_WATCHERS = (
    ("watcher_heard_seconds", "heard_s", "When a watcher last reported."),
    ("watcher_unsent_bytes", "unsent_bytes", "What a watcher had yet to send then."),
    ("watcher_token_expiry_seconds", "token_expires_s", "When a watcher's token expires, if it does."),
)


async def render(node: Node) -> bytes:
    """Return the node's page. The coordinator's has lines for each tap, so it takes its turn as a reader."""
    status, packets = await _status(node), await node.acknowledged_packets()
    if status and node.election and (coordinator := node.election.coordinator):
        return await coordinator.readers.run(render, one_step(partial(_page, node, packets, status)))
    return _page(node, packets, None)


async def _status(node: Node) -> api.ClusterStatus | None:
    """Return the cluster's, if this node is its coordinator."""
    if not node.election:
        return None
    try:
        status = await node.election.answer(call := replace(api.TROUBLES, paged=True))
        while status.next:
            status = status.followed_by(await node.election.answer(replace(call, first=status.next)))
    except Busy:
        raise
    except Unavailable:
        return None
    return status


def _page(node: Node, acknowledged_packets: int, status: api.ClusterStatus | None) -> bytes:
    from prometheus_client import (
        CollectorRegistry,
        Counter,
        Gauge,
        ProcessCollector,
        disable_created_metrics,
        generate_latest,
    )

    from hypersum.client import health

    disable_created_metrics()  # type: ignore[no-untyped-call]
    registry = CollectorRegistry()
    ProcessCollector(registry=registry)

    def gauge(name: str, meaning: str, value: float) -> None:
        Gauge(f"hypersum_{name}", meaning, registry=registry).set(value)

    def labelled(name: str, meaning: str, label: str, values: Mapping[str, float]) -> None:
        family = Gauge(f"hypersum_{name}", meaning, [label], registry=registry)
        for key, value in values.items():
            family.labels(key).set(value)

    def counter(name: str, meaning: str, value: float) -> None:
        Counter(f"hypersum_{name}", meaning, registry=registry).inc(value)

    report = node.report()
    gauge("disk_used_bytes", "Size of this node's blobs.", report.used_bytes)
    gauge("disk_free_bytes", "Room left on this node.", report.free_bytes)
    gauge("disk_full", "1 if this node refuses uploads.", report.full)
    gauge("disk_failing", "1 if this node's disk can't be written.", report.failing)
    gauge("uploads", "Uploads under way on this node.", len(report.uploads))
    counter("acknowledged_packets", "Packets that this node has acknowledged.", acknowledged_packets)
    counter("damaged_blobs", "Blobs that this node has quarantined.", report.damaged)
    gauge("certificate_expiry_seconds", "When its certificate expires.", report.certificate_expires_s)
    gauge("etcd_waiting", "1 on a control node whose etcd member isn't serving.", report.etcd_waiting)
    gauge("coordinator", "1 on the coordinator.", bool(status))
    if status and node.election and node.election.coordinator:
        lost = [m for m in status.roster.members if m.id in status.roster.down and not m.drained]
        gauge("halted", "1 if the catalog has gone backwards.", bool(status.halted))
        gauge("nodes_down", "Nodes that don't answer, and weren't drained.", len(lost))
        gauge("late_days", "Days whose publication is overdue.", sum(day.late for day in status.days))
        gauge("missing_copies", "Copies yet to be restored.", sum(day.missing_copies for day in status.usage))
        gauge("lost_blobs", "Captures and tiles beyond repair.", sum(day.lost_count for day in status.usage))
        gauge("inexact_days", "Days whose counts don't add up.", sum(day.alarm for day in status.days))
        gauge("moving_bytes", "Bytes yet to be copied between nodes.", status.upkeep.moving_bytes)
        gauge("wrong_clocks", "Nodes whose clock differs from most.", len(status.upkeep.wrong_clocks))
        meaning = "The age of the oldest published day that the home archive lacks."
        labelled("unarchived_seconds", meaning, "home", {status.home: status.unarchived_s})
        heard = Gauge(
            "hypersum_tap_heard_seconds", "When a listed tap last sent.", ["tap"], registry=registry
        )
        lag = Gauge(
            "hypersum_tap_lag_seconds", "The age of a tap's newest packet.", ["tap"], registry=registry
        )
        slow = {resource: [*status.slow.values()].count(resource) for resource in get_args(api.Resource)}
        labelled("slow_nodes", "Nodes that are far slower than their peers.", "resource", slow)
        term, taps = node.election.coordinator.term, node.election.coordinator.taps()
        watchers = [(tap.name, one) for tap in taps for one in tap.watchers]
        for name, field, meaning in _OF_WATCHERS:
            family = Gauge(f"hypersum_{name}", meaning, ["tap", "host", "id", "release"], registry=registry)
            for tap_name, one in watchers:
                if (value := getattr(one, field)) is not None:
                    family.labels(tap_name, one.host, one.id, one.release).set(value)
        # The worst of each kind comes last.
        reasons = reversed(health.judge(status, taps, term.now_s()))
        levels = dict.fromkeys(health.KINDS, 0) | {reason.kind: reason.level for reason in reasons}
        labelled("health", "As `health` finds it: 1 is a warning, and 2 is critical.", "kind", levels)
        unsigned = {close.day: len(close.unsigned_taps) for close in status.closes}
        labelled(
            "unsigned_taps", "Listed taps that a new publication lacks a sign-off from.", "day", unsigned
        )
        seconds = {close.day: close.seconds for close in status.closes}
        labelled("close_seconds", "From when a day fell due until its first publication.", "day", seconds)
        for tap in taps:
            if (lag_s := tap.lag_s(term.now_s())) is not None:
                lag.labels(tap.name).set(lag_s)
            if tap.listed:
                heard.labels(tap.name).set(tap.last_heard_s)
    return generate_latest(registry)
