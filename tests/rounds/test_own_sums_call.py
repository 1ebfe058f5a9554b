"""A node's sums of its own leaves may be called off at any time, which is no fault to log."""

import asyncio
import gc
from types import SimpleNamespace

from hypersum.node.own_sums import on_add_own
from hypersum.protocol.messages import AddOwn
from tests.simulation.loop import simulate


def test_sums_that_run_out_of_time_leave_no_unread_failure():
    peers, me = SimpleNamespace(call=lambda *_: asyncio.sleep(100)), SimpleNamespace(address="", cores=2)

    async def scenario():
        assert len(await on_add_own(SimpleNamespace(peers=peers, me=me), AddOwn((None,)))) == 1
        await asyncio.sleep(1)
        gc.collect()

    simulate(scenario(), 0)  # It fails on whatever the loop would log.
