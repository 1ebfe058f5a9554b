"""Whether full disks are a reason to let data go early. No I/O.

They are not if something passing has filled them, or if what could go would make no room.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Mapping, Sequence

from hypersum.control.audit import Trouble
from hypersum.control.fullness import can_upload
from hypersum.control.redundancy import Redundancy
from hypersum.control.state import State
from hypersum.control.term import Term
from hypersum.protocol.placement import Layout
from hypersum.protocol.stripes import DATA_SHARDS, SHARDS

# Bytes that no record names, by the open upload that has stored them, or "", and by node.
Litter = Counter[tuple[str, str]]


def fault(term: Term, redundancy: Redundancy) -> str:
    """Return why the disks may hold more than they would with every machine in its place, if they may."""
    state = term.state
    for node, member in state.members.items():
        is_silent = node in state.down or node not in state.reports
        if member.drained or (member.state == "draining" and is_silent):
            continue  # An operator has said that it is gone for good.
        if is_silent or state.reports[node].failing:
            return f"node {node} is silent or failing, and has not been drained"
        if member.state != "in":
            return f"node {node} is being drained"
    if shrunk := term.capacities.shrunk():
        return (
            f"node {shrunk[0]} has lost much of its room, to `disk_bytes` or other files, and isn't drained"
        )
    if redundancy.thin_groups and not _could_code(state.layout):
        return "captures have extra copies, for lack of machines or zones"
    if not (redundancy.has_seen_all and redundancy.is_current):
        return "an audit is owed"
    if any(_will_shrink(state, trouble) for trouble in redundancy.troubles.values()):
        return "copies are being moved"
    return ""


def _could_code(layout: Layout) -> bool:
    """Whether it has the machines and zones for a stripe. Then only full disks leave one short of places."""
    most, zones = layout.zone_limit(SHARDS, striped=True), Counter(member.zone for member in layout.ring)
    return sum(min(most, count) for count in zones.values()) >= SHARDS


def _will_shrink(state: State, trouble: Trouble) -> bool:
    """Whether a group's surplus copies will go. Uploads may have taken the room that its move counted on."""
    fits = all(size < state.reports[node].spare_bytes for node, size in trouble.inflow.items())
    return bool(trouble.surplus and trouble.orders) and fits


def would_make_room(state: State, freed: Mapping[str, float]) -> bool:
    """Whether uploads could go on with so many bytes gone from each node.

    The cluster never takes a disk's last byte. One without any has had its quota lowered, or been filled by
    another program, and doesn't say by how much.
    """
    reports = ((member, state.reports.get(member.id)) for member in state.layout.ring)
    roomy = {m.id for m, r in reports if r and r.free_bytes and r.spare_bytes + freed.get(m.id, 0) > 0}
    return can_upload(state.layout, roomy)


def shares(state: State, size: int) -> dict[str, float]:
    """Divide bytes that lie all over the cluster by how much each node holds."""
    used = {node: report.used_bytes for node, report in state.reports.items() if node not in state.down}
    total = max(1, sum(used.values()))
    return {node: size * own / total for node, own in used.items()}


def least_stored(state: State, size: int) -> float:
    """Return what a file takes on all disks together, without its leaves."""
    is_coded = len(state.layout.ring) >= SHARDS and state.settings.data_stripes > 1
    return size * (SHARDS / DATA_SHARDS if is_coded else state.layout.copies)


def spare_bytes(state: State) -> list[int]:
    return [
        state.reports[member.id].spare_bytes for member in state.layout.ring if member.id in state.reports
    ]


def garbage(state: State, litter: Litter, waiting: Mapping[str, int], capture_bytes: int) -> Counter[str]:
    """Return by node the litter that will go by itself.

    That of an upload which is `waiting` for room would only be sent again, so it needs its room like any
    capture. But not if its file is too large to fit even with all else gone.
    """
    most = sum(spare_bytes(state)) + litter.total() + capture_bytes
    found = Counter[str]()
    for (upload, node), size in litter.items():
        if upload not in waiting or least_stored(state, waiting[upload]) > most:
            found[node] += size
    return found


def days_to_go(state: State, redundancy: Redundancy, days: Sequence[str]) -> int:
    """Return how many of these must lose their captures. If all would make no room, it is only the first."""
    sizes = redundancy.freed_bytes(days)
    count = 1 + bisect_left(sizes, True, key=lambda size: would_make_room(state, shares(state, size)))
    return count if count <= len(days) else 1
