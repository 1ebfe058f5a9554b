"""Whether the cluster lacks room, or only some of its machines do. No I/O.

Equal disks fill unevenly, since a leaf lies only where it was counted. And once the first to fill have
stopped the uploads, the others never do. So those need not be full, but they must be of a kind.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from statistics import median_high

from msgspec import Struct

from hypersum.protocol import volumes
from hypersum.protocol.api import Member, NodeReport
from hypersum.protocol.placement import COPIES, Layout

LIKE_SIZE = 1.25  # A disk with up to so many times the room of another is its like.
TAKEN_SHARE = 0.5  # Leaves are smaller than their captures, so they can't leave like disks emptier than this.


class Fullness(Struct, frozen=True):
    stopped: bool = False  # The disks that aren't full can't take an upload between them.
    crowded: bool = False  # That is for the lack of room of the whole cluster.
    short: bool = False  # Either that, or several are full: a third, or so many that uploads have stopped.
    why_roomy: str = "uploads go on"  # Why it isn't crowded.


def are_crowded_together(holders: Iterable[Member], group: Collection[Member], full: Collection[str]) -> bool:
    """Whether copies share a machine while another machine of their group has only `full` nodes.

    No capture may lie so. A machine that is away comes back, but an audit can move nothing to a full one.
    """
    if len(used := {member.machine for member in holders}) >= COPIES:
        return False
    roomy = {member.machine for member in group if member.id not in full}
    return bool({member.machine for member in group} - roomy - used)


def can_upload(layout: Layout, roomy: Collection[str], away: Collection[str] = ()) -> bool:
    """Whether some group has enough of these nodes, since a piece's copies all lie in one.

    The others are full, unless they are `away`.
    """

    def has_enough(nodes: Collection[str]) -> bool:
        group = [member for n in nodes if (member := layout.members.get(n)) and member.state == "in"]
        holders = [member for member in group if member.id in roomy]
        full = [node for node in nodes if node not in roomy and node not in away]
        return layout.is_safe(holders) and not are_crowded_together(holders, group, full)

    return any(map(has_enough, (one.nodes for one in layout.groups.values()) if layout.groups else [roomy]))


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
    # The cluster never takes a disk's last byte, so one without any doesn't show how much it could hold.
    measured = {node for node in full if known[node].free_bytes}
    roomy = {member.id for member in layout.ring}.difference(full)
    if can_upload(layout, roomy) or not can_upload(layout.by_node, roomy):
        rooms, taken = volumes.rooms(known), sum(one.used_bytes for one in volumes.wholes(known).values())
        sizes = [rooms[node] * (node in measured) for node in full]
        return _why_roomy("disks", len(layout.ring), sizes, rooms.values(), taken)
    # Enough nodes have room, but on too few machines. So each machine is judged as one disk.
    rooms, spares, names = Counter[str](), volumes.spare_shares(known), layout.machine_of
    for node, report in known.items():
        rooms[names(node)] += report.used_bytes + int(spares[node])
    usual = median_high(rooms.values())  # A machine takes one copy, so a larger one can't use its room.
    rooms = {machine: min(room, usual) for machine, room in rooms.items()}
    sizes = [rooms[one] * (one in map(names, measured)) for one in rooms.keys() - map(names, roomy)]
    count, taken = len({one.machine for one in layout.ring}), sum(one.used_bytes for one in known.values())
    return _why_roomy("machines", count, sizes, rooms.values(), taken)


def _why_roomy(what: str, count: int, full: Collection[int], rooms: Collection[int], taken: int) -> str:
    """Judge `count` disks or machines, by the sizes of those that are `full` and of all that are known."""
    if 2 * len(full) > count:
        return ""
    largest = max(full, default=0)
    if 2 * sum(room <= LIKE_SIZE * largest for room in rooms) <= count:
        remedy = "check their size, quota and other files"
        return f"the full {what} have less room for data than most, so {remedy}"
    is_lone = len(full) == 1 and count > COPIES  # Only its zone can make it needed.
    if is_lone or taken < TAKEN_SHARE * sum(rooms):
        return f"the other {what} have room, so check that the zones are of like size"
    return ""
