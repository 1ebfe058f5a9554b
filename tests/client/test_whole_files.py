"""A file is judged as a whole: no verdict depends on its cuts, on midnight, on compaction or on pages."""

import asyncio
import os
import random
import subprocess
import sys
from collections import Counter
from contextlib import suppress
from itertools import pairwise

import pytest

from hypersum.build import build
from hypersum.errors import ChainEnded, CopiedAppend, Copy, Refused
from hypersum.plan import guard, ledger
from hypersum.work.crew import Crew
from tests.capture import wire
from tests.client.commands import cells_of, run, write
from tests.client.copies import DAYS, with_days
from tests.support.client.contract import Contract
from tests.support.client.links import ARP, HOUR_US, NOON_US, US, follow, link, merged, watch
from tests.support.permissions import HEEDING_MODES

SEEDS = range(*map(int, os.environ.get("HYPERSUM_CUTS", "0 60").split()))  # The first, and the end.
MIDNIGHT_US = NOON_US + 12 * HOUR_US


def records_of(packets):
    return [(one.time_us, one.frame) for one in packets]


def counted_files(rng):
    """Return some files of 20 s that may begin alike, with midnight among their packets or far away."""
    start_us = rng.choice([NOON_US, MIDNIGHT_US - rng.randrange(21 * US), MIDNIGHT_US - 10 * US])
    first, second = (link(600, seed, start_us, 20) for seed in (0, 1))
    at = rng.choice([4, 99, 100, 250])
    filler = [ARP] * rng.choice([0, 0, 1])
    others = [], [second], [second[300:]], [first[:at] + second[at:]], [second[:90]]
    return [filler + one for one in (first, *rng.choice(others))], link(600, 2, start_us, 20)


def made_from(rng, files, fresh):
    """Return a file that an operator might make of counted ones."""
    one, other = rng.choice(files), rng.choice(files)
    edge = next((at for at, packet in enumerate(one) if packet.time_us >= MIDNIGHT_US), 300)
    lo = rng.choice([1, 20, rng.randrange(len(one)), edge, max(1, edge - 20), len(one) - 20])
    hi = lo + rng.choice([1, 19, 99, 100, 300])
    return rng.choice(
        [
            one[lo:hi],
            one[lo:hi],
            one[lo :: rng.choice([1, 2, 7])],
            one[:lo] + one[lo + 1 :: 2],
            merged(one[lo:], fresh[300:]),
            merged(one, fresh[rng.choice([0, 150]) :]),
            merged(one, other)[1:],
            one + merged(one, fresh),
            one[:lo] + fresh[lo:],
            one + other[lo:hi],
        ]
    )


async def deliver(days, rng, tap, packets):
    """Send a file whole, as it grows, in appends, or in several of those ways. Any of it may be compacted."""

    def packets_of(first, last):
        return wire.pcap(sent[last.upload][first.first : last.end])

    sent = days.__dict__.setdefault("sent", {})
    edge = next((at for at, packet in enumerate(packets) if packet.time_us >= MIDNIGHT_US), 0)
    for _ in range(rng.choice([1, 1, 2])):
        ends = {rng.choice([edge, edge + 3, 4, 50, len(packets) - 9, rng.randrange(600)]) for _ in range(8)}
        ends = sorted(rng.sample(sorted(ends), rng.randrange(len(ends))))
        follows, parent = rng.random() < 0.7, None
        for end in (*(end for end in ends if 0 < end < len(packets)), len(packets)):
            parent = parent if follows and parent and parent.start else None
            part = packets[parent.packets if parent else 0 : end]
            try:
                parent = await days.send(wire.pcap(part), parent, tap=tap, separate=True)
            except ChainEnded:  # Its parent was an earlier sending's append, which has been compacted.
                ledgers = [await days.index.ledger(name) for name, _ in parent.days]
                kept = [one for own in ledgers for one in own.receipts if one.segment.start == parent.start]
                assert any(one.compacts_from and one.segment.end > parent.packets for one in kept)
                assert not all(
                    own.ending_with(parent.head, end)
                    for own, (_, end) in zip(ledgers, parent.days, strict=True)
                )
                parent = await days.send(wire.pcap(packets[:end]), tap=tap, separate=True)
            for name in DAYS if rng.random() < 0.3 else ():
                sent.update({upload: packets for upload in days.files if upload not in sent})
                await days.compact(name, packets_of)
        sent.update({upload: packets for upload in days.files if upload not in sent})


@pytest.mark.parametrize("seed", SEEDS)
def test_a_verdict_is_the_models_however_the_counted_files_came(seed, monkeypatch):
    async def scenario(days):
        days.listed_taps = model.listed
        for packets in files:
            await deliver(days, rng, "a", packets)
            model.take("a", records_of(packets))
        for name in DAYS if rng.random() < 0.3 else ():  # As after a change of coordinator.
            days.index._ledgers[name] = ledger.Ledger((await days.index.ledger(name)).receipts)
        for _ in range(4):
            tap, packets = rng.choice("aab"), made_from(rng, files, fresh)
            try:
                await days.send(wire.pcap(packets), tap=tap) if packets else None
                answer = days.ack.new_packets if packets else 0
            except Refused as refusal:
                answer = "copy" if isinstance(refusal, Copy) else "merge"
                assert answer == "copy" or "every packet" in str(refusal)
            assert answer == (model.judge(tap, records_of(packets)) if packets else 0)

    rng = random.Random(seed)
    model, (files, fresh) = Contract(rng.choice([(), ("a",), ("a", "b")])), counted_files(rng)
    if seed % 2:
        monkeypatch.setattr(guard, "PAGE_LOOKS", rng.choice([1, 20]))
        monkeypatch.setattr(ledger, "MOST_AT_ONCE", rng.choice([0, 2]))
    with_days(scenario)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_followed_file_adds_nothing_if_it_is_turned_away_whole(seed):
    async def scenario(days):
        days.listed_taps = model.listed
        for own in files:
            await deliver(days, rng, "a", own)
            model.take("a", records_of(own))
        verdict, before = model.judge(tap, records_of(packets)), await days.packets()
        ends = sorted({rng.randrange(1, len(packets)) for _ in range(rng.choice([1, 3, 12]))})
        with suppress(Refused):
            await watch(days, tap, packets, ends)
        added = await days.packets() - before
        if verdict in ("copy", "merge"):
            assert not added.keys() & before.keys() - {ARP.frame}
        else:  # Only an end that has been counted as another file's may be left out.
            assert added.total() <= verdict and {one.frame for one in packets} <= {*added, *before}

    rng = random.Random(seed)
    model, (files, fresh) = Contract(rng.choice([(), ("a",), ("a", "b")])), counted_files(rng)
    tap, packets = rng.choice("ab"), []
    # One that goes on from a counted file's end is that file, grown, and may repeat its own records.
    while len(packets) < 2 or any(packets[: len(one)] == one for one in files):
        packets = made_from(rng, files, fresh)
    with_days(scenario)


async def require_all(days, *files):
    assert await days.packets() == Counter(packet.frame for packets in files for packet in packets)


def test_a_followed_file_stays_one_once_nothing_is_left_to_compact():
    async def scenario(days):
        await follow(days, old, 200)
        for name in DAYS:
            (await days.index.ledger(name)).chains.clear()
        for part in old[590:700], old[603:615]:
            with pytest.raises(Copy):
                await days.send(wire.pcap(part))
        await days.send(wire.pcap(new))
        assert days.ack.new_packets == len(new)

    packets = link(1200, start_us=MIDNIGHT_US - 60 * US)
    old, new = packets[:800], packets[500:]
    with_days(scenario)


@pytest.mark.parametrize("cut", [slice(600, 605), slice(595, 600)], ids=["after", "before"])
def test_a_slice_next_to_midnight_is_a_copy_though_its_sources_appends_part_just_there(cut):
    async def scenario(days):
        await follow(days, packets, 200)
        await days.commits.flush()
        await days.take_over()
        with pytest.raises(Copy):
            await days.send(wire.pcap(packets[cut]))

    packets = link(1200, start_us=MIDNIGHT_US - 60 * US)
    with_days(scenario)


@pytest.mark.parametrize("early", [50, 1150])
def test_a_files_short_part_is_compared_with_another_taps_copy(early):
    async def scenario(days):
        for end in early, 1200:
            await days.send(wire.pcap(link(1200)[:end]))
        with pytest.raises(Copy):
            await days.send(wire.pcap(link(1200)[20:]), tap="b")

    with_days(scenario)


def test_a_copys_short_end_is_compared_with_another_taps_file():
    async def scenario(days):
        await days.send(wire.pcap(link(1200)))
        await days.send(wire.pcap(link(1200)[500:590]), tap="b")
        with pytest.raises(Copy):
            await days.send(wire.pcap(link(1200)[500:650]), tap="b")

    with_days(scenario)


@pytest.mark.parametrize("size", [1200, 150], ids=["whole", "followed"])
def test_a_followed_filter_is_a_copy_though_it_begins_as_its_source_does(size):
    async def scenario(days):
        await follow(days, link(1200), size)
        parent = await days.send(wire.pcap(link(1200)[:300]))
        for rest in link(1200)[300:400] + link(1200)[400::2], link(1200)[301::2]:
            with pytest.raises(CopiedAppend):
                await days.send(wire.pcap(rest), parent)
        await require_all(days, link(1200))

    with_days(scenario)


def test_an_append_is_no_copy_of_its_own_file_but_may_be_of_a_shorter_fork():
    async def scenario(days):
        await days.send(wire.pcap(fork := own[:150] + link(1200, 1)[150:250]))
        parent = None
        for first, end in pairwise((0, 200, 400)):
            parent = await days.send(wire.pcap(own[first:end]), parent)
        with pytest.raises(CopiedAppend):
            await days.send(wire.pcap(fork[170:220]), parent)
        await days.send(wire.pcap(own[170:220]), parent)
        assert days.ack.new_packets == 50

    own = link(1200)
    with_days(scenario)


@pytest.mark.parametrize("early", [4, 150])
def test_two_forks_of_one_early_copy_are_two_files(early):
    async def scenario(days):
        for packets in beginning, *forks:
            await days.send(wire.pcap(packets))
        for packets in forks:
            with pytest.raises(Refused, match="every packet of"):
                await days.send(wire.pcap(merged(packets, link(1200, 3, NOON_US - US))))
        await days.send(wire.pcap(merged(forks[1][early:], link(1200, 3))))  # It lacks the beginning.

    beginning = link(1200)[:early]
    forks = [beginning + link(1200, seed)[early:] for seed in (1, 2)]
    with_days(scenario)


def test_a_followed_file_fills_its_last_day_again_though_another_has_all_its_packets_there():
    async def scenario(days):
        await follow(days, old, 250)
        await days.send(wire.pcap(new))
        await days.forget(DAYS[1])
        for packets in new, old:
            await days.send(wire.pcap(packets))
        await require_all(days, old, new)

    packets = link(1200, start_us=MIDNIGHT_US - 60 * US)
    old, new = packets[:800], packets[500:]
    with_days(scenario)


@pytest.mark.parametrize(("source", "converted"), [(12, 101), (14, 101), (50, 9), (149, 258)])
def test_a_slice_is_a_copy_in_the_link_type_that_a_converter_prefers(source, converted):
    async def scenario(days):
        await days.send(wire.pcap(packets, source))
        await days.send(wire.pcap(packets, converted))
        assert days.ack.duplicate
        with pytest.raises(Copy):
            await days.send(wire.pcap(packets[100:200], converted))

    pktap = b"".join(number.to_bytes(4, "little") for number in (108, 1, 101)).ljust(108, b"\0")
    header = {101: b"", 9: b"\xff\x03\x00\x21", 258: pktap}[converted]
    packets = [one._replace(frame=header + one.frame[14:], wire=0) for one in link(300)]
    with_days(scenario)


def test_a_source_that_cannot_be_read_just_now_has_not_gone(tmp_path):
    store, part = tmp_path / "store", write(tmp_path / "cases/slice.pcap", wire.pcap(link(1200)[300:700]))
    run("build", write(tmp_path / "spool/east/0.pcap", wire.pcap(link(1200))), "--out", store)
    (tmp_path / "spool").chmod(0)
    try:
        words = [*HEEDING_MODES, sys.executable, "-m", "hypersum", "build", part, "--out", store]
        done = subprocess.run(words, capture_output=True, text=True, check=False)
    finally:
        (tmp_path / "spool").chmod(0o755)
    assert done.returncode == 1 and "east/0.pcap can't be read: Permission denied" in done.stderr
    assert "is a copy" in run("build", part, "--out", store).err
    assert cells_of(store, DAYS[0]) == wire.cells(link(1200))


def test_a_build_reads_a_long_file_once_for_all_the_short_ones_that_wait(tmp_path, monkeypatch):
    async def search(crew, segment, index, query, search=Crew.search):
        while len(taken) < len(paths):  # As a long reading would let them.
            await asyncio.sleep(0.01)
        readings.append(segment.name)
        return await search(crew, segment, index, query)

    async def take(crew, job, take=Crew.take):
        taken.append(segment := await take(crew, job))
        return segment

    long, shorts = link(30_000), [link(2400, 1)[first : first + 120] for first in range(0, 2400, 120)]
    paths = [write(tmp_path / f"east/{at}.pcap", wire.pcap(one)) for at, one in enumerate(shorts)]
    paths += (
        write(tmp_path / "daily/long.pcap", wire.pcap(long)),
        write(tmp_path / "cases/cut.pcap", wire.pcap(long[500:600])),
    )
    taken, readings = [], []
    monkeypatch.setattr(Crew, "search", search)
    monkeypatch.setattr(Crew, "take", take)
    assert len(build(paths, tmp_path / "store", jobs=1).copies) == 1
    assert cells_of(tmp_path / "store", DAYS[0]) == wire.cells(merged(long, *shorts))
    assert sum("long" in name for name in readings) <= 3  # The first may be early, and a proof takes one.


def test_a_copy_is_no_refill_for_beginning_as_a_file_does_that_has_lost_a_day():
    async def scenario(days):
        await follow(days, packets, 250)
        await days.forget(DAYS[0])
        with pytest.raises(Refused, match=f"is a copy outside {DAYS[0]}"):
            await days.send(wire.pcap(packets[:800] + packets[801::2]))
        await days.send(wire.pcap(packets))
        await require_all(days, packets)

    packets = link(1200, start_us=MIDNIGHT_US - 60 * US)
    with_days(scenario)


def test_an_early_copy_that_comes_last_hides_no_day_that_its_file_has_lost():
    async def scenario(days):
        for end in 600, 1200, 300:
            await days.send(wire.pcap(packets[:end]))
        await days.forget(DAYS[1])
        with pytest.raises(Refused, match=f"is a copy outside {DAYS[1]}"):
            await days.send(wire.pcap(packets[400:800]))

    packets = link(1200, start_us=MIDNIGHT_US - 60 * US)
    with_days(scenario)


@pytest.mark.parametrize("size", [1200, 600, 250], ids=["whole", "parted at midnight", "followed"])
def test_a_file_is_no_refill_if_a_merge_that_begins_as_it_does_has_filled_its_deleted_day(size):
    async def scenario(days):
        await follow(days, packets, size)
        await days.forget(DAYS[1])
        await days.send(wire.pcap(both := merged(packets, link(1200, 1, MIDNIGHT_US - 60 * US)[900:])))
        with pytest.raises(Copy):
            await days.send(wire.pcap(packets))
        await require_all(days, both)

    packets = link(1200, start_us=MIDNIGHT_US - 60 * US)
    with_days(scenario)


@pytest.mark.parametrize("size", [1200, 600, 200, 250])
@pytest.mark.parametrize("lost", [0, 1])
def test_a_slice_is_refused_until_the_deleted_day_has_all_of_its_source_again(lost, size):
    async def scenario(days):
        await follow(days, packets, size)
        await days.forget(DAYS[lost])
        await days.send(wire.pcap(packets[: 300 + 600 * lost]))
        with pytest.raises(Refused, match=f"is a copy outside {DAYS[lost]}"):
            await days.send(wire.pcap(packets[400:1000]))
        await days.send(wire.pcap(packets))
        await require_all(days, packets)

    packets = link(1200, start_us=MIDNIGHT_US - 60 * US)
    with_days(scenario)


@pytest.mark.parametrize("size", [1200, 600, 250], ids=["whole", "parted at midnight", "followed"])
@pytest.mark.parametrize("lost", [0, 1])
@pytest.mark.parametrize("listed", [(), ("a", "b")], ids=["unlisted", "listed"])
def test_a_slice_is_a_copy_though_another_tap_has_filled_a_day_of_its_source_again(listed, lost, size):
    async def scenario(days):
        days.listed_taps = listed
        await follow(days, packets, size)
        await days.forget(DAYS[lost])
        await days.send(wire.pcap(packets), tap="b")
        for cut in slice(590, 610), slice(300 + 600 * lost, 320 + 600 * lost), slice(400, 800):
            with pytest.raises(Copy):
                await days.send(wire.pcap(packets[cut]))
        await require_all(days, packets)

    packets = link(1200, start_us=MIDNIGHT_US - 60 * US)
    with_days(scenario)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="L1004: a run must lie wholly in one day")
def test_appends_that_each_have_a_stray_are_compacted():
    async def scenario(days):
        await follow(days, packets, 101)
        await days.compact(DAYS[0], lambda first, last: wire.pcap(packets[first.first : last.end]))
        assert len((await days.index.ledger(DAYS[0])).real_from(0)) < 3

    packets = [one for first in range(0, 1200, 100) for one in (*link(1200)[first : first + 100], ARP)]
    with_days(scenario)
