"""Whether full disks are a reason to let data go early. No I/O.

They are not if something passing has filled them, or if what could go would make no room.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from itertools import chain
from statistics import median_low

from msgspec.structs import replace

from hypersum.control.audit.compare import Trouble
from hypersum.control.audit.findings import Redundancy
from hypersum.control.state.fullness import can_upload, fullness, why_roomy
from hypersum.control.state.machine import State
from hypersum.control.state.term import Term
from hypersum.node.storage import RESERVE_LEFT
from hypersum.plan.day import Day
from hypersum.protocol import volumes
from hypersum.protocol.api import NodeReport
from hypersum.protocol.cutting import MAX_FILE_BYTES, cut, is_counted_whole, is_small
from hypersum.protocol.messages import WantRoom
from hypersum.protocol.stripes import DATA_SHARDS, SHARDS
from hypersum.store.room import Purpose

UNEVEN_SHARDS = (
    1.25  # Where there is a choice of nodes, shards go to the idle ones and not to the empty ones.
)
UNEVEN_LEAVES = 2  # A leaf lies where its piece was counted.
SAME_SIZE = 1.05  # A control node, for one, has a little less room than its like.
# A zone's last node gains all that the lost one held of a day's matrices, which may be twice the average.
REPAIR_GROWTH = 2
TABLE_GROWTH = 3  # A table takes 1.6 to 4 times the room of its links (journal/format-7.md).


def displaced(term: Term) -> str:
    """Return which machine isn't in its place, if one isn't."""
    state = term.state
    for node, member in state.members.items():
        is_silent = node in state.down or node not in state.reports
        if member.drained or (member.state == "draining" and is_silent):
            continue  # An operator has said that it is gone for good.
        if is_silent or state.reports[node].failing:
            return f"node {node} is silent or failing, and has not been drained"
        if member.state != "in":
            return f"node {node} is being drained"
    return term.capacities.why_short()


def absent(state: State) -> set[str]:
    """Return the nodes whose room an upload can't use now."""
    failing = (node for node, report in state.reports.items() if report.failing)
    return {*state.down, *failing} & {member.id for member in state.layout.ring}


def fault(term: Term, redundancy: Redundancy) -> str:
    """Return why the disks may hold more than they would with every machine in its place, if they may."""
    state = term.state
    if machine := displaced(term):
        return machine
    if redundancy.thin_groups and not is_cut_down(state):
        return "captures have extra copies, for lack of machines, zones or slots"
    # A group that has lost something is audited again and again, though nothing has changed.
    changed = redundancy.groups_to_audit - {
        name for name, trouble in redundancy.troubles.items() if trouble.lost
    }
    if not redundancy.has_seen_all or term.disturbed or changed or redundancy.nodes_to_audit:
        return "an audit is owed"
    if any(_will_shrink(state, trouble) for trouble in redundancy.troubles.values()):
        return "copies are being moved"
    return ""


def is_cut_down(state: State) -> bool:
    """Whether an operator has taken nodes that stripes need for good. Only then is a thin one normal.

    Too few machines are no such reason, since the copies that make up for those are given back first.
    """
    layout = state.layout.by_node
    gone = (replace(one, machine=one.id) for one in state.taken_away)
    return not layout.can_code(layout.ring) and layout.can_code((*layout.ring, *gone))


def _will_shrink(state: State, trouble: Trouble) -> bool:
    """Whether a group's surplus copies will go. Uploads may have taken the room that its move counted on."""
    fits = all(size < state.reports[node].spare_bytes for node, size in trouble.inflow.items())
    return bool(trouble.surplus and trouble.orders) and fits


def are_stalled(state: State, troubles: Collection[Trouble], freed: Mapping[str, float]) -> bool:
    """Whether all surplus copies are needed until others are made, for which no node will have room."""
    needs = [need for trouble in troubles for need in trouble.needs.items()]
    if not needs or any(trouble.shedding for trouble in troubles):
        return False
    then = volumes.after(state.reports, freed)
    return all(node in then and then[node].spare_bytes <= size for node, size in needs)


def would_make_room(
    state: State, freed: Mapping[str, float], file: WantRoom | None = None, away: Collection[str] = ()
) -> bool:
    """Whether a `file` would fit, or else uploads could go on, with so many bytes gone from each node.

    The cluster never takes a disk's last byte. One without any has had its quota lowered, or been filled by
    another program, and doesn't say by how much.
    """
    then = volumes.after(state.reports, freed)
    roomy = {
        n: then[n]
        for n, r in ring_reports(state).items()
        if r.free_bytes and then[n].spare_bytes > 0 and n not in away
    }
    return can_upload(state.layout, roomy, away) and (not file or _fits(state, roomy, file, away))


def _fits(state: State, roomy: dict[str, NodeReport], file: WantRoom, away: Collection[str]) -> bool:
    """Copies and shards are kept apart, so a large disk or machine can't stand in for small ones."""
    layout, reports = state.layout, state.reports
    if file.size > MAX_FILE_BYTES:
        return False
    if (holder := file.held_by) and holder in ring_reports(state):  # No deletion gives any other node room.
        if holder not in roomy:
            return False
        roomy = _while_held(state, roomy, file)
        if roomy[holder].spare_bytes <= 0:
            return False
    piece = max(map(max, cut(file.size)))
    spares = volumes.spare_shares(
        {node: r for node, r in roomy.items() if r.spare_bytes > max(0, piece - _leeway(reports[node]))}
    )

    needs = {form: _shard_bytes(state, file, *form) for form in _forms(state, file.size)}
    present = len({layout.machine_of(member.id) for member in layout.ring if member.id not in away})

    def fits_as(pieces: int, shards: int, some: Mapping[str, float]) -> bool:
        zones, machines = defaultdict[str, float](float), defaultdict[str, float](float)
        for node, size in some.items():
            zones[layout.members[node].zone] += (share := min(1, size / max(1, needs[pieces, shards])))
            machines[layout.machine_of(node)] += share
        on_machine = 1 if pieces > 1 else max(1, shards + 1 - present)
        limits = (zones, layout.zone_limit(shards, striped=pieces > 1)), (machines, on_machine)
        return all(sum(min(most, n) for n in places.values()) >= shards for places, most in limits)

    # A stripe lies in one group, so room that is scattered over a few nodes of many is of no use.
    usual = median_low(spares.get(member.id, 0) for member in layout.ring)
    groups = ({n: spares[n] for n in group.nodes if n in spares} for group in layout.groups.values())
    return any(
        fits_as(*form, some)
        for some in chain([{node: min(size, usual) for node, size in spares.items()}], groups)
        for form in needs
    )


def _forms(state: State, size: int) -> list[tuple[int, int]]:
    """Return the ways to store a file, as so many pieces in so many shards. The last takes least room."""
    may_code = state.layout.ring_machines >= SHARDS and state.settings.data_stripes > 1 and not is_small(size)
    return [(1, state.layout.copies), *[(DATA_SHARDS, SHARDS)] * may_code]


def _shard_bytes(state: State, file: WantRoom, pieces: int, shards: int) -> float:
    """Return the room that a node needs to take one shard of each of a file's stripes, with its leaves."""
    uneven = UNEVEN_SHARDS if len(state.layout.ring) > shards else 1
    fetched = 0.0
    if pieces > 1 and is_counted_whole(file.size):  # One of them fetches the others' pieces, one at a time.
        leeway = max((_leeway(report, "count") for report in ring_reports(state).values()), default=0)
        fetched = max(0, file.size / pieces - leeway)
    return fetched + uneven * file.size / pieces + UNEVEN_LEAVES * file.leaf_bytes / shards


def _while_held(state: State, reports: dict[str, NodeReport], file: WantRoom) -> dict[str, NodeReport]:
    """A held file may lie in the reserve of its node. To that node's neighbours it is like any other file."""
    if file.held_by not in reports:
        return reports
    own = state.reports[file.held_by]
    in_reserve = min(file.size, _leeway(own))
    reports = volumes.after(reports, {file.held_by: in_reserve - file.size})
    is_shared = file.held_by in volumes.sharing(state.reports)
    return volumes.with_other_file(reports, own, in_reserve) if is_shared else reports


def _leeway(report: NodeReport, purpose: Purpose = "upload") -> float:
    """How much of the reserve may be taken: by default, by a shard that is begun or a file that is held."""
    return (report.free_bytes - report.spare_bytes) * (1 - RESERVE_LEFT[purpose])


def odd_machine(state: State, file: WantRoom) -> str:
    """Return why a file that doesn't fit is no sign that the whole cluster lacks room, if it isn't."""
    spares = volumes.spare_shares(_while_held(state, reports := ring_reports(state), file))
    piece, (pieces, shards) = max(map(max, cut(file.size))), _forms(state, file.size)[-1]
    share = _shard_bytes(state, file, pieces, shards) * shards / len(state.layout.ring)
    tight = [
        node
        for node, r in reports.items()
        if spares[node] < share
        or r.spare_bytes < max(share + bool(file.held_by) * (file.size - _leeway(r)), piece)
    ]
    # A file system that is short for its control nodes is short, though its workers may take a little more.
    short = {reports[n].volume for n in tight if reports[n].free_bytes == reports[n].volume_free_bytes} - {""}
    return why_roomy(state.layout, reports, {*tight, *(n for n, r in reports.items() if r.volume in short)})


def small_holder(state: State, garbage: Mapping[str, float], sizes: Sequence[int], file: WantRoom) -> str:
    """Return why a file should go elsewhere, if its node's small disk would cost more days than others."""
    rooms = volumes.rooms(ring_reports(state))
    if file.held_by not in rooms:
        return ""
    usual = sorted(rooms, key=rooms.__getitem__)[len(rooms) // 2]
    own, least = (days_to_go(state, garbage, sizes, one) for one in (file, replace(file, held_by=usual)))
    if own > least and SAME_SIZE * rooms[file.held_by] < rooms[usual]:
        return f"node {file.held_by} has less room for data than most: use `hypersum send`, or another node"
    return ""


def is_short(state: State, garbage: Mapping[str, float]) -> bool:
    """Whether room would be short even without the garbage."""
    then = volumes.after(state.reports, garbage)
    reports = {node: replace(r, full=then[node].spare_bytes < 0) for node, r in state.reports.items()}
    return state.short_of_room and fullness(state.layout, reports).short


def freed(state: State, garbage: Mapping[str, float], size: int) -> dict[str, float]:
    """Add to each node's garbage its share of bytes that lie all over the cluster, by how much it holds."""
    reports = ((node, report) for node, report in state.reports.items() if node not in state.down)
    used = {node: max(0, report.used_bytes - garbage.get(node, 0)) for node, report in reports}
    total = max(1, sum(used.values()))
    return {node: garbage.get(node, 0) + size * own / total for node, own in used.items()}


def repair_share(state: State, sizes: Collection[tuple[int, int]]) -> float:
    """Return the share of what a node holds that it must keep free, so that captures can go after a loss.

    `sizes` has the bytes of captures and of matrices, for each day with published captures. Those wait for
    their matrices' repair. No more is kept free than they take, so their going always makes up for it.
    """
    needed = REPAIR_GROWTH * max((matrices for _, matrices in sizes), default=0)
    return _share_of_held(state, min(needed, sum(captures for captures, _ in sizes)))


def owed_share(state: State, days: Collection[Day], redundancy: Redundancy) -> float:
    """Return the share that it must keep free for the table that the oldest of these days still lacks.

    They are those with published captures. If one has its table, its captures can make that room.
    """
    if not days or not all(day.owes_table for day in days):
        return 0
    day = min(days, key=lambda day: day.day)
    done, (captures, matrices) = day.next_table.cutoff / day.included, redundancy.stored_bytes(day.day)
    needed = matrices * TABLE_GROWTH * (1 - done) / (1 + (TABLE_GROWTH - 1) * done)
    return _share_of_held(state, min(needed, captures))


def _share_of_held(state: State, size: float) -> float:
    return size / max(1, sum(one.used_bytes for node, one in state.reports.items() if node not in state.down))


def least_stored(state: State, size: int) -> float:
    """Return what a file takes on all disks together, without its leaves."""
    pieces, shards = _forms(state, size)[-1]
    return size * shards / pieces


def ring_reports(state: State) -> dict[str, NodeReport]:
    return {member.id: state.reports[member.id] for member in state.layout.ring if member.id in state.reports}


def days_to_go(
    state: State, garbage: Mapping[str, float], sizes: Sequence[int], file: WantRoom | None
) -> int:
    """Return how many days must lose their captures, given the bytes that are freed up to each.

    If all would make no room, it is the first on full disks, and none for the sake of a file.
    """
    count = bisect_left(
        [0, *sizes], True, key=lambda n: would_make_room(state, freed(state, garbage, n), file)
    )
    return count if count <= len(sizes) else int(not file)
