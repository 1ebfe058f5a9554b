"""Common packets that are few, far from their files' time, or in files that are no restart."""

import random

import pytest

from hypersum.capture.census import TRUSTING_RULE
from hypersum.periods import day_of
from hypersum.plan.coverage import Coverage
from tests.capture import wire
from tests.client.copies import with_days
from tests.support.client.links import NOON_US
from tests.support.client.overlaps import (
    HOUR_US,
    US,
    count_as,
    either_order,
    later,
    need_separate,
    numbered,
    require,
)

UNTOLD = pytest.mark.xfail(strict=True, reason="T428: a rotation between a mirror's copies has these bytes")


@either_order
@pytest.mark.parametrize("skew_us", [-1, pytest.param(0, marks=UNTOLD)])
def test_an_overlap_of_one_packet_counts_once(skew_us, order):
    packets = numbered(400)
    count_as([packets[:200], later(packets[199:], skew_us)][::order], packets)


STAGGERED = pytest.mark.xfail(strict=True, reason="J501: a restart with a long overlap has these bytes")


@either_order
@pytest.mark.parametrize("lead", [3, pytest.param(500, marks=STAGGERED)])
def test_threads_that_each_get_every_packet_are_no_restart(lead, order):
    packets = numbered(1000 + lead)
    need_separate(*[packets[:1000], later(packets[lead:], 1, 2)][::order])


@either_order
@pytest.mark.parametrize("at", [0, 150, 299])
def test_a_common_packet_that_is_stray_in_only_one_file_is_refused(at, order):
    packets = numbered(600, 10_000)
    far = later(packets[300:], 5 * HOUR_US)
    need_separate(*[packets[:300], [*far[:at], packets[at], *far[at:]]][::order])


FEW = pytest.mark.xfail(strict=True, reason="H505: one packet passes for a mirror's copy")


@either_order
@pytest.mark.parametrize("size", [20, 5, 2, pytest.param(1, marks=FEW)])
def test_a_burst_in_a_quiet_night_counts_once(size, order):
    packets = numbered(800 + size, 500_000)
    burst, morning = later(packets[800:], 3 * HOUR_US), later(packets[400:800], 7 * HOUR_US)
    count_as([packets[:400] + burst, burst + morning][::order], packets[:400] + burst + morning)


@either_order
@pytest.mark.parametrize("at", [0, 200, 400])
def test_packets_that_each_rotation_has_in_one_place_are_no_burst(at, order):
    packets = numbered(805, 500_000)
    strays, morning = later(packets[800:], 3 * HOUR_US), later(packets[400:800], 7 * HOUR_US)
    first, second = (own[:at] + strays + own[at:] for own in (packets[:400], morning))
    count_as([first, second][::order], first + second)


@pytest.mark.parametrize(
    "old, new", [((0, 700), (400, 1000)), ((300, 1000), (0, 600)), ((400, 700), (0, 1000))]
)
def test_an_overlap_across_midnight_with_an_unsampled_file_counts_once(old, new):
    async def scenario(days):
        await days.send(wire.pcap(packets[slice(*old)]), rule=TRUSTING_RULE)
        await days.send(wire.pcap(packets[slice(*new)]))
        await require(days, packets)

    packets = later(numbered(1000, US), 12 * HOUR_US - 500 * US)
    with_days(scenario)


@pytest.mark.parametrize("step_s", [20, 1])
def test_a_part_before_its_whole_file_makes_no_gap(step_s):
    async def scenario(days):
        for own in packets[400:1600], packets:
            await days.send(wire.pcap(own))
        gaps = Coverage().adding(day, (await days.index.ledger(day)).receipts).gaps["a"]
        assert [(gap.start_s, gap.end_s) for gap in gaps] == [(0, 43_200), (43_201 + 1999 * step_s, 86_400)]

    packets, day = numbered(2000, step_s * US), day_of(NOON_US // HOUR_US)
    with_days(scenario)


@pytest.mark.parametrize("is_followed", [False, True])
@pytest.mark.parametrize("parts", [[(400, 1600)], [(0, 400), (400, 1600)], [(400, 900), (900, 1600)]])
def test_a_merge_that_grows_past_a_part_makes_no_gap(parts, is_followed):
    async def scenario(days):
        for first, end in *parts, (0, 1600):
            parent = await days.send(wire.pcap(packets[first:end]))
        await days.send(*(wire.pcap(packets[1600:]), parent) if is_followed else (wire.pcap(packets),))
        receipts, by_one = (await days.index.ledger(day)).receipts, Coverage()
        for receipt in receipts:
            by_one = by_one.adding(day, [receipt])
        for found in by_one, Coverage().adding(day, receipts):
            assert [(gap.start_s, gap.end_s) for gap in found.gaps["a"]] == [(0, 43_200), (83_181, 86_400)]

    packets, day = numbered(2000, 20 * US), day_of(NOON_US // HOUR_US)
    with_days(scenario)


@pytest.mark.parametrize(
    "parts", [[(610, 890)], [(603, 690), (695, 790), (800, 897)], [(500, 700), (650, 895)], [(605, 900)]]
)
def test_parts_before_their_whole_file_hide_no_lost_neighbour(parts):
    async def scenario(days):
        for first, end in *parts, *((first, first + 300) for first in (0, 300, 600, 1200, 1500)):
            await days.send(wire.pcap(packets[first:end]))
        receipts, by_one = (await days.index.ledger(day)).receipts, Coverage()
        for receipt in receipts:
            by_one = by_one.adding(day, [receipt])
        for found in by_one, Coverage().adding(day, receipts):
            gaps = [(gap.start_s - 43_200, gap.end_s - 43_200) for gap in found.gaps["a"]]
            assert gaps == [(-43_200, 0), (900, 1200), (1800, 43_200)]

    packets, day = numbered(1800, US), day_of(NOON_US // HOUR_US)
    with_days(scenario)


NEW_FIRST = pytest.mark.xfail(strict=True, reason="T428: the first common packet shows no overlap")
TURNS = [
    [(0, 299), (1, 299), (0, 304), (1, 700)],
    [(0, 210), (1, 213), (0, 211), (0, 212), (0, 216), (1, 220), (0, 221), (1, 700)],
    [(0, 201), (0, 206), (0, 211), (0, 216), (1, 700)],
    [*((0, end) for end in range(200, 212)), (1, 700)],
    pytest.param([(1, 700), *((0, end) for end in range(200, 212))], marks=NEW_FIRST),
]


@pytest.mark.parametrize("skew_us", [0, 1])
@pytest.mark.parametrize("turns", TURNS)
def test_a_quiet_links_followed_writers_count_once(turns, skew_us):
    async def scenario(days):
        parents = [None, None]
        for writer, end in turns:
            first = 200 * writer + (parents[writer].packets if parents[writer] else 0)
            sent = await days.send(wire.pcap(later(packets[first:end], skew_us * writer)), parents[writer])
            parents[writer] = sent if sent.start else None
        await require(days, packets)

    packets = numbered(700, US)
    with_days(scenario)


@pytest.mark.parametrize("seed", range(30))
def test_only_the_first_packet_of_a_quiet_live_overlap_can_count_twice(seed):
    async def scenario(days):
        parents, sent, now = [None, None], [0, 0], first - 2
        while now < len(packets):
            now += rng.choice(sizes) if now < len(files[0]) + 3 else 100
            for at in rng.sample([0, 1], 2):
                if (end := min(len(files[at]), now - first * at)) > sent[at]:
                    more = files[at][sent[at] if parents[at] else 0 : end]
                    parent, sent[at] = await days.send(wire.pcap(more), parents[at]), end
                    parents[at] = parent if parent.start else None
        await require(days, packets + [packets[first]] * (days.total > len(packets)))

    rng = random.Random(seed)
    packets, first = later(numbered(300, rng.choice([300_000, 3 * US])), 123), rng.choice([20, 97, 150])
    sizes, skews_us = rng.choice([[1], [1, 2, 3], [5, 7]]), rng.choice([(0,), (0, -1), (1,)])
    files = [packets[: first + rng.choice([3, 5, 9])], later(packets[first:], *skews_us)]
    with_days(scenario)
