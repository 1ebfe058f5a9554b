"""Which node should have each slot. Pure functions, from the layout and the disks to changed groups.

Data is lost when three machines of one group are, so the fewer different groups there are, the better.
But a disk can be evened out only by whole slots. So groups are made in sets of ten on the same nine
nodes, and a slot that moves prefers a node that already shares a group with its new neighbours.

A group is on as many machines as its zones allow, and no move for room or evenness costs it one.
"""

from bisect import bisect_left, insort
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from heapq import merge, nlargest, nsmallest
from itertools import islice
from math import inf

from msgspec import Struct
from msgspec.structs import replace

from hypersum.control.state.spreading import MARGIN
from hypersum.protocol.api import Group
from hypersum.protocol.placement import COPIES, GROUP_SLOTS, Layout
from hypersum.protocol.stripes import SHARDS

SLOTS_PER_NODE = 10
MIN_GROUPS = 32  # A small cluster can grow about fivefold before its old slots are too large to even out.
# A disk that is further than UNEVEN from its share is brought within TOLERANCE of it.
UNEVEN, TOLERANCE = 0.07, 0.04
PRESSING = 0.5  # A disk with less than this share of the average one's room has slots moved off it.
NEW_SHARE = (
    0.5  # One with less than this share of the average one's data, and of its slots, is as good as new.
)
KINSHIP_WEIGHT = 30  # How much more a move is worth if it reunites like groups.
CHOICES = 12
REPAIRERS = SLOTS_PER_NODE  # A lost node's slots go to about this many, however empty one of them is.

Sizes = Mapping[str, Mapping[str, int]]  # By group and node, the bytes that belong there.
Plan = Iterator[Mapping[str, Group]]  # The groups changed so far, after each short step of planning.


class Space(Struct, frozen=True, gc=False):
    """A disk that may take slots."""

    used: int
    capacity: int  # What its blobs may grow to.
    room: int  # What it can take once its surplus copies are gone, and still accept uploads.
    ready: int = 0  # What it can take as it is, after the copies that it has been told to make.
    is_slow: bool = False  # Its node is, and so would hold up a repair.

    @property
    def is_short(self) -> bool:
        return self.ready <= 0


class _Table:
    """The groups as they are being changed, with each zone's nodes in order of emptiness."""

    def __init__(self, layout: Layout, disks: Mapping[str, Space], sizes: Sizes) -> None:
        self.layout, self.disks, self.changed = layout, disks, dict[str, Group]()
        self.sizes = {group: dict(by_node) for group, by_node in sizes.items()}
        self.used = {node: disk.used for node, disk in disks.items()}
        self.set_aside = Counter[str]()  # For standing in.
        self.gained = Counter[str]()  # Unlike `used`, it counts on no slot's data having left.
        self.share = inf  # The bytes of slots that one node should take, since it repairs one blob at a time.
        self.mean = sum(self.used.values()) / max(1, sum(disk.capacity for disk in disks.values()))
        self.groups_of = {node: dict.fromkeys(layout.groups_of(node)) for node in disks}
        self._orders: dict[str, list[tuple[float, int, str]]] = defaultdict(list)
        self._machines: dict[str, set[str]] = defaultdict(set)  # By zone.
        self.machine = layout.machine_of
        for node in disks:
            self._orders[self.zone(node)].append(self._key(node))
            self._machines[self.zone(node)].add(self.machine(node))
        for order in self._orders.values():
            order.sort()
        # With too few machines for stripes, older ones may still lie by node, and need their six slots.
        self.coding = layout if layout.can_code(layout.ring) else layout.by_node
        self._may_code = self.coding.can_code(self.coding.ring)
        zone_count = len({member.zone for member in layout.ring})
        # With three zones, a stripe needs two slots in each and a spare. With two, copies need both.
        self.zone_cap = {1: GROUP_SLOTS, 2: GROUP_SLOTS - COPIES}.get(zone_count, GROUP_SLOTS // 3)

    def zone(self, node: str) -> str:
        return self.layout.members[node].zone

    def fill(self, node: str) -> float:
        return self.used[node] / max(1, self.disks[node].capacity)

    def _key(self, node: str) -> tuple[float, int, str]:
        return self.fill(node), len(self.groups_of[node]), node

    def group(self, name: str) -> Group:
        return self.changed.get(name) or self.layout.groups[name]

    def size(self, group: str, node: str) -> int:
        return self.sizes.get(group, {}).get(node, 0)

    def has_room(self, node: str, size: int, *, now: bool = False) -> bool:
        disk, size = self.disks[node], size + self.set_aside[node]
        return (
            self.gained[node] + size < disk.ready if now else self.used[node] - disk.used + size <= disk.room
        )

    def is_thin(self, nodes: Iterable[str]) -> bool:
        """Whether these are too few for a stripe, though the cluster has enough."""
        return self._may_code and not self.coding.can_code(self.coding.members[node] for node in nodes)

    def has_time(self, node: str, size: int) -> bool:
        taken = self.used[node] - self.disks[node].used
        return not self.disks[node].is_slow and (taken <= 0 or taken + size / 2 <= self.share)

    def zones(self, nodes: Collection[str]) -> Counter[str]:
        return Counter(self.zone(node) for node in nodes if node in self.layout.members)

    def machines(self, nodes: Iterable[str]) -> set[str]:
        return {self.machine(node) for node in nodes if node in self.layout.members}

    def costs_machine(self, nodes: Iterable[str], leaving: str, joining: str) -> bool:
        """Whether a group of these nodes would be on fewer machines, with one's slot on another node."""
        staying = self.machines(node for node in nodes if node != leaving)
        return self.machine(joining) in staying and self.machine(leaving) not in staying

    def emptiest(self, zones: Collection[str] | None = None) -> Iterator[str]:
        orders = (order for zone, order in self._orders.items() if zones is None or zone in zones)
        return (node for _, _, node in merge(*orders))

    def fullest(self, zones: Collection[str] | None = None) -> Iterator[str]:
        orders = (reversed(order) for zone, order in self._orders.items() if zones is None or zone in zones)
        return (node for _, _, node in merge(*orders, reverse=True))

    def kinship(self, node: str, name: str) -> float:
        """Return the most that any other group of a node has in common with this one, from 0 to 1."""
        nodes = set(self.group(name).nodes) - {node, ""}
        others = (self.group(other).nodes for other in self.groups_of[node] if other != name)
        return max((len(nodes.intersection(other)) for other in others), default=0) / (GROUP_SLOTS - 1)

    def neighbours(self, nodes: Iterable[str]) -> set[str]:
        """Return the nodes that share a group with any of these, and may take slots."""
        names = {name for node in nodes for name in self.groups_of.get(node, ())}
        return {node for name in names for node in self.group(name).nodes if node in self.disks}

    def successor(self, name: str, leaving: str, staying: Sequence[str], size: int) -> str:
        """Prefer the node that has just taken a like slot, while it is below its share."""
        if self.zone(leaving) not in self._orders:  # With a zone gone, the search grows at each move.
            return ""
        machines = self.machines(staying)
        kin = [
            node
            for node in self.neighbours(staying).difference(self.group(name).nodes)
            if self.zone(node) == self.zone(leaving)
            and self.machine(node) not in machines
            and self.has_room(node, size)
            and self.has_time(node, size)
            if self.used[node] + size / 2 < self.mean * self.disks[node].capacity
        ]
        best = max(sorted(kin), key=lambda node: self.kinship(node, name), default="")
        return best if best and self.kinship(best, name) > 0.5 else ""

    def pick(self, staying: Sequence[str], size: int = 0, *, crowding: bool = True, now: bool = False) -> str:
        """Return the emptiest node with room that may join these, on another machine if there is one.

        A full zone is the last resort.
        """
        zones = self.zones(staying)
        for most in (0 if len(zones) < COPIES else -1), self.zone_cap - 1, GROUP_SLOTS if crowding else -1:
            allowed = [zone for zone in self._orders if zones[zone] <= most]
            others = (node for node in self.emptiest(allowed) if node not in staying)
            for nodes in self._elsewhere(staying, allowed), others:
                if node := self._first_with_room(nodes, size, now=now):
                    return node
        return ""

    def apart(self, name: str, node: str, staying: Sequence[str], *, now: bool = False) -> str:
        """Return a node on a new machine for a slot that shares its own, in the same zone if possible."""
        machines, zones = self.machines(staying), self.zones(staying)
        if self.machine(node) not in machines:
            return ""
        # The new machine may also have to stand in for the group's other slots that share one.
        size = max(self.size(name, node), sum(self.sizes.get(name, {}).values()) // (len(machines) + 1))
        is_last = not zones[self.zone(node)] and len(zones) < COPIES
        roomy = [zone for zone in self._orders if zones[zone] < self.zone_cap and not is_last]
        for allowed in [self.zone(node)], roomy:
            others = self._elsewhere(staying, allowed)
            others = (n for n in others if self.has_room(n, size + int(MARGIN * self.disks[n].capacity)))
            if better := self._first_with_room(others, size, now=now):
                return better
        return ""

    def _elsewhere(self, nodes: Sequence[str], zones: Iterable[str]) -> Iterator[str]:
        """Yield the nodes of these zones that share no machine with `nodes`, emptiest first."""
        machines = self.machines(nodes)
        zones = [zone for zone in zones if not self._machines[zone] <= machines]
        return (node for node in self.emptiest(zones) if self.machine(node) not in machines)

    def _first_with_room(self, nodes: Iterable[str], size: int, *, now: bool) -> str:
        """One that is slow, or has its share of the repairs, is passed over while another has room.

        A small zone has too few nodes for such shares, and the rest goes to those that have taken least.
        """
        busy = []
        for node in nodes:
            if self.has_room(node, size, now=now):
                if self.has_time(node, size):
                    return node
                busy.append(node)
        return min(busy, key=lambda node: (self.disks[node].is_slow, self.gained[node]), default="")

    def _account(self, node: str, group: str, size: int, *, joins: bool) -> None:
        if node in self.disks:
            order = self._orders[self.zone(node)]
            del order[bisect_left(order, self._key(node))]
            self.used[node] += size if joins else -size
            if joins:
                self.groups_of[node][group] = None
                self.gained[node] += size
            else:
                del self.groups_of[node][group]
            insort(order, self._key(node))

    def assign(self, name: str, changes: Mapping[int, str]) -> None:
        """Put slots on other nodes, or on none. A slot past the last is added."""
        group = self.group(name)
        before, nodes = dict(enumerate(group.nodes)), dict(enumerate(group.nodes)) | dict(changes)
        sizes = {index: self.sizes.get(name, {}).pop(before.get(index, ""), 0) for index in changes}
        for index in changes:
            self._account(before.get(index, ""), name, sizes[index], joins=False)
        for index, node in changes.items():
            self._account(node, name, sizes[index], joins=True)
            self.sizes.setdefault(name, {})[node] = sizes[index]
        after = tuple(nodes.values())
        leaving = (
            node for node in dict.fromkeys((*group.leaving, *group.nodes)) if node and node not in after
        )
        self.changed[name] = replace(group, nodes=after, leaving=tuple(leaving))


def _by_slots(layout: Layout) -> dict[str, Space]:
    return {member.id: Space(0, 1, 0) for member in layout.ring}


def outcome(plan: Plan) -> list[Group]:
    return [group for changed in deque(plan, maxlen=1) for group in changed.values()]


def grown(layout: Layout, new_id: Callable[[], str]) -> list[Group]:
    """Widen the groups of a small cluster, and add groups to a large one. Neither moves a slot."""
    width = min(GROUP_SLOTS, len(layout.ring))
    wanted = max(MIN_GROUPS, len(layout.ring) // GROUP_SLOTS * SLOTS_PER_NODE) if width else 0
    narrow = [group.id for group in layout.groups.values() if len(group.nodes) < width]
    if not narrow and len(layout.groups) >= wanted:
        return []
    table = _Table(layout, _by_slots(layout), {})
    for name in narrow:
        while len(nodes := table.group(name).nodes) < width and (node := table.pick(nodes)):
            table.assign(name, {len(nodes): node})
    for made in range(len(layout.groups), wanted, SLOTS_PER_NODE):
        chosen: list[str] = []
        while len(chosen) < width:
            chosen.append(table.pick(chosen))
        for _ in range(min(SLOTS_PER_NODE, wanted - made)):
            name = new_id()
            table.changed[name] = Group(name, ())
            table.assign(name, dict(enumerate(chosen)))
    return list(table.changed.values())


def unsound(layout: Layout, disks: Mapping[str, Space], keeping: Collection[str]) -> Callable[[Group], bool]:
    """Return whether `mended` may change a group: with a vacant or doomed slot, or too close together."""
    table = _Table(layout, disks, {})

    def is_unsound(group: Group) -> bool:
        if any(node not in keeping for node in group.nodes if node):
            return True
        nodes = [node for node in group.nodes if node]
        if len(table.machines(nodes)) < len(nodes) and any(
            table.apart(group.id, node, [other for other in nodes if other != node]) for node in nodes
        ):
            return True
        if not all(group.nodes):
            return bool(_filler(table, nodes, 0))
        crowded = max(table.zones(group.nodes).values(), default=0) > table.zone_cap
        return crowded and bool(table.pick(group.nodes, crowding=False))

    return is_unsound


def mended(
    layout: Layout,
    disks: Mapping[str, Space],
    sizes: Sizes,
    keeping: Collection[str],
    stuck: Collection[tuple[str, str]] = (),
    vacated: Collection[tuple[str, str]] = (),
) -> Plan:
    """Mend the groups in `sizes`. Only nodes in `keeping` may keep slots, and only `disks` take them.

    A (group, node) in `stuck` lacks room for copies that belong there. A slot that no node can take
    is left vacant, and the group's other slots stand in for it. Those in `vacated` have had that done.

    Moves for lack of room come to an end. They go only to nodes that have the room now, and crowd no zone.
    A node vacates a group once, and that group then counts on no room that is yet to be freed.
    """
    cramped = {name for name, _ in vacated}
    table, lost = _Table(layout, disks, sizes), Counter[str]()
    for by_node in sizes.values():
        lost.update({node: size for node, size in by_node.items() if node not in keeping})
    if lost:
        table.share = max(max(lost.values()) / REPAIRERS, 2 * lost.total() / max(1, len(disks)))
    for name in sorted(sizes, key=lambda name: -max(sizes[name].values(), default=0)):
        nodes, now = layout.groups[name].nodes, name in cramped
        for index in (index for index, node in enumerate(nodes) if not node):
            size = sum(sizes[name].values()) // len(nodes)
            if node := _filler(table, [n for n in table.group(name).nodes if n in keeping], size, now=now):
                table.sizes[name][""] = size
                table.assign(name, {index: node})
        is_refilled = name in table.changed  # Its next audit may find room enough.
        for index, node in ((index, node) for index, node in enumerate(nodes) if node):
            staying = [other for other in table.group(name).nodes if other != node and other in keeping]
            size = table.size(name, node)
            if node not in keeping:
                better = table.successor(name, node, staying, size) or table.pick(staying, size)
                table.assign(name, {index: better})
            elif is_refilled or (name, node) not in stuck:
                crowded = table.zones(staying)[table.zone(node)] >= table.zone_cap
                better = table.pick([*staying, node], size, crowding=False, now=now) if crowded else ""
                if not better and (better := table.apart(name, node, staying, now=now)) and not now:
                    better = table.successor(name, node, staying, size) or better
                if better:
                    table.assign(name, {index: better})
            elif better := _relief(table, node, staying, size):
                table.assign(name, {index: better})
            elif (name, node) not in vacated and _hand_out(table, name, node, staying):
                table.assign(name, {index: ""})
        yield table.changed


def _relief(table: _Table, node: str, staying: Sequence[str], size: int) -> str:
    """Return a node that has room now for a stuck one's slot, and leaves zones and machines as far apart."""
    zones, own = table.zones(staying), table.zone(node)
    is_last = not zones[own] and len(zones) < COPIES

    def is_apart(other: str) -> bool:
        if table.costs_machine(staying, node, other):
            return False
        if (zone := table.zone(other)) == own or zones[zone] <= zones[own] < table.zone_cap:
            return True
        return zones[zone] < table.zone_cap and not is_last and not table.is_thin([*staying, other])

    fitting = (n for n in table.emptiest() if n not in (*staying, node) and table.has_room(n, size, now=True))
    return next(filter(is_apart, fitting), "")


def _filler(table: _Table, staying: Sequence[str], size: int, *, now: bool = False) -> str:
    """Return a node for a vacant slot. A thin group that fills a disk takes even one without room.

    It then needs half as much, and nothing else would ever give the others their room back.
    """
    if node := table.pick(staying, size, now=now, crowding=not now):
        return node
    if not table.is_thin(staying) or not any(n in table.disks and table.disks[n].is_short for n in staying):
        return ""
    machines = {table.coding.machine_of(node): node for node in staying}
    zones = table.zones(machines.values())
    most = table.layout.zone_limit(SHARDS, striped=True)
    others = (node for node in table.emptiest() if table.coding.machine_of(node) not in machines)
    return next((node for node in others if zones[table.zone(node)] < most), "")


def _hand_out(table: _Table, name: str, node: str, staying: Sequence[str]) -> bool:
    """Set room aside on a group's other nodes, if they can stand in for a full one. Say whether they can."""
    size, others = table.size(name, node), [other for other in staying if other in table.disks]
    if is_thin := table.is_thin(staying):
        size += sum(table.sizes[name].values())
    share = 1 + size // max(1, len(others))
    roomy = [other for other in others if table.has_room(other, share, now=True)]
    is_enough = roomy == others if is_thin else not table.is_thin(roomy)
    if can := is_enough and table.layout.is_safe([table.layout.members[other] for other in roomy]):
        table.set_aside.update(dict.fromkeys(roomy, share))
    return can


def _fill(disks: Mapping[str, Space]) -> float:
    return sum(disk.used for disk in disks.values()) / max(1, sum(disk.capacity for disk in disks.values()))


def is_pressing(disks: Mapping[str, Space]) -> bool:
    """Whether some disk would fill long before the others. One that is emptier than they are does no harm."""
    usual = sum(disk.room for disk in disks.values()) / max(1, sum(disk.capacity for disk in disks.values()))
    return any(disk.room < PRESSING * usual * disk.capacity for disk in disks.values()) or usual <= 0


def has_new_disk(layout: Layout, disks: Mapping[str, Space]) -> bool:
    """Whether one is nearly empty for lack of slots, and not just because its machine took little work."""
    slots = {node: len(layout.groups_of(node)) for node in disks}
    few = NEW_SHARE * sum(slots.values()) / len(slots)
    return any(1 + own < NEW_SHARE and slots[node] < few for node, own in deviations(disks).items())


def deviations(disks: Mapping[str, Space]) -> dict[str, float]:
    """Return how far each disk is above its share of the data, as a fraction of that share."""
    fill = _fill(disks)
    return {node: d.used / (fill * max(1, d.capacity)) - 1 if fill else 0 for node, d in disks.items()}


def worth_sizing(layout: Layout, deviations: Mapping[str, float]) -> set[str]:
    """Return the groups of the fullest disks: twice as many as are out of line, and some in each zone."""
    count = 2 * sum(abs(deviation) > TOLERANCE for deviation in deviations.values()) + 2 * SLOTS_PER_NODE
    taken, groups = Counter[str](), set[str]()
    for node in sorted(deviations, key=lambda node: -deviations[node]):
        if taken[zone := layout.members[node].zone] < count:
            taken[zone] += 1
            groups.update(layout.groups_of(node))
    return groups


def evened_by_count(layout: Layout, nodes: Collection[str]) -> Plan:
    """Give the nodes of a cluster without data like numbers of slots."""
    disks = {node: Space(len(layout.groups_of(node)), 1, 2**62) for node in nodes}
    return evened(layout, disks, {g.id: dict.fromkeys(g.nodes, 1) for g in layout.groups.values()})


def evened(layout: Layout, disks: Mapping[str, Space], sizes: Sizes) -> Plan:
    """Move and swap slots of the groups in `sizes`, until each disk is near its share or can't get nearer."""
    table = _Table(layout, disks, sizes)
    mean, progress = table.mean, True
    while progress:
        progress = False
        for node in sorted(disks, key=lambda node: -abs(table.fill(node) - mean)):
            limit = UNEVEN
            while abs(table.fill(node) - mean) > limit * mean:
                limit, kin = TOLERANCE, table.neighbours(table.neighbours([node]))
                if table.fill(node) > mean:
                    near = list(islice(table.emptiest([table.zone(node)]), CHOICES))
                    near += nsmallest(CHOICES, sorted(kin), key=table.fill)
                    pairs = [(node, other) for other in {*near, *islice(table.emptiest(), CHOICES)}]
                else:
                    near = list(islice(table.fullest([table.zone(node)]), CHOICES))
                    near += nlargest(CHOICES, sorted(kin), key=table.fill)
                    pairs = [(other, node) for other in {*near, *islice(table.fullest(), CHOICES)}]
                moved = _move_one(table, sorted(pairs), mean)
                yield table.changed
                if not moved:
                    break
                progress = True


def _move_one(table: _Table, pairs: Sequence[tuple[str, str]], mean: float) -> bool:
    """Make the move from a source to a target that does the most for each byte, or say that none helps."""
    best: tuple[float, str, str, str] | None = None
    for source, target in pairs:
        gap = table.fill(source) - table.fill(target)
        per_byte = sum(1 / max(1, table.disks[node].capacity) for node in (source, target))
        for name in table.groups_of[source]:
            nodes = table.group(name).nodes
            shift = table.size(name, source) - table.size(name, target)  # A swap, if it is in the group.
            left = gap - shift * per_byte
            if shift <= 0 or gap - abs(left) < TOLERANCE * mean / 4 or not table.has_room(target, shift):
                continue
            if table.zone(target) != table.zone(source):
                # Its blobs were placed for its old zone, so others may have to stand in for some of them.
                zones = table.zones(nodes)
                last = zones[table.zone(source)] == 1 and len(zones) <= COPIES
                if target in nodes or zones[table.zone(target)] >= table.zone_cap or last:
                    continue
            if table.machine(target) != table.machine(source) and (
                # A swap of two slots would put some blob's copies together, if either shares its machine.
                len(table.machines(nodes)) < sum(map(bool, nodes))
                if target in nodes
                else table.costs_machine(nodes, source, target)
            ):
                continue
            closer = 0 if target in nodes else table.kinship(target, name) - table.kinship(source, name)
            worth = (gap**2 - left**2) * KINSHIP_WEIGHT**closer / (1 + (target in nodes))
            best = max(best, (worth, name, source, target)) if best else (worth, name, source, target)
    if best:
        _, name, source, target = best
        nodes = table.group(name).nodes
        back = {nodes.index(target): source} if target in nodes else {}
        table.assign(name, {nodes.index(source): target} | back)
    return bool(best)
