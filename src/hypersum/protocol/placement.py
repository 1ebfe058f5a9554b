"""Where copies go, and where to look for them. Pure functions of the roster.

A record names the nodes that a blob was first written to, and never changes. When one of those
leaves, its copies belong with its heirs, which the roster lists.
"""

import zlib
from collections import Counter, defaultdict
from collections.abc import Collection, Container, Iterable, Iterator, Sequence
from functools import cached_property
from itertools import islice

from xxhash import xxh3_64_intdigest

from hypersum.plan.bands import teams_of
from hypersum.plan.receipt import Ref, Stored
from hypersum.protocol.api import Member

COPIES = 3
GROUP = 6  # Copies stay within a fixed group, so that few sets of failures lose anything.
MAX_HEIRS = 12
UPLOADS_PER_CORE = 3  # Each may hold 150 MB.
SPARE_CONTROL_FROM = 32  # In a cluster this large, control nodes do no bulk work.


def stripe_name(whole: str, index: int) -> str:
    return f"{whole}-stripe{index}"


def stripe_names(stored: Stored) -> list[str]:
    """Return a capture's stripes in the order of their holders, with the parity last."""
    return [stripe_name(stored.whole.blob, index) for index in range(len(stored.stripe_holders))]


class Layout:
    """The members, arranged for placing and finding copies."""

    def __init__(self, members: Sequence[Member]) -> None:
        self.members = {member.id: member for member in members}
        self._partners: dict[str, list[Member]] = {}
        self._forgotten: dict[str, list[str]] = {}

    @cached_property
    def ring(self) -> list[Member]:
        """The nodes that take work, with each zone spread evenly among the others."""
        active = [member for member in self.members.values() if member.state == "in"]
        if len(active) >= SPARE_CONTROL_FROM:
            active = [member for member in active if not member.control]
        zones: dict[str, list[Member]] = defaultdict(list)
        for member in sorted(active, key=lambda member: (len(member.id), member.id)):
            zones[member.zone].append(member)
        places = {m.id: (i + 0.5) / len(zone) for zone in zones.values() for i, m in enumerate(zone)}
        return sorted(active, key=lambda member: (places[member.id], member.zone))

    @cached_property
    def _promised(self) -> list[Member]:
        # A node that merely fell silent still counts: only an operator may lower the promise.
        return [member for member in self.members.values() if member.state != "draining"]

    @cached_property
    def copies(self) -> int:
        return min(COPIES, len(self._promised))

    @cached_property
    def zoned(self) -> bool:
        return len({member.zone for member in self._promised}) > 1

    @cached_property
    def _zone_count(self) -> int:
        return len({member.zone for member in self.ring})

    @cached_property
    def _positions(self) -> dict[str, int]:
        return {member.id: index for index, member in enumerate(self.ring)}

    def _place(self, node: Member) -> tuple[int, int, int]:
        """Return where in the ring the node's group starts, the node is, and the group ends."""
        size, at = len(self.ring), self._positions.get(node.id, 0)
        start = max(0, min(at // GROUP, size // GROUP - 1)) * GROUP
        return start, at, size if size - start < 2 * GROUP else start + GROUP

    def group(self, node: Member) -> list[Member]:
        start, _, end = self._place(node)
        return self.ring[start:end]

    @cached_property
    def _teams(self) -> list[list[str]]:
        teams = [list(team) for team in teams_of(list(self._positions))] or [[]]
        for turn, node in enumerate(node for node in self.members if node not in self._positions):
            teams[turn % len(teams)].append(node)
        return teams

    def teams(self, nodes: Container[str]) -> list[list[str]]:
        """Arrange nodes for relaying. Rounds have the same teams, and so find their connections open."""
        return [some for team in self._teams if (some := [node for node in team if node in nodes])]

    def partners(self, node: Member) -> list[Member]:
        """Return the other nodes in the order that `node` sends them copies: its group first."""
        if node.id not in self._partners:
            ring, (start, at, end) = self.ring, self._place(node)
            group = sorted(ring[at:end] + ring[start:at], key=lambda member: member.zone == node.zone)
            others = (member for member in group + ring[end:] + ring[:start] if member.id != node.id)
            # Nobody tries more than a few, but they must not all be in one zone that is down.
            zones: Counter[str] = Counter()
            few = (m for m in others if zones.update([m.zone]) or zones[m.zone] <= 4 * GROUP)
            self._partners[node.id] = list(islice(few, 4 * GROUP * self._zone_count))
        return self._partners[node.id]

    def live_partners(self, node: Member, down: Collection[str]) -> list[Member]:
        return [member for member in self.partners(node) if member.id not in down]

    def allowance(self, node: Member, count: int, *, keeps_one: bool = True) -> Counter[str]:
        """Return how many of the `count` copies or stripes that `node` sends each zone may take."""
        most = max(1, count - 1) if self.zoned and not keeps_one else count
        allowance = Counter({member.zone: most for member in self.partners(node)})
        if self.zoned and keeps_one:
            # Losing the sender's zone must leave a whole copy, or all stripes but one.
            allowance[node.zone] = min(1, count - 1)
        return allowance

    def can_place(self, node: Member, count: int, down: Collection[str]) -> bool:
        live = Counter(member.zone for member in self.live_partners(node, down))
        return (live & self.allowance(node, count)).total() >= count

    def heirs(self, node: Member, down: Collection[str]) -> tuple[str, ...]:
        """Return the node's earlier heirs, which may still have its copies, and then new ones."""
        live = self.live_partners(node, down)
        near = sorted(live, key=lambda member: member.zone != node.zone)[:MAX_HEIRS]
        return tuple(dict.fromkeys((*node.heirs, *(member.id for member in near))))

    def _succession(self, node: str, blob: str) -> Iterator[Member]:
        """Yield a node, its heirs, and theirs. Each blob starts at another heir, to share the load."""
        line = [node] if node in self.members else self._stand_ins(node)[:MAX_HEIRS]
        seen = set(line)
        for name in line:
            if member := self.members.get(name):
                yield member
                near = [heir for heir in member.heirs if self.members[heir].zone == member.zone]
                turn = zlib.crc32(blob.encode()) % len(near) if near else 0
                fresh = [h for h in dict.fromkeys((*near[turn:], *member.heirs)) if h not in seen]
                seen.update(fresh)
                line += fresh

    def _stand_ins(self, node: str) -> list[str]:
        """Order the members for a node that a lost catalog has forgotten, along with its heirs."""
        if node not in self._forgotten:
            self._forgotten[node] = sorted(
                self.members, key=lambda m: xxh3_64_intdigest(f"{node} {m}".encode())
            )
        return self._forgotten[node]

    def _padded(self, holders: Sequence[str]) -> list[str]:
        """A blob from when the cluster was tiny also belongs on the first nodes that joined."""
        if len(holders) >= COPIES:
            return list(holders)
        return list(dict.fromkeys((*holders, *islice(self.members, COPIES))))[:COPIES]

    def _resolve(self, holders: Sequence[str], blob: str, *, striped: bool) -> list[str | None]:
        """Return who stands for each holder now, all different, or None where nobody safely can."""
        members = self.members
        nodes = [h if h in members and members[h].state == "in" else None for h in holders]
        for index in [index for index, node in enumerate(nodes) if node is None]:
            heirs = [
                m.id for m in self._succession(holders[index], blob) if m.state == "in" and m.id not in nodes
            ]
            safe = (
                h for h in heirs if self._survives_a_zone([*nodes[:index], h, *nodes[index + 1 :]], striped)
            )
            nodes[index] = next(safe, heirs[0] if heirs and not striped else None)
        return nodes

    def _survives_a_zone(self, nodes: Sequence[str | None], striped: bool) -> bool:
        first, *others = zones = [node and self.members[node].zone for node in nodes]
        if not self.zoned:
            return True
        return first is None or others.count(first) <= 1 if striped else len(set(zones) - {None}) > 1

    def homes(self, ref: Ref) -> list[str]:
        """Return the nodes that should hold a blob now."""
        return [node for node in self._resolve(self._padded(ref.holders), ref.blob, striped=False) if node]

    def capture_homes(self, stored: Stored) -> list[tuple[str, str]]:
        """Return the (blob, node) pairs that keep a capture at full redundancy now."""
        whole, holders = stored.whole.blob, (*stored.whole.holders, *stored.stripe_holders)
        if not stored.stripe_holders:
            return [(whole, node) for node in self.homes(stored.whole)]
        first, *stripes = self._resolve(holders, whole, striped=True)
        if first and None not in stripes:
            return [
                (whole, first),
                *((stripe_name(whole, i), node) for i, node in enumerate(stripes) if node),
            ]
        # Too few machines are left for stripes, so whole copies take over, in as many zones as there are.
        present = [node for node in self._resolve(holders, whole, striped=False) if node]
        zones = [self.members[node].zone for node in present]
        order = sorted(range(len(present)), key=lambda index: zones[:index].count(zones[index]))
        return [(whole, present[index]) for index in order[:COPIES]]

    def candidates(self, ref: Ref, down: Iterable[str]) -> list[Member]:
        """Return every node that may have a blob, the likeliest first."""
        holders, absent = self._padded(ref.holders), frozenset(down)
        found = {name: self.members[name] for name in (*self.homes(ref), *holders) if name in self.members}
        for holder in holders:
            found.update({member.id: member for member in self._succession(holder, ref.blob)})
        if any(holder not in self.members for holder in holders):
            found |= self.members  # Any of them may have been its heir.
        return sorted(found.values(), key=lambda member: member.id in absent)
