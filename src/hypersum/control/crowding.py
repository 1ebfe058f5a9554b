"""Whether full disks are a reason to let data go early. No I/O.

They are not if something passing has filled them, or if what could go would make no room.
"""

from collections.abc import Mapping

from hypersum.control.redundancy import Redundancy
from hypersum.control.state import State


def fault(state: State, redundancy: Redundancy) -> str:
    """Return why the disks may hold more than they would with every machine in its place, if they may."""
    for node, member in state.members.items():
        is_silent = node in state.down or node not in state.reports
        if member.drained or (member.state == "draining" and is_silent):
            continue  # An operator has said that it is gone for good.
        if is_silent or state.reports[node].failing:
            return f"node {node} is silent or failing, and has not been drained"
        if member.state != "in":
            return f"node {node} is being drained"
    if redundancy.thin_groups:
        return "captures have extra copies, for lack of machines or zones"
    if not (redundancy.has_seen_all and redundancy.is_current):
        return "an audit is owed"
    if any(trouble.surplus for trouble in redundancy.troubles.values()):
        return "copies are being moved"
    return ""


def would_make_room(state: State, freed: Mapping[str, float]) -> bool:
    """Whether uploads could go on with so many bytes gone from each node.

    The cluster never takes a disk's last byte. One without any has had its quota lowered, or been filled by
    another program, and doesn't say by how much.
    """
    reports = ((member, state.reports.get(member.id)) for member in state.layout.ring)
    roomy = [m for m, r in reports if r and r.free_bytes and r.spare_bytes + freed.get(m.id, 0) > 0]
    return state.layout.is_safe(roomy)


def shares(state: State, size: int) -> dict[str, float]:
    """Divide bytes that lie all over the cluster by how much each node holds."""
    used = {node: report.used_bytes for node, report in state.reports.items() if node not in state.down}
    total = max(1, sum(used.values()))
    return {node: size * own / total for node, own in used.items()}
