"""What is taken, and what is refused, when the other capture is not read."""

import pytest

from hypersum.errors import Refused
from tests.capture import wire
from tests.client.copies import with_days
from tests.support.client.links import link


def test_a_shorter_copy_of_a_file_that_has_gone_is_refused_even_if_it_is_separate():
    async def scenario(days):
        await days.send(wire.pcap(link(1000)), separate=True)
        days.gone |= set(days.files)
        with pytest.raises(Refused, match=r"100 packets or more, it starts like a/1-0 .*editcap"):
            await days.send(wire.pcap(link(1000)[:600]), separate=True)
        assert days.total == 1000

    with_days(scenario)


def test_appends_cost_no_reading_of_other_taps_files():
    async def scenario(days):
        for tap in "bcd":
            await days.send(wire.pcap(link(seed=ord(tap))), tap=tap)
        followed = link(4000, seed=1)
        parent, days.searches = await days.send(wire.pcap(followed[:100])), 0
        for first in range(100, 4000, 20):
            parent = await days.send(wire.pcap(followed[first : first + 20]), parent)
        assert (days.total, days.searches) == (40_000, 0)

    with_days(scenario)
