"""Whether the cluster lacks room, or only some of its machines do. No I/O.

Equal disks fill unevenly, since a leaf lies only where it was counted. And once the first to fill have
stopped the uploads, the others never do. So those need not be full, but they must be of a kind.
"""

from collections.abc import Collection, Mapping

from msgspec import Struct

from hypersum.protocol import volumes
from hypersum.protocol.api import NodeReport
from hypersum.protocol.placement import Layout

LIKE_SIZE = 1.25  # A disk with up to so many times the room of another is its like.
TAKEN_SHARE = 0.5  # Leaves are smaller than their captures, so they can't leave like disks emptier than this.


class Fullness(Struct, frozen=True):
    stopped: bool = False  # The disks that aren't full can't take an upload between them.
    crowded: bool = False  # That is for the lack of room of the whole cluster.
    short: bool = False  # Either that, or several are full: a third, or so many that uploads have stopped.
    why_roomy: str = "uploads go on"  # Why it isn't crowded.


def can_upload(layout: Layout, roomy: Collection[str]) -> bool:
    """Whether some group has enough of these nodes, since a piece's copies all lie in one."""
    groups = (group.nodes for group in layout.groups.values()) if layout.groups else [roomy]
    return any(layout.is_safe([layout.members[n] for n in nodes if n in roomy]) for nodes in groups)


def fullness(layout: Layout, reports: Mapping[str, NodeReport]) -> Fullness:
    ring = layout.ring
    known = {member.id: report for member in ring if (report := reports.get(member.id))}
    if not (full := [node for node, report in known.items() if report.full]):
        return Fullness()
    stopped = not can_upload(layout, {m.id for m in ring if m.id not in known or not known[m.id].full})
    why = why_roomy(layout, known, full) if stopped else "uploads go on"
    several = len(full) >= min(2, len(ring)) and (stopped or 3 * len(full) >= len(ring))
    return Fullness(stopped, not why, several or not why, why)


def why_roomy(layout: Layout, known: Mapping[str, NodeReport], full: Collection[str]) -> str:
    """No one machine has anything deleted, by its quota, its zone or another program's files."""
    count = len(layout.ring)
    if 2 * len(full) > count:
        return ""
    reports, rooms = volumes.wholes(known), volumes.rooms(known)
    # The cluster never takes a disk's last byte, so one without any doesn't show how much it could hold.
    largest = max((rooms[node] for node in full if reports[node].free_bytes), default=0)
    if 2 * sum(room <= LIKE_SIZE * largest for room in rooms.values()) <= count:
        return "the full disks have less room for data than most, so check their size, quota and other files"
    is_lone = len(full) == 1 and count > layout.copies  # Only its zone can make it needed.
    if is_lone or sum(report.used_bytes for report in reports.values()) < TAKEN_SHARE * sum(rooms.values()):
        return "the other disks have room, so check that the zones are of like size"
    return ""
