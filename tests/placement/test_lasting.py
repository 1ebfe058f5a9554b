"""A tap's appends stay on their nodes, unless one of those is clearly the busiest or can't be used."""

import asyncio
from math import inf
from types import SimpleNamespace

import pytest

from hypersum.control.uploads import append_placement
from hypersum.protocol.uploads import Placement, Target
from tests.placement.site import run

ZONES = {"a": "x", "b": "x", "c": "y", "d": "x", "e": "z"}


class Nodes:
    def __init__(self, monkeypatch):
        self.now_s, self.away, self.placed = 0.0, set(), 0
        monkeypatch.setattr(append_placement, "monotonic", lambda: self.now_s)
        self.reports = {node: SimpleNamespace(busy=0.3, used_bytes=0, spare_bytes=100) for node in ZONES}
        members = {node: SimpleNamespace(id=node, cores=1) for node in ZONES}
        self.lasting = append_placement.Lasting(SimpleNamespace(members=members, reports=self.reports))

    def anew(self):
        self.placed += 1
        targets = tuple(Target(f"slot-{node}", node, node, zone) for node, zone in ZONES.items())
        return Placement(1, targets[:3], targets[3:], 2)

    def place(self, after_s=3, appends=True):
        self.now_s += after_s
        placement = self.lasting.place("tap", lambda member: member.id not in self.away, self.anew)
        if appends:
            self.lasting.on_append("tap")
        return "".join(target.node for target in placement.targets)


@pytest.fixture
def nodes(monkeypatch):
    (nodes := Nodes(monkeypatch)).place()
    return nodes


def test_it_stays_for_as_long_as_it_appends_and_no_longer(nodes):
    nodes.reports["c"].busy = 0.5
    assert ({nodes.place() for _ in range(100)}, nodes.placed) == ({"abc"}, 1)
    for _ in range(2):
        nodes.place(after_s=0.6 * append_placement.LAPSE_S, appends=False)
    assert nodes.placed == 2


def test_a_copy_leaves_a_busy_node_for_the_least_busy_that_keeps_the_zones_safe(nodes):
    nodes.reports["c"].busy, nodes.reports["d"].busy = 0.9, 0.0
    assert [nodes.place(), nodes.place()] == ["abe", "abe"]


def test_a_copy_leaves_a_disk_that_is_nearly_full(nodes):
    nodes.reports["a"].used_bytes, nodes.reports["e"].busy = 2000, 0.4
    assert nodes.place() == "dbc"


def test_it_is_placed_anew_when_one_of_its_nodes_is_away(nodes):
    nodes.away.add("b")
    nodes.place()
    assert nodes.placed == 2


async def filled(site):
    """Return nine machines that hold twenty days, and their coordinator's term."""
    machines = await site.found("abc" * 3)
    await asyncio.sleep(5)  # Nodes that join as the first data comes count as added, and are evened out.
    await site.fill(range(-20, 0))
    await asyncio.sleep(30)
    return machines, (await site.coordinator()).host.node.election.coordinator.term


def test_busy_nodes_even_their_disks_out_only_once_appends_have_stopped(tmp_path):
    async def scenario(site):
        machines, term = await filled(site)
        term.appended_s, capacity = inf, int(1.3 * max(machine.used_bytes() for machine in machines))
        for machine in machines:
            machine.host.node._usage.share = 0.9
        await asyncio.sleep(2)
        for machine in machines:
            machine.capacity = capacity * (2 if machine is machines[8] else 1)
        groups = dict(term.state.groups)
        await asyncio.sleep(60)
        assert term.state.groups == groups
        term.appended_s = -inf
        await asyncio.sleep(30)
        assert term.state.groups != groups

    run(scenario, tmp_path)


def test_uneven_disks_are_left_alone_while_they_have_ample_room(tmp_path):
    async def scenario(site):
        machines, term = await filled(site)
        state = term.state
        used, groups = max(machine.used_bytes() for machine in machines), dict(state.groups)
        for times, moves in (5, False), (2, False), (1.3, True):
            for machine in machines:
                machine.capacity = int(times * used) * (2 if machine is machines[8] else 1)
            await asyncio.sleep(60)
            assert (state.groups != groups) == moves

    run(scenario, tmp_path)
