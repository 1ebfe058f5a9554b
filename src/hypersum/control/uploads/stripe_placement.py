"""Where an upload's stripes go: to the nodes that will have least to do when they arrive."""

import random
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterator, Set
from functools import lru_cache
from itertools import count
from math import inf
from statistics import median
from time import monotonic
from typing import NamedTuple

from hypersum.control.audit.room_estimates import least_stored, ring_reports
from hypersum.control.state.loads import Loads
from hypersum.control.state.term import Term
from hypersum.control.uploads.append_placement import Lasting
from hypersum.control.uploads.room_gate import Starts
from hypersum.errors import Busy, DiskFull
from hypersum.protocol import cutting
from hypersum.protocol.api import Member
from hypersum.protocol.cutting import is_small
from hypersum.protocol.messages import Place
from hypersum.protocol.placement import COPIES, Layout
from hypersum.protocol.stripes import DATA_SHARDS, SHARDS
from hypersum.protocol.uploads import COMPACTION, Lease, OpenUpload, Placement, Target
from hypersum.protocol.volumes import Reports, spare_shares

STEP_S = 0.6  # About how long a tap takes to send four pieces.
DISKS_A_STEP = 250  # The room of more is looked at less often, as their reports are.
# Groups to compare. Looking at all would cost nodes times stripes. In a backlog all are busy, so two will do.
# While many taps send, each group has its turn many times in a step, and only its nodes are compared.
CHOICES = 8
# Work, in units of receiving one shard.
Load = Callable[[Member], float]
PIECE_WORK, CONTROL_WORK, RELAY_WORK, SUSPECT_WORK = 2.2, 0.5, 10.0, 100.0
SLOW = 2.5  # Times the median. A sender that finds such a node idle still passes it over.
# In a backlog, a node's work counts double for each so much that its disk is fuller than the median one.
# Otherwise the fastest machines fill first, and moving their data afterwards slows every round.
FULLER, LEAST_WEIGHT, MOST_WEIGHT = 0.04, 0.5, 4.0
CHANCE_PIECES = 16  # Disks count as holding so many more, since nearly empty ones differ by chance.
ROOMY_NODES = 20  # For each tap. A file has 18 shards, so then no node need take two in a close.
BACKLOG_S = 10.0  # No close keeps most nodes busy for so long.


_Rank = tuple[bool, float, float]  # Whether it is avoided, its load, and a draw.


class _Choice(NamedTuple):
    """The least is best."""

    avoided: int
    copied: bool
    work: float
    draw: float  # Idle groups must all get their share, or a few slots grow too large to even out.
    chosen: list[str]
    usable: list[str]
    members: dict[str, Member]


class Slots:
    def __init__(self, term: Term) -> None:
        self._term, self._state = term, term.state
        self._loads, self._step = Loads(), 0
        self._timed_s, self._gap_s, self._has_time = -inf, 0.0, True
        self._weights: dict[str, float] = {}  # By node: see FULLER.
        self._starts, self._room = Starts(), 0
        self.lasting = Lasting(term.state)
        self._missed, self._absent_zones = (0, 0, 0, 0, 0, 0), frozenset[str]()
        self._layout: Layout | None = None
        self._turns: deque[dict[str, Member]] = deque()
        self._targets: dict[str, Target] = {}  # By slot. They last as long as the standings.
        self._standings: dict[str, tuple[float, float] | None] = {}  # They last for a step at most.

    def lease(self, call: Place) -> Lease:
        state, request, upload = self._state, call.request, call.upload
        placements = self._place_runs(request)
        if not upload and request.tap != COMPACTION and not state.halted and not is_small(request.size):
            self._starts.admit(int(least_stored(state, request.size)), self._room, monotonic())
        lapsed = request.resumed and upload not in self._term.leases  # Or it is from another catalog.
        if not upload or request.nonce or lapsed or state.watermark.is_aborted(upload):
            self._term.leases.end(upload)
            upload = self._term.leases.begin(request)
        self._term.leases.renew(upload, request)
        # One missed heartbeat is enough where the sender has missed the node too.
        down = state.down | (state.quiet & request.doubted) if request.wary else ()
        is_roomy = len(state.layout.ring) >= ROOMY_NODES * max(len(state.taps), len(self._term.leases))
        return Lease(upload, placements, frozenset(down), absent_zones=self._absent_zones, is_roomy=is_roomy)

    def _place_runs(self, request: OpenUpload) -> tuple[tuple[Placement, ...], ...]:
        step = self._prepare()
        if request.runs == (1,) and not request.avoid | request.doubted:
            return ((self._place_small(request.tap, step),),)
        runs = zip(request.runs, count(step))
        place = self._place_compaction if request.tap == COMPACTION else self._place
        return tuple(tuple(place(pieces, due, request.avoid)) for pieces, due in runs)

    def _place_small(self, tap: str, step: int) -> Placement:
        placement = self.lasting.place(
            tap,
            lambda member: self._is_usable(member) and not self._state.is_asked_last(member.id),
            lambda: next(self._place(1, step, (), self._lasting_load)),
        )
        if not self._state.layout.is_solid([self._state.members[one.node] for one in placement.targets]):
            self.lasting.end(tap)  # The machine that is away may be back for the next append.
        return placement

    def _place_compaction(self, pieces: int, step: int, avoid: Collection[str]) -> Iterator[Placement]:
        for placement in self._place(pieces, step, avoid, self._lasting_load):
            self.lasting.note(placement)
            yield placement

    def _lasting_load(self, member: Member) -> float:
        return self.lasting.load(member) + self._state.is_asked_last(member.id)

    def reserve(self, avoid: Collection[str]) -> str:
        """Return the address of a node that can act as a file's sender."""
        step, layout = self._prepare(), self._state.layout
        avoided = {member.id for member in layout.ring if member.address in avoid} if avoid else ()
        slot = self._choose(1, step, avoided).chosen[0]
        member = layout.members[layout.homes[slot]]
        self._add_work(member, step, RELAY_WORK)
        return member.address

    def _prepare(self) -> int:
        state, step = self._state, int(monotonic() / STEP_S)
        if (layout := state.layout) is not self._layout:
            groups = random.sample(list(layout.groups), len(layout.groups))  # Neighbours share their nodes.
            self._layout, self._turns = layout, deque(map(layout.slots, groups))
            self._targets, self._standings = {}, {}
            self.lasting.forget()
        missed = len(state.down), len(state.slow), len(state.quiet), len(state.full), len(state.reports), step
        if self._missed != missed:
            self._standings.clear()
            self._targets.clear()
            self._missed, self._absent_zones = missed, _absent_zones(layout, state.down | state.quiet)
            self._loads.forget_before(step)
        if monotonic() - self._timed_s > STEP_S * max(1, len(layout.ring) / DISKS_A_STEP):
            self._timed_s = monotonic()
            self._room = int(sum(spare_shares(reports := ring_reports(state)).values()))
            is_backlog = self._term.leases.backlog or self._term.saturation.has_lasted(BACKLOG_S, monotonic())
            self._weights = _weights_by_fullness(reports) if is_backlog else {}
            self._targets.clear()
        self._step, self._gap_s = step, self._term.pace.gap_s(monotonic())
        self._has_time = not (self._gap_s or self._term.leases.backlog)
        return step

    def _add_work(self, member: Member, step: int, work: float, is_shard: bool = False) -> None:
        self._loads.add(member.id, step, work / member.cores, is_shard=is_shard)

    def _uploads(self, member: Member) -> float:
        return len(self._state.reports[member.id].uploads) / member.cores

    def _standing(self, member: Member) -> tuple[float, float] | None:
        """Return the work that a usable node has besides what is planned, and a factor for all its work."""
        if not self._is_usable(member):
            return None
        suspect = self._state.is_asked_last(member.id)
        overdue = self._loads.overdue(member.id, self._state.reports[member.id], self._step)
        busy = max(overdue, self._uploads(member)) + member.control * CONTROL_WORK + suspect * SUSPECT_WORK
        # A whole file waits for each piece's walk, so slow machines are better given the parity.
        return busy + PIECE_WORK, self._cpu_factor(member.id) * self._weights.get(member.id, 1)

    def _cpu_factor(self, node: str) -> float:
        """Return how many times as long as the median node it takes over a computation."""
        report, usual_s = self._state.reports.get(node), self._state.slowness.usual_s.get("cpu")
        return report.probes_s.get("cpu", usual_s) / usual_s if report and usual_s else 1

    def _works(self, slots: dict[str, Member], step: int) -> dict[str, float]:
        """Return what the node of each usable slot will have to do."""
        works, standings, planned = {}, self._standings, self._loads.planned(step)
        for slot, member in slots.items():
            if (node := member.id) not in standings:
                standings[node] = self._standing(member)
            if standing := standings[node]:
                works[slot] = (planned.get(node, 0) + standing[0]) * standing[1]
        return works

    def _is_usable(self, member: Member) -> bool:
        state = self._state
        absent = member.state != "in" or member.id in state.down or member.id not in state.reports
        return not absent and member.id not in state.full and member.zone not in self._absent_zones

    def _best_of(self, slots: list[str], count: int, *, striped: bool) -> list[str] | None:
        """Return a safe set of these slots of the group whose turn it is, if there is one."""
        chosen, members = self._state.layout.choose(slots, count, striped=striped), self._turns[-1]
        return (
            chosen
            if chosen and (striped or self._state.layout.is_solid([members[s] for s in chosen]))
            else None
        )

    def _choices(
        self, ranks: dict[str, _Rank], shapes: list[tuple[int, bool]], weights: dict[str, float]
    ) -> Iterator[_Choice]:
        """Yield what the group whose turn it is offers in each shape, until one needs no avoided node."""
        nodes, usable = self._turns[-1], sorted(ranks, key=ranks.__getitem__)
        reached = [slot for slot in usable if not ranks[slot][0]]
        for shards, striped in shapes:
            chosen = self._best_of(reached, shards, striped=striped)
            if not chosen and reached != usable:
                chosen = self._best_of(usable, shards, striped=striped)
            if not chosen and striped and self._absent_zones:
                chosen = self._state.layout.choose(usable, shards, striped=True, crowded=True)
            if chosen:
                avoided, work, _ = map(sum, zip(*map(ranks.__getitem__, chosen), strict=True))
                if weights:  # A piece takes no more room than parity, but more time.
                    chosen.sort(key=lambda s: (ranks[s][0], ranks[s][1] / weights.get(nodes[s].id, 1)))
                yield _Choice(avoided, not striped, work / shards, random.random(), chosen, usable, nodes)
                if not avoided:
                    return

    def _choose(self, pieces: int, step: int, avoid: Collection[str], load: Load | None = None) -> _Choice:
        state, layout, choices = self._state, self._state.layout, list[_Choice]()
        # Even before the others have joined, the control nodes say how large the cluster is at least.
        copies = max(layout.copies, min(COPIES, self._term.follower.control_count))
        may_code = pieces == DATA_SHARDS and state.settings.data_stripes > 1
        shapes = [(SHARDS, True)] * may_code + [(copies, False)]
        wanted = CHOICES if self._has_time else 1 if self._gap_s else 2
        for turn in range(len(self._turns)):
            self._turns.rotate(-1)
            works = self._works(nodes := self._turns[-1], step)
            if load:
                works = {slot: load(nodes[slot]) for slot in works}
            shards, striped = shapes[0]
            # Most groups would lose even if zones and machines let them have their idlest nodes.
            at_best = 0, not striped, sum(sorted(works.values())[:shards]) / shards
            if not choices or at_best <= min(choices)[:3]:
                ranks = {s: (nodes[s].id in avoid, work, random.random()) for s, work in works.items()}
                choices += self._choices(ranks, shapes, weights={} if load else self._weights)
            if turn + 1 >= wanted and choices:
                best = min(choices)
                if not best.avoided or turn > 4 * CHOICES:
                    break
        if choices:
            return min(choices)
        up = {member.machine for member in layout.ring if member.id not in state.down}
        if 0 < len(up) < min(COPIES, len(layout.machines)):
            raise Busy(f"too few machines are up for {copies} copies: see `hypersum health`")
        if state.full - state.down:
            raise DiskFull("too many disks are full: add nodes, or free space with `hypersum delete`")
        raise Busy(f"too few nodes are up for {copies} copies across zones: see `hypersum health`")

    def _place(
        self, pieces: int, step: int, avoid: Collection[str], load: Load | None = None
    ) -> Iterator[Placement]:
        choice, layout = self._choose(pieces, step, avoid, load), self._state.layout
        members = choice.members
        held, chosen = 1 if choice.copied else pieces, choice.chosen
        for index, slot in enumerate(chosen):
            self._add_work(members[slot], step, PIECE_WORK if index < held else 1, not choice.copied)
        # Each spare has a machine of its own, so a sender can take any without thinking of machines.
        spares, machines = [], {layout.machine_of(members[slot].id) for slot in chosen}
        for slot in choice.usable:
            if slot not in chosen and (machine := layout.machine_of(members[slot].id)) not in machines:
                spares.append(slot)
                machines.add(machine)
        limit = layout.zone_limit(len(chosen), striped=not choice.copied)
        for slot in (slot for slot in members if slot not in self._targets):
            node = (member := members[slot]).id
            slow = max(self._cpu_factor(node), self._weights.get(node, 1)) > SLOW or node in self._state.slow
            self._targets[slot] = Target(slot, node, member.endpoint, member.zone, slow)
        targets, others = (tuple(map(self._targets.__getitem__, some)) for some in (chosen, spares))
        yield Placement(held, targets, others, limit)
        for _ in range(pieces - held):
            yield from self._place(1, step, avoid)


def _weights_by_fullness(reports: Reports) -> dict[str, float]:
    sizes = {node: max(1, report.used_bytes + report.free_bytes) for node, report in reports.items()}
    usual, weights = median([reports[node].used_bytes / size for node, size in sizes.items()] or [0]), {}
    for node, size in sizes.items():
        excess = (reports[node].used_bytes - usual * size) / (
            usual * size + CHANCE_PIECES * cutting.PIECE_BYTES
        )
        weights[node] = max(LEAST_WEIGHT, min(MOST_WEIGHT, 2 ** (min(1, excess) / FULLER)))
    return weights


def _absent_zones(layout: Layout, missed: Set[str]) -> frozenset[str]:
    """Return the zone whose nodes have all missed a heartbeat, seconds before they are called down."""
    zones = _nodes_by_zone(layout)
    absent = [zone for zone, nodes in zones.items() if nodes <= missed]
    return frozenset(zone for zone in absent if len(zones[zone]) >= COPIES and len(zones) - len(absent) > 1)


@lru_cache(maxsize=1)
def _nodes_by_zone(layout: Layout) -> dict[str, set[str]]:
    zones = defaultdict[str, set[str]](set)
    for member in layout.ring:
        zones[member.zone].add(member.id)
    return zones
