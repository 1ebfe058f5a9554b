"""A pushed slice reaches the task that wants it, and stands in for nothing else."""

import asyncio
from functools import partial

import pytest

from hypersum.matrix.keys import FIRST, LAST
from hypersum.node import greeting, pushing
from hypersum.protocol.messages import PushSlice, ReadPushed
from hypersum.work.adding import perform_together
from hypersum.work.band import lead
from tests.rounds.memory import Site
from tests.rounds.pushes import Cluster
from tests.simulation.loop import simulate


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setattr(pushing, "MIN_LEAF_BYTES", 0)
    return Cluster()


@pytest.mark.parametrize(("gatherers", "packets"), [(3, 300), (2, 100)])
@pytest.mark.parametrize("holders", ["abcdef" * 2, "a" * 20 + "cf", "bf"])
@pytest.mark.parametrize("slow", ["", "c"])
def test_a_close_calls_no_holder_of_a_leaf(cluster, monkeypatch, gatherers, packets, holders, slow):
    """However its leaves fall, and whichever worker gathers them."""
    for module in "plan.bands", "node.pushing":
        monkeypatch.setattr(f"hypersum.{module}.GATHERERS", gatherers)
    cluster.slow.update(slow)
    for leaf in (leaves := [cluster.leaf(holder, packets) for holder in holders]):
        asyncio.run(cluster.push(leaf))
    assert cluster.add(leaves) == []
    handed_on = [(node, other) for node, other, kind in cluster.calls if kind is ReadPushed and node != other]
    assert slow or len(holders) < 2 * gatherers or not handed_on


@pytest.mark.parametrize("comes", [True, False])
def test_a_push_that_is_on_its_way_is_awaited_but_not_relied_on(cluster, comes):
    async def scenario():
        early, late, hi = cluster.leaf("a"), cluster.leaf("a"), cluster.day.starts[1]
        await cluster.push(early)
        reading = asyncio.ensure_future(cluster.slice("a", late.ref, FIRST, hi, beside=[early.ref]))
        await asyncio.sleep(pushing.LATE_S / 2)
        expected = await Site(cluster.day.blobs, "").slice(late.ref, FIRST, hi)
        if comes:
            await cluster.nodes["a"].on_push_slice(PushSlice(late.ref, FIRST, hi, expected))
        assert await reading == expected

    simulate(scenario(), 0)
    assert len(cluster.fetched) == (not comes)


def test_a_node_greets_whom_it_will_call_and_in_a_close_only_for_the_round(cluster, monkeypatch):
    monkeypatch.setattr(greeting, "GATHERERS", 1)
    node, clock = cluster.nodes["e"], [0.0]
    monkeypatch.setattr(greeting, "monotonic", lambda: clock[0])
    greeter = greeting.Greeter(node._storage, node)

    def greeted():
        for member in (due := greeter.due()):
            asyncio.run(greeter.greet(member, due[member]))
        return "".join(member.id for member in due)

    node._follower.stands_back = True
    assert greeted() == "f"
    node._follower.stands_back = False
    assert (greeted(), greeted()) == ("c", "")
    clock[0] += max(greeting.AGAIN_S)
    assert greeted() == "fc"


def test_a_lead_greets_its_team_once_in_each_close_and_on_several_connections(cluster, monkeypatch):
    monkeypatch.setattr(greeting, "GATHERERS", 1)
    greeter, seen = greeting.Greeter(cluster.nodes["d"]._storage, cluster.nodes["d"]), []
    for is_closing in False, True, True, False, True:
        cluster.nodes["d"]._follower.stands_back = is_closing
        for member, connections in (due := greeter.due()).items():
            asyncio.run(greeter.greet(member, connections))
        seen.append({member.id: connections for member, connections in due.items()})
    assert seen == [(team := {"e": 2, "f": 4}) | {"b": 1}, team, {}, {}, team]


def test_another_gatherer_stands_in_for_a_slow_one_and_the_next_node_for_a_slow_lead(cluster, monkeypatch):
    for module in "plan.bands", "node.pushing", "node.greeting":
        monkeypatch.setattr(f"hypersum.{module}.GATHERERS", 2)
    cluster.slow.update("cd")
    for leaf in (leaves := [cluster.leaf(holder, 100) for holder in "abcdef" * 2]):
        asyncio.run(cluster.push(leaf))
    assert cluster.add(leaves) == []
    assert {(node, other) for node, other, kind in cluster.calls if kind is ReadPushed} == {
        (n, n) for n in "bef"
    }
    due = greeting.Greeter(cluster.nodes["e"]._storage, cluster.nodes["e"]).due()
    assert {member.id: count for member, count in due.items() if count > 1} == {"d": 2, "f": 5}


@pytest.mark.parametrize("is_cut", [False, True])
def test_a_small_leaf_is_pushed_only_with_the_others_of_a_large_file(cluster, monkeypatch, is_cut):
    monkeypatch.setattr(pushing, "MIN_LEAF_BYTES", 2**17)
    asyncio.run(cluster.push(cluster.leaf("f"), is_cut))
    assert any(node._held for node in cluster.nodes.values()) == is_cut


@pytest.mark.parametrize("is_backlog", [False, True])
def test_nothing_is_pushed_in_a_backlog(cluster, is_backlog):
    cluster.nodes["f"]._follower.heartbeat.strained = is_backlog
    asyncio.run(cluster.push(cluster.leaf("f")))
    assert any(node._held for node in cluster.nodes.values()) != is_backlog


@pytest.mark.parametrize("fault", ["wider range", "other leaf", "damaged", "too old", "no room"])
def test_anything_else_is_fetched(cluster, monkeypatch, fault):
    async def scenario():
        ref, node, hi = cluster.leaf("f").ref, cluster.nodes["a"], cluster.day.starts[1]
        data = await Site(cluster.day.blobs, "").slice(ref, FIRST, hi)
        if limit := {"too old": "HELD_S", "no room": "HELD_BYTES"}.get(fault):
            monkeypatch.setattr(pushing, limit, 0)
        await node.on_push_slice(PushSlice(ref, FIRST, hi, data[:-1] + b"?" if fault == "damaged" else data))
        wanted = (
            cluster.leaf("f").ref if fault == "other leaf" else ref,
            FIRST,
            LAST if fault == "wider range" else hi,
        )
        assert await cluster.slice("a", *wanted) == await Site(cluster.day.blobs, "").slice(*wanted)

    asyncio.run(scenario())
    assert cluster.fetched == [("a", "f")]


@pytest.mark.parametrize("row", [9, 300, 3999])
def test_tiles_without_samples_are_added_to_only_if_they_gain(cluster, monkeypatch, row):
    """Nearly all of the close's cells are of one row, and a few that no sample shows lie anywhere."""
    monkeypatch.setattr("tests.rounds.memory.lead", partial(lead, can_hold=True))
    monkeypatch.setattr("hypersum.plan.bands.choose_helpers", lambda starts, *_: [()] * len(starts))
    day, before, orders = cluster.day, cluster.day.tiles, []

    async def send(worker, own):
        orders.extend(own)
        with (node := cluster.nodes[worker]).site_for(own) as site:
            return await node.hold(own, await perform_together(site, own))

    day.send = send
    leaves = [cluster.leaf("a", 1200, row=1), cluster.leaf("b", 3, row=row), cluster.leaf("c", 3)]
    assert not day.run(day.plan(leaves))
    day.check()
    assert any(order.held for order in orders)
    assert 0 < len({tile.lo for order in orders for tile in order.old}) < len(before) / 2
