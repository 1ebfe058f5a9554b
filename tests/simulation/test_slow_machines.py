"""Work goes round a slow machine. Time is virtual, so these can't be upset by a busy one."""

import asyncio
from unittest.mock import patch

import pytest

from hypersum.control import rounds
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.messages import ReserveFrom
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster

FILES = [file_of(stream, start_s=0, packets=5) for stream in range(24)]
SLOW_S = 100


async def started(data_stripes=4):
    cluster = Cluster(FILES, "abcabc", Settings(data_stripes=data_stripes))
    await cluster.start_all()
    return cluster, cluster.host(cluster.members[4]).node


@pytest.mark.parametrize("data_stripes", [1, 4])
def test_a_slow_nodes_group_counts_its_captures_in_a_rebuild(data_stripes):
    async def scenario():
        cluster, slow = await started(data_stripes)
        for file in FILES:
            await cluster.send(file)
        await cluster.publish(api.Publish, DAY)
        assert sum(r.stored.whole.holders[0] == slow.me.id for r in cluster.judge.receipts(DAY)) >= 2
        compute = slow.storage.compute

        async def crawl(function):
            await asyncio.sleep(SLOW_S)
            return await compute(function)

        slow.storage.compute = crawl
        async with asyncio.timeout(SLOW_S / 2):
            await cluster.publish(api.Rebuild, DAY)
        assert not cluster.judge.broken and cluster.judge.day(DAY).publication.version == 2

    simulate(scenario(), 0)


def test_a_crawling_node_is_offered_no_uploads_and_no_copies():
    async def scenario():
        cluster, slow = await started()
        for member in cluster.members:
            node = cluster.host(member).node
            node._chores_s.extend([0.05 if node is slow else 0.005] * 5)
        await asyncio.sleep(5)
        offered = {await cluster.ask(ReserveFrom("", ())) for _ in range(12)}
        assert offered == {member.address for member in cluster.members} - {slow.me.address}
        for host in cluster.network.hosts.values():
            if host.node is not slow:
                saved = await cluster.on(host, host.node.storage.save(f"{DAY}/1-a.tile", b"x", durable=True))
                assert slow.me.id not in saved.holders

    simulate(scenario(), 0)


@pytest.mark.parametrize(("uploads", "wait_s"), [(1, rounds.MAX_GATHER_S), (20, rounds.BACKLOG_S)])
def test_a_background_round_waits_for_the_uploads_beside_the_first_but_not_for_ever(uploads, wait_s):
    async def scenario():
        cluster, node = await started()
        with patch.dict(
            node.ingest._uploads, {f"{10**9}-{n}": ("tap", node.ingest.packer("")) for n in range(uploads)}
        ):
            await asyncio.sleep(1)
            await cluster.send(FILES[0])
            await asyncio.sleep(wait_s - 5)
            assert not cluster.judge.day(DAY).included
            await asyncio.sleep(10)
            assert cluster.judge.day(DAY).included == 1
        await asyncio.sleep(10)
        await cluster.send(FILES[1])
        await asyncio.sleep(rounds.GATHER_S + 5)
        assert cluster.judge.day(DAY).included == 2

    simulate(scenario(), 0)
