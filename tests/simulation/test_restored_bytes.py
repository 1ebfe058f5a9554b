"""One history has counted a day's bytes and let its captures go, while the other still owes them."""

import asyncio
from unittest.mock import patch

from hypersum.control.rounds.tabler import Tabler
from hypersum.errors import Unavailable
from hypersum.protocol import api
from tests.simulation.loop import DAY, simulate
from tests.support.simulation.expiry import publish_and_expire
from tests.support.simulation.restores import FILES
from tests.support.simulation.side_histories import forked


def test_a_day_whose_captures_the_other_history_let_go_gets_that_ones_bytes():
    async def scenario():
        cluster, fork = await forked()
        with patch.object(Tabler, "_add", side_effect=Unavailable("its nodes are busy")):
            await fork.true_history(FILES[:1])
            await cluster.ask(api.SetTap("new", True))
            await fork.side_history()
        await asyncio.sleep(60)
        await publish_and_expire(cluster, [])
        await fork.restore()
        await asyncio.sleep(60)
        assert (await cluster.ask(api.GetDay(DAY))).measured == 1
        assert not any(usage.lost for usage in (await cluster.ask(api.GetStatus())).usage)

    simulate(scenario(), 0)
