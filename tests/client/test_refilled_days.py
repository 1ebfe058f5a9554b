"""A deleted day is filled again with another form of a file, which dates one of its packets otherwise."""

from contextlib import suppress

import pytest

from hypersum.capture.census import TRUSTING_RULE
from hypersum.errors import Refused
from tests.client.copies import DAYS, with_days
from tests.support.client.copy_histories import File, Tap, data_of, pytestmark  # noqa: F401

no_clue = pytest.mark.xfail(strict=True, reason="J305: what is left has no sample, and another beginning")


@pytest.mark.parametrize("at, count", [(0, 1), pytest.param(0, 2, marks=no_clue), (7, 1), (110, 1), (119, 1)])
def test_what_is_left_of_a_copy_that_an_earlier_release_took_is_not_counted_again(at, count):
    async def scenario(days):
        await days.send(data_of(copy), rule=TRUSTING_RULE)
        await days.forget(DAYS[0])
        with suppress(Refused):
            await days.send(data_of(File(tap, 120)))
        assert max((await days.packets()).values()) == 1
        await days.send(data_of(copy))
        assert await days.packets() == copy.frames()

    copy = File(tap := Tap(impossible=range(at, at + count)), 120, ("pcap",))
    with_days(scenario)
