"""Compare where blobs should be with where they are, and say what to do about it. No I/O.

A surplus copy is deleted only once the blob is safe without it, and the copies that stay have been read.
Nor does its deletion ever let fewer machines take the blob with them than its proper places would.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import combinations
from math import inf
from typing import NamedTuple

from hypersum.control.audit.blob_index import Holding
from hypersum.control.state.spreading import SpreadingRoom
from hypersum.plan.stored import Stripe
from hypersum.protocol.machines import survived
from hypersum.protocol.placement import PARITY, Homes, Layout
from hypersum.protocol.repairs import Stock, Want
from hypersum.protocol.stripes import shard_size


@dataclass
class Trouble:
    """What is not as it should be in one placement group."""

    missing: Counter[str] = field(default_factory=Counter)  # Copies that redundancy lacks, by day.
    weak: set[str] = field(default_factory=set)  # Days whose newest matrix is short of full redundancy.
    lost: dict[Holding, int] = field(default_factory=dict)  # With the copies that each lacks.
    waiting: int = 0  # Missing copies that belong on silent nodes.
    repairs: Counter[str] = field(default_factory=Counter)  # The other missing copies, by node.
    inflow: Counter[str] = field(default_factory=Counter)  # Bytes to be copied, by node.
    needs: Counter[str] = field(default_factory=Counter)  # The most room that making one of them takes.
    absent: int = 0  # Copies that aren't where they belong, whether or not redundancy lacks them.
    surplus: Counter[str] = field(default_factory=Counter)  # Copies that belong elsewhere, by node.
    extra: Counter[str] = field(default_factory=Counter)  # Their bytes, unless one is yet to be replaced.
    shedding: set[str] = field(default_factory=set)  # The nodes with some that needn't wait for that.
    # The bytes that each node will gain or lose. Thin stripes count as coded, if the cluster could code them.
    shift: Counter[str] = field(default_factory=Counter)
    orders: int = 0
    busy: set[str] = field(default_factory=set)  # The nodes that have those.


class _Plan(NamedTuple):
    """Where the blobs of some slots belong, and what they outlast there."""

    homes: Homes
    sound: bool  # They outlast any two nodes or one zone.
    survived: int  # How many machines they outlast.
    is_thin: bool  # A stripe's data shards have full copies.


def _outlasts_losses(layout: Layout, places: Sequence[frozenset[str]], needed: int) -> bool:
    """Whether each data shard has enough copies, or enough shards outlast any two nodes or one zone."""
    if all(layout.is_safe([layout.members[node] for node in nodes]) for nodes in places[:needed]):
        return True
    if len(places) == 1 or len(holders := frozenset[str]().union(*places)) < PARITY:
        return False
    zones = {layout.members[node].zone for node in holders if layout.zoned}
    losses = (
        *map(set, combinations(holders, PARITY)),
        *({node for node in holders if layout.members[node].zone == zone} for zone in zones),
    )
    return all(sum(not nodes <= lost for nodes in places) >= needed for lost in losses)


class Audit:
    """Give it each kept blob, read before the `stocks` were. Copies on `failing` disks are only sources."""

    def __init__(
        self,
        layout: Layout,
        stocks: Mapping[str, Stock],
        failing: Collection[str],
        next_matrix: str = "",
        room: SpreadingRoom | None = None,
        spare_bytes: Mapping[str, int] | None = None,
        needs_room: bool = False,
    ) -> None:
        """`next_matrix` is as in `Redundancy`. Without `room`, machines are kept apart at any cost.

        By each node's `spare_bytes`, no swap of shards is begun that can't end. If the cluster `needs_room`,
        one that has stalled gives its new copies back.
        """
        self._next_matrix, self._room = next_matrix, room
        self._spare_bytes, self._needs_room = spare_bytes or {}, needs_room
        self.troubles: dict[str, Trouble] = defaultdict(Trouble)  # By group.
        self.wants: dict[str, list[Want]] = defaultdict(list)  # By node, as are the removals.
        self.removals: dict[str, list[str]] = defaultdict(list)
        self.strays: dict[str, set[str]] = defaultdict(set)  # By group, other nodes that have its blobs.
        self.lacking_bytes = Counter[str]()  # By day, those of its matrices' missing copies.
        self.thin_groups: set[str] = set()  # In which a stripe has too few places, and so has full copies.
        self.survived: dict[str, int] = {}  # By group, how many machines may be lost, if fewer than two.
        self.unclaimed: dict[str, list[str]] = defaultdict(list)  # By blob, the nodes that have it.
        self._read: dict[str, list[str]] = defaultdict(list)  # And those that have just read it.
        self._layout, self._stocks, self._failing = layout, stocks, failing
        self._plans: dict[tuple[tuple[str, ...], int], tuple[_Plan, _Plan]] = {}
        self._safe: dict[tuple[tuple[frozenset[str], ...], int], bool] = {}
        self._may_code = layout.can_code(layout.ring)

    def take_stock(self, node: str, only: Collection[str] | None = None) -> None:
        """Call it for each node first. With `only`, other blobs are ignored."""
        sizes = self._stocks[node].sizes
        for blob in sizes if only is None else filter(only.__contains__, sizes):
            self.unclaimed[blob].append(node)
        for blob in self._stocks[node].read:
            self._read[blob].append(node)

    def is_safe_as_read(self, kept: Holding) -> bool:
        """Whether it would be safe with only the copies that the survey has had read and checked."""
        return self._is_safe(kept.stripe, [self._read.get(blob, ()) for blob in kept.blobs])

    def _is_safe(self, stripe: Stripe, places: Sequence[Sequence[str]]) -> bool:
        """Whether it would be safe with these nodes for each shard."""
        layout = self._layout
        plain = len(places) > 1 and not self._failing and set(map(len, places)) == {1}  # As nearly all are.
        if plain and layout.is_safe([layout.members[node] for [node] in places], striped=True):
            return True
        usable = tuple(frozenset(nodes).difference(self._failing) for nodes in places)
        if (key := (usable, len(stripe.sizes))) not in self._safe:
            self._safe[key] = _outlasts_losses(layout, *key)
        return self._safe[key]

    def _survived(self, stripe: Stripe, places: Sequence[Sequence[str]]) -> int:
        """Return how many machines it would outlast with these nodes for each shard."""
        if self._failing:
            places = [[node for node in nodes if node not in self._failing] for nodes in places]
        return survived(self._layout, places, len(stripe.sizes))

    def _note_survived(self, group: str, machines: int) -> None:
        if machines < self.survived.get(group, PARITY):
            self.survived[group] = machines

    def _plan(self, stripe: Stripe, layout: Layout) -> _Plan:
        homes = layout.shard_homes(stripe)
        is_thin = len(homes) > 1 and any(len(home) > 1 for home in homes)
        return _Plan(homes, self._is_safe(stripe, homes), self._survived(stripe, homes), is_thin)

    def _chosen_plan(self, stripe: Stripe, have: Sequence[Sequence[str]]) -> _Plan:
        """Return that by machine, unless it needs room that the disks can't spare."""
        layout = self._layout
        if not (plans := self._plans.get(key := (stripe.holders, len(stripe.sizes)))):
            plan = self._plan(stripe, layout)
            other = plan if layout.by_node is layout else self._plan(stripe, layout.by_node)
            plans = self._plans[key] = plan, (plan if other == plan else other)
        by_machine, by_node = plans
        if by_node is by_machine or not self._room:
            return by_machine
        spreads = self._room.spreads(stripe, by_machine.homes, by_node.homes, have, self._stocks)
        return by_machine if spreads else by_node

    def add(self, kept: Holding) -> int:
        """Return the bytes that it takes on the disks."""
        stripe, blobs = kept.stripe, kept.blobs
        unclaimed = self.unclaimed
        have = [[*unclaimed.get(b, ())] if b in kept.shared else unclaimed.pop(b, []) for b in blobs]
        size = 0
        for index, (blob, nodes) in enumerate(zip(blobs, have, strict=True)):
            sizes = [self._stocks[node].sizes[blob] for node in nodes]
            least = shard_size(stripe.sizes, index) or 1
            size += sum(sizes) + least * sizes.count(0)  # One that can't be read still takes its room.
            if sizes and min(sizes) < least:  # It has been cut short, or can't be read.
                have[index] = [node for node, own in zip(nodes, sizes, strict=True) if own >= least]
        homes, sound, survived_at_home, is_thin = self._chosen_plan(stripe, have)
        if kept.kind == "matrix":
            self.lacking_bytes[kept.days[0]] += stripe.sizes[0] * max(0, len(homes[0]) - len(have[0]))
        if is_thin:
            self.thin_groups.add(kept.group)
        if self._may_code and len(homes) > 1 and len(homes[0]) > 1:  # It is thin, and needn't stay so.
            for index, (slot, home) in enumerate(zip(stripe.holders, homes, strict=True)):
                for node in set(home) - {self._layout.homes.get(slot)}:
                    self.troubles[kept.group].shift[node] -= shard_size(stripe.sizes, index)
        if not sound or (tuple(map(tuple, have)) != homes and list(map(set, have)) != list(map(set, homes))):
            for nodes, home in zip(have, homes, strict=True):
                nodes.sort(key=home.__contains__, reverse=True)
            self._mend(kept, homes, have, sound=sound)
        else:
            self._note_survived(kept.group, survived_at_home)
        return size

    def _mend(self, kept: Holding, homes: Homes, have: list[list[str]], *, sound: bool) -> None:
        stripe, blobs = kept.stripe, kept.blobs
        absent = [(i, node) for i, home in enumerate(homes) for node in home if node not in have[i]]
        surplus = [(i, node) for i, nodes in enumerate(have) for node in nodes if node not in homes[i]]
        group = self._layout.groups.get(kept.group)
        known = (*group.nodes, *group.leaving) if group else ()
        if strays := {
            node for _, node in surplus if node not in known and (absent or node not in self._failing)
        }:
            self.strays[kept.group] |= strays
        surplus = [
            (index, node)
            for index, node in surplus
            if node not in self._failing and blobs[index] not in kept.shared
        ]
        readable = sum(map(bool, have)) >= len(stripe.sizes)
        lost = not readable and not self._may_return(kept, homes, have)
        if lost and kept.kind == "replaced":
            return
        survived_now, survived_at_home = self._survived(stripe, have), self._survived(stripe, homes)
        self._note_survived(kept.group, survived_now)
        if sound and not absent and not surplus:
            return
        trouble, has_enough = self.troubles[kept.group], self._is_safe(stripe, have)
        safe = has_enough and survived_now >= survived_at_home
        trouble.absent += len(absent)
        trouble.surplus.update(node for _, node in surplus)
        for index, node in surplus:
            trouble.shift[node] -= (size := shard_size(stripe.sizes, index))
            if node in have[index][len(homes[index]) :]:
                trouble.extra[node] += size
        if not safe:
            trouble.missing.update(dict.fromkeys(() if lost else kept.days, len(absent)))
            trouble.weak.update(kept.days if kept.kind == "matrix" else ())
        if lost:
            trouble.lost[kept] = len(absent)
            return

        def order(index: int, node: str, *, urgent: bool) -> None:
            size, parent = shard_size(stripe.sizes, index), None if have[index] or len(blobs) == 1 else stripe
            makes_room = kept.kind == "matrix" and self._next_matrix in kept.days
            self.wants[node].append(
                Want(blobs[index], size, tuple(have[index]), urgent, parent, index, makes_room)
            )
            trouble.orders += 1
            trouble.busy.add(node)

        machines = min(survived_now, survived_at_home)
        staying, futile = have, set[tuple[int, str]]()
        if has_enough and sound:
            staying = [
                [node for node in nodes if node in home or (index, node) in surplus]
                for index, (nodes, home) in enumerate(zip(have, homes, strict=True))
            ]
            # A node that is being drained may be switched off, so its copies are the first to go.
            in_turn = sorted(surplus, key=lambda copy: self._layout.members[copy[1]].state == "in")
            self._thin_out(stripe, staying, in_turn, machines)
            futile = self._futile(stripe, homes, staying) if safe else futile
        given_back = sorted(copy for copy in futile if self._needs_room and copy not in absent)
        self._thin_out(stripe, staying, given_back, machines)
        for index, node in absent:
            if node in self._stocks and readable and node not in self._failing:
                trouble.shift[node] += (size := shard_size(stripe.sizes, index))
                if (index, node) in futile:
                    continue
                order(index, node, urgent=not safe)
                trouble.inflow[node] += size
                # A shard that has no copy is worked out from others, which are fetched for that.
                trouble.needs[node] = max(trouble.needs[node], size + (not have[index]) * sum(stripe.sizes))
                trouble.repairs[node] += not safe
            else:
                trouble.waiting += not safe
        if spare := [(index, node) for index, node in (*surplus, *given_back) if node not in staying[index]]:
            trouble.shedding.update(node for _, node in spare)
            # One shard that has moved is replaced by its new copy alone.
            indexes = [spare[0][0]] if len(surplus) == 1 and not absent else range(len(blobs))
            copies = ((index, node) for index in indexes for node in staying[index])
            unread = [(i, node) for i, node in copies if blobs[i] not in self._stocks[node].verified]
            for index, node in unread:
                order(index, node, urgent=False)
            for index, node in () if unread else spare:
                self.removals[node].append(blobs[index])
                trouble.orders += 1

    def _thin_out(
        self, stripe: Stripe, staying: list[list[str]], copies: Sequence[tuple[int, str]], machines: int
    ) -> None:
        """Take those of these `copies` out that it can do without, and still outlast so many `machines`.

        They mustn't wait for the absent ones, which may be waiting for their room.
        """
        for index, node in copies:
            staying[index].remove(node)
            is_safe = staying[index] and self._is_safe(stripe, staying)
            if not is_safe or self._survived(stripe, staying) < machines:
                staying[index].append(node)

    def _futile(self, stripe: Stripe, homes: Homes, staying: list[list[str]]) -> set[tuple[int, str]]:
        """Return the new copies that can replace no old one, whether or not they have been made.

        Their node must keep another shard, whose own new home lacks room or is in the same position.
        """
        members, spare_bytes = self._layout.members, self._spare_bytes
        moves = [
            (index, old, new)
            for index, (nodes, home) in enumerate(zip(staying, homes, strict=True))
            for old in nodes
            for new in home
            if len(home) == 1 and old != new and members[old].state == "in"
        ]
        cramped = {
            (index, new)
            for index, _, new in moves
            if new not in staying[index] and spare_bytes.get(new, inf) <= shard_size(stripe.sizes, index)
        }
        stalled = set(cramped)
        for _ in moves if cramped else ():
            keeping = {old for index, old, new in moves if (index, new) in stalled}
            stalled |= {(index, new) for index, _, new in moves if new in keeping}
        return stalled - cramped

    def _may_return(self, kept: Holding, homes: Homes, have: list[list[str]]) -> bool:
        """Whether enough of it may be on nodes that are silent, and not yet given up on."""
        members, group = self._layout.members, self._layout.groups.get(kept.group)

        def is_silent(node: str) -> bool:
            return node not in self._stocks and members[node].state == "in"

        hoped = sum(bool(nodes) or any(map(is_silent, home)) for nodes, home in zip(have, homes, strict=True))
        return hoped + sum(map(is_silent, group.leaving if group else ())) >= len(kept.stripe.sizes)
