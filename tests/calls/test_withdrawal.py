"""A sign-off is withdrawn while the close that it began is under way."""

import asyncio
from unittest.mock import patch

import pytest

from hypersum.protocol import api
from hypersum.work.round import Round
from tests.simulation.loop import DAY, simulate
from tests.support.calls.held import FIRST, started


@pytest.mark.parametrize("asked", [False, True], ids=["unasked", "an operator asked too"])
def test_a_withdrawal_stops_the_close_or_is_noted(asked):
    async def scenario():
        cluster, written, go_on, write = await started(), [], asyncio.Event(), Round.write

        async def slow_write(*arguments, **options):
            result = await write(*arguments, **options)
            if options["version"]:
                written.append(options["unsigned_taps"])
                await go_on.wait()
            return result

        with patch.object(Round, "write", slow_write):
            await cluster.ask(api.SetTap(FIRST.tap, listed=True))
            await cluster.ask(api.SignOff(FIRST.tap, DAY))
            while not written:
                await asyncio.sleep(0.1)
            if asked:
                await cluster.ask(api.Publish(DAY))
            await cluster.ask(api.WithdrawSignOff(FIRST.tap, DAY))
            go_on.set()
            await asyncio.sleep(20)
        assert (await cluster.ask(api.GetDay(DAY))).version == asked
        assert written[1:] == [[FIRST.tap]] * asked

    simulate(scenario(), 0)
