"""No real day waits behind stray days, and no small one starves behind large ones."""

import asyncio
from unittest.mock import patch

import pytest

from hypersum import periods
from hypersum.control.rounds.runner import Runner
from hypersum.protocol import api
from tests.faults.captures import FILE_HEADER, record
from tests.placement.site import capture, day_after, run

RUN = Runner.run


async def slowly(runner, running, new_id):
    await asyncio.sleep(3)
    await RUN(runner, running, new_id)


async def is_added_within(site, day, patience_s):
    await site.send(capture(day, 0, 2))
    await asyncio.sleep(patience_s)
    return bool((await site.ask(api.GetDay(day))).included)


@pytest.mark.parametrize("age", [0, 100])
def test_a_small_day_goes_before_stray_days_with_more_packets(tmp_path, age):
    async def scenario(site):
        await site.found("aaa")
        seconds = (periods.start_s(day_after(-days)) for days in range(1100, 1000, -1))
        strays = (record(second, n, ("10.0.0.1", "10.0.0.2")) for second in seconds for n in range(5))
        await site.send(FILE_HEADER + b"".join(strays))
        await asyncio.sleep(5)
        assert await is_added_within(site, day_after(-age), 8)

    with patch.object(Runner, "run", slowly):
        run(scenario, tmp_path)


def test_a_small_day_gets_its_turn_among_large_ones_that_are_always_asked_for(tmp_path):
    async def keep_busy(site, day):
        for stream in range(1000):
            await site.send(capture(day, stream))
            await site.ask(api.Publish(day))
            await asyncio.sleep(1)

    async def scenario(site):
        await site.found("aaa")
        busy = asyncio.gather(*(keep_busy(site, day_after(-days)) for days in range(1, 13)))
        await asyncio.sleep(10)
        assert await is_added_within(site, day_after(0), 30)
        busy.cancel()

    with patch.object(Runner, "run", slowly):
        run(scenario, tmp_path)
