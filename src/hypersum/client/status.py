"""Reads what the coordinator gives in pages: a cluster's status, and the days that an archive may copy."""

from msgspec.structs import replace

from hypersum.client.requester import Requester
from hypersum.protocol import api


def read_status(
    cluster: Requester, call: api.GetStatus, *, patience_s: float | None = None, busy_s: float = 0
) -> api.ClusterStatus:
    """Return the status with all the days that the call asks for, in however many pages."""
    status = cluster.call(call := replace(call, paged=True), patience_s=patience_s, busy_s=busy_s)
    while status.next:
        later = replace(call, first=status.next)
        status = status.followed_by(cluster.call(later, patience_s=patience_s, busy_s=busy_s))
    return status


def held_days(cluster: Requester, *, for_room: bool = False) -> list[api.HeldDay]:
    """Return every day of which the cluster has a record."""
    days = list[api.HeldDay]()
    while more := cluster.call(api.ListVersions(days[-1].day if days else None, for_room)):
        days += more
    return days
