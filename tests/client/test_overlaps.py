"""Packets that two files of a tap have in common count once, and those that were repeated count each time."""

import random
from contextlib import suppress
from itertools import permutations, product

import pytest
from msgspec.structs import replace

from hypersum.errors import Refused
from hypersum.periods import day_of
from hypersum.work import collating
from hypersum.work.intake import admit
from tests.capture import wire
from tests.client.copies import Days, Pieces, with_days
from tests.support.client.links import ARP, NOON_US, link, merged, snapped
from tests.support.client.overlaps import (
    HOUR_US,
    INEXACT,
    REPEATED,
    US,
    count_as,
    either_order,
    later,
    need_separate,
    require,
    slices_of,
    stream_of,
)


@either_order
@pytest.mark.parametrize("common", [2, 10, 150, 400, 5000])
def test_a_restarted_writers_overlap_counts_once(common, order):
    count_as([link()[:6000], link()[6000 - common :]][::order], link())


def test_small_files_that_their_samples_tell_apart_need_no_reading(monkeypatch):
    """So an upload doesn't wait for the nodes that have the other."""
    monkeypatch.setattr(collating, "ask", lambda *_: pytest.fail("a file was read"))
    count_as([link()[:10:2], link()[1:10:2]], link()[:10])


@pytest.mark.parametrize("ranges", list(permutations([(0, 400), (390, 800), (500, 520), (795, 1200)]))[::3])
def test_slices_count_once_in_any_order(ranges):
    count_as([link()[first:end] for first, end in ranges], link()[:1200])


@either_order
def test_each_writer_keeps_its_own_fillers(order):
    first, second = link()[:600], link()[550:1200]
    first, second = [ARP, *first[:570], ARP, *first[570:], ARP], [ARP, *second[:30], ARP, ARP, *second[30:]]
    count_as([first, second][::order], link()[:1200] + [ARP] * 6)


@either_order
@pytest.mark.parametrize("off_s", [-1200, 1200])
def test_a_wrong_time_within_the_hour_hides_no_overlap(off_s, order):
    packets = list(link(start_us=NOON_US + 1800 * US))
    for at in 100, 11_000:
        packets[at] = packets[at]._replace(time_us=packets[at].time_us + off_s * US)
    count_as([packets[:6000], packets[5990:]][::order], packets)


@either_order
def test_a_mirrors_duplicates_within_an_overlap_still_count_twice(order):
    packets = merged(link(600), link(600))
    count_as([packets[:601], packets[589:]][::order], packets)


@either_order
@pytest.mark.parametrize("common", [2, 6, 100, 5000])
@pytest.mark.parametrize("skews_us", [(0, 1), (-2, -3), (*[1] * 50, 900)], ids=["some", "all", "paused"])
def test_each_writer_may_have_stamped_the_overlap_itself(skews_us, common, order):
    count_as([link()[:6000], later(link()[6000 - common :], *skews_us)][::order], link())


@either_order
@pytest.mark.parametrize("tick_us", [1000, US])
def test_an_overlap_within_one_tick_of_a_coarse_clock_counts_once(tick_us, order):
    packets = [one._replace(time_us=NOON_US + n // 100 * tick_us) for n, one in enumerate(link(1000))]
    count_as([packets[:580], packets[520:]][::order], packets)


@either_order
@pytest.mark.parametrize("name", REPEATED)
def test_packets_that_were_repeated_count_each_time(name, order):
    first, second = REPEATED[name]()[::order]
    count_as([first, second], first + second)


def test_an_append_of_a_few_broadcasts_is_not_left_out():
    async def scenario(days):
        await days.send(wire.pcap(link()))
        parent = await days.send(wire.pcap(link(seed=1)[:200]))
        with pytest.raises(Refused, match="--separate"):
            await days.send(wire.pcap(link()[4000:4003]), parent)

    with_days(scenario)


@either_order
@pytest.mark.parametrize("name", INEXACT)
def test_any_other_overlap_is_refused(name, order):
    need_separate(*INEXACT[name]()[::order])


EARLY_US, LATE_US = NOON_US - 96 * HOUR_US, NOON_US + 96 * HOUR_US


@either_order
@pytest.mark.parametrize(("stray_us", "place"), list(product([5 * US, EARLY_US, LATE_US], [1, 300, 599])))
@pytest.mark.parametrize("count", [1, 3])
def test_a_sorted_copy_counts_no_stray_again(count, stray_us, place, order):
    strays = [one._replace(time_us=stray_us + at) for at, one in enumerate(link(seed=1)[:count])]
    packets = [*link()[:place], *strays, *link()[place:600]]
    first, second = [packets, sorted(packets, key=lambda one: one.time_us)][::order]

    async def scenario(days):
        await days.send(wire.pcap(first))
        with suppress(Refused):
            await days.send(wire.pcap(second))
        await require(days, packets)

    with_days(scenario)


@pytest.mark.parametrize("places", [2, 5])
def test_a_copy_that_has_its_last_packets_in_another_order_is_refused(places):
    async def scenario(days):
        await days.send(wire.pcap(link()[:600]))
        with pytest.raises(Refused, match="shares packets"):
            await days.send(wire.pcap(link()[: 600 - places] + link()[599 : 599 - places : -1]))

    with_days(scenario)


def test_nothing_is_left_to_a_file_that_was_called_separate():
    async def scenario(days):
        await days.send(wire.pcap(link()[:600]), separate=True)
        with pytest.raises(Refused, match="--separate"):
            await days.send(wire.pcap(link()[597:1200]))

    with_days(scenario)


def test_a_file_that_has_gone_refuses_only_an_overlap_that_the_samples_show():
    async def scenario(days):
        await days.send(wire.pcap(link()[:6000]))
        days.gone |= set(days.files)
        with pytest.raises(Refused, match="shares packets"):
            await days.send(wire.pcap(link()[5000:]))
        await days.send(wire.pcap(link(seed=1)[5990:]))

    with_days(scenario)


@pytest.mark.xfail(strict=True, reason="J302: between two taps, it takes three quarters to share packets")
def test_two_filters_under_two_names_do_not_count_twice():
    async def scenario(days):
        await days.send(wire.pcap(link()[::2]))
        with pytest.raises(Refused):
            await days.send(wire.pcap(link()[1::3]), tap="b")

    with_days(scenario)


def test_an_overlap_of_a_few_packets_with_a_drop_does_not_count_twice():
    count_as([link()[:600], link()[594:597] + link()[598:1200]], link()[:1200])


def test_an_overlap_after_a_first_packet_that_is_minutes_early_counts_once():
    early = link(seed=1)[0]._replace(time_us=NOON_US - 300 * US)
    count_as([link()[:600], [early, *link()[550:1200]]], [early, *link()[:1200]])


@pytest.mark.xfail(
    strict=True, reason="J314: 100 equal fillers pass for a beginning that the two files share"
)
def test_an_overlap_of_files_that_begin_with_many_fillers_counts_once():
    count_as([[ARP] * 100 + link()[:600], [ARP] * 100 + link()[300:1200]], [ARP] * 200 + link()[:1200])


@pytest.mark.parametrize("separate", [False, True])
def test_a_restore_leaves_out_what_the_other_history_took(separate):
    async def scenario(days):
        await (lost := Days()).take_over()
        lost.files = days.files
        await lost.send(wire.pcap(link()[900:1200]))
        await lost.send(wire.pcap(link()[590:910]), separate=separate)
        await days.send(wire.pcap(link()[:600]))
        receipts = (await lost.index.ledger(day_of(NOON_US // HOUR_US))).receipts

        def offer(one):
            return days.index.offer(replace(one, companions=frozenset(r.segment.key for r in receipts)))

        for receipt in reversed(receipts):
            ack = await admit(receipt.segment, Pieces(days), offer, restored=True)
            days.total += ack.new_packets
        await require(days, link()[:1200] + (link()[590:600] + link()[900:910]) * separate)

    with_days(scenario)


@pytest.mark.parametrize("seed", range(40))
def test_random_slices_of_a_stream_with_strays_count_as_the_stream(seed, monkeypatch):
    async def send_all(days):
        for first, end in ranges:
            await days.send(wire.pcap(packets[first:end]))
            if rng.random() < 0.2:
                await days.commits.flush()
                await days.take_over()
        await require(days, packets)

    async def scenario(days):
        await send_all(days)
        await days.forget(rng.choice(sorted(days.index.days)))
        rng.shuffle(ranges)
        await send_all(days)

    packets = stream_of(rng := random.Random(seed), 900)
    ranges = slices_of(rng, len(packets), 6)
    monkeypatch.setattr(collating, "BATCH", rng.choice([128, 2**20]))
    with_days(scenario)


@pytest.mark.parametrize("seed", range(20))
def test_two_followed_writers_leave_no_packet_to_each_other(seed):
    async def scenario(days):
        files, parents = [packets[:end], later(packets[first:], 0, seed % 2)], [None, None]
        while left := [at for at in (0, 1) if not parents[at] or parents[at].packets < len(files[at])]:
            sent = parents[at].packets if parents[at := rng.choice(left)] else 0
            more = files[at][sent : sent + (rng.choice([1, 1, 3, 20, 90]) if sent else 120)]
            parents[at] = await days.send(wire.pcap(more), parents[at])
        for own in files:
            await days.send(wire.pcap(own))
        await require(days, packets)

    rng = random.Random(seed)
    packets, first, end = (
        link(700, span_s=rng.choice([1, 60, 900])),
        rng.randrange(1, 118),
        rng.randrange(120, 600),
    )
    with_days(scenario)


@pytest.mark.parametrize("step, snap, first", [(2, 10_000, 900), (1, 96, 1100), (1, 96, 900)])
def test_an_inexact_overlap_is_refused_though_its_writers_stamped_it_apart(step, snap, first):
    async def scenario(days):
        packets = [packet._replace(frame=packet.frame + bytes(100), wire=0) for packet in link()]
        earlier = [packet for at, packet in enumerate(packets[:1200]) if step == 1 or at % 3 == 0]
        later = [packet._replace(time_us=packet.time_us + 1) for packet in packets[first:2400:step]]
        await days.send(wire.pcap(earlier))
        with pytest.raises(Refused, match="shares packets"):
            await days.send(wire.pcap(snapped(later, snap)))

    with_days(scenario)


def test_a_restore_gives_each_day_only_its_own_hours_of_an_overlap_across_midnight():
    async def scenario(days):
        midnight_us = NOON_US + 12 * HOUR_US
        packets = link(1200, start_us=midnight_us - 60 * 10**6)
        await (lost := Days()).take_over()
        lost.files = days.files
        await lost.send(wire.pcap(packets[200:]))
        await days.send(wire.pcap(packets[:1000]))
        second = day_of(midnight_us // HOUR_US)
        [receipt] = (await lost.index.ledger(second)).receipts
        ack = await admit(receipt.segment, Pieces(days), days.index.offer, restored=True)
        taken = (await days.index.ledger(second)).receipts[-1]
        assert {day_of(hour.epoch_hour) for hour in taken.hours} == {second}
        assert ack.new_packets == 200

    with_days(scenario)
