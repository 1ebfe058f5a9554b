"""An append that may have all of a counted file, or be a copy of another tap's, is judged as a file is."""

from collections import Counter
from unittest.mock import patch

import pytest

from hypersum.errors import CopiedAppend, Copy, Refused
from hypersum.plan.guard import Guard
from tests.capture import wire
from tests.client.copies import DAYS, with_days
from tests.support.client.links import ARP, NOON_US, US, follow, link, merged, watch

BEGINNING, LATER = link(200, 5, NOON_US - 60 * US, 20), link(200, 6, NOON_US + 200 * US, 20)
SOURCE, FRESH = link(1200), link(1200, 1)


async def append(days, packets, parent, tap, listed=(), *, growing=True):
    """Send it as a bundle's is: the short way, and if that leaves it, the long one."""
    days.listed_taps, segment = listed, days.segment_of(data := wire.pcap(packets), parent, tap=tap)
    if not await days.index.take_appends([segment], lambda: None, 1, listed):
        await days.send(data, parent, tap=tap, growing=growing)


async def require_all(days, *files):
    assert await days.packets() == Counter(packet.frame for packets in files for packet in packets)


@pytest.mark.parametrize("size", [1200, 150], ids=["whole", "followed"])
@pytest.mark.parametrize("tap", ["a", "b"])
@pytest.mark.parametrize("growing", [False, True])
def test_an_append_that_is_a_merge_is_refused_and_so_is_its_whole_file(tap, size, growing):
    async def scenario(days):
        await follow(days, SOURCE, size)
        parent = await days.send(wire.pcap(BEGINNING), tap=tap)
        with pytest.raises(Refused, match="every packet of" if growing else "^it has every packet of"):
            await append(days, merged(SOURCE, FRESH), parent, tap, growing=growing)
        with pytest.raises(Refused, match=r"^it has every packet of"):
            await days.send(wire.pcap(BEGINNING + merged(SOURCE, FRESH)), tap=tap)
        await require_all(days, SOURCE, BEGINNING)

    with_days(scenario)


@pytest.mark.parametrize("size", [1200, 150], ids=["whole", "compacted"])
def test_an_append_that_is_a_copy_of_another_taps_file_is_turned_away(size):
    async def scenario(days):
        await follow(days, SOURCE, size)
        await days.compact(DAYS[0], lambda first, last: wire.pcap(SOURCE[first.first : last.end]))
        parent = await days.send(wire.pcap(BEGINNING), tap="b")
        with pytest.raises(CopiedAppend):
            await append(days, SOURCE[500:700], parent, "b")
        await append(days, rest := SOURCE[500:700] + LATER, parent, "b")
        await require_all(days, SOURCE, BEGINNING, rest)

    with_days(scenario)


@pytest.mark.parametrize("rest", [SOURCE[500:700], merged(SOURCE, FRESH)], ids=["copy", "merge"])
def test_two_listed_taps_are_two_observers(rest):
    async def scenario(days):
        await days.send(wire.pcap(SOURCE))
        await append(days, rest, await days.send(wire.pcap(BEGINNING), tap="b"), "b", ("a", "b"))
        await require_all(days, SOURCE, BEGINNING, rest)

    with_days(scenario)


def test_a_file_that_two_taps_follow_counts_once():
    async def scenario(days):
        parents = {}
        for end, tap in (200, "a"), (300, "b"), (600, "a"), (900, "b"), (1200, "a"):
            first = parents[tap].packets if tap in parents else 0
            parents[tap] = await days.send(wire.pcap(SOURCE[first:end]), parents.get(tap), tap=tap)
        await require_all(days, SOURCE)

    with_days(scenario)


def test_live_taps_appends_are_not_compared_with_one_another():
    async def scenario(days):
        files = {f"tap{seed}": link(400, seed) for seed in range(20)}
        parents = {tap: await days.send(wire.pcap(own[:150]), tap=tap) for tap, own in files.items()}
        with patch.object(Guard, "__init__", side_effect=AssertionError("it went the long way")):
            for tap, own in files.items():
                await append(days, own[150:], parents[tap], tap)
        await require_all(days, *files.values())

    with_days(scenario)


MERGES = {
    "after other packets": BEGINNING + merged(SOURCE, FRESH),
    "that begins as its source does": merged(SOURCE, FRESH[600:]),
    "end to end, the later file first": BEGINNING + LATER + SOURCE,
    "that parts from its source just before a cut": merged(SOURCE, FRESH[497:]),
}


@pytest.mark.parametrize("size", [1200, 150], ids=["whole", "followed"])
@pytest.mark.parametrize("tap", ["a", "b"])
@pytest.mark.parametrize("name", MERGES)
def test_a_merge_counts_nothing_twice_though_its_appends_each_have_a_part_of_the_counted_file(
    name, tap, size
):
    async def scenario(days):
        await follow(days, SOURCE, size)
        with pytest.raises(Refused, match="it has every packet of"):
            await watch(days, tap, MERGES[name], range(250, len(MERGES[name]), 250))
        assert await days.packets() <= Counter(one.frame for one in MERGES[name])

    with_days(scenario)


def at(start_s, seed, count=1200):
    return link(count, seed, NOON_US + start_s * US)


END_TO_END = {  # The counted file, and what precedes it.
    "back over an hour's turn": (at(-40, 0), at(-60, 1, 1210)),
    "back over midnight": (at(12 * 3600 - 40, 0), at(12 * 3600 - 60, 1, 1210)),
    "hours back": (SOURCE, at(5 * 3600, 1, 1245)),
    "hours on": (SOURCE, at(-5 * 3600, 1, 1245)),
    "of a file that itself goes back": (at(300, 0) + at(100, 2), at(90, 1, 1210)),
    "of a file that goes back over an hour's turn": (at(300, 0) + at(-300, 2), at(290, 1, 1210)),
}


@pytest.mark.parametrize("tap", ["a", "b"])
@pytest.mark.parametrize("name", END_TO_END)
def test_files_that_are_joined_end_to_end_count_nothing_twice_whatever_their_hours(name, tap):
    """H1302"""

    async def scenario(days):
        await days.send(wire.pcap(source))
        with pytest.raises(Refused, match="it has every packet of"):
            await watch(days, tap, before + source, range(250, len(before + source), 250))
        await require_all(days, source, before[:1000])

    source, before = END_TO_END[name]
    with_days(scenario)


@pytest.mark.parametrize("tap", ["a", "b"])
@pytest.mark.parametrize("count", [60, 160])
@pytest.mark.parametrize(
    "stray", [ARP, ARP._replace(time_us=NOON_US - 5 * 3600 * US)], ids=["filler", "early"]
)
@pytest.mark.parametrize("ends", [[150], [150, 500, 1000]], ids=["in its last append", "in several"])
def test_a_merge_counts_nothing_twice_though_its_first_append_had_the_other_files_stray(
    ends, stray, count, tap
):
    """H1309"""

    async def scenario(days):
        await days.send(wire.pcap([stray, *source]), tap=tap if count < 100 else "a")
        with pytest.raises(Refused, match="it has every packet of"):
            await watch(days, tap, [stray, *merged(source, FRESH)], ends)
        await require_all(days, [stray, *source], [stray, *FRESH[:149]])

    source = link(count, 0, NOON_US + 30 * US, 50)
    with_days(scenario)


@pytest.mark.parametrize("tap", ["a", "b"])
def test_a_restarts_overlap_waits_only_until_its_file_lacks_a_record_or_is_closed(tap):
    async def scenario(days):
        await days.send(wire.pcap(SOURCE))
        parent = await days.send(wire.pcap(BEGINNING), tap=tap)
        with pytest.raises(CopiedAppend, match="may be a merge"):
            await append(days, part := merged(SOURCE[:300], FRESH[:300]), parent, tap)
        await append(days, part + FRESH[300:310], parent, tap)
        with pytest.raises(CopiedAppend, match="may be a merge"):
            await days.send(wire.pcap(other), tap=tap, growing=True)
        await days.send(wire.pcap(other), tap=tap)
        await require_all(days, SOURCE, BEGINNING, part, FRESH[300:310], other)

    other = link(50, 7, NOON_US - 9 * US, 5) + SOURCE[:50]
    with_days(scenario)


@pytest.mark.parametrize("size", [12_000, 1000], ids=["whole", "uncompacted"])
@pytest.mark.parametrize("cut", [slice(301, 320, 2), slice(301, 5000, 500)], ids=["brief", "sparse"])
def test_a_followed_filter_of_another_taps_file_is_a_copy_however_little_it_has(cut, size):
    async def scenario(days):
        await follow(days, link(), size)
        parent = await days.send(wire.pcap(link()[:300]), tap="b", growing=True)
        with pytest.raises(CopiedAppend):
            await append(days, link()[cut], parent, "b")
        with pytest.raises(Copy):
            await days.send(wire.pcap(link()[cut]), tap="b", growing=True)
        await require_all(days, link())

    with_days(scenario)
