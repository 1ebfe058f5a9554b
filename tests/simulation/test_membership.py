"""No grow, drain or returning machine stops the cluster, or changes it unasked."""

import asyncio

import pytest
from msgspec.structs import replace

from hypersum.errors import Denied, HypersumError
from hypersum.protocol import api
from hypersum.protocol.config import Control, Settings
from hypersum.protocol.messages import Join
from hypersum.store.catalog import HEAD
from hypersum.store.commits import decode_head
from tests.simulation.captures import draw_files
from tests.simulation.disks import Disk
from tests.simulation.loop import simulate
from tests.simulation.machines import Running
from tests.support.simulation.links import coordinators, started, until


def start(cluster, member, config):
    disk = cluster.disks.setdefault(member, Disk(member.id, cluster.judge))
    cluster.network.hosts[member.address] = host = Running(config, member, disk)
    return host


def grown(cluster, *added, **changes):
    control = (*cluster.config.control, *(Control(member.id, member.address) for member in added))
    return replace(cluster.config, control=control, **changes)


async def drain(cluster, member):
    while not await cluster.ask(api.Drain(member.id)):
        await asyncio.sleep(1)


def test_of_two_dead_nodes_the_first_that_is_drained_leaves_too():
    async def scenario():
        cluster = await started(6, files := draw_files(6, midnight=False), audit_every_s=1)
        for file in files:
            await cluster.send(file)
        for member in (dead := cluster.members[4:]):
            cluster.host(member).kill(silent=False)
        await asyncio.sleep(10)
        for member in dead:
            await drain(cluster, member)
        await asyncio.sleep(30)
        assert not (await cluster.ask(api.GetStatus())).roster.down

    simulate(scenario(), 0)


def test_during_a_grow_the_settings_are_those_of_most_of_the_five():
    async def scenario():
        cluster = await started(4)
        added = [api.Member(f"new{n}", f"new{n}:1", "a", 1, control=True) for n in range(2)]
        config = grown(cluster, *added, settings=Settings(keep_captures_s=5))
        for member in added:
            start(cluster, member, config)
        [(first, coordinator)] = coordinators(cluster).items()
        for _ in range(100):
            await asyncio.sleep(0.1)
            assert coordinator.state.settings == Settings()
        cluster.host(third := next(m for m in cluster.members if m != first)).kill(silent=False)
        start(cluster, third, config)
        await until(lambda: coordinator.state.settings == config.settings, 10)

    simulate(scenario(), 0)


@pytest.mark.parametrize("vacant", [False, True], ids=["its replacement coordinates", "nobody does"])
def test_a_replaced_control_machine_that_returns_takes_no_term(vacant):
    async def scenario():
        cluster = await started(6)
        old, others = cluster.members[2], cluster.members[:2]
        new = replace(old, address="new:1")
        for member in old, *others:
            cluster.host(member).kill(silent=False)
        config = replace(cluster.config, control=(*cluster.config.control[:2], Control(new.id, new.address)))
        replacement = start(cluster, new, config)
        await until(lambda: replacement.node.election.coordinator, 10)
        for member in others:
            start(cluster, member, config)
        await asyncio.sleep(10)
        term = decode_head(cluster.stored.get(HEAD)).term
        if vacant:
            cluster.network.cut |= {(member.address, "catalog") for member in (new, *others)}
        returned = start(cluster, old, cluster.config)
        await asyncio.sleep(20)
        assert decode_head(cluster.stored.get(HEAD)).term == term
        cluster.network.cut.clear()
        if not vacant:  # With the coordinator at an address that its file lacks, it may only wait.
            assert not returned.node.follower.is_following
        assert not any(duty.done() for duty in replacement.duties)

    simulate(scenario(), 0)


def test_a_drain_is_refused_if_the_catalog_needs_the_node():
    async def scenario():
        cluster = await started(7)
        for member in cluster.members[:3]:
            node = cluster.host(member).node
            node.etcd = type(node.etcd)(waiting=False, count=3, on_worker=lambda: None)
        await asyncio.sleep(2)
        first, second = (member for member in cluster.members[:3] if member not in coordinators(cluster))
        await drain(cluster, first)
        for _ in "on", "off":
            with pytest.raises(HypersumError, match=r"1 of 3 control nodes .* would stop the cluster"):
                await cluster.ask(api.Drain(second.id))
            cluster.host(first).kill(silent=False)
            await asyncio.sleep(5)
        await drain(cluster, cluster.members[6])

    simulate(scenario(), 0)


def test_a_join_that_was_held_up_undoes_no_drain_but_a_restart_does():
    async def scenario():
        cluster = await started(7)
        [coordinator], member = coordinators(cluster).values(), cluster.members[6]
        answer, joins = coordinator._handlers[Join], []

        async def noted(call):
            joins.append(call)
            return await answer(call)

        coordinator._handlers[Join] = noted
        for _ in range(2):
            await drain(cluster, member)
            cluster.host(member).kill(silent=False)
            for late in Join(cluster.host(member).node.follower.me, restarted=True), *joins:
                await coordinator.answer(late)
                assert coordinator.state.members[member.id].drained
            cluster.start(member)
            await until(lambda: coordinator.state.members[member.id].state == "in", 5)

    simulate(scenario(), 0)


@pytest.mark.parametrize("refusing", [1, 2])
def test_a_node_stops_only_if_most_control_nodes_refuse_its_secret(refusing):
    async def refuse(*_):
        raise Denied("only the cluster's nodes may ask this")

    async def scenario():
        cluster = await started(4)
        [first] = coordinators(cluster)
        cluster.host(first).process.paused = True
        for member in [member for member in cluster.members[:3] if member != first][:refusing]:
            cluster.host(member).handlers[Join] = refuse
        host = start(cluster, api.Member("new", "new:1", "a", 1), cluster.config)
        await asyncio.sleep(1)
        cluster.host(first).process.resume()
        await asyncio.sleep(5)
        assert sum(bool(duty.done() and duty.exception()) for duty in host.duties) == refusing - 1
        assert host.node.follower.is_following == (refusing == 1)

    simulate(scenario(), 0)


def test_workers_that_a_grow_names_as_control_nodes_put_a_join_off():
    async def scenario():
        cluster = await started(5)
        call = Join(api.Member("new", "new:1", "a", 1), restarted=True)
        refusal = await cluster.host(cluster.members[3]).node.peers.call(cluster.members[4].address, call)
        assert "isn't a control node" in refusal.reason and not refusal.rival

    simulate(scenario(), 0)


@pytest.mark.parametrize("lost", [False, True], ids=["a worker returns", "the catalog is lost"])
def test_nodes_with_the_earlier_file_join_a_coordinator_that_a_grow_has_added(lost):
    async def scenario():
        cluster = await started(5, give_up_node_s=10)
        first, worker = cluster.members[:3], cluster.members[4]
        added = [api.Member(f"new{n}", f"new{n}:1", "a", 1, control=True) for n in range(2)]
        hosts = [start(cluster, member, grown(cluster, *added)) for member in added]
        await asyncio.sleep(5)
        for host in *map(cluster.host, (*first, worker)), *hosts * lost:
            host.kill(silent=False)
        await asyncio.sleep(5)
        if lost:
            cluster.judge.require, cluster.stored.sealed = lambda *_: None, {}
            hosts = [start(cluster, member, grown(cluster, *added)) for member in added]
        await until(lambda: any(host.node.election.coordinator for host in hosts), 10)
        [state] = (one.state for host in hosts if (one := host.node.election.coordinator))
        for member in first:
            cluster.start(member)
        await until(lambda: lost or state.members[worker.id].state == "out", 30)
        cluster.start(worker)
        await until(
            lambda: len({m.id for m in state.members.values() if m.state == "in"} - state.down) == 7, 30
        )

    simulate(scenario(), 0)


def test_the_last_control_node_of_a_sqlite_catalog_is_not_drained():
    async def scenario():
        cluster = await started(6, audit_every_s=1)
        for member in cluster.members[:2]:
            await asyncio.wait_for(drain(cluster, member), 120)
        with pytest.raises(HypersumError, match="would stop the cluster"):
            await cluster.ask(api.Drain(cluster.members[2].id))

    simulate(scenario(), 0)
