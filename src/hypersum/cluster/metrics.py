"""Prometheus metrics: every node's own, and on the coordinator the cluster's."""

from hypersum.cluster import api
from hypersum.cluster.node import Node


async def render(node: Node) -> bytes:
    from prometheus_client import CollectorRegistry, Gauge, generate_latest

    registry = CollectorRegistry()

    def gauge(name: str, meaning: str, value: float) -> None:
        Gauge(f"hypersum_{name}", meaning, registry=registry).set(value)

    report, election = node.report(), node.election
    gauge("disk_used_bytes", "Size of this node's blobs.", report.used_bytes)
    gauge("disk_free_bytes", "Room left on this node.", report.free_bytes)
    gauge("disk_full", "1 if this node refuses uploads.", report.full)
    gauge("uploads", "Uploads under way on this node.", len(report.uploads))
    gauge("acknowledged_packets", "Packets acknowledged since it started.", node.ingest.acknowledged_packets)
    gauge("damaged_blobs", "Blobs quarantined since it started.", report.damaged)
    gauge("certificate_expiry_seconds", "When its certificate expires.", report.certificate_expires_s)
    gauge("coordinator", "1 on the coordinator.", bool(election and election.coordinator))
    if election and election.coordinator:
        status = await election.answer(api.GetStatus())
        gauge("halted", "1 if the catalog has gone backwards.", bool(status.halted))
        gauge("nodes_down", "Nodes that don't answer.", len(status.roster.down))
        gauge("late_days", "Days whose publication is overdue.", sum(day.late for day in status.days))
        gauge("missing_copies", "Copies yet to be restored.", sum(day.missing_copies for day in status.usage))
        gauge("lost_blobs", "Captures and tiles beyond repair.", sum(len(day.lost) for day in status.usage))
    return generate_latest(registry)
