"""Two writers of one link stamp a packet apart, swap neighbours and drop a few. Each still counts once."""

import random

import pytest

from hypersum.work import collating
from tests.capture import wire
from tests.client.copies import with_days
from tests.support.client.links import link, merged, snapped
from tests.support.client.overlaps import count_as, either_order, later, need_separate, numbered, require


def swapped(packets, *places):
    packets = list(packets)
    for at in places:
        packets[at : at + 2] = packets[at + 1], packets[at]
    return packets


@either_order
@pytest.mark.parametrize("places", [(550,), (500,), (598,), (499,), (599,), (499, 599), range(490, 610, 3)])
def test_neighbours_may_change_places_even_across_an_edge(places, order):
    packets = numbered(1200)
    count_as([packets[:600], later(swapped(packets, *places)[500:], 0, 1)][::order], packets)


@either_order
@pytest.mark.parametrize("lost", [1, 20])
def test_each_writer_may_drop_some(lost, order):
    packets = numbered(1200)
    old, new = packets[:520] + packets[520 + lost : 650], packets[500:570] + packets[570 + lost :]
    count_as([old, later(new, 0, 1)][::order], packets)


@either_order
def test_a_writer_may_be_held_up_before_it_stamps_a_packet(order):
    packets = numbered(1200, 1000)
    new = packets[400:450] + later(packets[450:451], 80_000) + packets[451:]
    count_as([packets[:600], sorted(new)][::order], packets)


@either_order
def test_a_keepalive_that_each_dropped_at_another_time_counts_each_time(order):
    packets = numbered(1200, 1000, lambda n: n % 20 and n)
    count_as([packets[:440] + packets[441:600], packets[390:480] + packets[481:]][::order], packets)


@either_order
def test_a_snap_length_that_cuts_only_one_packet_is_no_drop(order):
    packets = numbered(1200)
    packets[550] = wire.packet(packets[550].time_us, bytes(500))
    need_separate(*[packets[:600], later(snapped(packets[500:], 200), 0, 1)][::order])


@either_order
def test_links_with_a_tenth_of_their_own_are_no_restart(order):
    one, other = (merged(link(1200), link(120, seed)) for seed in (1, 2))
    need_separate(*[one[:900], other[400:]][::order])


UNTOLD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="P442: its frames can't be told apart")


@pytest.mark.parametrize("skew_us", [0, pytest.param(1, marks=UNTOLD)])
def test_each_writer_may_drop_another_packet_of_a_fast_flood(skew_us):
    packets = numbered(1200, 5, lambda n: n % 3 and n)
    count_as([packets[:450] + packets[451:600], later(packets[390:480] + packets[481:], 0, skew_us)], packets)


def written(rng, packets, first, end, lost):
    """Return the numbers of the packets that one writer gets, and its file."""
    numbers = swapped(range(len(packets)), *rng.sample(range(len(packets) - 1), rng.choice([5, 100])))
    numbers = [number for number in numbers[first:end] if number not in lost]
    skews_us = rng.choices([0, 1, 2, 20, 900], [50, 40, 10, 2, 1], k=len(numbers))
    own = (packets[number] for number in numbers)
    return numbers, [one._replace(time_us=one.time_us + us) for one, us in zip(own, skews_us, strict=True)]


FRAMES = {"plain": lambda n: n, "mirrored": lambda n: n // 2, "with a flood": lambda n: n % 3 and n}


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("is_followed", [False, True], ids=["whole", "followed"])
@pytest.mark.parametrize("kind", FRAMES)
def test_random_writers_count_as_the_packets_that_either_saw(kind, is_followed, seed, monkeypatch):
    async def scenario(days):
        parents = [None, None]
        while left := [at for at in (0, 1) if not parents[at] or parents[at].packets < len(files[at])]:
            sent = parents[at].packets if parents[at := rng.choice(left)] else 0
            size = (rng.choice([1, 3, 20, 90]) if sent else 150) if is_followed else len(packets)
            parents[at] = await days.send(wire.pcap(files[at][sent : sent + size]), parents[at])
        for own in files:
            await days.send(wire.pcap(own))
        await require(days, [packets[number] for number in {*old, *new}])

    rng = random.Random(seed)
    packets = numbered(700, rng.choice([100 if "flood" in kind else 5, 100, 3000, 500_000]), FRAMES[kind])
    first, end = rng.randrange(50, 110), rng.randrange(200, 600)
    may_drop = [number for number in range(700) if FRAMES[kind](number)]
    (old, new), files = zip(
        *(written(rng, packets, *own, rng.sample(may_drop, seed % 4)) for own in ((0, end), (first, 700))),
        strict=True,
    )
    monkeypatch.setattr(collating, "BATCH", rng.choice([256, 2**20]))
    with_days(scenario)


@either_order
@pytest.mark.parametrize("kind", FRAMES)
def test_an_overlap_within_one_tick_counts_once_though_frames_repeat(kind, order):
    packets = numbered(1000, 10_000, FRAMES[kind])
    packets = [one._replace(time_us=one.time_us // 10**6 * 10**6) for one in packets]
    count_as([packets[:580], packets[520:]][::order], packets)
