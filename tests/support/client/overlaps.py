"""Streams of packets, cut into files that overlap."""

import random
from collections import Counter
from itertools import pairwise

import pytest

from hypersum.errors import Refused
from tests.capture import wire
from tests.client.copies import with_days
from tests.support.client.links import ARP, KEEPALIVES, NOON_US, link, merged, snapped, steadily

US, HOUR_US = 10**6, 3600 * 10**6
either_order = pytest.mark.parametrize("order", [1, -1])


def frames(packets):
    return Counter(packet.frame for packet in packets)


async def require(days, packets):
    """A rebuild may take the receipts in another order."""
    assert days.total == len(packets)
    assert await days.packets() == await days.packets(backwards=True) == frames(packets)


def count_as(files, packets):
    async def scenario(days):
        for own in files:
            await days.send(wire.pcap(own))
        await require(days, packets)

    with_days(scenario)


def need_separate(first, second):
    async def scenario(days):
        await days.send(wire.pcap(first))
        with pytest.raises(Refused, match=r"shares packets with a/1-0 .*--separate"):
            await days.send(wire.pcap(second))
        await days.send(wire.pcap(second), separate=True)
        await require(days, first + second)

    with_days(scenario)


def later(packets, *skews_us):
    rng = random.Random(0)
    return [packet._replace(time_us=packet.time_us + rng.choice(skews_us)) for packet in packets]


def in_batches():
    """A mirror gives each tick's packets twice."""
    return [link()[n // 40 * 20 + n % 20]._replace(time_us=NOON_US + n // 40 * 1000) for n in range(800)]


def cycling(count, each_tick):
    """A flood that goes round some frames, under a clock of whole milliseconds."""
    return [link()[n % 21]._replace(time_us=NOON_US + n // each_tick * 1000) for n in range(count)]


REPEATED = {
    "a rotation between a mirror's two copies of a batch": lambda: [in_batches()[:420], in_batches()[420:]],
    "a rotation in a fast flood": lambda: [(own := steadily(link()[:21], 1, 2000))[:1000], own[1000:]],
    "keepalives on two threads": lambda: [
        (own := steadily(KEEPALIVES, 333_333, 600))[:400],
        later(own[200:], 2),
    ],
    "a rotation between a mirror's two copies": lambda: [link()[:600], link()[599:1200]],
    "a rotation within one tick of a flood": lambda: [cycling(2000, 400)[:1000], cycling(2000, 400)[1000:]],
    "a rotation between fillers": lambda: [link()[:600] + [ARP] * 20, [ARP] * 20 + link()[600:1200]],
    "threads that end and begin with a few duplicates": lambda: [
        link()[:600],
        merged(link()[595:600], link(seed=1)[596:1200]),
    ],
}

INEXACT = {
    "a quiet thread that has only two broadcasts beside a busy one": lambda: [
        link()[3000:6000],
        [*link(seed=1)[:5], *link()[4000:4002], *link(seed=1)[-5:]],
    ],
    "two filters": lambda: [link()[::2], link()[1::3]],
    "a restart with another snap length": lambda: [link()[:6000], snapped(link()[5980:], 64)],
    "a restart with another filter": lambda: [link()[:6000], link()[5960::2]],
    "a restart with another clock": lambda: [link()[:6000], later(link()[5980:], 300)],
    "threads that each get a copy of every packet": lambda: [link()[:600], later(link()[:620], 1, 2)],
    "one frame at the same times": lambda: [(own := steadily(KEEPALIVES[1:2], 9973))[:6000], own[5980:]],
}


def stream_of(rng, count):
    """It may cross midnight, have a mirror's duplicates, or be a little out of order. It has strays."""
    step_us = rng.choice([100, 20_000, 700_000])
    start_us = NOON_US + rng.choice([600 * US, 12 * HOUR_US - count // 2 * step_us])
    packets = wire.traffic(count, seed=rng.random(), start_us=start_us, step_us=step_us)
    kind = rng.choice(["plain", "mirrored", "unordered"])
    for at in range(0, count, 2) if kind != "plain" else ():
        packets[at : at + 2] = packets[at + (kind == "unordered")], packets[at]
    for at in range(rng.randrange(60), count, rng.choice([37, 61, 301])):
        wrong_us = [0, rng.randrange(US), (2**32 - 1) * US, packets[at].time_us - 5 * HOUR_US]
        packets[at] = packets[at]._replace(time_us=rng.choice(wrong_us))
    return packets


def slices_of(rng, count, files):
    """They cover the stream. No two have just one time in common, which a mirror may give twice."""
    cuts = [0, *sorted(rng.sample(range(30, count, 30), files - 1)), count]
    reaches = (0, 5, 10, 40, 400)
    ranges = [(max(0, lo - rng.choice(reaches)), hi + rng.choice(reaches)) for lo, hi in pairwise(cuts)]
    ranges += rng.choices(ranges, k=3)
    return rng.sample(ranges, len(ranges))


def numbered(count, step_us=100, frame_of=lambda number: number):
    return [wire.packet(NOON_US + n * step_us, frame_of(n).to_bytes(8, "big")) for n in range(count)]


def mirrored(packets, copies):
    return merged(*(later(packets, 5 * copy) for copy in range(copies)))
