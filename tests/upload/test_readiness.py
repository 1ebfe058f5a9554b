"""What a node tells a sender that has planned a shard for it, and one that has come for lack of another."""

import asyncio

import pytest

from hypersum.node import readiness
from hypersum.protocol.uploads import AwaitReady


@pytest.mark.parametrize(("load", "answer"), [(0, "idle"), (2, "ready"), (3, "busy")])
def test_a_node_keeps_a_planned_shard_unless_it_is_crowded(load, answer):
    assert asyncio.run(readiness.Readiness(lambda: load).on_await_ready(AwaitReady(wait=False))) == answer


def test_a_planned_shard_does_not_pass_those_that_wait():
    async def scenario():
        node = readiness.Readiness(lambda: load)
        load, waiting = 3, asyncio.create_task(node.on_await_ready(AwaitReady(wait=True)))
        await asyncio.sleep(0)
        load = 2
        assert (await node.on_await_ready(AwaitReady(wait=False)), await waiting) == ("busy", "ready")

    asyncio.run(scenario())
