"""The taps that a day needs, besides those that are listed now."""

import asyncio
from unittest.mock import patch

from hypersum.protocol import api
from tests.client.commands import Traffic
from tests.ops.days import connect
from tests.simulation.loop import DAY, simulate
from tests.support.calls.held import FIRST, started


def test_a_day_waits_for_an_unlisted_tap_whose_sign_off_was_withdrawn():
    async def scenario():
        cluster, north = await started(), api.SignOff("north", DAY)
        withdrawn = north, api.WithdrawSignOff("north", DAY)
        for calls, version in (
            ((api.SetTap(FIRST.tap, True), *withdrawn, api.SignOff(FIRST.tap, DAY)), 0),
            ([north], 1),
        ):
            for call in calls:
                await cluster.ask(call)
            await asyncio.sleep(20)
            assert (await cluster.ask(api.GetDay(DAY))).version == version

    simulate(scenario(), 0)


def test_a_tap_that_a_day_was_published_without_is_named_after_it_is_retired(cluster):
    with connect(cluster) as client:
        calls = api.SetTap("west", True), api.SetTap("west", False), api.SignOff("west", day := "2026-07-01")
        for seed, (call, named) in enumerate(zip(calls, [("west",), ("west",), ()], strict=True)):
            client.call(call)
            client.upload(f"tap{seed}", "file", Traffic(day, seed=seed).pcap())
            client.publish(day)
            assert client.manifest(day).unsigned_taps == named


def test_so_it_is_if_an_earlier_release_noted_nothing_of_the_close():
    async def scenario():
        cluster = await started()
        await cluster.ask(api.SetTap("west", True))
        with patch("hypersum.control.rounds.runner.FirstClose", return_value=None):
            await cluster.publish(api.Publish, DAY)
        await cluster.ask(api.SetTap("west", False))
        await cluster.publish(api.Rebuild, DAY)
        assert (await cluster.ask(api.GetDay(DAY))).unsigned_taps == ("west",)

    simulate(scenario(), 0)
