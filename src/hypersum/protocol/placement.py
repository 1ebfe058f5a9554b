"""Where copies go, and where to look for them. Pure functions of the members and the placement groups.

A record names slots of one group, and never changes. The catalog says which node has each slot, and
`control/state/slot_plans.py` changes that. A group's nodes all differ, and it is wider than a stripe, so a
writer has spares. Where the slots of a blob have become unsafe together, others of its group stand in.

A machine may run several nodes. A stripe is always on six machines, unless the whole cluster is on one.
A capture's three copies are on three machines, or on all if there are fewer. Those of other blobs are on as
many as their group offers, so that none is refused for lack of machines.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence
from itertools import combinations, groupby

from msgspec.structs import replace

from hypersum.forks import cached
from hypersum.plan.bands import teams_of
from hypersum.plan.stored import Ref, Stripe
from hypersum.protocol.api import Group, Member
from hypersum.protocol.stripes import SHARDS

COPIES = 3
PARITY = 2  # A stripe outlasts the loss of this many shards.
GROUP_SLOTS = 9
SPARE_CONTROL_FROM = 32  # In a cluster this large, control nodes hold no data and do no bulk work.

Homes = tuple[tuple[str, ...], ...]  # For each shard of a stripe, the nodes that should hold it.


def slot_name(group: str, index: int) -> str:
    return f"@{group}.{index}"


def group_of(holders: Sequence[str]) -> str:
    """Return the group of a record's slots, or nothing if it names a node."""
    return holders[0][1:].partition(".")[0] if holders and holders[0].startswith("@") else ""


def index_of(slot: str) -> int:
    return int(slot.rpartition(".")[2])


def without_catalogs(members: list[Member]) -> list[Member]:
    """Leave out the nodes that keep only the catalog, unless no other has joined yet."""
    return [member for member in members if member.role != "catalog"] or members


class Layout:
    """The members and the groups, arranged for placing and finding copies."""

    def __init__(self, members: Iterable[Member], groups: Iterable[Group] = ()) -> None:
        self.members = {member.id: member for member in members}
        self.groups = {group.id: group for group in groups}
        self._found: dict[str, Member] = {}  # By holder, since placing and auditing ask again and again.

    @cached
    def ring(self) -> list[Member]:
        """The nodes that take work and data, with each zone spread evenly among the others."""
        active = [member for member in self._holders if member.state == "in"]
        zones: dict[str, list[Member]] = defaultdict(list)
        for member in sorted(active, key=lambda member: (len(member.id), member.id)):
            zones[member.zone].append(member)
        places = {m.id: (i + 0.5) / len(zone) for zone in zones.values() for i, m in enumerate(zone)}
        return sorted(active, key=lambda member: (places[member.id], member.zone))

    @cached
    def cores(self) -> int:
        """Those of the ring."""
        return sum(member.cores for member in self.ring)

    @cached
    def _promised(self) -> list[Member]:
        # A node that merely fell silent still counts: only an operator may lower the promise.
        return without_catalogs([member for member in self.members.values() if member.state != "draining"])

    @cached
    def _holders(self) -> list[Member]:
        """Going by the promise, one node's coming and going never moves data on and off control nodes."""
        workers = [member for member in self._promised if not member.control]
        enough = sum(member.state == "in" for member in workers) >= SPARE_CONTROL_FROM // 2
        return workers if enough and len(self._promised) >= SPARE_CONTROL_FROM else self._promised

    @cached
    def copies(self) -> int:
        return min(COPIES, len(self._promised))

    @cached
    def zoned(self) -> bool:
        return len({member.zone for member in self._holders}) > 1

    @cached
    def machines(self) -> Counter[str]:
        """How many of the nodes that hold data each machine has."""
        return Counter(member.machine for member in self._holders)

    @cached
    def ring_machines(self) -> int:
        """How many places the ring has to keep copies apart in: see `machine_of`."""
        return len({self.machine_of(member.id) for member in self.ring})

    @cached
    def machine_limits(self) -> range:
        """How many of a blob's three copies one machine may hold. Each is for when the one before fails."""
        least = -(-COPIES // max(1, len(self.machines)))
        return range(least, max(least, min(COPIES, max(self.machines.values(), default=0))) + 1)

    @cached
    def _shards_on_machine(self) -> int:
        return 1 if len(self.machines) > 1 else SHARDS

    @cached
    def _machines_span_zones(self) -> bool:
        return len({(member.machine, member.zone) for member in self._holders}) > len(self.machines) > 1

    @cached
    def by_node(self) -> "Layout":
        """The same cluster, if each node were a machine. It is this one if that would place nothing anew."""
        if len(self.machines) < 2 or max(self.machines.values()) < 2:
            return self
        return Layout((replace(one, machine=one.id) for one in self.members.values()), self.groups.values())

    def machine_of(self, node: str) -> str:
        """Return what to keep a node's copies apart by: its machine, or itself if all are on one."""
        return self.members[node].machine if len(self.machines) > 1 else node

    @cached
    def homes(self) -> dict[str, str]:
        """The node of every slot that has one."""
        return {slot: member.id for group in self.groups for slot, member in self.slots(group).items()}

    @cached
    def _groups_by_node(self) -> dict[str, list[str]]:
        found = defaultdict(list)
        for group in self.groups.values():
            for node in group.nodes:
                found[node].append(group.id)
        return found

    def groups_of(self, node: str) -> Sequence[str]:
        """Return the groups in which a node has a slot."""
        return self._groups_by_node.get(node, ())

    def slots(self, group: str) -> dict[str, Member]:
        """Return a group's slots that have a node."""
        nodes = self.groups[group].nodes if group in self.groups else ()
        return {slot_name(group, i): self.members[n] for i, n in enumerate(nodes) if n in self.members}

    def member(self, holder: str) -> Member | None:
        """Return the node that a slot is on, or that has this id."""
        if member := self._found.get(holder):
            return member
        group = self.groups.get(group_of([holder]))
        if member := self.members.get("".join(group.nodes[index_of(holder) :][:1]) if group else holder):
            self._found[holder] = member
        return member

    def zone_limit(self, count: int, *, striped: bool) -> int:
        """Return how many of `count` copies or shards one zone may hold."""
        if not self.zoned:
            return count
        return PARITY if striped else max(1, count - 1)

    def is_safe(self, members: Collection[Member], *, striped: bool = False) -> bool:
        """Whether copies, or a stripe's shards, may be kept on these: they outlast two nodes or one zone."""
        if len({member.id for member in members}) < (len(members) if striped else max(1, self.copies)):
            return False
        if striped and not self.are_apart(members):
            return False
        zones = [member.zone for member in members]
        return max(map(zones.count, set(zones))) <= self.zone_limit(len(members), striped=striped)

    def is_solid(self, members: Collection[Member]) -> bool:
        """Whether copies on these are safe, and on as many machines as the cluster would have for them.

        Only then may a tap forget its file.
        """
        machines = {member.machine for member in members}
        return self.is_safe(members) and len(machines) >= min(self.copies, len(self.machines))

    def were_solid(self, blobs: Iterable[Sequence[str]], before: "Layout") -> bool:
        """Whether blobs that were written to these holders since `before` got solid copies.

        A slot that has moved meanwhile may have its copy on either node.
        """
        return all(
            self.is_solid([member for one in holders if (member := layout.member(one) or self.member(one))])
            for holders in blobs
            for layout in {self, before}
        )

    def are_apart(self, members: Collection[Member]) -> bool:
        """Whether these are on different machines, or the cluster has only one."""
        return len(self.machines) < 2 or len({member.machine for member in members}) == len(members)

    def can_code(self, members: Iterable[Member]) -> bool:
        """Whether these have the machines and zones for a stripe. Without them it is *thin*."""
        several = len(self.machines) > 1
        places = {(member.machine if several else member.id, member.zone) for member in members}
        most, zones = self.zone_limit(SHARDS, striped=True), Counter(zone for _, zone in places)
        return min(len(dict(places)), sum(min(most, count) for count in zones.values())) >= SHARDS

    def choose(
        self, slots: Sequence[str], count: int, *, striped: bool = False, crowded: bool = False
    ) -> list[str] | None:
        """Return `count` of a group's `slots`, which come best first, or None if no safe set can be made.

        With `crowded`, a zone may get one more shard than is safe, and the writer must copy one of those to
        another zone. Copies share a machine only if they must.
        """
        zone_limit = self.zone_limit(count, striped=striped) + crowded
        for most in (self._shards_on_machine,) if striped else self.machine_limits:
            if len(chosen := self.fitting(slots, count, zone_limit, most)) == count:
                return chosen
        return None

    def fitting(self, holders: Collection[str], count: int, zone_limit: int, machine_limit: int) -> list[str]:
        """Return the first `count` of these slots or nodes that keep both limits together, or fewer."""
        chosen = self._first(holders, count, zone_limit, machine_limit)
        # Taking them in turn finds a set if there is one, unless some machine has nodes in two zones.
        if len(chosen) < count and self._machines_span_zones:
            sets = (
                self._first(some, count, zone_limit, machine_limit) for some in combinations(holders, count)
            )
            return next((some for some in sets if len(some) == count), chosen)
        return chosen

    def _first(self, holders: Iterable[str], count: int, zone_limit: int, machine_limit: int) -> list[str]:
        chosen: list[str] = []
        zones: list[str] = []
        machines: list[str] = []
        for holder in holders:
            if not (member := self.member(holder)):
                continue
            if zones.count(member.zone) < zone_limit and machines.count(member.machine) < machine_limit:
                chosen.append(holder)
                if len(chosen) == count:
                    break
                zones.append(member.zone)
                machines.append(member.machine)
        return chosen

    def _settle(
        self, holders: Sequence[str], count: int, machine_limit: int, *, striped: bool
    ) -> list[Member | None]:
        """Give each of `count` places its slot's node if that is safe, and else another of the group."""
        zone_limit, zones, machines = self.zone_limit(count, striped=striped), Counter[str](), Counter[str]()
        places: list[Member | None] = [None] * count

        def take(place: int, member: Member | None) -> bool:
            if member is None or zones[member.zone] >= zone_limit or member in places:
                return False
            if machines[member.machine] >= machine_limit:
                return False
            places[place] = member
            zones[member.zone] += 1
            machines[member.machine] += 1
            return True

        own = list(map(self.member, holders))
        if sum(take(*pair) for pair in enumerate(own)) == count:
            return places
        spares = self._spares(holders)
        for place in range(count):
            if places[place] is None:
                any(take(place, member) for member in sorted(spares, key=lambda m: zones[m.zone]))
        if self._machines_span_zones and not all(places):
            offered = {member.id: member for member in (*own, *spares) if member}
            if len(nodes := self.fitting(offered, count, zone_limit, machine_limit)) == count:
                kept = {at: member for at, member in enumerate(own) if member and member.id in nodes}
                others = (offered[node] for node in nodes if offered[node] not in own)
                return [kept.get(place) or next(others) for place in range(count)]
        return places

    def _spares(self, holders: Sequence[str]) -> list[Member]:
        """Return the group's nodes, starting at a place that differs from one set of slots to the next."""
        members = list(self.slots(group_of(holders)).values())
        turn = sum(map(index_of, holders)) % max(1, len(members))
        spares = members[turn:] + members[:turn]
        if len(holders) > 1:
            return spares

        def is_due(member: Member) -> bool:
            """A machine's nodes take turns at the added copies of the other machines' shards."""
            siblings = [other for other in members if other.machine == member.machine]
            earlier = sum(other.machine != member.machine for other in members[:turn])
            return member == siblings[earlier % len(siblings)]

        return sorted(spares, key=lambda member: not is_due(member))

    def copy_homes(self, holders: Sequence[str]) -> tuple[str, ...]:
        """Return the nodes that should now hold a blob that was written to these slots."""
        best = list[Member]()
        for most in self.machine_limits:
            places = self._settle(holders, max(COPIES, len(holders)), most, striped=False)
            if len(best := max(best, [member for member in places if member], key=len)) >= COPIES:
                break
        else:  # Only one zone is left.
            spares = [member for member in self._spares(holders) if member not in best]
            while spares and len(best) < COPIES:
                machines = [member.machine for member in best]
                best.append(min(spares, key=lambda member: member.machine in machines))
                spares.remove(best[-1])
        return tuple(member.id for member in best)

    def shard_homes(self, stripe: Stripe) -> Homes:
        """Where too few machines or zones are left for the code, each data shard has full copies too."""
        if len(stripe.sizes) == 1:
            return (self.copy_homes(stripe.holders),)
        own = [member for member in map(self.member, stripe.holders) if member]
        if len(own) == len(stripe.holders) and self.is_safe(own, striped=True):  # As nearly all are.
            return tuple([(member.id,) for member in own])
        places = self._settle(stripe.holders, len(stripe.holders), self._shards_on_machine, striped=True)
        if all(places):
            return tuple((member.id,) for member in places if member)
        copies = [self.copy_homes([slot]) for slot in stripe.holders]
        return tuple(nodes if i < len(stripe.sizes) else nodes[:1] for i, nodes in enumerate(copies))

    def candidates(self, ref: Ref, down: Iterable[str]) -> list[Member]:
        """Return every node that may have a blob, the likeliest first. For a shard, name just its slot."""
        likely = [member.id for holder in ref.holders if (member := self.member(holder))]
        if group := self.groups.get(name := group_of(ref.holders)):
            likely += (*group.leaving, *self.copy_homes(ref.holders), *group.nodes)
        elif name:  # A catalog that was lost has forgotten the group.
            likely += self.members
        absent = frozenset(down)
        found = [self.members[node] for node in dict.fromkeys(likely) if node in self.members]
        return sorted(found, key=lambda member: member.id in absent)

    @cached
    def _teams(self) -> list[list[str]]:
        working = dict.fromkeys(member.id for member in self.ring)
        teams = [list(team) for team in teams_of(list(working))] or [[]]
        for turn, node in enumerate(node for node in self.members if node not in working):
            teams[turn % len(teams)].append(node)
        return teams

    @cached
    def _seats(self) -> dict[str, tuple[int, int]]:
        return {node: (number, at) for number, team in enumerate(self._teams) for at, node in enumerate(team)}

    @property
    def has_relays(self) -> bool:
        return len(self._teams) > 1

    def team_of(self, node: str) -> list[str]:
        return self._teams[self._seats[node][0]] if node in self._seats else []

    def teams(self, nodes: Iterable[str]) -> list[list[str]]:
        """Arrange nodes for relaying. Rounds have the same teams, and so find their connections open."""
        seats = self._seats
        seated = sorted(filter(seats.__contains__, nodes), key=seats.__getitem__)
        return [list(team) for _, team in groupby(seated, lambda node: seats[node][0])]

    def working_teams(self, absent: Collection[str]) -> list[dict[str, int]]:
        """Return the cores of each team's nodes that do bulk work, for readers' jobs."""
        working = {m.id for m in self.ring} | {m.id for m in self.members.values() if not m.control}
        teams = self.teams(working.difference(absent))
        return [{node: self.members[node].cores for node in team} for team in teams]
