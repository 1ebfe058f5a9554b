"""A node that misses one heartbeat is asked last at once, and loses nothing else by it."""

import asyncio

from hypersum.plan.stored import Ref
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.messages import ReserveFrom
from tests.simulation.loop import simulate
from tests.simulation.whole_nodes import Cluster

DAYS = [f"2027-01-{day}" for day in range(10, 20)]  # Each has its own choice of slots.


def test_a_quiet_node_is_passed_over_before_it_is_down_and_used_again_once_it_answers():
    async def scenario():
        cluster = Cluster([], "abcabc", Settings())
        await cluster.start_all()
        paused, node = cluster.members[4], cluster.host(cluster.members[3]).node
        coordinator = cluster.host(await cluster.coordinator()).node.election.coordinator

        async def holders():
            saved = [await node.storage.save(f"{day}/1-a.tile", b"tile", durable=True) for day in DAYS]
            return {node.follower.layout.homes[slot] for ref in saved for slot in ref.holders}

        cluster.host(paused).process.paused = True
        while paused.id not in node.follower.quiet:
            await asyncio.sleep(0.01)
        assert not node.follower.down
        assert node.storage.sources(Ref("", ("4", "5", "0"), 0, 0))[2].id == paused.id
        assert paused.address not in [await coordinator.answer(ReserveFrom(())) for _ in range(6)]
        assert paused.id not in await cluster.on(cluster.host(node.me), holders())
        cluster.host(paused).process.resume()
        await asyncio.sleep(2)
        assert not node.follower.quiet
        assert not (await cluster.ask(api.GetStatus())).roster.down
        assert paused.id in await cluster.on(cluster.host(node.me), holders())

    simulate(scenario(), 0)
