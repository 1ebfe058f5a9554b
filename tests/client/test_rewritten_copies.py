"""However `editcap` has copied a capture, and however each was sent, no packet of it counts twice."""

import random
import shutil
import subprocess
from contextlib import suppress
from functools import cache

import pytest

from hypersum.capture.census import COUNTING_RULE, TRUSTING_RULE
from hypersum.errors import ChainEnded, Refused
from hypersum.periods import start_s
from tests.capture import forms, wire
from tests.client.commands import write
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


def on_a_second_interface(ng, second, change):
    """Every tenth packet is on it, from the sixth. `change` gives its ticks and its frame."""
    blocks = (
        ng.packet(*change(p), interface=1) if n % 10 == 5 else wire.block(p, ng)
        for n, p in enumerate(PACKETS)
    )
    return ng.section() + ng.interface() + ng.interface(**second), [*blocks]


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
def test_a_day_has_each_packet_of_the_longest_form_that_it_took_once(name):
    async def scenario(days):
        rng, longest, parent, story = random.Random(seed), 0, None, [seed]
        rule = rng.choice([COUNTING_RULE, COUNTING_RULE, TRUSTING_RULE])
        taken = set()  # Whether each was a copy, and its length.
        for _ in range(5):
            kind = rng.choice(["append", "append", "pcap", 0, 0, 1, 1, 2, 3])
            end = (parent.packets if parent else 100) + rng.choice([1, 45, 900])
            end = min(end, COUNT) if kind == "append" else rng.choice(LENGTHS)
            story.append((kind, end, rule))
            try:
                if kind == "append":
                    parent = await follow(days, ORIGINALS[name], end, parent, rule)
                elif kind == "pcap":
                    await days.send(edited(copy_of(name, 0, end), "pcap"), rule=rule)
                else:
                    await days.send(copy_of(name, 0 if kind == "pcap" else kind, end), rule=rule)
                longest = max(longest, end)
                taken.add((kind not in ("append", 0), end))
            except Refused as refusal:
                story.append(str(refusal))
                assert "--separate" in story[-1], story
                is_sound = kind in ("append", 0) and not any(is_copy for is_copy, _ in taken)
                assert not is_sound, story
            # A file that ends with the one frame that a copy changes passes for one that a cut has spoiled.
            is_spoiled = (
                name == "CAN late"
                and (False, 1001) in taken
                and any(copy and end > 1000 for copy, end in taken)
            )
            assert days.total == longest + is_spoiled, story
            rule = COUNTING_RULE

    for seed in range(25):  # noqa: B007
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


@pytest.mark.parametrize("name", ["2^-20", "untimed early", "nflog"])
def test_a_copy_of_a_capture_that_is_no_longer_kept_is_refused(name):
    async def scenario(days):
        await days.send(copy_of(name, 0, COUNT), rule=TRUSTING_RULE)
        days.gone |= set(days.files)
        with pytest.raises(Refused, match=r"1-0.*--separate"):
            await days.send(copy_of(name, 1, COUNT))

    with_days(scenario)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(("form", "offset_s"), [("pcap", forms.NOON), ("pcapng", 0)])
@pytest.mark.parametrize(("resolution", "per_s"), [(12, 10**12), (0x80 | 40, 2**40)])
def test_a_copy_whose_fine_times_have_overflowed_counts_once(resolution, per_s, form, offset_s, order):
    async def scenario(days):
        blocks = (wire.block(p, NG, per_s + per_s * (n + 1) // 301) for n, p in enumerate(PACKETS[:300]))
        data = NG.section() + NG.interface(resolution=resolution, offset_s=offset_s) + b"".join(blocks)
        for one in [data, edited(data, form)][::order]:
            with suppress(Refused):
                await days.send(one)
        assert days.total == 300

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


@pytest.mark.parametrize("end", [800, 1000])
@pytest.mark.parametrize("deleted", DAYS)
def test_a_copy_with_untimed_packets_is_refused_once_one_of_its_originals_days_is_deleted(deleted, end):
    async def scenario(days):
        await days.send(over_midnight())
        await days.forget(deleted)
        with pytest.raises(Refused, match="--separate"):
            await days.send(edited(over_midnight(end)))
        await days.send(over_midnight())
        assert days.total == 1000

    with_days(scenario)


@pytest.mark.parametrize("remedy", ["send the copy", "delete"])
@pytest.mark.parametrize("deleted", [UNTIMED_DAY, DAYS[0]])
def test_an_original_is_refused_while_its_copy_lacks_a_deleted_day(deleted, remedy):
    async def scenario(days):
        await days.send(edited(over_midnight()))
        await days.forget(deleted)
        with pytest.raises(Refused, match="--separate"):
            await days.send(over_midnight())
        if remedy == "delete":
            for day in {UNTIMED_DAY, *DAYS} - {deleted}:
                await days.forget(day)
        else:
            await days.send(edited(over_midnight()))
        with suppress(*[Refused] * (remedy != "delete")):
            await days.send(over_midnight())
        assert days.total == 1000

    with_days(scenario)


@pytest.mark.parametrize("bits", [0, 20])
def test_forms_with_and_without_1970_count_once_through_deletions_and_in_any_order_of_receipts(bits):
    @cache
    def form(name, end):
        return edited(over_midnight(end, bits), name) if name else over_midnight(end, bits)

    async def scenario(days):
        rng, story = random.Random(seed), [seed]
        for _ in range(6):
            story.append(step := rng.choice([UNTIMED_DAY, *DAYS, *["", "pcap", "pcapng"] * 3]))
            if step in (UNTIMED_DAY, *DAYS):
                await days.forget(step)
                continue
            story.append(end := rng.choice([60, 300, 700, 1000]))
            with suppress(Refused):
                await days.send(form(step, end))
                assert await days.packets() >= numbers(form("", end)), story
            assert max((await days.packets()).values(), default=1) == 1, story
            assert await days.packets(backwards=True) == await days.packets(), story
        story.append(rng.choice(["", "pcap", "pcapng"]))
        with suppress(Refused):
            await days.send(form(story[-1], 1000))
            assert days.total == 1000, str(story)

    for seed in (*range(80), 198):  # noqa: B007
        with_days(scenario)


@pytest.mark.parametrize("is_copy_watched", [False, True])
def test_a_form_that_comes_between_appends_takes_no_packets_from_them(is_copy_watched):
    async def scenario(days):
        original = ORIGINALS["often untimed"]
        copy = edited(joined(original, 200))
        await days.send(copy if is_copy_watched else joined(original, 200))
        with pytest.raises(Refused, match="--separate"):
            await days.send(joined(original, 150) if is_copy_watched else edited(joined(original, 150)))
        assert await days.packets(backwards=True) == await days.packets()
        assert days.total == 200

    with_days(scenario)


def test_a_short_copy_does_not_make_up_for_the_deleted_day_of_an_append():
    async def scenario(days):
        original = untimed(range(5, 300, 10))
        first, both = (edited(joined(original, count), "pcap") for count in (300, 400))
        await days.send(both[:24] + both[len(first) :], await days.send(first))
        await days.forget(UNTIMED_DAY)
        await days.send(edited(joined(original, 120), "pcap"))
        with pytest.raises(Refused, match="--separate"):
            await days.send(joined(original, 400))

    with_days(scenario)


@pytest.mark.parametrize("deleted", [None, UNTIMED_DAY, DAYS[0]])
def test_an_original_is_refused_after_its_copy_as_pcap_has_gone(deleted):
    async def scenario(days):
        await days.send(edited(over_midnight(400, 20), "pcap"))
        days.gone |= set(days.files)
        if deleted:
            await days.forget(deleted)
        with pytest.raises(Refused, match=r"1-0.*--separate"):
            await days.send(over_midnight(400, 20))

    with_days(scenario)


@pytest.mark.parametrize("earlier", [[("pcap", 60), ("pcap", 300)], [("", 200), ("pcapng", 300)]], ids=str)
def test_a_longer_form_is_refused_whichever_came_before(earlier):
    async def scenario(days):
        for form, end in earlier:
            with suppress(Refused):
                await days.send(edited(copy_of("2^-20", 0, end), form) if form else copy_of("2^-20", 0, end))
                longest = end
        with pytest.raises(Refused, match="--separate"):
            await days.send(copy_of("2^-20", 3, 400))
        assert days.total == longest

    with_days(scenario)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("name", ["CAN", "picoseconds", "picoseconds in an earlier section"])
def test_a_copy_counts_once_if_only_a_second_interface_is_rewritten(name, order):
    async def scenario(days):
        if name == "CAN":
            can = bytes(14) + b"\0\x0c\0\0\1\x23\x08" + bytes(11)
            original = on_a_second_interface(forms.Ng(">"), {"link": 113}, lambda p: (p.time_us, can))
        else:
            second = {"resolution": 12, "offset_s": forms.NOON}
            original = on_a_second_interface(NG, second, lambda p: (10**12 // 3, p.frame))
        data = joined(original, 300)
        if "section" in name:
            data = joined(original, 200) + joined(untimed(()), 300, 200)
        for one in [data, edited(data, "pcapng" if name == "CAN" else "pcap")][::order]:
            with suppress(Refused):
                await days.send(one)
        assert days.total == 300

    with_days(scenario)


def test_the_refusal_names_the_other_file_and_the_rest_can_be_sent(way, day, tmp_path):  # noqa: F811
    original = binary(20, second=start_s(day))
    way.deliver(write(tmp_path / "a/first.pcapng", joined(original, 1000)))
    copy = write(tmp_path / "a/copy.pcapng", edited(edited(joined(original))))
    refusal = way.deliver_despite_refusals(copy).err
    assert "first.pcapng" in refusal
    assert "--separate" in refusal
    subprocess.run(["editcap", copy, rest := tmp_path / "a/rest.pcapng", "1-1000"], check=True)
    way.deliver(rest)
    assert way.cells(day) == wire.cells([p._replace(time_us=start_s(day) * 10**6) for p in PACKETS])


def test_decimal_copies_of_two_generations_count_once():
    async def scenario(days):
        for generations in 0, 1:
            with suppress(Refused):
                await days.send(edited(copy_of("2^-20", generations, COUNT), "pcap"))
        assert days.total == COUNT

    with_days(scenario)


@pytest.mark.parametrize("rule", [TRUSTING_RULE, COUNTING_RULE])
@pytest.mark.parametrize(
    ("kind", "generations"), [("untimed early", 1), ("CAN early", 1), ("2^-10", 3), ("2^-32", 8)]
)
def test_a_part_of_a_capture_that_is_no_longer_kept_counts_once(kind, generations, rule):
    async def scenario(days):
        await days.send(copy_of(kind, 0, COUNT), rule=rule)
        days.gone |= set(days.files)
        with suppress(Refused):
            await days.send(copy_of(kind, generations, 150))
        assert days.total == COUNT

    with_days(scenario)
