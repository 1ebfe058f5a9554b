"""Moves slots: off nodes that are leaving, failing or full, apart by zone and machine, and to emptier disks.

It changes only the table, and the audits then move the data. It waits for nothing but the disks' reports,
since the journal may have nowhere to be written until a slot has moved.
"""

import asyncio
from collections import Counter
from collections.abc import Collection
from math import inf
from statistics import fmean
from time import monotonic

from msgspec.structs import replace

from hypersum.control.audit import room_estimates
from hypersum.control.audit.blob_index import Holding, Holdings
from hypersum.control.audit.findings import Redundancy
from hypersum.control.audit.settled_days import SettledDays
from hypersum.control.state import events, slot_plans
from hypersum.control.state.slot_plans import UNEVEN, Space
from hypersum.control.state.term import Term
from hypersum.control.uploads.append_placement import LAPSE_S
from hypersum.protocol.placement import Homes, Layout
from hypersum.protocol.stripes import shard_size
from hypersum.store.pacing import paced

TICK_S, NODES_A_TICK = 0.25, 250
EMPTY_BYTES = 2**16  # A cluster with less than this on each disk has only its journal.
SETTLE_S = 2.0  # Nodes that are added together are evened out together.
SMALL_CLUSTER = 64
STEPS_A_TURN = 4
LISTED_GROUPS = 64  # At once, since each may have years of blobs.
BUSY = 0.4  # Of the machines' time, on average.
REST_AUDITS = 20  # After moves that didn't help, such as where zones differ in size.


class Balancer:
    def __init__(self, term: Term, holdings: Holdings, settled: SettledDays, redundancy: Redundancy) -> None:
        self._settled = settled
        self._term, self._state, self._holdings, self._redundancy = term, term.state, holdings, redundancy
        self._mended: tuple[object, ...] = ()
        self._mended_s = self._changed_s = self._rest_until_s = -inf
        self._known = {member.id for member in term.state.layout.ring}
        # Nodes have been added, so even a small difference is worth evening out.
        self._growing = not term.state.groups or any(group.leaving for group in term.state.groups.values())
        self._spread = inf
        self._vacated = set[
            tuple[str, str]
        ]()  # Each group and node, for lack of room, until the group is whole.

    async def run(self) -> None:
        while True:
            # Planning looks at every node, so a larger cluster does it less often.
            await asyncio.sleep(TICK_S * (1 + len(self._state.members) / NODES_A_TICK))
            if self._state.is_trusted:  # A migration needs places for its copies too.
                await self._mend()
            if not self._state.halted:
                await self._even_out()

    def _disks(self) -> dict[str, Space]:
        """Return those that may take slots, as they will be when each holds just what its slots call for."""
        state, shift, inflow = self._state, Counter[str](), Counter[str]()
        working = 0  # A node that has no more than this left may be stuck.
        for trouble in self._redundancy.troubles.values():
            shift.update(trouble.shift)
            inflow.update(trouble.inflow)
            working = max([working, *trouble.needs.values()])
        return {
            m.id: Space(
                used=r.used_bytes + shift.get(m.id, 0),
                capacity=r.used_bytes + r.free_bytes,
                room=r.spare_bytes - shift.get(m.id, 0),
                ready=r.spare_bytes - inflow.get(m.id, 0) - working,
                is_slow=m.id in state.slow,
            )
            for m in state.layout.ring
            if (r := state.reports.get(m.id)) and m.id not in state.down and not r.failing
        }

    async def _sizes(self, layout: Layout, groups: Collection[str]) -> dict[str, Counter[str]]:
        sizes, known = {group: Counter[str]() for group in sorted(groups)}, dict[tuple[object, ...], Homes]()

        async def add(holdings: list[Holding]) -> None:
            async for kept in paced(holdings):
                stripe = kept.stripe
                if not (homes := known.get(key := (stripe.holders, len(stripe.sizes)))):
                    homes = known[key] = layout.shard_homes(stripe)
                for index, nodes in enumerate(homes):
                    for node in nodes:
                        sizes[kept.group][node] += shard_size(stripe.sizes, index)

        for section in self._holdings.sections() if groups else ():
            await add(list(self._holdings.kept([section], sizes.keys())))
        for at in range(0, len(sizes), LISTED_GROUPS):
            await add((await self._settled.kept(list(sizes)[at : at + LISTED_GROUPS]))[0])
        return sizes

    async def _apply(self, layout: Layout, plan: slot_plans.Plan, purpose: str) -> None:
        if steps := [step async for step in paced(plan, stride=STEPS_A_TURN)]:
            self._term.handle(events.SlotsPlanned(steps[-1], layout.groups, purpose))

    def _stuck(self) -> set[tuple[str, str]]:
        """Return each group and node that lacks room for a copy, and isn't about to delete others."""
        troubles, reports = self._redundancy.troubles, self._state.reports
        shedding = {node for trouble in troubles.values() for node in trouble.shedding}
        return {
            (group, node)
            for group, trouble in troubles.items()
            for node, size in trouble.needs.items()
            if node not in shedding and node in reports and reports[node].spare_bytes <= size
        }

    async def _mend(self) -> None:
        state, layout = self._state, self._state.layout
        stuck, troubles = set[tuple[str, str]](), self._redundancy.troubles
        if self._redundancy.is_current:  # Until then, the room that the last moves will take isn't known.
            stuck = self._stuck()
            self._vacated = {
                (g, n) for g, n in self._vacated if g in troubles or "" in layout.groups[g].nodes
            }
        seen = layout, frozenset(state.full), frozenset(state.down), len(state.reports), stuck
        if seen == self._mended and monotonic() < self._mended_s + state.settings.audit_every_s:
            return
        self._mended, self._mended_s, disks = seen, monotonic(), self._disks()
        keeping = {m.id for m in layout.ring if not (m.id in state.full and state.reports[m.id].failing)}
        is_unsound = slot_plans.unsound(layout, disks, keeping)
        names = {group.id async for group in paced(layout.groups.values()) if is_unsound(group)}
        names |= {group for group, _ in stuck} & layout.groups.keys()
        if names and disks:
            sizes = await self._sizes(layout, names)
            plan = slot_plans.mended(layout, disks, sizes, keeping, stuck, self._vacated)
            await self._apply(layout, plan, "to keep them safe")
            after = {name: state.groups[name].nodes for name in names}
            self._vacated |= {(g, n) for g, n in stuck if g in after and "" in after[g] and n not in after[g]}

    def _must_wait(self, nodes: Collection[str]) -> bool:
        """Appends go to the less busy machines on purpose, and stop going to fuller disks by themselves.

        Moving slots would undo that, and take tiles from the workers that add to them every few seconds.
        A backlog's files go to the emptier disks too, and leave no machine time to spare.
        """
        if self._term.leases.backlog or self._term.saturation.has_lasted(0, monotonic()):
            return True
        if self._growing or monotonic() > self._term.appended_s + LAPSE_S:
            return False
        return fmean(self._state.reports[node].busy for node in nodes) > BUSY

    async def _even_out(self) -> None:
        state, layout, now_s = self._state, self._state.layout, monotonic()
        disks, rest_s = self._disks(), REST_AUDITS * state.settings.audit_every_s
        if joined := {member.id for member in layout.ring} - self._known:
            self._changed_s, self._growing, self._spread, self._rest_until_s = now_s, True, inf, -inf
        unheard = joined - disks.keys() - state.down - state.full  # They count as new until they report.
        self._known = {member.id for member in layout.ring} - unheard
        if not disks or state.closing or now_s < self._rest_until_s or self._must_wait(disks):
            return
        settled = now_s > self._changed_s + SETTLE_S
        if sum(disk.used for disk in disks.values()) < EMPTY_BYTES * len(disks):
            if self._growing and (settled or len(disks) < SMALL_CLUSTER):
                await self._apply(
                    layout, slot_plans.evened_by_count(layout, disks), "to share out the first data"
                )
                self._growing = False
            return
        troubles = self._redundancy.troubles.values()
        # An earlier coordinator may have seen them join.
        has_new = self._growing or slot_plans.has_new_disk(layout, disks)
        if is_stalled := has_new and room_estimates.are_stalled(state, troubles, {}):
            # Only the new nodes can end those moves. No room that they would free may be counted on.
            disks = {node: replace(disk, room=min(disk.room, disk.ready)) for node, disk in disks.items()}
        if not self._redundancy.has_seen_all or (not is_stalled and any(t.orders for t in troubles)):
            self._changed_s = now_s  # The reports have yet to show what has moved.
        elif settled and not state.stands_back and self._redundancy.is_current:
            self._growing &= now_s < self._changed_s + rest_s
            deviations = slot_plans.deviations(disks)
            worst = max(map(abs, deviations.values()))
            spread = sum(deviation**2 for deviation in deviations.values())
            is_lopsided = slot_plans.has_new_disk(layout, disks) or slot_plans.is_pressing(disks)
            if worst < UNEVEN or not (self._growing or is_lopsided):
                self._spread = inf
            elif spread > 0.95 * self._spread:
                self._spread, self._rest_until_s = inf, now_s + rest_s
            else:
                sizes = await self._sizes(layout, slot_plans.worth_sizing(layout, deviations))
                await self._apply(layout, slot_plans.evened(layout, disks, sizes), "to even out disks")
                self._spread, self._changed_s = spread, monotonic()
