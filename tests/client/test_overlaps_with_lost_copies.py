"""An overlap with a file counts once, though an early copy of that file is no longer kept."""

import pytest

from hypersum.errors import Refused
from tests.capture import wire
from tests.client.copies import with_days
from tests.client.test_overlaps import later, require
from tests.client.test_real_writers import numbered

PACKETS = numbered(5000, 10_000)


async def lose_early_copies(days, is_followed):
    parent = await days.send(wire.pcap(PACKETS[1000:2000]))
    if is_followed:
        await days.send(wire.pcap(PACKETS[2000:2500]), parent)
    days.gone |= set(days.files)


@pytest.mark.parametrize("is_followed", [False, True])
@pytest.mark.parametrize("skew_us", [0, 2])
@pytest.mark.parametrize("first, end", [(1500, 5000), (0, 1500), (0, 5000)])
def test_the_finished_file_is_read_in_their_place(first, end, skew_us, is_followed):
    async def scenario(days):
        await lose_early_copies(days, is_followed)
        await days.send(wire.pcap(PACKETS[1000:3000]))
        await days.send(wire.pcap(later(PACKETS[first:end], skew_us)))
        await require(days, PACKETS[min(first, 1000) : max(end, 3000)])

    with_days(scenario)


def test_a_shorter_copy_does_not_stand_in_for_them():
    async def scenario(days):
        await days.send(wire.pcap(PACKETS[1000:2000]))
        await days.send(wire.pcap(PACKETS[1000:1500]))
        days.gone.add("1-0")
        with pytest.raises(Refused, match="a/1-0"):
            await days.send(wire.pcap(PACKETS[1200:]))

    with_days(scenario)


def test_an_early_copy_is_read_if_the_finished_file_is_lost():
    async def scenario(days):
        await days.send(wire.pcap(PACKETS[1000:2000]))
        await days.send(wire.pcap(PACKETS[1000:]))
        days.gone.add("2-0")
        await days.send(wire.pcap(PACKETS[:1003]))
        await require(days, PACKETS)

    with_days(scenario)
