"""A background round bears with a slow node for long, but only until a close waits for it."""

import asyncio
from unittest.mock import patch

import pytest

from hypersum.control.rounds.runner import Runner
from hypersum.control.rounds.tabler import Tabler
from hypersum.errors import Unavailable
from hypersum.node.slices import Slices
from hypersum.plan.bands import Band
from hypersum.plan.schedule import SLOW_FACTOR
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.messages import Add
from hypersum.work.band import PATIENCE_S
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster

FILES = [file_of(stream, start_s=200 * stream, packets=120) for stream in range(2)]
TASK_S = 2


async def with_a_snapshot():
    await (cluster := Cluster(FILES, "abcabc", Settings(tile_cells=40))).start_all()
    await cluster.send(FILES[0])
    await asyncio.sleep(10)
    assert cluster.judge.day(DAY).included == 1
    return cluster


async def closing_s(cluster, after_s):
    """Return how long a publication waits for the round that the last file has set off."""
    with patch.object(Runner, "run", autospec=True, side_effect=Runner.run) as rounds:
        await cluster.send(FILES[1])
        await asyncio.sleep(after_s)
        assert cluster.judge.day(DAY).included == 1
        asked_s = (clock := asyncio.get_running_loop().time)()
        await cluster.publish(api.Publish, DAY)
    assert rounds.call_count == 1 and cluster.judge.day(DAY).published == 2 and not cluster.judge.broken
    return clock() - asked_s


@pytest.fixture(autouse=True)
def no_table():
    with patch.object(Tabler, "_is_due", return_value=False):
        yield


def test_a_stalled_worker_s_tasks_are_attempted_again_as_in_the_close_s_own_round():
    async def scenario():
        cluster, stalled = await with_a_snapshot(), []
        for host in cluster.network.hosts.values():

            async def slowly(call, add=host.node.handlers[Add], node=host.node):
                if call.orders[0].old and not stalled:
                    stalled.append(node)
                await asyncio.sleep(1000 if node in stalled else TASK_S * call.orders[0].final)
                return await add(call)

            host.node.handlers[Add] = slowly
        assert await closing_s(cluster, 2 + SLOW_FACTOR * TASK_S) < 2 * TASK_S

    simulate(scenario(), 0)


def test_a_holder_that_answers_no_worker_has_its_leaves_made_again():
    async def scenario():
        cluster, read = await with_a_snapshot(), Slices.read

        async def silent(slices, ref, *keys):
            if ref in [leaf.ref for leaf in cluster.judge.receipts(DAY)[1].segment.pieces[0].leaves]:
                raise Unavailable("no answer")
            return await read(slices, ref, *keys)

        with patch.object(Slices, "read", silent), patch.object(Band, "is_long", True):
            assert await closing_s(cluster, 5) < PATIENCE_S

    simulate(scenario(), 0)
