"""A file is turned away only on exact proof that it is a copy or a merge. Any other counts whole."""

import asyncio
import bz2
import gzip
import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from itertools import pairwise

import pytest
from msgspec.structs import replace

from hypersum.capture.census import COUNTING_RULE, TRUSTING_RULE
from hypersum.client.cluster import Cluster
from hypersum.errors import CopiedAppend, Copy, Refused
from hypersum.periods import start_s
from hypersum.plan.ledger import Ledger
from hypersum.work import proving
from tests.capture import wire
from tests.client.commands import cells_of, run, write
from tests.client.copies import DAYS, with_days
from tests.cluster.plain import reply_to
from tests.support.client.links import (
    ARP,
    HOUR_US,
    KEEPALIVES,
    NOON_US,
    US,
    follow,
    link,
    merged,
    snapped,
    steadily,
)
from tests.support.client.ways import ByBuild, way  # noqa: F401

# ruff: noqa: F811

MIDNIGHT_US = NOON_US + 12 * HOUR_US
either_rule = pytest.mark.parametrize("rule", [COUNTING_RULE, TRUSTING_RULE], ids=["sampled", "older"])
IS_COPY, IS_MERGE = (
    r"is a copy: .* a/1-0 \(receipt .*--separate",
    r"every packet of a/1-0 \(receipt .*--separate",
)


def later(packets, late_us):
    return [packet._replace(time_us=packet.time_us + late_us) for packet in packets]


def dealt(packets, threads=16):
    return [packets[thread::threads] for thread in range(threads)]


async def require_all(days, *files):
    assert await days.packets() == Counter(packet.frame for packets in files for packet in packets)


PARTS = {
    "a slice": lambda: link()[5000:6000],
    "one packet": lambda: link()[7001:7002],
    "without its first packets": lambda: link()[10:],
    "a narrow filter": lambda: link()[7::400],
}


@either_rule
@pytest.mark.parametrize("name", PARTS)
def test_a_part_is_a_copy_after_its_source_and_makes_that_a_merge_before_it(name, rule):
    async def scenario(days):
        await days.send(wire.pcap(first), rule=rule)
        with pytest.raises(Refused, match=IS_COPY if first is link() else IS_MERGE) as refusal:
            await days.send(wire.pcap(second))
        assert type(refusal.value) is (Copy if first is link() else Refused)
        await require_all(days, first)
        for _ in range(2):
            await days.send(wire.pcap(second), separate=True)
        await require_all(days, first, second)

    for first, second in (link(), PARTS[name]()), (PARTS[name](), link()):  # noqa: B007
        with_days(scenario)


def with_one_byte_changed(packets, at):
    return [*packets[:at], packets[at]._replace(frame=packets[at].frame[:-1] + b"?"), *packets[at + 1 :]]


UNPROVEN = {
    "a restart with an overlap": lambda: [link()[:6000], link()[4000:]],
    "two filters": lambda: [link()[::2], link()[1::3]],
    "a microsecond later": lambda: [link(), later(link(), 1)],
    "snapped": lambda: [link(), snapped(link(), 54)],
    "a slice with one other byte": lambda: [link(), with_one_byte_changed(link()[5000:6000], 998)],
    "a slice with one packet twice": lambda: [link(), [*link()[5000:6000], link()[5999]]],
    "a slice with another wire length": lambda: [
        link(),
        [*link()[5000:6000], link()[6000]._replace(wire=999)],
    ],
    "a slice with a stray of its own": lambda: [link(), [*link()[5000:6000], ARP]],
    "a slice of the last second": lambda: [link(), link()[-100:]],
    "a rotation before a second queue's copies": lambda: [link()[:600], link()[510:1200]],
    "a rotation in a flood under a clock of seconds": lambda: [
        [*link()[:300], *[link()[300]] * 500],
        [link()[300]] * 200,
    ],
}


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("name", UNPROVEN)
def test_without_proof_both_files_count_whole(name, order):
    async def scenario(days):
        for packets in files[::order]:
            await days.send(wire.pcap(packets))
        await require_all(days, *files)

    files = UNPROVEN[name]()
    with_days(scenario)


@pytest.mark.parametrize(("past_us", "is_copy"), [(0, False), (1, True)])
def test_files_cross_from_over_a_second_on(past_us, is_copy):
    async def scenario(days):
        await days.send(wire.pcap(packets := [*link()[:300], *later(link()[299:300], US + past_us)]))
        with pytest.raises(Copy) if is_copy else nullcontext():
            await days.send(wire.pcap(packets[-2:]))

    with_days(scenario)


@pytest.mark.parametrize("every", [1, 7, 701])
def test_a_filter_of_merged_threads_is_an_ordinary_refusal_at_a_tap_of_several_writers(every):
    async def scenario(days):
        days.writers = {"a": 16}
        for packets in dealt(link()):
            await days.send(wire.pcap(packets))
        with pytest.raises(Refused, match="is a copy") as refusal:
            await days.send(wire.pcap(link()[20::every]))
        assert type(refusal.value) is Refused

    with_days(scenario)


@pytest.mark.parametrize(
    ("listed", "size", "is_copy"),
    [("", 100, True), ("a", 100, True), ("b", 100, True), ("ab", 100, False), ("", 99, False)],
)
def test_another_taps_file_is_compared_if_either_is_unlisted_and_both_have_100_packets(listed, size, is_copy):
    async def scenario(days):
        days.listed_taps = tuple(listed)
        await days.send(wire.pcap(link()))
        with pytest.raises(Copy) if is_copy else nullcontext():
            await days.send(wire.pcap(link()[500 : 500 + size]), tap="b")

    with_days(scenario)


def test_a_tap_that_is_no_longer_listed_is_compared_again():
    async def scenario(days):
        days.listed_taps = "a", "b"
        await days.send(wire.pcap(link()))
        await days.send(wire.pcap(link()[500:700]), tap="b")
        days.listed_taps = ("b",)
        with pytest.raises(Copy):
            await days.send(wire.pcap(link()[900:1100]), tap="b")

    with_days(scenario)


def test_only_what_a_file_adds_to_a_shared_beginning_is_judged():
    async def scenario(days):
        for packets in link()[:4000], link()[4000:8000]:
            await days.send(wire.pcap(packets))
        with pytest.raises(Copy, match="a/2-0"):
            await days.send(wire.pcap(link()[:7000]))
        await days.send(wire.pcap([*link()[:4000], *link(seed=1)[4000:]]))
        await require_all(days, link()[:8000], link(seed=1)[4000:])

    with_days(scenario)


def test_an_early_copy_is_part_of_its_file_and_nothing_is_a_merge_for_having_just_that():
    async def scenario(days):
        for packets in link()[3000:3500], link()[3000:], link()[:6000]:
            await days.send(wire.pcap(packets))
        await require_all(days, link()[3000:], link()[:6000])

    with_days(scenario)


def test_two_interfaces_count_though_both_begin_with_the_broadcasts_that_one_was_first_sent_with():
    async def scenario(days):
        for packets in broadcasts, *files:
            await days.send(wire.pcap(packets))
        await require_all(days, *files)

    broadcasts = steadily([ARP], US, 4)
    files = [broadcasts + link(600, seed, NOON_US + 5 * US) for seed in (1, 2)]
    with_days(scenario)


@pytest.mark.parametrize("early", [1, 50])
def test_followed_rotations_do_not_cross_for_beginning_with_one_filler(early):
    async def scenario(days):
        for packets in files:
            await days.send(wire.pcap(packets[:early]))
            await follow(days, packets, 150)
        await days.send(wire.pcap(link()[299:300]))  # A mirror's second copy, in a rotation of its own.
        assert days.ack.new_packets == 1

    files = [ARP, *link()[:300]], [ARP, *link()[1000:1300]]
    with_days(scenario)


AT_MIDNIGHT = link(start_us=MIDNIGHT_US - 60 * US)


@pytest.mark.parametrize(("first", "end"), [(5000, 7000), (5950, 5990), (6010, 6050), (7000, 8000)])
def test_a_slice_of_a_file_that_passes_midnight_is_a_copy(first, end):
    async def scenario(days):
        await days.send(wire.pcap(AT_MIDNIGHT))
        with pytest.raises(Copy):
            await days.send(wire.pcap(AT_MIDNIGHT[first:end]))

    with_days(scenario)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("is_followed", [False, True])
def test_a_file_is_no_copy_or_merge_for_what_it_has_on_one_side_of_midnight(order, is_followed):
    async def scenario(days):
        first, second = files[::order]
        await follow(days, first, 1000 if is_followed else len(first))
        await days.send(wire.pcap(second))
        await require_all(days, *files)

    files = AT_MIDNIGHT[:7000], AT_MIDNIGHT[5000:]
    with_days(scenario)


@pytest.mark.parametrize("deleted", DAYS)
@pytest.mark.parametrize("size", [12_000, 700, 1000], ids=["whole", "followed", "followed up to midnight"])
def test_a_slice_is_refused_until_its_source_has_filled_a_deleted_day_again(deleted, size):
    async def scenario(days):
        await follow(days, AT_MIDNIGHT, size)
        await days.forget(deleted)
        with pytest.raises(Refused, match=f"is a copy outside {deleted}") as refusal:
            await days.send(part := wire.pcap(AT_MIDNIGHT[5000:7000]))
        assert type(refusal.value) is Refused  # It may have the only record of some packets.
        await days.send(wire.pcap(AT_MIDNIGHT))
        with pytest.raises(Copy):
            await days.send(part)
        await require_all(days, AT_MIDNIGHT)

    with_days(scenario)


@pytest.mark.parametrize("deleted", DAYS)
def test_a_deleted_days_packets_prove_no_copy(deleted):
    async def scenario(days):
        await days.send(wire.pcap(AT_MIDNIGHT))
        await days.forget(deleted)
        await days.send(wire.pcap(AT_MIDNIGHT[5000:5900] if deleted == DAYS[0] else AT_MIDNIGHT[6100:7000]))
        assert days.ack.new_packets == 900

    with_days(scenario)


@pytest.mark.parametrize("deleted", DAYS)
@pytest.mark.parametrize("size", [2000, 300, 500], ids=["whole", "followed", "followed up to midnight"])
def test_a_source_is_a_merge_until_every_day_of_its_slice_is_deleted(deleted, size):
    async def scenario(days):
        await follow(days, AT_MIDNIGHT[5000:7000], size)
        await days.forget(deleted)
        with pytest.raises(Refused, match="every packet of"):
            await days.send(wire.pcap(AT_MIDNIGHT))
        await days.forget(*{*DAYS} - {deleted})
        await days.send(wire.pcap(AT_MIDNIGHT))
        await require_all(days, AT_MIDNIGHT)

    with_days(scenario)


BEGINNING_ALIKE = {
    "a filter": lambda: [link()[:500] + link()[500::2], link()],
    "a merge with a later thread": lambda: [link(), merged(link(), link(seed=1)[500:])],
    "itself and then a merge": lambda: [link(), [*link(), *merged(link(), link(seed=1))]],
}


@either_rule
@pytest.mark.parametrize("name", BEGINNING_ALIKE)
@pytest.mark.parametrize("size", [12_000, 2000], ids=["whole", "followed"])
def test_a_merge_is_refused_though_it_begins_as_its_part_does(name, size, rule):
    async def scenario(days):
        await (follow(days, part, size) if size < len(part) else days.send(wire.pcap(part), rule=rule))
        with pytest.raises(Refused, match=IS_MERGE):
            await days.send(wire.pcap(whole))
        await require_all(days, part)

    part, whole = BEGINNING_ALIKE[name]()
    with_days(scenario)


@pytest.mark.parametrize(
    "rest",
    [lambda: link(seed=1)[3000:], lambda: link(seed=1), lambda: merged(link()[1:6000], link(seed=1))],
    ids=["some of its time", "all its time", "all but one of its records"],
)
@pytest.mark.parametrize("size", [6000, 2000], ids=["whole", "followed"])
def test_a_file_that_has_grown_is_no_merge_of_its_beginning_though_they_cross(size, rest):
    async def scenario(days):
        await follow(days, packets[:6000], size)
        await days.send(wire.pcap(packets))
        await require_all(days, packets)

    packets = [*link()[:6000], *rest()]
    with_days(scenario)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("late_us", [5 * HOUR_US, 24 * HOUR_US, -NOON_US], ids=["hours", "a day", "unset"])
def test_a_slice_of_a_files_strays_counts_once(order, late_us):
    async def scenario(days):
        await days.send(wire.pcap(files[0]))
        with pytest.raises(Refused, match=IS_COPY if order == 1 else IS_MERGE):
            await days.send(wire.pcap(files[1]))
        await require_all(days, files[0])

    strays = later(link(seed=1)[:900], late_us)
    files = [[*link(), *strays], strays[200:700]][::order]
    with_days(scenario)


def test_the_marks_of_an_expired_file_show_a_merge_though_it_was_sent_twice_as_it_grew():
    async def scenario(days):
        for end in 5000, 8000:
            await days.send(wire.pcap(link()[2000:end]))
        days.index.put(replace(day := days.index.day(DAYS[0]), expired=day.receipts))
        with pytest.raises(Refused, match=IS_MERGE):
            await days.send(wire.pcap(link()))

    with_days(scenario)


@pytest.mark.parametrize("is_followed", [False, True])
def test_a_file_fills_a_deleted_day_again_though_another_has_all_its_packets_there(is_followed):
    async def scenario(days):
        await days.send(wire.pcap(files[0]))
        await days.send(wire.pcap(files[1][:2500]))
        await follow(days, files[1], 2500 if is_followed else len(files[1]))
        await days.forget(DAYS[0])
        for packets in files:
            await days.send(wire.pcap(packets))
        await require_all(days, *files)

    files = AT_MIDNIGHT[:7000], AT_MIDNIGHT[5000:]
    with_days(scenario)


def test_a_file_is_no_merge_for_having_what_a_deletion_has_left_of_another():
    async def scenario(days):
        await days.send(wire.pcap(AT_MIDNIGHT[5000:]))
        await days.forget(DAYS[1])
        await days.send(wire.pcap(AT_MIDNIGHT[:7000]))
        await require_all(days, AT_MIDNIGHT[5000:6000], AT_MIDNIGHT[:7000])

    with_days(scenario)


def test_a_copy_whose_strays_are_in_an_expired_day_is_an_ordinary_refusal():
    async def scenario(days):
        await days.send(wire.pcap([*link(), ARP]))
        days.index.expire("1970-01-01", "entry")
        with pytest.raises(Refused, match="is a copy") as refusal:
            await days.send(wire.pcap([*link()[500:900], *later([ARP], 1)]))
        assert type(refusal.value) is Refused

    with_days(scenario)


@pytest.mark.parametrize("how", ["expired", "lost"])
@pytest.mark.parametrize("is_followed", [False, True])
def test_a_file_that_is_no_longer_kept_proves_no_copy_but_its_marks_show_a_merge(how, is_followed):
    async def scenario(days):
        await follow(days, old := link()[2000:8000], 1000 if is_followed else 6000)
        days.gone |= set(days.files)
        if how == "expired":
            days.index.put(replace(day := days.index.day(DAYS[0]), expired=day.receipts))
        with pytest.raises(Refused, match=IS_MERGE):
            await days.send(wire.pcap(link()))
        others = link()[3000:7000], link(seed=1), merged(link()[::2], link(seed=2))
        for packets in others:
            await days.send(wire.pcap(packets))
        days.gone.clear()
        await require_all(days, old, *others)

    with_days(scenario)


def test_a_followed_file_is_merged_only_with_all_its_appends():
    async def scenario(days):
        await follow(days, link()[2000:8000], 500)
        with pytest.raises(Refused, match=IS_MERGE):
            await days.send(wire.pcap(link()))
        with pytest.raises(Copy):
            await days.send(wire.pcap(link()[3001:7000:3]))
        await days.send(wire.pcap(link()[3000:]))
        await require_all(days, link()[2000:8000], link()[3000:])

    with_days(scenario)


@pytest.mark.parametrize("writers", [1, 2])
@pytest.mark.parametrize("size", [12_000, 700], ids=["whole", "followed"])
def test_an_append_that_is_a_copy_goes_again_with_what_follows_it(size, writers):
    async def scenario(days):
        days.writers = {"a": writers}
        await follow(days, link(), size)
        parent = await days.send(wire.pcap(own[:300]))
        with pytest.raises(CopiedAppend, match="is a copy"):
            await days.send(wire.pcap(own[300:305]), parent)
        with pytest.raises(Copy if writers == 1 else Refused, match="it is a copy"):
            await days.send(wire.pcap(own[:305]))
        await days.send(wire.pcap(own[300:]), parent)
        await require_all(days, link(), own)

    own = [*link(seed=1)[:300], *link()[400:405], *link(seed=1)[500:600]]
    with_days(scenario)


@pytest.mark.parametrize(
    ("cut", "tap", "why", "counted"),
    [(slice(3000, 3500), "a", "every packet of", 2000), (slice(6000, None), "b", "is a copy", 6000)],
)
def test_a_followed_file_counts_up_to_an_append_that_is_a_merge_or_another_taps_copy(cut, tap, why, counted):
    async def scenario(days):
        await days.send(wire.pcap(link()[cut]), tap=tap)
        with pytest.raises(Refused, match=why):
            await follow(days, link(), 2000)
        await require_all(days, link()[cut], link()[:counted])

    with_days(scenario)


def test_of_a_file_and_its_copy_that_are_judged_together_one_counts():
    async def scenario(days):
        files = (wire.pcap(link()[first:]) for first in range(8))
        outcomes = await asyncio.gather(*map(days.send, files), return_exceptions=True)
        assert sum(not isinstance(one, Refused) for one in outcomes) == 1
        assert max((await days.packets()).values()) == max(Counter(one.frame for one in link()).values())

    with_days(scenario)


def test_a_merge_of_many_rotations_and_more_is_proved_by_one_of_them():
    async def scenario(days):
        for first in range(200, len(link()), 200):
            await days.send(wire.pcap(link()[first : first + 200]))
        with pytest.raises(Refused, match="every packet of"):
            await days.send(wire.pcap(link()))
        assert days.searches == 3  # For all their marks, and then both files for their prints.

    with_days(scenario)


def test_a_proof_holds_no_more_prints_than_its_limit(monkeypatch):
    async def scenario(days):
        await days.send(wire.pcap(packets))
        with pytest.raises(Copy):
            await days.send(wire.pcap(packets[1:]))
        await days.send(wire.pcap(with_one_byte_changed(packets[1:], len(packets) - 2)))
        assert 0 < max(sizes) <= 1000

    def holders(ours, theirs, holders=proving._holders):
        sizes.append(len(ours) + sum(map(len, theirs)))
        return holders(ours, theirs)

    packets, sizes = merged(link(500), link(2000, 1, NOON_US + 50 * US, 1)), []
    monkeypatch.setattr(proving, "MOST_PRINTS", 1000)
    monkeypatch.setattr(proving, "_holders", holders)
    with_days(scenario)


@either_rule
@pytest.mark.parametrize("size", [1000, 200], ids=["whole", "followed"])
def test_a_listed_taps_rotations_cost_no_reading_and_no_look_at_other_taps(rule, size, monkeypatch):
    async def scenario(days):
        days.listed_taps = "a", "b", "c"
        for tap in "bc":
            await days.send(wire.pcap(link(seed=ord(tap))), tap=tap)
        asked.clear()
        for own in files[::2]:
            await days.send(wire.pcap(own), rule=rule)
        for own in files[1::2]:
            await follow(days, own, size)
        assert (days.total, days.searches, asked) == (24_000 + sum(map(len, files)), 0, {"a"})

    def at_same_time(ledger, hours, taps, look_up=Ledger.at_same_time):
        asked.update(taps)
        return look_up(ledger, hours, taps)

    packets, asked = merged(*[link(4000)] * 2), set()  # A cut may part a mirror's two copies.
    files = [[*packets[first : first + 999], ARP] for first in range(0, 7000, 999)]
    monkeypatch.setattr(Ledger, "at_same_time", at_same_time)
    with_days(scenario)


def at_random(frames, count=16_000, span_s=20):
    rng = random.Random(0)
    times = sorted(rng.sample(range(NOON_US, NOON_US + span_s * US), count))
    return [rng.choice(frames)._replace(time_us=time_us) for time_us in times]


def flood(version, at_once, count=16_000):
    """Its packets have one IP header and differ in their ports, and so many have each time."""
    packet, ports = KEEPALIVES[1 if version == 4 else 2], 34 if version == 4 else 54
    frames = (packet.frame[:ports] + number.to_bytes(2, "big") + bytes(18) for number in range(count))
    return [
        packet._replace(time_us=NOON_US + n // at_once * 9000, frame=one, wire=0)
        for n, one in enumerate(frames)
    ]


THREADS = {
    "an IPv4 flood with many packets at each time": lambda: dealt(flood(4, 32)),
    "an IPv6 flood with many packets at each time": lambda: dealt(flood(6, 32)),
    "a flood with all its packets at one time": lambda: dealt(flood(6, 16_000))[:3],
    "different packets": lambda: dealt(link()),
    "three frames in turn": lambda: dealt(steadily(KEEPALIVES, 997)),
    "three frames at random": lambda: dealt(at_random(KEEPALIVES)),
    "the same keepalives on each": lambda: [later(steadily(KEEPALIVES, 333_333, 300), n) for n in range(16)],
    "snapped at 14 bytes": lambda: dealt(snapped(link(), 14)),
    "each packet twice": lambda: [merged(own, own) for own in dealt(link())],
    "a mirror's copies on the next thread": lambda: [
        merged(own, before[1::4]) for before, own in pairwise(dealt(link()))
    ],
}


@pytest.mark.parametrize("as_appends", [False, True])
@pytest.mark.parametrize("name", THREADS)
def test_the_threads_of_a_tap_count(name, as_appends):
    async def scenario(days):
        files, parents = THREADS[name](), [None] * 16
        for first, end in pairwise((0, 100, 200, 250, None) if as_appends else (0, None)):
            for thread, packets in enumerate(files):
                parents[thread] = await days.send(wire.pcap(packets[first:end]), parents[thread])
        assert days.total == sum(map(len, files))
        if name == "different packets":
            assert not days.searches

    with_days(scenario)


@either_rule
@pytest.mark.parametrize("order", [1, -1])
def test_a_quiet_thread_beside_a_busy_one_costs_one_reading(rule, order):
    async def scenario(days):
        first, second = [link(), link(seed=1)[1000:9000:2000]][::order]
        await days.send(wire.pcap(first), rule=rule)
        await days.send(wire.pcap(second))
        assert days.total == len(link()) + 4
        assert days.searches == 1 or (rule, order) == (TRUSTING_RULE, -1)  # It has no mark to seek.

    with_days(scenario)


def test_a_recorders_first_file_counts_after_a_later_one_whose_filler_has_its_time():
    async def scenario(days):
        for packets in files:
            await days.send(wire.pcap(packets))
        await require_all(days, *files)

    filler = [ARP._replace(time_us=NOON_US)] * 3
    files = filler + link(600, 2, NOON_US + 60 * US, 30), filler + link(600, 1, NOON_US, 30)
    with_days(scenario)


def test_copies_are_named_and_left_out_until_they_are_called_separate(way, day, tmp_path):
    packets = link(start_us=start_s(day) * US)
    for first in range(0, len(packets), 1000):
        write(tmp_path / f"east/{first}.pcap", wire.pcap(packets[first : first + 1000]))
    way.deliver(tmp_path / "east")
    for name, data in ("merge", wire.pcapng(packets)), ("tiny", wire.pcap(packets[1500:1503])):
        write(tmp_path / f"copies/east/{name}.pcap", data)
    told = way.deliver(tmp_path / "copies", code=None).err
    assert "merge.pcap: it is a copy" in told and "tiny.pcap: it is a copy" in told and "1000.pcap" in told
    assert way.cells(day) == wire.cells(packets)
    way.deliver(tmp_path / "copies", "--separate")
    assert way.cells(day) == wire.cells(packets + packets[1000:] + packets[1500:1503])


@pytest.mark.parametrize("writers", [1, 2])
def test_a_copy_stops_a_build_only_at_a_tap_of_several_writers(writers, tmp_path):
    for name, packets in ("whole", link()), ("part", link()[500:900]):
        write(tmp_path / f"east/{name}.pcap", wire.pcap(packets))
    (folder := ByBuild(tmp_path)).deliver(tmp_path / "east/whole.pcap", "--writers", writers)
    assert "is a copy" in folder.deliver(tmp_path / "east", code=writers - 1).err


def test_a_build_judges_the_largest_file_first_however_long_that_takes_to_count(tmp_path):
    noise = random.Random(0).randbytes
    slow = [one._replace(frame=one.frame + noise(400), wire=0) for one in link()]
    write(tmp_path / "east/whole.pcap.bz2", bz2.compress(wire.pcap(slow), 1))
    write(tmp_path / "east/part.pcap", wire.pcap(slow[500:520]))
    assert "part.pcap: it is a copy" in (folder := ByBuild(tmp_path)).deliver(tmp_path / "east").err
    assert folder.cells(DAYS[0]) == wire.cells(link())


def test_a_build_finds_the_source_of_a_copy_though_that_has_been_compressed_since(tmp_path):
    (folder := ByBuild(tmp_path)).deliver(first := write(tmp_path / "east/0.pcap", wire.pcap(link())))
    write(tmp_path / "east/0.pcap.gz", gzip.compress(first.read_bytes()))
    first.unlink()
    write(tmp_path / "east/1.pcap", wire.pcap(link()[10:]))  # The larger goes first.
    assert "1.pcap: it is a copy" in run("build", tmp_path / "east", "--out", folder.store, "--jobs", 1).err
    assert folder.cells(DAYS[0]) == wire.cells(link())


def test_a_file_that_has_been_changed_in_place_proves_no_copy(tmp_path):
    changed = [*link()[:200], *with_one_byte_changed(link()[200:], 5000)]
    (folder := ByBuild(tmp_path)).deliver(first := write(tmp_path / "east/0.pcap", wire.pcap(link())))
    write(first, wire.pcap(changed))
    folder.deliver(write(tmp_path / "east/1.pcap", wire.pcap(changed[5000:6000])), "--packets-only")
    assert folder.cells(DAYS[0]) == wire.cells(link() + changed[5000:6000])


@pytest.mark.parametrize("taps", [1, 8])
def test_of_copies_that_reach_a_cluster_together_one_counts(cluster, day, taps):
    def send(first):
        with suppress(Refused):
            return client.upload(
                f"copy{first % taps}", f"{first}.pcap", wire.pcap(packets[first:])
            ).new_packets

    client, packets = Cluster(cluster.client_file), link(start_us=start_s(day) * US)
    with ThreadPoolExecutor(8) as pool:
        [counted] = filter(None, pool.map(send, range(8)))
    assert client.publish(day, 60).included_packets == counted


def test_a_cluster_proves_a_copy_of_a_file_in_many_pieces_and_knows_its_taps_writers(cluster, day):
    client, packets = Cluster(cluster.client_file), link(start_us=start_s(day) * US)
    large = [one._replace(frame=one.frame + bytes(1400), wire=0) for one in packets]
    client.upload("pieces", "whole.pcap", wire.pcap(large))
    [receipt] = client.receipts(day)
    assert len(receipt.segment.pieces) > 1
    with pytest.raises(Copy):
        client.upload("pieces", "most.pcap", wire.pcap(large[7:]))
    run("tap", "add", "pieces", "--writers", 2, "--store", cluster.client_file)
    with pytest.raises(Refused, match="is a copy") as refusal:
        client.upload("pieces", "part.pcap", wire.pcap(large[700:900]))
    assert type(refusal.value) is Refused
    run("tap", "retire", "pieces", "--store", cluster.client_file)


def test_a_plain_put_of_a_copy_gets_its_code_and_can_be_called_separate(cluster, day):
    def put(query):
        return reply_to(cluster, "PUT", f"/v1/captures/east/part.pcap{query}", wire.pcap(packets[10::2]))

    client, packets = Cluster(cluster.client_file), link(100, start_us=start_s(day) * US)
    client.upload("east", "whole.pcap", wire.pcap(packets))
    replies = [put(query) for query in ("", "?separate=false", "?separate=yes", "?separate=true")]
    assert [status for status, _ in replies] == [422, 422, 400, 200]
    assert '"code":"copy"' in str(replies[0][1])


def test_a_merge_stays_on_its_tap_and_holds_the_sign_off(cluster, day, tmp_path):
    packets, store = link(start_us=start_s(day) * US), ("--store", cluster.client_file)
    run("send", write(tmp_path / "east/part.pcap", wire.pcap(packets[500:700])), "--remove-sent", *store)
    whole = write(tmp_path / "east/whole.pcap", wire.pcap(packets))
    told = run("send", whole.parent, "--remove-sent", "--done", day, *store, code=1).err
    assert "has not signed off" in told and "--separate" in told and whole.exists()


def test_a_folder_forgets_a_deleted_day_and_keeps_the_others(tmp_path):
    days, store = ("2027-01-04", "2027-01-05"), tmp_path / "store"
    first, second = (link(1000, start_us=start_s(day) * US) for day in days)
    copy = write(tmp_path / "east/copy.pcap", wire.pcap(first[10:]))
    run("build", copy, write(tmp_path / "east/next.pcap", wire.pcap(second)), "--out", store)
    copy.unlink()
    whole = write(tmp_path / "east/whole.pcap", wire.pcap(first))
    assert "would delete" in run("delete", days[0], "--dry-run", "--store", store).out
    assert "hypersum delete" in run("build", whole, "--out", store, code=1).err
    assert "only whole days" in run("delete", days[0], "--captures", "--store", store, code=1).err
    assert "add --yes" in run("delete", "..".join(days), "--store", store, code=1).err
    run("delete", f"2027-01-01..{days[0]}", "--store", store)
    assert days[0] not in run("days", "--store", store).out
    assert not any(path.is_file() for path in (store / "blobs" / days[0]).rglob("*"))
    assert "has no captures" in run("delete", days[0], "--store", store, code=1).err
    run("build", whole.parent, "--out", store)
    assert [cells_of(store, day) for day in days] == [wire.cells(first), wire.cells(second)]
    run("verify", f"{days[0]}..{days[1]}", "--deep", "--store", store)
