"""A close's round needn't wait for the last sign-off, nor its manifest for the showing of copies."""

import asyncio
from unittest.mock import patch

import pytest

from hypersum.control.rounds import runner
from hypersum.control.rounds.showings import REPEATS, Showings
from hypersum.protocol import api
from tests.placement.site import STRIPED, capture, day_after, run
from tests.simulation.loop import simulate

DAY = day_after(-1)


def noting(owner, name, steps, wait_s=0):
    function = getattr(owner, name)

    async def noted(*args):
        await asyncio.sleep(wait_s)
        steps.append(name)
        return await function(*args)

    return patch.object(owner, name, noted)


@pytest.mark.parametrize("signs_off", [True, False])
def test_the_round_begins_with_the_last_receipt_and_publishes_only_after_the_sign_off(tmp_path, signs_off):
    async def scenario(site):
        asyncio.get_running_loop().thread_delay_s = lambda: 0.003  # A stalled thread would outlast the waits.
        await site.found("aaa")
        for tap in "tap", "other":
            await site.ask(api.SetTap(tap, True))
        await site.ask(api.SignOff(day=DAY, tap="other"))
        with noting(runner.Runner, "lead", steps := []):
            await site.send(capture(DAY, 0, STRIPED))
            await asyncio.sleep(1)
            assert steps == ["lead"] and not (await site.ask(api.GetDay(DAY))).included
            if signs_off:
                await site.ask(api.SignOff(day=DAY, tap="tap"))
            await asyncio.sleep(0.3 if signs_off else 2)
            day = await site.ask(api.GetDay(DAY))
            assert (steps, day.included_packets, day.version) == (["lead"], STRIPED, signs_off)

    run(scenario, tmp_path)


@pytest.mark.parametrize(("round_s", "again"), [(1, []), (3, ["require_whole"])])
def test_copies_are_shown_beside_a_round_and_again_after_a_long_one(tmp_path, round_s, again):
    async def scenario(site):
        await site.found("aaa")
        await site.fill([-1])
        await asyncio.sleep(30)
        asyncio.get_running_loop().thread_delay_s = lambda: 0.003  # A stalled thread would make it long.
        steps = []
        with noting(runner.Runner, "lead", steps, round_s), noting(runner, "require_whole", steps):
            await site.fill([-1], sizes=[20])
        assert steps == ["require_whole", "lead", *again]

    run(scenario, tmp_path)


@pytest.mark.parametrize(("last_s", "is_fresh"), [(0.5, True), (2.5, True), (4.5, True), (60, False)])
def test_a_round_that_waits_for_its_last_band_has_a_fresh_showing_at_its_end(last_s, is_fresh):
    async def scenario():
        showings, is_led, clock, began = Showings(), asyncio.Event(), asyncio.get_running_loop().time, []

        async def show():
            began.append(clock())
            await asyncio.sleep(0.4)

        is_led.set()
        running = asyncio.ensure_future(showings.run(show, is_led, 2))
        await asyncio.gather(*map(showings.watching(asyncio.sleep), [0.2, 0.3, last_s]))
        ended_s = clock()
        assert await showings.has_one(lambda: clock() - 2) == is_fresh and clock() == ended_s
        assert len(began) == min(1 + REPEATS, 1 + int(last_s))
        running.cancel()

    simulate(scenario(), 0)
