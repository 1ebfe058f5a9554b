"""Where copies go, and where to look for them. Pure functions of the members and the placement groups.

A record names slots of one group, and never changes. The catalog says which node has each slot, and
`control/balance.py` changes that. A group's nodes all differ, and it is wider than a stripe, so a
writer has spares. Where the slots of a blob have become unsafe together, others of its group stand in.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence
from itertools import groupby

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
    def _promised(self) -> list[Member]:
        # A node that merely fell silent still counts: only an operator may lower the promise.
        return [member for member in self.members.values() if member.state != "draining"]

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
        """Whether copies, or a stripe's shards, on these nodes outlast any two machines or one zone."""
        if len({member.id for member in members}) < (len(members) if striped else max(1, self.copies)):
            return False
        zones = [member.zone for member in members]
        return max(map(zones.count, set(zones))) <= self.zone_limit(len(members), striped=striped)

    def can_code(self, members: Iterable[Member]) -> bool:
        """Whether these have the machines and zones for a stripe. Without them it is *thin*."""
        most, zones = self.zone_limit(SHARDS, striped=True), Counter(member.zone for member in members)
        return sum(min(most, count) for count in zones.values()) >= SHARDS

    def choose(
        self,
        slots: Sequence[str],
        count: int,
        *,
        striped: bool = False,
        taken: Sequence[str] = (),
        crowded: bool = False,
    ) -> list[str] | None:
        """Add to `taken` from `slots`, which are of its group and best first, until there are `count`.

        Returns only those added, or None if no safe set can be made. With `crowded`, a zone may get one more
        shard than is safe, and the writer must copy one of those to another zone.
        """
        zones = [member.zone for member in map(self.member, taken) if member]
        limit, chosen = self.zone_limit(count, striped=striped) + crowded, list[str]()
        for slot in slots:
            if len(taken) + len(chosen) >= count:
                break
            member = self.member(slot)
            if member and zones.count(member.zone) < limit and slot not in taken and slot not in chosen:
                chosen.append(slot)
                zones.append(member.zone)
        return chosen if len(taken) + len(chosen) == count else None

    def _settle(self, holders: Sequence[str], count: int, *, striped: bool) -> list[Member | None]:
        """Give each of `count` places its slot's node if that is safe, and else another of the group."""
        limit, zones = self.zone_limit(count, striped=striped), Counter[str]()
        places: list[Member | None] = [None] * count

        def take(place: int, member: Member | None) -> bool:
            if member is None or zones[member.zone] >= limit or member in places:
                return False
            places[place] = member
            zones[member.zone] += 1
            return True

        if sum(take(*pair) for pair in enumerate(map(self.member, holders))) < count:
            spares = self._spares(holders)
            for place in range(count):
                if places[place] is None:
                    any(take(place, member) for member in sorted(spares, key=lambda m: zones[m.zone]))
        return places

    def _spares(self, holders: Sequence[str]) -> list[Member]:
        """Return the group's nodes, starting at a place that differs from one set of slots to the next."""
        members = list(self.slots(group_of(holders)).values())
        turn = sum(map(index_of, holders)) % max(1, len(members))
        return members[turn:] + members[:turn]

    def copy_homes(self, holders: Sequence[str]) -> tuple[str, ...]:
        """Return the nodes that should now hold a blob that was written to these slots."""
        places = self._settle(holders, max(COPIES, len(holders)), striped=False)
        nodes = [member.id for member in places if member]
        if len(nodes) < COPIES:  # Only one zone is left.
            nodes = list(dict.fromkeys((*nodes, *(member.id for member in self._spares(holders)))))[:COPIES]
        return tuple(nodes)

    def shard_homes(self, stripe: Stripe) -> Homes:
        """Where too few machines or zones are left for the code, each data shard has full copies too."""
        own = [member for member in map(self.member, stripe.holders) if member]
        if len(own) == len(stripe.holders) and self.is_safe(own, striped=True):  # As nearly all are.
            return tuple([(member.id,) for member in own])
        places = self._settle(stripe.holders, len(stripe.holders), striped=True)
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

    def teams(self, nodes: Iterable[str]) -> list[list[str]]:
        """Arrange nodes for relaying. Rounds have the same teams, and so find their connections open."""
        seats = self._seats
        seated = sorted(filter(seats.__contains__, nodes), key=seats.__getitem__)
        return [list(team) for _, team in groupby(seated, lambda node: seats[node][0])]
