"""A file has one span, however it is sent: whole, as longer copies or as appends."""

import random
from itertools import pairwise

import pytest

from hypersum.periods import day_of
from hypersum.plan.coverage import Coverage
from hypersum.plan.crowds import beyond
from tests.capture import wire
from tests.client.copies import with_days
from tests.support.client.stray_times import HOUR_US, MIDNIGHT_US, US, at

DAYS = [day_of(MIDNIGHT_US // HOUR_US + 24 * step) for step in (-1, 0, 1, 2)]


def covered(send):
    """Return by day the gaps and the overlaps, which must be the same whether or not rounds come between."""

    async def scenario(days):
        await send(days)
        for name in DAYS:
            receipts, stepwise = (await days.index.ledger(name)).receipts, Coverage()
            for receipt in receipts:
                stepwise = stepwise.adding(name, [receipt])
            whole = Coverage().adding(name, receipts)
            assert whole == stepwise
            found[name] = whole.gaps.get("a"), beyond(whole.crowds.get("a", ()), 1)

    found = {}
    with_days(scenario)
    return found


def as_files(*files):
    async def send(days):
        for packets in files:
            await days.send(wire.pcap(packets))

    return covered(send)


def as_appends(appends):
    async def send(days):
        parent = None
        for packets in appends:
            parent = await days.send(wire.pcap(packets), parent)

    return covered(send)


@pytest.mark.parametrize("seed", range(25))
def test_gaps_are_those_of_the_whole_file(seed):
    rng = random.Random(seed)
    hours = sorted(rng.sample([-3, -0.6, 0.2, 2, 11, 20, 22.3, 23.4, 24.1, 26, 40], 4))
    packets = [one for hour in hours for one in at(hour, rng.choice([3, 30, 120, 1500]), 1500)]
    for hour in rng.sample([-10, 5.5, 15, 33], rng.randrange(3)):
        packets.insert(rng.choice([0, 1, 50, len(packets)]), *at(hour))
    cuts = sorted({*(rng.randrange(len(packets)) + 1 for _ in range(7)), 3, len(packets)})
    whole = as_files(packets)
    assert as_files(*(packets[:cut] for cut in cuts)) == whole
    cuts = [0, *(cut for cut in cuts if cut >= min(100, len(packets)))]
    assert as_appends([packets[lo:hi] for lo, hi in pairwise(cuts)]) == whole


def test_an_earlier_day_is_told_once_and_only_of_a_change():
    async def send(days):
        parent = await days.send(wire.pcap(at(23, 2000, 3000)))
        for number in range(20):
            parent = await days.send(wire.pcap(at(24.2 + number / 4, 20, 600)), parent)
        assert [receipt.packets for receipt in (await days.index.ledger(DAYS[1])).receipts] == [2000, 0]
        await days.send(wire.pcap([*at(23, 2000, 3000), *at(24.2, 20, 600)]))
        assert days.total == (await days.packets()).total() == 2400

    [gap], _ = covered(send)[DAYS[1]]
    assert gap.start_s == 0


def test_a_day_that_was_seen_live_stays_covered_when_its_file_outgrows_it():
    async def send(days):
        parent = None
        for packets in at(20, 100, 600), at(23.9, 20, 60), at(26, 100, 600), at(26.5, 3000, 600):
            days.received_s = packets[-1].time_us / US + 2
            parent = await days.send(wire.pcap(packets), parent)

    [gap], _ = covered(send)[DAYS[1]]
    assert (gap.start_s, gap.end_s // 3600) == (0, 20)


def test_files_that_part_after_a_shared_beginning_overlap_from_there():
    shared, one, other = at(10, 200, 60), at(10.1, 300, 60), at(10.11, 300, 60)
    [crowd] = as_files(shared + one, shared + other)[DAYS[1]][1]
    assert (crowd.start_s, crowd.end_s) == pytest.approx((36_396, 36_420), abs=2)


@pytest.mark.parametrize("hour", [12.3, 13, 24])
@pytest.mark.parametrize(("turn_us", "tick_us"), [(1, 1), (250_000, 1), (1, US), (250_000, 10_000)])
def test_one_writer_s_rotations_are_no_overlap(hour, turn_us, tick_us):
    """Two interfaces are emptied in turns, each packet is mirrored, and the clock may be coarse."""
    rng, start_us = random.Random(0), MIDNIGHT_US + int(hour * HOUR_US) - 3 * US + 100_000
    seen = [(start_us + rng.randrange(6 * US), rng.randrange(2), rng.randbytes(30)) for _ in range(1500)]
    seen.sort(key=lambda one: ((one[0] + 99_000) // turn_us, one[1], one[0]))
    packets = [wire.packet(at_us // tick_us * tick_us, data) for at_us, _, data in seen for _ in range(2)]
    found = as_files(*(packets[first : first + 491] for first in range(0, 2900, 491)))
    assert not any(crowds for _, crowds in found.values())
