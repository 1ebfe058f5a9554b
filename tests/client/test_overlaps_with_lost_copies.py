"""An overlap doesn't count twice, though the other file or an early copy of it is no longer kept."""

from contextlib import suppress

import pytest

from hypersum.errors import Refused
from tests.capture import wire
from tests.client.copies import edited, with_days
from tests.support.client.links import NOON_US, link
from tests.support.client.overlaps import REPEATED, US, either_order, later, numbered, require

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


@either_order
@pytest.mark.parametrize("form", [bytes, edited])
@pytest.mark.parametrize("skew_us", [0, -3, 20])
@pytest.mark.parametrize("common", [2, 5, 30])
def test_a_brief_overlap_with_a_file_that_has_gone_is_refused_until_that_is_back(
    common, skew_us, form, order
):
    async def scenario(days):
        await days.send(first)
        days.gone |= set(days.files)
        with pytest.raises(Refused, match="a/1-0"):
            await days.send(second)
        days.gone.clear()
        await days.send(second)
        await require(days, link())

    files = link()[:6000], later(link()[6000 - common :], skew_us)
    first, second = (form(wire.pcap(own)) for own in files[::order])
    with_days(scenario)


def out_of_order(frames, places):
    """Some packets after the cut at 6,000 were stamped before the last ones before it."""
    times_us = (20 * at + US * (min(at, 5900) + max(at, 6100)) // 200 for at in range(len(frames)))
    packets = [one._replace(time_us=NOON_US + at) for at, one in zip(times_us, frames, strict=True)]
    return [
        packets[: 6000 - places] + packets[6000 : 6000 + places],
        packets[6000 - places : 6000] + packets[6000 + places :],
    ]


ROTATIONS = {
    **{name: files for name, files in REPEATED.items() if "rotation" in name},
    "plain": lambda: [link()[:6000], link()[6000:]],
    "out of order": lambda: out_of_order(link(), 50),
    "out of order in a flood": lambda: out_of_order([*link()[:5900], *[link()[0]] * 200, *link()[6100:]], 50),
    "out of order behind a mirror": lambda: out_of_order([one for one in link()[:6000] for _ in "12"], 11),
    "far out of order behind a mirror": lambda: out_of_order(
        [one for one in link()[:6000] for _ in "12"], 51
    ),
}


@either_order
@pytest.mark.parametrize("name", ROTATIONS)
def test_a_rotation_is_taken_though_its_neighbour_has_gone(name, order):
    async def scenario(days):
        await days.send(wire.pcap(first))
        days.gone |= set(days.files)
        await days.send(wire.pcap(second))
        await require(days, first + second)

    first, second = ROTATIONS[name]()[::order]
    with_days(scenario)


def test_a_restarted_writers_file_may_grow_after_the_old_one_has_gone():
    async def scenario(days):
        await days.send(wire.pcap(link()[:6000]))
        await days.send(wire.pcap(link()[5995:6001]))
        days.gone.add("1-0")
        await days.send(wire.pcap(link()[5995:]))
        await require(days, link())

    with_days(scenario)


def test_a_kept_file_that_has_the_same_packets_stands_in_for_one_that_has_gone():
    async def scenario(days):
        await days.send(wire.pcap(link()[:6000]))
        await days.send(wire.pcap(link()[5900:6100]))
        days.gone.add("1-0")
        await days.send(wire.pcap(link()[5995:]))
        await require(days, link())

    with_days(scenario)


@pytest.mark.xfail(strict=True, reason="J301: only the last packet of a file that has gone is recognised")
def test_an_overlap_that_lacks_the_last_packet_of_a_file_that_has_gone_does_not_count_twice():
    async def scenario(days):
        await days.send(wire.pcap(link()[:6000]))
        days.gone |= set(days.files)
        with suppress(Refused):
            await days.send(wire.pcap(link()[5990:5999] + link()[6000:]))
        assert days.total <= len(link())

    with_days(scenario)
