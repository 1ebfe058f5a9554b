"""A frame that two interfaces of one tap both saw counts for each."""

import pytest

from tests.capture import forms, wire
from tests.client.copies import with_days
from tests.support.client.links import NOON_US, merged, snapped
from tests.support.client.overlaps import count_as, either_order, later, need_separate, numbered, require


def broadcast(packets):
    return [one._replace(frame=b"\xff" * 6 + one.frame[6:]) for one in packets]


def count_files_as(files, packets):
    async def scenario(days):
        for data in files:
            await days.send(data)
        await require(days, packets)

    with_days(scenario)


UNICAST = ("10.7.7.7", "10.8.8.8")
BROADCASTS = {  # The link type, the header of another packet, that of a broadcast, and its addresses.
    "ethernet": (1, forms.MACS + b"\x08\0", b"\xff" * 12 + b"\x08\0", UNICAST),
    "cooked": (113, bytes(14) + b"\x08\0", b"\0\1" + bytes(12) + b"\x08\0", UNICAST),
    "cooked 2": (276, b"\x08" + bytes(19), b"\x08" + bytes(9) + b"\2" + bytes(9), UNICAST),
    "raw IPv4": (101, b"", b"", ("10.7.7.7", "224.0.0.251")),
    "raw IPv6": (101, b"", b"", ("2001:db8::1", "ff02::fb")),
}


@either_order
@pytest.mark.parametrize("count, skew_us", [(1, 3), (2, 3), (2, 0), (6, -3)])
@pytest.mark.parametrize("kind", BROADCASTS)
def test_broadcasts_between_two_rotations_count_for_each(kind, count, skew_us, order):
    def packet(port, at):
        is_common = 100 <= at < 100 + count
        time_us = NOON_US + 300_000 * at + port * (skew_us if is_common else 100_000)
        one = wire.packet(time_us, bytes([at, 2 if is_common else port]) * 4, pair if is_common else UNICAST)
        return one._replace(frame=headers[is_common] + one.frame[14:])

    link, *headers, pair = BROADCASTS[kind]
    one, other = ([packet(port, at) for at in range(200)] for port in (0, 1))
    files = [one[:100], one[100:], other[: 100 + count], other[100 + count :]]
    count_files_as([wire.pcap(own, link) for own in files[::order]], one + other)


@pytest.mark.parametrize("step", [5, 100])
def test_links_with_common_broadcasts_count_whole(step):
    packets = numbered(9000, 4000)
    common = broadcast(packets[:: 3 * step])
    one, other = merged(packets[1::3], common), merged(packets[2::3], later(common, 3))
    count_as([one, other], one + other)


@either_order
@pytest.mark.parametrize("common, skew_us", [(8, 0), (100, 1)])
def test_an_overlap_of_a_multicast_feed_counts_once(common, skew_us, order):
    packets = broadcast(numbered(1200))
    count_as([packets[:600], later(packets[600 - common :], skew_us)][::order], packets)


def test_a_doubtful_overlap_of_a_multicast_feed_is_refused():
    packets = broadcast(numbered(1200))
    need_separate(packets[:600], later(packets[580:], 1))
    need_separate(packets[:600], later(snapped(packets[400:], 49), 1))
    need_separate(packets[::2], packets[1::3])


def in_turns(*ranges, byte_order="<"):
    """Return parts of what dumpcap writes of a bridge's two ports, and all its packets."""
    ng, packets = forms.Ng(byte_order), numbered(2000, 10_000)
    turns = ((port, packets[first : first + 25]) for first in range(0, 2000, 25) for port in (0, 1))
    blocks = [ng.packet(one.time_us + 4 * port, one.frame, port) for port, own in turns for one in own]
    return [ng.section() + 2 * ng.interface() + b"".join(blocks[slice(*own)]) for own in ranges], 2 * packets


@either_order
@pytest.mark.parametrize("byte_order", "<>")
@pytest.mark.parametrize("turn", [2003, 2015, 2025, 2035])
def test_one_writers_rotation_between_two_interfaces_turns_loses_nothing(turn, byte_order, order):
    files, packets = in_turns((0, turn), (turn, 4000), byte_order=byte_order)
    count_files_as(files[::order], packets)


@either_order
def test_an_overlap_on_both_interfaces_counts_once(order):
    files, packets = in_turns((0, 2100), (2000, 4000))
    count_files_as(files[::order], packets)


RENUMBERED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="P527: pairs go by the number")


@either_order
@pytest.mark.parametrize("number", [0, pytest.param(1, marks=RENUMBERED)])
def test_a_restart_may_give_an_interface_another_number(number, order):
    def written(own, port):
        ng = forms.Ng()
        return ng.section() + 2 * ng.interface() + b"".join(ng.packet(p.time_us, p.frame, port) for p in own)

    packets = numbered(2000, 10_000)
    count_files_as([written(packets[:1005], 0), written(packets[1000:], number)][::order], packets)
