"""Work goes round a slow machine. Time is virtual, so these can't be upset by a busy one."""

import asyncio
import time
from functools import partial
from unittest.mock import AsyncMock, patch

import pytest
from msgspec.structs import replace

from hypersum.client.health import judge
from hypersum.control.rounds import scheduler
from hypersum.control.state.slowness import NAMED_S
from hypersum.node import recounting, sending
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.messages import Lead, ReserveFrom
from hypersum.store.payload import CHUNK_BYTES
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster

FILES = [file_of(stream, start_s=0, packets=5) for stream in range(24)]
SLOW_S = 100


async def started(data_stripes=4):
    cluster = Cluster(FILES, "abcabc", Settings(data_stripes=data_stripes), piece_bytes=512)
    await cluster.start_all()
    return cluster, cluster.host(cluster.members[4]).node


@pytest.mark.parametrize("probes_show_it", [False, True])
@pytest.mark.parametrize("data_stripes", [1, 4])
def test_a_slow_nodes_group_counts_its_captures_in_a_rebuild(data_stripes, probes_show_it):
    async def scenario():
        cluster, slow = await started(data_stripes)
        for file in FILES:
            await cluster.send(file)
        await cluster.publish(api.Publish, DAY)
        stripes = [stripe for receipt in cluster.judge.receipts(DAY) for stripe in receipt.stored.stripes]
        assert sum(slow.follower.layout.homes[stripe.holders[0]] == slow.me.id for stripe in stripes) >= 2

        async def stall(run, function):
            if probes_show_it:
                set_probes(cluster, slow, "cpu")
            await asyncio.sleep(SLOW_S)
            return await run(function)

        slow.storage.compute = partial(stall, slow.storage.compute)
        slow.counting.run = partial(stall, slow.counting.run)
        async with asyncio.timeout(SLOW_S / 2):
            await cluster.publish(api.Rebuild, DAY)
        assert not cluster.judge.broken and cluster.judge.day(DAY).publication.version == 2

    simulate(scenario(), 0)


def test_a_node_that_recovers_as_a_rebuild_begins_counts_its_own_pieces():
    async def scenario():
        cluster, slow = await started()
        for file in FILES:
            await cluster.send(file)
        await cluster.publish(api.Publish, DAY)
        set_probes(cluster, slow, "cpu")
        await asyncio.sleep(60)
        ask_each, others = recounting.ask_each, []

        async def once_recovered(follower, calls):
            assert slow.me.id not in calls
            others.extend(job for call in calls.values() for job in call.jobs if job.holders_were_absent)
            set_probes(cluster, None, "cpu")
            await asyncio.sleep(5)
            return await ask_each(follower, calls)

        slow.counting.count = AsyncMock(wraps=slow.counting.count)
        with patch.object(recounting, "ask_each", once_recovered):
            await cluster.publish(api.Rebuild, DAY)
        assert slow.counting.count.call_count == len(others) > 0 and not cluster.judge.broken

    simulate(scenario(), 0)


def test_a_shard_that_trickles_is_made_from_the_others_instead():
    async def scenario():
        file = file_of(0, start_s=0, packets=60, cells=5)
        await (cluster := Cluster([file], "abcabc", Settings(), piece_bytes=512)).start_all()
        await cluster.send(file)
        stripe = cluster.judge.receipts(DAY)[0].stored.stripes[0]
        layout = cluster.host(cluster.members[0]).node.follower.layout
        slow, reader = (cluster.host(layout.member(slot)) for slot in stripe.holders[:2])
        serve, began_s = slow.serve, time.monotonic()

        async def crawl(method, *rest):
            await asyncio.sleep(SLOW_S * (method == "GET"))
            return await serve(method, *rest)

        slow.serve = crawl
        data = await reader.process.spawn(reader.node.captures.rebuild_shard(stripe, 0))
        assert len(stripe.sizes) > 1 and data == file.data[: stripe.sizes[0]]
        assert time.monotonic() < began_s + SLOW_S / 10

    simulate(scenario(), 0)


def set_probes(cluster, slow, resource):
    for host in cluster.network.hosts.values():
        host.node.probes.times_s = {resource: 0.25 if host.node is slow else 0.025}


@pytest.mark.parametrize("resource", ["cpu", "disk", "link"])
def test_a_slow_node_is_named_and_gets_no_uploads_copies_or_tasks_until_it_recovers(resource):
    async def scenario():
        cluster, slow = await started()
        set_probes(cluster, slow, resource)
        await asyncio.sleep(5)
        offered = {await cluster.ask(ReserveFrom(())) for _ in range(12)}
        assert offered == {member.address for member in cluster.members} - {slow.me.address}
        for host in cluster.network.hosts.values():
            if host.node is not slow:
                saved = await cluster.on(host, host.node.storage.save(f"{DAY}/1-a.tile", b"x", durable=True))
                assert slow.me.id not in map(slow.follower.layout.homes.get, saved.holders)
        runner = cluster.host(await cluster.coordinator()).node.election.coordinator.rounds.runner
        assert [worker.id for worker in runner.workers() if not worker.cores] == [slow.me.id]
        await asyncio.sleep(NAMED_S)
        assert f"{slow.me.id} ({resource})" in (await findings(cluster))["slow-node"]
        set_probes(cluster, None, resource)
        await asyncio.sleep(2)
        assert slow.me.address in {await cluster.ask(ReserveFrom(())) for _ in range(12)}
        assert all(worker.cores for worker in runner.workers()) and "slow-node" not in await findings(cluster)

    simulate(scenario(), 0)


def test_a_lead_that_turns_slow_is_replaced_though_it_answers():
    async def scenario():
        cluster, stalled = (await started())[0], []

        async def stall_once(node, lead, call):
            if not stalled:
                stalled.append(node)
                set_probes(cluster, node, "link")
                await asyncio.sleep(SLOW_S)
            return await lead(call)

        coordinator = cluster.host(await cluster.coordinator()).node
        set_probes(cluster, coordinator, "link")  # So that it doesn't lead itself.
        await asyncio.sleep(5)
        for host in cluster.network.hosts.values():
            host.handlers[Lead] = partial(stall_once, host.node, host.handlers[Lead])
        await cluster.send(FILES[0])
        async with asyncio.timeout(SLOW_S / 4):
            await cluster.publish(api.Publish, DAY)
        assert stalled and not cluster.judge.broken

    simulate(scenario(), 0)


def test_a_coordinator_that_stays_slow_leaves_its_work_to_a_standby_if_there_is_one():
    async def scenario():
        cluster, _ = await started()
        first = await cluster.coordinator()
        set_probes(cluster, None, "cpu")
        cluster.host(first).node.probes.times_s = {"cpu": 4.1 * 0.025}  # Only just slow.
        await asyncio.sleep(NAMED_S - 1)
        assert await cluster.coordinator() == first
        await asyncio.sleep(10)
        second = await cluster.coordinator()
        assert second != first and f"{first.id} (cpu)" in (await findings(cluster))["slow-node"]
        term = (await cluster.ask(api.GetStatus())).term
        for member in cluster.members:
            cluster.host(member).node.etcd.waiting = True
        set_probes(cluster, cluster.host(second).node, "cpu")
        await asyncio.sleep(3 * NAMED_S)
        assert (await cluster.ask(api.GetStatus())).term == term

    simulate(scenario(), 0)


@pytest.mark.parametrize("resource", ["link", "disk", "cpu"])
@pytest.mark.parametrize(("times", "is_replaced"), [(5, False), (20, True)])
def test_the_slower_a_coordinator_is_the_sooner_it_hands_over(resource, times, is_replaced):
    async def scenario():
        cluster, _ = await started()
        first = await cluster.coordinator()
        set_probes(cluster, None, resource)
        cluster.host(first).node.probes.times_s = {resource: times * 0.025}
        with patch("hypersum.store.gaps.Gaps.patience_s", return_value=60):  # As its slow commits teach.
            await asyncio.sleep(6)
        leading = [m for m in cluster.members if m.control and cluster.host(m).node.election.coordinator]
        assert len(leading) == 1 and (leading != [first]) == is_replaced

    simulate(scenario(), 0)


async def findings(cluster):
    return {one.kind: one.message for one in judge(await cluster.ask(api.GetStatus()), [], time.time())}


@pytest.mark.parametrize("zones", ["abc", "abcabc", "aaab"])
def test_a_slow_node_still_takes_what_no_other_may(zones):
    async def scenario():
        file = file_of(0, start_s=0, packets=60, cells=5)
        shapes = []
        for is_slow in False, True:
            await (cluster := Cluster([file], zones, Settings(), piece_bytes=512)).start_all()
            last, first = (cluster.host(cluster.members[at]) for at in (-1, 0))
            set_probes(cluster, is_slow and last.node, "disk")
            await asyncio.sleep(5)
            assert bool(first.node.follower.slow) == is_slow
            await cluster.send(file)
            saved = await cluster.on(first, first.node.storage.save(f"{DAY}/1-a.tile", b"x", durable=True))
            layout = first.node.follower.layout
            assert layout.is_safe([*map(layout.member, saved.holders)])
            shapes.append([len(one.holders) for one in cluster.judge.receipts(DAY)[0].stored.stripes])
        assert shapes[0] == shapes[1]

    simulate(scenario(), 0)


@pytest.mark.parametrize("rebuilds", [False, True])
def test_only_a_rebuilds_copies_pass_over_a_node_that_lags_and_only_for_a_while(rebuilds):
    async def scenario():
        cluster, writer = await started()
        host, follower, put = cluster.host(cluster.members[4]), writer.follower, writer.storage.copier._put

        async def holders(name):
            follower.heartbeat = replace(follower.heartbeat, rebuilding=rebuilds)
            saved = await writer.storage.save(f"{DAY}/1-{name}.tile", b"x", durable=True)
            members = [*map(follower.layout.member, saved.holders)]
            assert follower.layout.is_safe(members)
            return [member.id for member in members]

        async def lagging_put(attempt, *rest):
            await asyncio.sleep(0.8 * (attempt.target.id == usual[1]))
            await put(attempt, *rest)

        asyncio.get_running_loop().thread_delay_s = lambda: 0.003  # A stall would make the lag a second.
        usual = await cluster.on(host, holders("a"))
        writer.storage.copier._put = lagging_put
        assert await cluster.on(host, holders("b")) == usual
        assert set(usual) - set(await cluster.on(host, holders("c"))) == ({usual[1]} if rebuilds else set())
        await asyncio.sleep(sending.FORGET_LAG_S)
        assert await cluster.on(host, holders("d")) == usual

    simulate(scenario(), 0)


@pytest.mark.parametrize(
    ("size", "lagging", "is_replaced"),
    [(1, {2}, True), (1, {1, 2}, True), (CHUNK_BYTES + 1, {2}, True), (CHUNK_BYTES + 1, {1, 2}, False)],
)
def test_in_a_close_a_small_blob_or_a_last_copy_does_without_a_node_that_lags(size, lagging, is_replaced):
    async def scenario():
        cluster, writer = await started()
        host, put, tried = cluster.host(cluster.members[4]), writer.storage.copier._put, []

        async def lagging_put(attempt, *rest):
            tried.append(attempt.slot)
            await asyncio.sleep(0.8 * (len(tried) in lagging))
            await put(attempt, *rest)

        writer.storage.copier._put = lagging_put
        writer.storage.precedence.hold_for("a round")
        asyncio.get_running_loop().thread_delay_s = lambda: 0.003
        saved = await cluster.on(host, writer.storage.save(f"{DAY}/1-a.tile", bytes(size), durable=True))
        assert (tried[1] not in saved.holders) == is_replaced
        assert writer.follower.layout.is_safe([*map(writer.follower.layout.member, saved.holders)])

    simulate(scenario(), 0)


def test_a_background_round_waits_for_the_files_that_come_with_the_first_but_not_for_ever():
    async def scenario():
        cluster, _ = await started()
        await asyncio.gather(*(cluster.send(file, at / 4) for at, file in enumerate(FILES[:4])))
        await asyncio.sleep(scheduler.GATHER_S + 5)
        assert [snapshot.cutoff for snapshot in cluster.judge.day(DAY).snapshots] == [4]
        sending = asyncio.gather(*(cluster.send(file, at) for at, file in enumerate(FILES[4:])))
        await asyncio.sleep(scheduler.GATHER_S + 5)
        assert cluster.judge.day(DAY).included > 4
        await sending

    simulate(scenario(), 0)


@pytest.mark.parametrize("zones", ["abcabc", "abc"])
def test_an_upload_does_without_a_slow_link_unless_it_needs_that_node(zones):
    async def scenario():
        file = file_of(0, start_s=0, packets=60, cells=5)
        await (cluster := Cluster([file], zones, Settings(), piece_bytes=512)).start_all()
        slow, sender = cluster.host(cluster.members[-1]), cluster.host(cluster.members[0])
        serve, chunks, began_s = slow.serve, [b"", file.data], time.monotonic()

        async def crawl(method, route, body):
            await asyncio.sleep(40 * ("/shards/" in route))
            return await serve(method, route, body)

        async def read():
            return chunks.pop()

        slow.serve = crawl
        cluster.judge.sent[file.name].add(file.data)
        upload = sender.node.ingest.upload(file.tap, file.name, read, len(file.data))
        assert (await asyncio.wait_for(sender.process.spawn(upload), 3600)).packets == 60
        assert (time.monotonic() - began_s < 40) == (len(zones) > 3) and not cluster.judge.broken

    simulate(scenario(), 0)
