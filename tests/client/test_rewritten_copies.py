"""`editcap` changes some of a capture's records. No record is lost for that, and no form counts twice."""

import random
import shutil
from collections import Counter
from contextlib import suppress
from functools import cache

import pytest

from hypersum.capture.census import COUNTING_RULE, TRUSTING_RULE
from hypersum.errors import ChainEnded, Refused
from hypersum.periods import start_s
from tests.capture import forms, wire
from tests.client.copies import DAYS, UNTIMED_DAY, edited, numbers, with_days
from tests.support.build.rewritten import NG, pflog
from tests.support.client.ways import way  # noqa: F401

pytestmark = pytest.mark.skipif(not shutil.which("editcap"), reason="needs editcap")

COUNT = 3000  # Enough for a loss of nanoseconds to change some microseconds.
PACKETS = [p for p in wire.traffic(2 * COUNT) if p.pair[0] != "unaddressed"][:COUNT]
LENGTHS = 40, 150, 1700, COUNT


def binary(bits, delays_s=(0, 0), second=forms.NOON):
    times, delays = random.Random(bits), random.Random(0)
    seconds = (times.random() + delays.uniform(*delays_s) for _ in PACKETS)
    blocks = [
        wire.block(p, NG, (second << bits) + int(s * 2**bits)) for p, s in zip(PACKETS, seconds, strict=True)
    ]
    return NG.section() + NG.interface(resolution=0x80 | bits), blocks


def untimed(indexes):
    blocks = [NG.simple(p.frame) if n in indexes else wire.block(p, NG) for n, p in enumerate(PACKETS)]
    return NG.section() + NG.interface(), blocks


def logged(link, wrap):
    return wire.pcap([], link, ">"), [wire.record(p._replace(frame=wrap(p.frame[14:])), ">") for p in PACKETS]


def cooked(link, can_at):
    def frame(n, p):
        protocol, body = (
            (b"\0\x0c", b"\0\0\1\x23\x08" + bytes(11)) if n == can_at else (p.frame[12:14], p.frame[14:])
        )
        return (bytes(14) + protocol if link == 113 else protocol + bytes(18)) + body

    return wire.pcap([], link, ">"), [
        wire.record(p._replace(frame=frame(n, p)), ">") for n, p in enumerate(PACKETS)
    ]


# Each has a header and records.
ORIGINALS = {f"2^-{bits}": binary(bits) for bits in (10, 16, 20, 32)} | {
    "often untimed": untimed(range(0, COUNT, 7)),
    "untimed early": untimed({9}),
    "untimed late": untimed({130, 1000, 2000}),
    "nflog": logged(239, lambda packet: forms.nflog(packet, ">")),
    "pflog": logged(117, pflog),
    "CAN first": cooked(113, 0),
    "CAN early": cooked(276, 20),
    "CAN late": cooked(113, 1000),
}


def joined(original, end=COUNT, first=0):
    header, records = original
    return header + b"".join(records[first:end])


@cache
def copy_of(name, generations, end):
    return edited(copy_of(name, generations - 1, end)) if generations else joined(ORIGINALS[name], end)


async def follow(days, original, end, parent, rule=COUNTING_RULE, tap="a"):
    """Do as a watcher does when its file has grown."""
    with suppress(ChainEnded):
        return await days.send(joined(original, end, parent.packets if parent else 0), parent, rule, tap)
    return await days.send(joined(original, end), tap=tap)


@pytest.mark.parametrize("name", ORIGINALS)
def test_a_day_has_each_form_that_it_took_at_least_once_and_at_most_once_more_for_each_other(name):
    async def scenario(days):
        rng, parent, story = random.Random(seed), None, [seed]
        rule, longest = rng.choice([COUNTING_RULE, COUNTING_RULE, TRUSTING_RULE]), Counter()  # By form.
        for _ in range(5):
            kind = rng.choice(["append", "append", "pcap", 0, 0, 1, 1, 2, 3])
            end = (parent.packets if parent else 100) + rng.choice([1, 45, 900])
            end = min(end, COUNT) if kind == "append" else rng.choice(LENGTHS)
            story.append((kind, end, rule))
            form, before = 0 if kind == "append" else kind, days.total
            try:
                if kind == "append":
                    parent = await follow(days, ORIGINALS[name], end, parent, rule)
                elif kind == "pcap":
                    await days.send(edited(copy_of(name, 0, end), "pcap"), rule=rule)
                else:
                    await days.send(copy_of(name, kind, end), rule=rule)
                longest[form] = max(longest[form], end)
            except Refused as refusal:
                story.append(str(refusal))
                assert longest.keys() - {form} and days.total == before, story
            assert max(longest.values()) <= days.total <= longest.total(), story
            rule = COUNTING_RULE

    for seed in range(12):  # noqa: B007
        with_days(scenario)


@pytest.mark.parametrize("as_appends", [False, True])
@pytest.mark.parametrize(
    ("bits", "delays_s"),
    [(10, (0, 1e-3)), (20, (1e-6, 3e-6)), (20, (2e-5, 2e-5)), (32, (2e-8, 4e-8))],
    ids=str,
)
def test_two_listed_taps_on_one_link_count_twice(bits, delays_s, as_appends):
    async def scenario(days):
        days.listed_taps = "a", "b"
        taps, parents = (binary(bits), binary(bits, delays_s)), [None, None]
        for end in (*[300, 301, 302, 500] * as_appends, COUNT):
            each = zip(taps, parents, "ab", strict=True)
            parents = [await follow(days, one, end, parent, tap=tap) for one, parent, tap in each]
        for one, tap in zip(taps, "ab", strict=True):
            await days.send(joined(one), tap=tap)
        assert days.total == 2 * COUNT

    with_days(scenario)


def over_midnight(end=1000, bits=0):
    """Half of its packets are in each of two days, and every tenth has no time. `bits` makes times binary."""
    midnight, step = (start_s(DAYS[1]) << bits, 1051) if bits else (start_s(DAYS[1]) * 10**6, 1)
    numbered = (p._replace(frame=p.frame + n.to_bytes(2), wire=0) for n, p in enumerate(PACKETS[:end]))
    blocks = (
        NG.simple(p.frame) if n % 10 == 5 else wire.block(p, NG, midnight + (n - 500) * step)
        for n, p in enumerate(numbered)
    )
    return NG.section() + NG.interface(resolution=0x80 | bits if bits else 6) + b"".join(blocks)


@pytest.mark.parametrize("bits", [0, 20])
def test_each_form_with_or_without_1970_counts_once_through_deletions_and_in_any_order_of_receipts(bits):
    @cache
    def form(name, end):
        return edited(over_midnight(end, bits), name) if name else over_midnight(end, bits)

    async def scenario(days):
        rng, story, forms = random.Random(seed), [seed], set()
        for _ in range(6):
            story.append(step := rng.choice([UNTIMED_DAY, *DAYS, *["", "pcap", "pcapng"] * 3]))
            if step in (UNTIMED_DAY, *DAYS):
                await days.forget(step)
                continue
            story.append(end := rng.choice([60, 300, 700, 1000]))
            with suppress(Refused):
                await days.send(form(step, end))
                forms.add(step)
                assert await days.packets() >= numbers(form("", end)), story
            assert max((await days.packets()).values(), default=0) <= len(forms), story
            assert await days.packets(backwards=True) == await days.packets(), story

    for seed in range(40):  # noqa: B007
        with_days(scenario)
