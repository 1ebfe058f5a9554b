"""A node or a coordinator that can only call, or only be called, is passed over."""

import asyncio
import time
from unittest.mock import patch

import pytest

from hypersum.client import health
from hypersum.control.rounds import leads
from hypersum.control.rounds.runner import Runner
from hypersum.errors import HypersumError
from hypersum.matrix.keys import FIRST, LAST
from hypersum.node.relay import ask_each
from hypersum.node.slices import Slices
from hypersum.node.transport import peer_route
from hypersum.plan.bands import TEAM
from hypersum.plan.stored import Ref
from hypersum.protocol import api, uploads
from hypersum.protocol.messages import Lead, ListFolders
from hypersum.store.whole import WholeCatalog
from tests.simulation.captures import draw_files, file_of
from tests.simulation.loop import DAY, simulate
from tests.support.cluster.readers import random_tile
from tests.support.simulation.links import coordinators, links, started, until

JUMBO_FRAME = 9000


@pytest.mark.parametrize("fault", ["deaf", "mute", "deaf to workers", "cut from workers"])
def test_a_coordinator_that_most_nodes_cannot_work_with_is_replaced_for_good(fault):
    async def scenario():
        cluster = await started(7, files := draw_files(1, midnight=False))
        [first], everyone, workers = coordinators(cluster), cluster.members, cluster.members[3:]
        cluster.dropped = {
            "deaf": links(everyone, [first]),
            "mute": links([first], everyone),
            "deaf to workers": links(workers, [first]),
            "cut from workers": links(workers, [first]) | links([first], workers),
        }[fault]
        await until(lambda: coordinators(cluster).keys() - {first}, 40)
        await asyncio.wait_for(cluster.send(files[0]), 60)
        second = {member: own for member, own in coordinators(cluster).items() if member != first}
        await until(lambda: first not in coordinators(cluster), 1)  # It learns of that at its next commit.
        await asyncio.sleep(60)
        assert coordinators(cluster) == second and len(second) == 1 and not cluster.judge.broken

    simulate(scenario(), 0)


def test_a_deaf_coordinator_is_replaced_though_it_commits_faster_than_the_catalog_loads():
    load = WholeCatalog.load

    async def slowly(*arguments):
        await asyncio.sleep(3)
        await load(*arguments)

    async def scenario():
        cluster = await started(7, files := draw_files(1, midnight=False))
        [first] = coordinators(cluster)
        cluster.dropped = links(cluster.members, [first])
        with patch.object(WholeCatalog, "load", slowly):
            await until(lambda: coordinators(cluster).keys() - {first}, 40)
            await asyncio.wait_for(cluster.send(files[0]), 60)
        assert first not in coordinators(cluster) and not cluster.judge.broken

    simulate(scenario(), 0)


@pytest.mark.parametrize("inward", [True, False], ids=["inward", "outward"])
def test_a_coordinator_that_loses_large_packets_is_replaced(inward):
    async def scenario():
        cluster = await started(7)
        [first], request = coordinators(cluster), cluster.network.request

        def small_only(sender, address, method, route, body, *rest):
            if len(body) > JUMBO_FRAME and first.address == (address if inward else sender):
                return asyncio.Queue(), lambda: None
            return request(sender, address, method, route, body, *rest)

        cluster.network.request = small_only
        await until(lambda: coordinators(cluster).keys() - {first}, 60)

    simulate(scenario(), 0)


@pytest.mark.parametrize("fault", ["deaf", "mute", "cut from the coordinator"])
def test_a_standby_with_bad_links_deposes_nobody(fault):
    async def scenario():
        cluster = await started(5)
        [first] = before = coordinators(cluster)
        standby, everyone = next(m for m in cluster.members if m != first), cluster.members
        cluster.dropped = {
            "deaf": links(everyone, [standby]),
            "mute": links([standby], everyone),
            "cut from the coordinator": links([standby], [first]) | links([first], [standby]),
        }[fault]
        await asyncio.sleep(60)
        assert coordinators(cluster) == before

    simulate(scenario(), 0)


def test_a_relay_that_cannot_call_takes_none_of_its_team_out_of_service():
    async def scenario():
        cluster = await started(TEAM + 5)
        [coordinator] = coordinators(cluster).values()
        follower, by_id = coordinator.term.follower, {member.id: member for member in cluster.members}
        vias = {cluster.host(member).node.follower.heartbeat.via for member in cluster.members[3:]}
        relay = next(member for member in cluster.members[3:] if member.address in vias)
        cluster.dropped = links([relay], cluster.members)
        for _ in range(40):
            await asyncio.sleep(0.5)
            assert coordinator.state.down <= {relay.id}

        cluster.dropped = set()
        await until(lambda: not follower.down, 20)
        mute = by_id[follower.layout.teams(by_id)[0][0]]
        cluster.dropped = links([mute], cluster.members)
        asking = ask_each(follower, dict.fromkeys(by_id, ListFolders()))
        assert (await cluster.host(by_id[follower.me.id]).process.spawn(asking)).keys() == by_id.keys()

    simulate(scenario(), 0)


@pytest.mark.parametrize("reaches_coordinator", [False, True])
def test_a_worker_that_cannot_call_is_down_and_named_until_it_can(reaches_coordinator):
    async def scenario():
        cluster = await started(7)
        [(first, coordinator)], mute = coordinators(cluster).items(), cluster.members[5]
        cluster.dropped = links([mute], cluster.members) - links([mute] * reaches_coordinator, [first])
        host = cluster.host(mute)
        call = host.process.spawn(host.node.peers.call(cluster.members[4].address, ListFolders()))
        await until(lambda: coordinator.state.down, 20)
        await asyncio.sleep(20)
        reasons = health.judge(await coordinator.answer(api.GetStatus()), [], time.time())
        assert [(reason.kind, reason.message[:2]) for reason in reasons] == [("mute-node", "5 ")]
        assert call.exception() and host.node.is_stuck()
        cluster.dropped = set()
        await until(lambda: not coordinator.state.down, 5)

    simulate(scenario(), 0)


@pytest.mark.parametrize("reaches_coordinator", [False, True])
def test_one_of_three_nodes_is_mute_only_if_it_can_call_neither_other(reaches_coordinator):
    async def scenario():
        cluster = await started(3)
        [(first, coordinator)] = coordinators(cluster).items()
        mute, other = (member for member in cluster.members if member != first)
        cluster.dropped = links([mute], [other] if reaches_coordinator else [other, first])
        host = cluster.host(mute)
        call = host.process.spawn(host.node.peers.call(other.address, ListFolders()))
        await asyncio.sleep(20)
        assert call.exception() and coordinator.state.down == (set() if reaches_coordinator else {mute.id})
        cluster.dropped = set()
        await until(lambda: not coordinator.state.down, 5)

    simulate(scenario(), 0)


def test_a_worker_that_nobody_can_call_stays_given_up_until_it_answers():
    async def scenario():
        cluster = await started(7, give_up_node_s=15)
        [coordinator], deaf = coordinators(cluster).values(), cluster.members[5]
        cluster.dropped, members = links(cluster.members, [deaf]), coordinator.state.members
        await until(lambda: members[deaf.id].state == "out", 30)
        for _ in range(300):
            await asyncio.sleep(0.1)
            assert members[deaf.id].state == "out" and deaf.id in coordinator.state.down
        cluster.dropped = set()
        await until(lambda: members[deaf.id].state == "in", 10)

    simulate(scenario(), 0)


@pytest.mark.parametrize(("nodes", "cut"), [(3, 1), (5, 1), (7, 2)])
def test_a_node_that_can_call_all_but_the_coordinator_goes_through_another_and_is_named(nodes, cut):
    async def scenario():
        cluster = await started(nodes, [file := draw_files(1, midnight=False)[0]])
        [(first, coordinator)] = coordinators(cluster).items()
        members = [member for member in cluster.members if member != first][-cut:]
        cluster.dropped = links(members, [first])

        async def reasons():
            found = health.judge(await coordinator.answer(api.GetStatus()), [], time.time())
            return [reason.message for reason in found if reason.kind == "mute-node"]

        for host in map(cluster.host, members):
            assert await host.process.spawn(host.node.follower.ask(api.ListDays(), patience_s=12)) == []
            async with asyncio.timeout(1):
                opening = host.node.ingest.open(uploads.OpenUpload(file.tap, (1,)), b"")
                assert (await host.process.spawn(opening)).ticket
                with pytest.raises(HypersumError, match="no captures"):
                    await host.process.spawn(host.node.follower.ask(api.Publish("2020-01-01"), patience_s=0))
        await asyncio.sleep(30)
        [message] = await reasons()
        assert all(member.id in message for member in members) and not coordinator.state.down
        cluster.dropped = set()
        await asyncio.sleep(10)
        assert not await reasons() and coordinators(cluster) == {first: coordinator}

    simulate(scenario(), 0)


@pytest.mark.parametrize("count", [1, 2])
def test_leaves_are_read_through_their_holders_relay_if_only_that_and_the_coordinator_reach_it(count):
    async def scenario():
        cluster = await started(TEAM + 5)
        layout = cluster.host(cluster.members[0]).node.follower.layout
        workers = {member.id: member for member in cluster.members if not member.control}
        holder, reader = (workers[team[-1]] for team in layout.teams(workers))
        blob, data = f"{DAY}/1-{'0' * 16}.a", random_tile(9)
        await cluster.host(holder).process.spawn(cluster.host(holder).node.counting.save(blob, data))
        cluster.dropped = links([reader], [holder])
        slices, ref = Slices(cluster.host(reader).node.storage), Ref(blob, (holder.id,), 0, len(data))

        async def read():
            return await asyncio.gather(*(slices.read(ref, FIRST, LAST) for _ in range(count)))

        assert await cluster.host(reader).process.spawn(read()) == [data] * count

    simulate(scenario(), 0)


def test_a_day_is_published_though_the_coordinator_cannot_call_the_first_nodes_of_its_team():
    lead, teams = Runner.lead, []

    def noting(runner, band):
        teams.append([worker.id for worker in band.team])
        return lead(runner, band)

    async def scenario():
        cluster = await started(TEAM + 5, files := [file_of(n, start_s=0, packets=10) for n in range(3)])
        [(first, coordinator)], by_id = coordinators(cluster).items(), {m.id: m for m in cluster.members}

        async def published(file):
            await cluster.send(file)
            await asyncio.wait_for(cluster.publish(api.Publish, DAY), 120)

        await published(files[0])
        far = [by_id[node] for node in teams[-1] if node != first.id][: leads.TRIES + 1]
        assert [member.id for member in far[: leads.TRIES]] == teams[-1][: leads.TRIES]
        await cluster.send(files[1])
        cluster.dropped = links([first], far) | links(far, [first])
        await published(files[1])
        asked, filtered = set(), cluster.network.request

        def watched(sender, address, method, route, *rest):
            asked.update([address] * (route == peer_route(Lead)))
            return filtered(sender, address, method, route, *rest)

        cluster.network.request = watched
        await published(files[2])
        assert asked and not asked & {member.address for member in far}
        assert coordinators(cluster) == {first: coordinator} and not coordinator.state.down
        assert cluster.judge.day(DAY).published == 3 and not cluster.judge.broken

    with patch.object(Runner, "lead", noting):
        simulate(scenario(), 0)
