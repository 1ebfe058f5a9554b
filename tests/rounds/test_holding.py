"""While rounds are far behind, new shards wait on every node, and not only on those that have a task."""

import asyncio
from unittest.mock import patch

import pytest

from hypersum.control.rounds import priority
from hypersum.control.rounds.runner import Runner
from hypersum.node.precedence import STUCK_S
from hypersum.node.readiness import MOST_LOAD
from hypersum.protocol.config import Settings
from hypersum.protocol.uploads import AwaitReady, OpenUpload
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster

ZONES, TILE_CELLS = "abcabc", 10


@pytest.mark.parametrize(
    ("tiles", "ready_if_idle", "ready_if_busy"),
    [(1, 6, 6), (priority.STEP_TILES, 6, 6), (priority.OWED_STEPS * priority.STEP_TILES, 0, 0)],
)
def test_shards_give_way_by_how_much_adding_is_owed(tiles, ready_if_idle, ready_if_busy):
    async def scenario():
        file = file_of(0, start_s=0, packets=tiles * TILE_CELLS * len(ZONES))
        await (cluster := Cluster([file], ZONES, Settings(tile_cells=TILE_CELLS))).start_all()
        began, may_end = asyncio.Event(), asyncio.Event()

        async def run(*given, real=Runner.run):
            began.set()
            await may_end.wait()
            await real(*given)

        async def ready(own_load):
            async def ask(host):
                with patch.object(host.node.counting, "load", lambda: own_load):
                    call = host.handlers[AwaitReady](AwaitReady(wait=True))
                    return bool((await asyncio.wait([task := host.process.spawn(call)], timeout=1))[0]), task

            answers = await asyncio.gather(*map(ask, map(cluster.host, cluster.members)))
            for _, task in answers:
                task.cancel()
            return sum(is_ready for is_ready, _ in answers)

        with patch.object(Runner, "run", run):
            await cluster.send(file)
            await began.wait()
            await asyncio.sleep(1)
            assert [await ready(0), await ready(1)] == [ready_if_idle, ready_if_busy]
            await asyncio.sleep(priority.STOPPED_S)
            assert await ready(0) == len(ZONES)  # A round that is stuck stops no upload for long.
            may_end.set()
            await asyncio.sleep(10)
            assert await ready(1) == len(ZONES) and not cluster.judge.broken

    simulate(scenario(), 0)


@pytest.mark.parametrize("is_close", [False, True])
def test_rounds_rest_for_a_backlogs_queues_but_not_for_those_of_the_close_after_it(is_close):
    async def scenario():
        file, large = file_of(0, start_s=0, packets=TILE_CELLS * len(ZONES)), OpenUpload("tap", (4,))
        await (cluster := Cluster([file], ZONES, Settings(tile_cells=TILE_CELLS))).start_all()
        term = cluster.host(await cluster.coordinator()).node.election.coordinator.term

        async def queue(upload, beats):
            for _ in range(beats):
                term.leases.renew(upload, large)
                term.saturation.note([1], asyncio.get_running_loop().time())
                await asyncio.sleep(0.5)

        await queue(upload := term.leases.begin(large), 30)
        await asyncio.gather(cluster.send(file), queue(upload, 10))
        assert not cluster.judge.day(DAY).newest
        if is_close:
            term.leases.end(upload)
        await queue(term.leases.begin(large), 6)
        assert bool(cluster.judge.day(DAY).newest) == is_close

    simulate(scenario(), 0)


@pytest.mark.parametrize(("tiles", "is_large"), [(1, False), (priority.LARGE_TILES, True)])
def test_a_node_takes_no_shard_amid_its_tasks_of_a_large_round_unless_they_are_stuck(tiles, is_large):
    async def scenario():
        file = file_of(0, start_s=0, packets=tiles * TILE_CELLS * len(ZONES))
        await (cluster := Cluster([file], ZONES, Settings(tile_cells=TILE_CELLS))).start_all()
        await asyncio.sleep(30)
        hosts = list(map(cluster.host, cluster.members))

        def held():
            return [at for at, host in enumerate(hosts) if host.node._load() >= MOST_LOAD]

        with patch.object(Runner, "run", lambda *_: asyncio.Event().wait()):
            await cluster.send(file)
            await asyncio.sleep(5)
            assert held() == []
            with hosts[4].node.storage.precedence.adding():
                await asyncio.sleep(STUCK_S - 1)
                assert held() == [4] * is_large
                await asyncio.sleep(2)
                assert held() == []

    simulate(scenario(), 0)


def test_a_close_s_shards_are_not_held_however_much_is_owed():
    async def scenario():
        file = file_of(
            0, start_s=0, packets=priority.OWED_STEPS * priority.STEP_TILES * TILE_CELLS * len(ZONES)
        )
        await (cluster := Cluster([file], ZONES, Settings(tile_cells=TILE_CELLS))).start_all()
        await asyncio.sleep(30)
        leases = cluster.host(await cluster.coordinator()).node.election.coordinator.term.leases
        nodes, large = [cluster.host(member).node for member in cluster.members], OpenUpload("tap", (4,))
        with patch.object(Runner, "run", lambda *_: asyncio.Event().wait()):
            await cluster.send(file)
            await asyncio.sleep(5)
            assert all(node._load() >= MOST_LOAD for node in nodes)
            leases.renew(leases.begin(large), large)
            await asyncio.sleep(0.3)
            assert not any(node._load() for node in nodes)

    simulate(scenario(), 0)


def test_a_day_that_stays_behind_has_all_that_it_lacks_added_in_one_round():
    async def scenario():
        files, cutoffs = [file_of(number, start_s=number, packets=5) for number in range(5)], []
        await (cluster := Cluster(files, "abc", Settings())).start_all()

        async def run(runner, running, new_id, real=Runner.run):
            await sent.wait()
            await real(runner, running, new_id)
            cutoffs.append(runner._index.day(DAY).included)

        with patch.object(Runner, "run", run), patch.object(priority, "STEP_RECEIPTS", 1):
            sent = asyncio.Event()
            await asyncio.gather(*map(cluster.send, files))
            sent.set()
            await asyncio.sleep(15)
        assert cutoffs == [1, 5]

    simulate(scenario(), 0)
