"""No node is freed with a copy that an open upload will be acknowledged for."""

import asyncio
from unittest.mock import patch

from hypersum.control.upkeep.balancer import Balancer
from hypersum.node.ingest import Ingest
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster
from tests.support.simulation.lost_data import FILES


async def with_open_upload():
    """Return a cluster, a worker with a copy of a file that waits to be offered, and what lets that go on."""
    cluster, go_on, offer = Cluster(FILES, "a" * 7, Settings(audit_every_s=1)), asyncio.Event(), Ingest._offer
    await cluster.start_all()
    await asyncio.sleep(20)

    async def offer_late(*given):
        await go_on.wait()
        return await offer(*given)

    asyncio.get_running_loop().patches.enter_context(patch.object(Ingest, "_offer", offer_late))
    host, chunks = cluster.host(cluster.members[0]), [b"", FILES[0].data]
    cluster.judge.sent[FILES[0].name].add(FILES[0].data)

    async def read():
        return chunks.pop() if chunks else b""

    upload = host.process.spawn(host.node.ingest.upload("tap", FILES[0].name, read, len(FILES[0].data)))
    await asyncio.sleep(2)
    holder = next(m for m in cluster.members[3:] if any(".piece" in blob for blob in cluster.disks[m].blobs))

    async def finish():
        go_on.set()
        return await upload

    return cluster, holder, finish


def test_a_drain_waits_though_the_slots_move_just_after_the_audit_has_looked_for_moves():
    async def scenario():
        cluster, holder, finish = await with_open_upload()
        term, mend = cluster.host(await cluster.coordinator()).node.election.coordinator.term, Balancer._mend

        async def mend_late(balancer):
            while term.disturbed:
                await asyncio.sleep(0.01)
            await mend(balancer)

        groups = term.state.layout.groups_of(holder.id)
        with patch.object(Balancer, "_mend", mend_late):
            for _ in range(10):
                assert not await cluster.ask(api.Drain(holder.id))
                await asyncio.sleep(1)
        assert all(holder.id in term.state.groups[group].leaving for group in groups)
        await finish()

    simulate(scenario(), 0)


def test_an_upload_does_not_count_on_a_node_that_was_drained_while_it_was_silent():
    async def scenario():
        cluster, holder, finish = await with_open_upload()
        cluster.host(holder).kill(silent=True)
        while not await cluster.ask(api.Drain(holder.id)):
            await asyncio.sleep(1)
        await finish()
        blob = cluster.judge.receipts(DAY)[0].segment.stored.stripes[0].shard(0)
        assert sum(blob in cluster.disks[member].blobs for member in cluster.members if member != holder) >= 3

    simulate(scenario(), 0)
