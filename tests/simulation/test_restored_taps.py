"""Which taps a day waits for after a restore of two histories."""

from unittest.mock import patch

import pytest

from hypersum.protocol import api
from tests.simulation.loop import simulate
from tests.support.simulation.side_histories import forked

ADD, REMOVE = api.SetTap("west", True), api.SetTap("west", False)


@pytest.mark.parametrize(
    ("shared", "true", "side", "listed"),
    [
        ([ADD, REMOVE], [], [ADD], True),
        ([ADD, REMOVE], [ADD], [], True),
        ([ADD], [], [REMOVE], False),
        ([ADD], [REMOVE], [], False),
        ([ADD], [REMOVE], [ADD], True),
        ([ADD], [ADD], [REMOVE], True),
    ],
)
def test_the_last_word_on_a_tap_stands_and_it_is_listed_if_that_is_unknown(shared, true, side, listed):
    async def scenario():
        cluster, fork = await forked()
        await fork.true_history((), *shared)
        for call in *true, api.SetTap("true", True):
            await cluster.ask(call)
        await fork.side_history()
        for call in *side, api.SetTap("side", True):
            await cluster.ask(call)
        await fork.restore()
        taps = {tap.name: tap.listed for tap in await cluster.ask(api.ListTaps())}
        assert taps == {"true": True, "side": True, "west": listed}

    simulate(scenario(), 0)


@pytest.mark.parametrize(("true", "side", "stands"), [(None, 0, 0), (900, None, 900), (30, 900, 30)])
def test_a_silence_that_either_history_has_set_stands_and_of_two_the_shorter(true, side, stands):
    async def scenario():
        cluster, fork = await forked()
        await fork.true_history((), api.SetTap("west", True, silence_s=60))
        await cluster.ask(api.SetTap("west", True, silence_s=true))
        await fork.side_history()
        await cluster.ask(api.SetTap("west", True, silence_s=side))
        await fork.restore()
        assert [tap.silence_s for tap in await cluster.ask(api.ListTaps())] == [stands]

    simulate(scenario(), 0)


@pytest.mark.parametrize(("true", "side", "stands"), [(None, None, 4), (None, 8, 8), (8, None, 8), (8, 2, 2)])
def test_writers_that_either_history_has_set_stand_and_of_two_the_fewer(true, side, stands):
    async def scenario():
        cluster, fork = await forked()
        await fork.true_history((), api.SetTap("west", True, writers=4))
        await cluster.ask(api.SetTap("west", True, writers=true))
        await fork.side_history()
        await cluster.ask(api.SetTap("west", True, writers=side))
        await fork.restore()
        assert [tap.writers for tap in await cluster.ask(api.ListTaps())] == [stands]

    simulate(scenario(), 0)


def test_a_tap_that_an_earlier_release_listed_in_the_side_history_stays_listed():
    async def scenario():
        with patch("hypersum.control.calls.admin.TAPS_SET", "none/"):
            cluster, fork = await forked()
            await fork.true_history((), ADD, REMOVE)
            await fork.side_history()
            await cluster.ask(ADD)
        await fork.restore()
        assert [tap.listed for tap in await cluster.ask(api.ListTaps())] == [True]

    simulate(scenario(), 0)
