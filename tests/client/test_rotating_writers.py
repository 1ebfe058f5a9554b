"""A restart's overlap counts once though its writers rotate within it, or a mirror multiplies it."""

import random
from contextlib import suppress
from itertools import permutations

import pytest

from hypersum.errors import ChainEnded, Refused
from tests.capture import wire
from tests.client.copies import with_days
from tests.support.client.links import NOON_US, link
from tests.support.client.overlaps import (
    US,
    count_as,
    either_order,
    later,
    mirrored,
    need_separate,
    numbered,
    require,
)


def through_two_queues(every, step_us=5, count=2000):
    """Each is emptied every 250 µs. They take turns, but one packet in `every` comes through both."""
    packets = [one._replace(time_us=NOON_US + at * step_us) for at, one in enumerate(link(count))]
    ports = ((at, port) for at in range(count) for port in (0, 1) if port == at % 2 or at % every == 0)
    copies = ((packets[at]._replace(time_us=packets[at].time_us + 2 * port), port) for at, port in ports)
    return [
        one for _, one in sorted(((one.time_us + 125 * port) // 250 * 2 - port, one) for one, port in copies)
    ]


@pytest.mark.parametrize("skew_us", [0, 2])
@pytest.mark.parametrize("before, after", [(2, 2), (3, 5), (7, 7)])
def test_a_short_overlap_may_cross_a_rotation(before, after, skew_us):
    packets = numbered(400, 400_000)
    first, turn, end = 200 - before, 200, 200 + after
    old_rotates = packets[:turn], packets[turn:end], later(packets[first:], skew_us)
    new_rotates = later(packets[:end], skew_us), packets[first:turn], packets[turn:]
    for files in (*permutations(old_rotates), *permutations(new_rotates)):
        count_as(files, packets)


@either_order
@pytest.mark.parametrize("common", [6, 30, 300])
def test_two_writers_may_rotate_at_one_packet(common, order):
    new = numbered(1000, 300_000)
    old = later(new, 2)
    count_as([old[:500], new[480:500], *[old[500 : 500 + common], new[500:]][::order]], new)


@pytest.mark.xfail(strict=True, reason="P524: they pass for threads that each get every packet")
def test_such_files_may_come_before_those_that_they_follow():
    new = numbered(1000, 300_000)
    count_as([later(new[500:530], 2), new[500:], later(new[:500], 2), new[480:500]], new)


def test_two_writers_may_give_that_packet_one_stamp():
    new = numbered(1000, 300_000)
    count_as([later(new[:500], 2), new[480:500], [new[500], *later(new[501:530], 2)], new[500:]], new)


def test_files_that_begin_at_one_packet_are_refused_without_an_overlap_before():
    packets = numbered(500, 300_000)
    need_separate(later(packets[:30], 2), packets)


@pytest.mark.parametrize("order", [(0, 1, 2), (0, 2, 1), (1, 2, 0), (2, 1, 0)])
@pytest.mark.parametrize("copies, size", [(1, 6), (2, 40)])
def test_a_short_last_file_within_its_successors_counts_once(copies, size, order):
    pairs = ((f"10.1.{n // 256}.{n % 256}", "10.2.0.1") for n in range(20_000 // copies))
    old = mirrored([wire.packet(NOON_US + 2000 * n, pair=pair) for n, pair in enumerate(pairs)], copies)
    files = old[:5000], old[5000 : 5000 + size], later(old[2000:], -1)
    count_as([files[at] for at in order], old)


@either_order
@pytest.mark.parametrize("copies", [3, 4, 5, 12])
def test_an_overlap_behind_a_mirror_of_several_ports_counts_once(copies, order):
    packets = mirrored(numbered(600, 1000), copies)
    count_as([packets[:901], later(packets[500:], -1)][::order], packets)


@pytest.mark.parametrize("copies", [3, 4, 12])
@pytest.mark.parametrize("step_us", [1, 2, 3, 7, 1000])
def test_a_rotation_behind_such_a_mirror_loses_nothing(step_us, copies):
    packets = mirrored(numbered(200, step_us), copies)
    for turn in range(300, 308):
        count_as([packets[:turn], packets[turn:]], packets)


@either_order
@pytest.mark.parametrize(
    "before, after",
    [
        ("a-11 b-5 b-3 c0", "c0 b2 c5"),
        ("a-3 b-3 c-2 d-1 b0", "c0 d1 c2 d2"),
        ("a-8 b-5 c1", "c0 c1"),
        ("a-4 b0 c1", "b0 c1 d2"),
    ],
)
def test_a_rotation_amid_a_mirrors_interleaved_copies_loses_none(before, after, order):
    """Each word is a frame, and its time from the rotation."""

    def copies(packets, first_us):
        times = (
            (first_us + 30 * at + late_us, one) for at, one in enumerate(packets) for late_us in (0, 6, 15)
        )
        return [one._replace(time_us=cut_us + time_us) for time_us, one in times]

    cut_us, packets = NOON_US + 10**6, numbered(300)
    first, second = (
        [packets[ord(word[0]) + 3]._replace(time_us=cut_us + int(word[1:])) for word in words.split()]
        for words in (before, after)
    )
    first, second = copies(packets[:100], -3020) + first, second + copies(packets[200:], 20)
    count_as([first, second][::order], first + second)


@either_order
@pytest.mark.parametrize("cut", [2000, 2010, 2025, 2040, 2077])
def test_a_rotation_behind_a_mirror_with_two_queues_loses_none(cut, order):
    packets = through_two_queues(1)
    count_as([packets[:cut], packets[cut:]][::order], packets)


@either_order
@pytest.mark.parametrize(
    "every", [3, pytest.param(12, marks=pytest.mark.xfail(strict=True, reason="P703: too few show a mirror"))]
)
def test_nor_is_one_refused_if_only_some_packets_are_mirrored(every, order):
    packets = through_two_queues(every, step_us=1, count=20_000)
    cut = next(at for at in range(10_000, 11_000) if packets[at].time_us < packets[at - 1].time_us - 50)
    count_as([packets[:cut], packets[cut:]][::order], packets)


def test_two_restarts_with_a_short_file_between_them_count_once():
    packets = numbered(5800, 500_000)
    count_as([packets[:3800], packets[3200:4920], later(packets[4900:], 2)], packets)


@pytest.mark.parametrize(
    "may_refuse",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(strict=True, raises=Refused, reason="P706: it passes for two writers"),
        ),
    ],
)
def test_a_quiet_restart_under_a_new_name_does_not_count_twice(may_refuse):
    async def scenario(days):
        for first, name, skew_us in sorted(files):
            with suppress(*[Refused] * may_refuse):
                data = wire.pcap(later(packets[first : first + 12], skew_us))
                await days.send(data, name=f"{name}-{100_000 + first}.pcap")
        assert max((await days.packets()).values()) == 1

    packets = numbered(150, 5_000_000)
    files = [*((at, "old", 0) for at in range(0, 96, 12)), *((at, "new", 1) for at in range(54, 150, 12))]
    with_days(scenario)


@pytest.mark.parametrize("rotation", [2010, 2025, 2040])
def test_a_rotation_amid_a_mirrors_copies_shows_no_second_writer(rotation):
    """So the brief overlap at that file's other end is still left out."""
    packets = through_two_queues(1)
    count_as([packets[rotation:], packets[:1962], packets[1957:rotation]], packets)


def count_appends_as(appends, packets):
    """Each append is a file's name, and the packets that it has gained."""

    async def scenario(days):
        parents, files = {}, {}
        for name, own in appends:
            files[name] = files.get(name, []) + own
            try:
                parents[name] = await days.send(wire.pcap(own), parents.get(name), name=name)
            except ChainEnded:  # A watcher then sends the file from its beginning.
                parents[name] = await days.send(wire.pcap(files[name]), name=name)
        await require(days, packets)

    with_days(scenario)


@either_order
def test_a_followed_restart_on_a_quiet_mirrored_link_counts_once(order):
    old = mirrored(numbered(406, 4_000_003), 2)
    new, appends = later(old, 1), [("c-100000.pcap", old[:400])]
    for at in range(400, 412, 2):
        appends += [("c-100000.pcap", old[at : at + 2]), ("c-101320.pcap", new[at : at + 2])][::order]
    count_appends_as([*appends, ("c-101320.pcap", new[412:])], old)


@either_order
def test_an_overlap_of_one_mirrored_packet_on_a_quiet_link_counts_once(order):
    packets = mirrored(numbered(120, 10_000_003), 2)
    count_as([packets[:122], later(packets[120:], 1)][::order], packets)


@either_order
def test_flows_of_equal_frames_hide_no_overlap_within_one_tick(order):
    """Three packets in ten are of one of 100 flows, as a short snap length leaves them."""
    draw = random.Random(1)
    packets = numbered(20_000, 500, lambda at: draw.randrange(100) if draw.random() < 0.3 else 100 + at)
    packets = [one._replace(time_us=one.time_us // US * US) for one in packets]
    count_as([packets[:9100], packets[9000:]][::order], packets)


@either_order
@pytest.mark.parametrize("end", [602, 604])
def test_a_followed_restart_is_not_refused_if_its_overlap_is_one_mirrored_packet(end, order):
    """The new file's first append has only that packet, or the next one too."""
    packets = mirrored(numbered(308, 4_000_003), 2)
    old, new = "c-100000.pcap", "c-102000.pcap"
    overlap = [(old, packets[600:602]), (new, packets[600:end])][::order]
    count_appends_as([(old, packets[:600]), *overlap, (new, packets[end:])], packets)
