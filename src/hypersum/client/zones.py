"""Whether a whole zone may be stopped now, so that a fleet is restarted a rack at a time."""

import time

from hypersum.client.cluster import Cluster
from hypersum.client.health import POLL_S, wait_for_nodes
from hypersum.client.status import read_status
from hypersum.errors import HypersumError, NotFound, Unavailable
from hypersum.protocol import api
from hypersum.protocol.placement import Layout


def wait_until_may_stop(cluster: Cluster, zone: str, timeout_s: float) -> None:
    """Return once the cluster would go on serving, with all its data, without this zone."""
    give_up_s = time.monotonic() + timeout_s
    while True:
        others = _others(cluster.call(api.NODES_ONLY), zone)
        wait_for_nodes(cluster, [member.id for member in others], max(0, round(give_up_s - time.monotonic())))
        if not (why := obstacle(read_status(cluster, api.TROUBLES), zone)):
            return
        if time.monotonic() > give_up_s:
            raise Unavailable(f"zone {zone} may not stop yet: {why}; see `hypersum health`")
        time.sleep(POLL_S)


def obstacle(status: api.ClusterStatus, zone: str) -> str:
    """Return what the zone must wait for, if anything."""
    others, reports = _others(status, zone), status.reports
    if absent := [m.id for m in others if m.id in status.roster.down or m.id not in reports]:
        return f"node {absent[0]} is down"
    able = [member for member in others if not (reports[member.id].full or reports[member.id].failing)]
    if not _can_upload(status, able):
        return "too many disks of the other zones are full or failing"
    if any(usage.missing_copies or usage.lost for usage in status.usage) or status.upkeep.moving_bytes:
        return "copies are missing, or still moving"
    return status.halted or status.upkeep.unchecked


def _can_upload(status: api.ClusterStatus, members: list[api.Member]) -> bool:
    layout, ids = Layout(status.roster.members), {member.id for member in members}
    return layout.zoned and layout.is_solid([member for member in layout.ring if member.id in ids])


def _others(status: api.ClusterStatus, zone: str) -> list[api.Member]:
    """Return the other zones' nodes in service, or raise if no waiting can make those enough."""
    members = status.roster.members
    if zone not in (zones := {member.zone for member in members}):
        raise NotFound(f"there is no zone {zone!r}: the zones are {', '.join(sorted(zones))}")
    others = [member for member in members if member.zone != zone and member.state == "in"]
    voters = max((report.etcd_members for report in status.reports.values()), default=0)
    # A control node without etcd's member, as `cluster up` can make, has no vote.
    voteless = {node for node, report in status.reports.items() if voters and not report.etcd_members}
    if sum(member.control and member.id not in voteless for member in others) <= voters // 2:
        raise HypersumError(f"without zone {zone}, too few control nodes are left: stop its nodes one by one")
    if not _can_upload(status, others):
        raise HypersumError(f"without zone {zone}, too few machines or zones are left to take an upload")
    return others
