"""A file that repeats another's packets is refused, and a file that only covers the same time is not."""

import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import pairwise

import pytest

from hypersum.capture.census import COUNTING_RULE, TRUSTING_RULE
from hypersum.capture.sample import read_marks
from hypersum.client.cluster import Cluster
from hypersum.errors import Refused
from hypersum.periods import start_s
from tests.capture import wire
from tests.capture.counting import outcome
from tests.client.commands import cells_of, run, write
from tests.client.copies import Pieces, with_days
from tests.cluster.plain import reply_to
from tests.support.client.links import ARP, KEEPALIVES, NOON_US, follow, link, merged, snapped, steadily
from tests.support.client.ways import way  # noqa: F401

# ruff: noqa: F811

either_rule = pytest.mark.parametrize("rule", [COUNTING_RULE, TRUSTING_RULE], ids=["sampled", "older"])


COPIES = {
    "merged with another link": lambda: merged(link(), link(seed=1)),
    "joined after another link": lambda: link(seed=1) + link(),
    "a part": lambda: link()[5000:6000],
    "a tiny part": lambda: link()[5000:5003],
    "one packet": lambda: link()[7001:7002],
    "its second half, and more": lambda: link()[6000:] + link(6000, 2, NOON_US + 120 * 10**6, 60),
    "its last four seconds, and more": lambda: link()[-400:] + link(12_000, 2, NOON_US + 120 * 10**6),
    "without its first packets": lambda: link()[10:],
    "without a later packet": lambda: link()[:500] + link()[501:],
    "a narrow filter": lambda: link()[7::400],
    "snapped": lambda: snapped(link(), 54),
    "sorted otherwise": lambda: sorted(link(), key=lambda packet: packet.frame),
    "a microsecond later": lambda: [packet._replace(time_us=packet.time_us + 1) for packet in link()],
}
RUNS = [
    name for name in COPIES if any(words in name for words in ("part", "and more", "joined", "its first"))
]


@either_rule
@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("name", RUNS)
def test_a_run_of_its_own_taps_file_counts_once(name, order, rule):
    async def scenario(days):
        first, second = [link(), COPIES[name]()][::order]
        await days.send(wire.pcap(first), rule=rule)
        await days.send(wire.pcap(second))
        assert days.total == len(packets := {*first, *second})
        assert await days.packets() == Counter(packet.frame for packet in packets)

    with_days(scenario)


@either_rule
@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("name", COPIES)
def test_a_copy_is_refused_in_either_order_unless_it_is_separate(name, order, rule):
    async def scenario(days):
        first, second = [link(), COPIES[name]()][::order]
        await days.send(wire.pcap(first), rule=rule)
        for tap in "a" * (name not in RUNS) + "b" * ("seconds" not in name):
            with pytest.raises(Refused, match=r"shares packets with a/1-0 .*--separate"):
                await days.send(wire.pcap(second), tap=tap)
        assert days.total == len(first)
        for _ in range(2):
            await days.send(wire.pcap(second), separate=True)
        assert days.total == len(first) + len(second) - 500 * (name == "without a later packet")

    with_days(scenario)


def test_every_part_of_a_merged_file_is_refused_however_small():
    async def scenario(days):
        await days.send(wire.pcap(link()), tap="all")
        for first in range(40, len(link()), 40):
            with suppress(Refused):
                await days.send(wire.pcap(link()[first : first + 40]))
        assert days.total == len(link())

    with_days(scenario)


@pytest.mark.parametrize("tap", "ab")
@pytest.mark.parametrize("is_first", [False, True])
def test_a_narrow_filter_of_a_merge_is_not_counted_beside_the_rotations(is_first, tap):
    async def scenario(days):
        files = [link(start_us=NOON_US + n * 120 * 10**6) for n in range(3)]
        sample = outcome(wire.pcap(files[1]))["sample"]
        unsampled = [packet for own in files for packet in own[1000::500]]
        assert not {mark.time_us for mark in read_marks(sample.marks)} & {one.time_us for one in unsampled}
        first, second = [(files[1], "a"), (unsampled, tap)][:: -1 if is_first else 1]
        await days.send(wire.pcap(first[0]), tap=first[1])
        with pytest.raises(Refused, match="shares packets"):
            await days.send(wire.pcap(second[0]), tap=second[1])

    with_days(scenario)


@pytest.mark.parametrize(("name", "cause"), [("a part", "shares packets"), ("one packet", "no longer kept")])
def test_a_copy_is_refused_after_its_original_has_gone(name, cause):
    async def scenario(days):
        await days.send(wire.pcap(link()))
        days.gone |= set(days.files)
        with pytest.raises(Refused, match=cause):
            await days.send(wire.pcap(link()[3000:9000] if name == "a part" else COPIES[name]()))
        await days.send(wire.pcap(link(seed=1)))

    with_days(scenario)


@pytest.mark.parametrize("older", [1, 3, 8])
@pytest.mark.parametrize("every", [37, 501])
def test_a_filter_of_merged_threads_is_refused_though_an_earlier_release_took_some(older, every):
    async def scenario(days):
        threads = [link(2000, seed) for seed in range(8)]
        for number, thread in enumerate(threads):
            await days.send(wire.pcap(thread), rule=TRUSTING_RULE if number < older else COUNTING_RULE)
        with pytest.raises(Refused, match="shares packets"):
            await days.send(wire.pcap(merged(*threads)[9::every]))
        assert days.total == 16_000

    with_days(scenario)


def test_only_two_listed_taps_may_see_the_same_packets():
    async def scenario(days):
        days.listed_taps = "a", "b"
        await days.send(wire.pcap(link()))
        for tap, step in ("a", 2), ("c", 1):
            with pytest.raises(Refused):
                await days.send(wire.pcap(link()[10::step]), tap=tap)
        await days.send(wire.pcap(link()[10:]), tap="b")
        assert days.total == 2 * len(link()) - 10

    with_days(scenario)


def test_a_file_may_grow_beside_one_that_shares_only_its_earlier_packets():
    async def scenario(days):
        await days.send(wire.pcap(link()[:8000]))
        await days.send(wire.pcap(link()[1000:7000]), separate=True)
        days.gone.add("2-0")
        await days.send(wire.pcap(link()))
        assert days.total == 18_000

    with_days(scenario)


def dealt(packets):
    return [packets[thread::16] for thread in range(16)]


@pytest.mark.parametrize("every", [1, 7, 101, 701, 2001, 9001])
@pytest.mark.parametrize("place", [0, 5, 32])
def test_a_filter_of_merged_threads_never_passes_beside_them(place, every):
    async def scenario(days):
        rotations = [link(16_000, start_us=NOON_US + n * 120 * 10**6) for n in range(2)]
        files = [own for packets in rotations for own in dealt(packets)]
        files.insert(place, merged(*rotations)[20::every])
        for index, packets in enumerate(files):
            try:
                await days.send(wire.pcap(packets))
            except Refused as refusal:
                assert "shares packets" in str(refusal) and "--separate" in str(refusal)
                assert index == place or f"a/{place + 1}-0 " in str(refusal)
                assert days.total == sum(map(len, files[:index]))
                return
            if index == place + 3:
                await days.commits.flush()
                await days.take_over()
        pytest.fail("every file was counted")

    with_days(scenario)


@pytest.mark.parametrize("place", [0, 16])
@pytest.mark.parametrize("every", [75, 401])
@pytest.mark.parametrize(("first", "after_s"), [(3, 0), (3, 43_140), (20, 43_140)])
def test_nor_does_a_tiny_one_that_begins_as_a_thread_does_or_crosses_midnight(first, after_s, every, place):
    async def scenario(days):
        files = dealt(packets := link(4000, start_us=NOON_US + after_s * 10**6))
        files.insert(place, packets[first::every])
        with pytest.raises(Refused, match=r"shares packets with (a/1-0 |several)"):
            for own in files:
                await days.send(wire.pcap(own))

    with_days(scenario)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(("common", "size"), [(1, 2), (30, 99), (30, 200)])
def test_files_that_begin_alike_until_midnight_are_both_taken(common, size, order):
    async def scenario(days):
        start_us = NOON_US + (43_200 - common) * 10**6
        one, other = (link(200, seed, start_us, 200) for seed in (0, 1))
        for packets in [one, one[:common] + other[common:size]][::order]:
            await days.send(wire.pcap(packets))
        assert days.total == 200 + size

    with_days(scenario)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("common", [3000, 6000])
def test_a_converted_beginning_is_refused_whatever_follows_it(common, order):
    async def scenario(days):
        changed = COPIES["a microsecond later"]()[:common] + link(seed=1)[common:]
        first, second = [link(), changed][::order]
        await days.send(wire.pcap(first))
        with pytest.raises(Refused, match="shares packets"):
            await days.send(wire.pcap(second))

    with_days(scenario)


def at_random(frames, count=16_000, span_s=20):
    rng = random.Random(0)
    times = sorted(rng.sample(range(NOON_US, NOON_US + span_s * 10**6), count))
    return [rng.choice(frames)._replace(time_us=time_us) for time_us in times]


def with_duplicates(files, every):
    """A mirror gives some packets twice, and the second goes to the next thread."""
    return [merged(own, before[::every]) for before, own in pairwise([files[-1], *files])]


def flood(version, at_once, count=16_000):
    """Its packets have one IP header and differ in their ports, and so many have each time."""
    frame, ports = KEEPALIVES[1 if version == 4 else 2].frame, 34 if version == 4 else 54
    frames = (frame[:ports] + number.to_bytes(2, "big") + bytes(18) for number in range(count))
    return [
        KEEPALIVES[1 if version == 4 else 2]._replace(
            time_us=NOON_US + n // at_once * 100, frame=frame, wire=0
        )
        for n, frame in enumerate(frames)
    ]


THREADS = {
    "an IPv4 flood with many packets at each time": lambda: dealt(flood(4, 32)),
    "an IPv6 flood with many packets at each time": lambda: dealt(flood(6, 32)),
    "a flood with all its packets at one time": lambda: dealt(flood(6, 16_000))[:3],
    "different packets": lambda: dealt(link()),
    "a flood at a packet a microsecond": lambda: dealt(steadily(KEEPALIVES[1:2], 1)),
    "three frames in turn": lambda: dealt(steadily(KEEPALIVES, 997)),
    "three frames at random": lambda: dealt(at_random(KEEPALIVES)),
    "the same keepalives on each": lambda: [
        [packet._replace(time_us=packet.time_us + thread) for packet in steadily(KEEPALIVES, 333_333, 300)]
        for thread in range(16)
    ],
    "snapped at 14 bytes": lambda: dealt(snapped(link(), 14)),
    "snapped at 34 bytes": lambda: dealt(snapped(at_random(link()[:50]), 34)),
    "each packet twice": lambda: [merged(own, own) for own in dealt(link())],
}


def test_threads_with_many_of_the_same_packets_need_the_senders_word():
    """They are byte for byte what two filters of one capture are."""

    async def scenario(days):
        files = with_duplicates(dealt(link()), 4)
        await days.send(wire.pcap(files[0]))
        with pytest.raises(Refused, match="--separate"):
            await days.send(wire.pcap(files[1]))
        for own in files:
            await days.send(wire.pcap(own), separate=True)
        assert days.total == sum(map(len, files))

    with_days(scenario)


@pytest.mark.parametrize("as_appends", [False, True])
@pytest.mark.parametrize("name", THREADS)
def test_the_threads_of_a_tap_are_taken(name, as_appends):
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
@pytest.mark.parametrize("size", [54, 60, 64, 100])
@pytest.mark.parametrize("at_once", [32, 16_000])
def test_a_part_of_a_flood_is_refused_at_any_snap_length(at_once, size, order, rule):
    async def scenario(days):
        first, second = [flood(6, at_once), snapped(flood(6, at_once)[5000:9000:3], size)][::order]
        await days.send(wire.pcap(first), rule=rule)
        with pytest.raises(Refused, match="shares packets"):
            await days.send(wire.pcap(second))

    with_days(scenario)


def test_a_whole_file_is_not_read_for_each_append_of_a_like_thread():
    async def scenario(days):
        parent = None
        for first in range(0, len(link()), 300):
            parent = await days.send(wire.pcap(link()[first : first + 300]), parent)
        await days.send(wire.pcap(link(seed=1)))
        assert days.total == 2 * len(link()) and days.searches < 10  # Each of its pieces, once.

    with_days(scenario)


def test_an_append_costs_at_most_one_reading_of_a_whole_file(monkeypatch):
    async def counted(self, segment, index, query):
        readings[-1] += segment.upload == "1-0"
        return await search(self, segment, index, query)

    async def scenario(days):
        await days.send(wire.pcap(whole))
        parent = None
        for first in range(0, len(followed), 100):
            readings.append(0)
            parent = await days.send(wire.pcap(followed[first : first + 100]), parent)
        assert days.total == len(whole) + len(followed) and set(readings) == {0, 1}

    # The unaddressed frames are alike in both, which would be cause for a closer look.
    files = link(48_000), link(4000, seed=1)
    whole, followed = ([packet for packet in own if packet.pair[0] != "unaddressed"] for own in files)
    search, readings = Pieces.search, []
    monkeypatch.setattr(Pieces, "search", counted)
    with_days(scenario)


@pytest.mark.parametrize("size", [48_000, 16_000], ids=["whole", "in long appends"])
@pytest.mark.parametrize("own", [150, 1000, 2500])
def test_a_followed_file_is_refused_at_its_first_append_that_repeats_another(own, size):
    async def scenario(days):
        await follow(days, link(48_000), size)
        beginning = link(4000, seed=1)[:own]
        copied = [packet for packet in link(48_000) if packet.time_us > beginning[-1].time_us]
        parent = await days.send(wire.pcap(beginning))
        with pytest.raises(Refused, match="shares packets"):
            await days.send(wire.pcap(copied[:100:2]), parent)
        assert days.total == 48_000 + own

    with_days(scenario)


def test_a_followed_file_is_refused_at_its_first_append_that_repeats_several_threads():
    async def scenario(days):
        for thread in range(4):
            await days.send(wire.pcap(link(48_000)[thread::4]))
        parent = await days.send(wire.pcap(link(4000, seed=1)[:1000]))
        with pytest.raises(Refused, match="shares packets"):
            await days.send(wire.pcap(link(48_000)[12_000:12_020]), parent)

    with_days(scenario)


@pytest.mark.parametrize("own", [1000, 1090])
def test_a_followed_file_is_refused_once_it_goes_back_to_repeat_another(own):
    async def scenario(days):
        await days.send(wire.pcap(link(48_000)))
        with pytest.raises(Refused, match="shares packets"):
            await follow(days, link(4000, seed=1)[:own] + link(48_000)[10::2], 100)
        assert days.total <= 48_000 + own + 10  # One append has the last of its own, and ten of the others.

    with_days(scenario)


@either_rule
def test_a_quiet_thread_is_taken_beside_a_busy_one(rule):
    async def scenario(days):
        await days.send(wire.pcap(link()), rule=rule)
        await days.send(wire.pcap(link(5, seed=1)))
        assert days.total == len(link()) + 5 and days.searches

    with_days(scenario)


@either_rule
@pytest.mark.parametrize("frames", [KEEPALIVES[:1], link()], ids=["one frame", "many"])
@pytest.mark.parametrize("parted", [0, 1])
def test_rotations_are_taken_in_any_order_and_read_only_if_they_touch(frames, rule, parted):
    async def scenario(days):
        packets = merged(*[steadily(frames, 9973, 4000)] * 2)  # A cut may part a mirror's two copies.
        files = [
            packets[first:end]
            for first, end in pairwise((0, *(1000 * n + parted for n in (1, 2, 5, 7)), 8000))
        ]
        for own in files[::2]:
            await days.send(wire.pcap(own), rule=rule)
        days.gone |= set(days.files)
        for own in files[1::2]:
            await days.send(wire.pcap(own))
        assert days.total == 8000
        assert days.searches <= 6 * (parted or rule == TRUSTING_RULE)  # Those know only whole seconds.

    with_days(scenario)


def test_a_merge_beside_its_parts_is_refused_until_it_is_called_separate(way, day, tmp_path):
    packets = link(start_us=start_s(day) * 10**6)
    for first in range(0, len(packets), 1000):
        write(tmp_path / f"east/{first}.pcap", wire.pcap(packets[first : first + 1000]))
    way.deliver(tmp_path / "east")
    for name, data in ("merge", wire.pcapng(packets)), ("tiny", wire.pcap(packets[1500:1503])):
        refusal = way.deliver_despite_refusals(write(tmp_path / f"copies/{name}.pcap", data)).err
        assert f"{name}.pcap: it shares packets with" in refusal and "--separate" in refusal
    assert way.cells(day) == wire.cells(packets)
    way.deliver(tmp_path / "copies", "--separate")
    assert way.cells(day) == wire.cells(packets + packets[1000:] + packets[1500:1503])


@pytest.mark.parametrize("taps", [1, 8])
def test_of_copies_that_arrive_together_one_counts(cluster, day, taps):
    def send(first):
        with suppress(Refused):
            return client.upload(
                f"copy{first % taps}", f"{first}.pcap", wire.pcap(packets[first:])
            ).new_packets

    client, packets = Cluster(cluster.client_file), link(start_us=start_s(day) * 10**6)
    with ThreadPoolExecutor(8) as pool:
        counted = list(filter(None, pool.map(send, range(8))))
    assert client.publish(day, 60).included_packets == sum(counted)
    assert len(counted) == 1 if taps > 1 else sum(counted) == len(packets)


def test_a_plain_put_can_be_called_separate(cluster, day):
    def put(query):
        return reply_to(cluster, "PUT", f"/v1/captures/east/part.pcap{query}", wire.pcap(packets[10::2]))[0]

    client, packets = Cluster(cluster.client_file), link(100, start_us=start_s(day) * 10**6)
    client.upload("east", "whole.pcap", wire.pcap(packets))
    statuses = [put(query) for query in ("", "?separate=false", "?separate=yes", "?separate=true")]
    assert statuses == [422, 422, 400, 200]


def test_a_refused_copy_stays_on_its_tap_and_holds_the_sign_off(cluster, day, tmp_path):
    packets, store = link(start_us=start_s(day) * 10**6), ("--store", cluster.client_file)
    run("send", write(tmp_path / "east/whole.pcap", wire.pcap(packets)), "--remove-sent", *store)
    part = write(tmp_path / "east/part.pcap", wire.pcap(packets[50:70:2]))
    told = run("send", part.parent, "--remove-sent", "--done", day, *store, code=1).err
    assert "has not signed off" in told and "--separate" in told and part.exists()


def test_a_folder_forgets_a_deleted_day_and_keeps_the_others(tmp_path):
    days, store = ("2027-01-04", "2027-01-05"), tmp_path / "store"
    first, second = (link(1000, start_us=start_s(day) * 10**6) for day in days)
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


def require_both_to_count(first, second):
    async def scenario(days):
        await days.send(wire.pcap(first))
        await days.send(wire.pcap(second))
        assert days.total == len(first) + len(second)

    with_days(scenario)


@pytest.mark.parametrize("tick_us", [1, 10**6])
def test_two_threads_count_though_some_packets_differ_only_in_their_payloads(tick_us):
    def thread(seed):
        rng, times_us = random.Random(seed), range(NOON_US + 1000 * seed, NOON_US + 20 * 10**6, 10**6)
        flow = [wire.packet(time_us, rng.randbytes(38), offloaded=True) for time_us in times_us]
        packets = merged(flow, link(200, seed, span_s=20))
        return [one._replace(time_us=one.time_us // tick_us * tick_us) for one in packets]

    require_both_to_count(thread(1), thread(2))


@pytest.mark.xfail(strict=True, raises=Refused, reason="J432: the filler passes for a copy")
def test_a_recorders_first_file_counts_after_a_later_one_whose_filler_has_its_time():
    filler = [ARP._replace(time_us=NOON_US)] * 3
    require_both_to_count(filler + link(600, 2, NOON_US + 60 * 10**6, 30), filler + link(600, 1, NOON_US, 30))
