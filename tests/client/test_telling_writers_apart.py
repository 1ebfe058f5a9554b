"""A tap's other files and its names tell two interfaces, which both go on, from a restart."""

from itertools import permutations

import pytest

from hypersum.errors import Refused
from hypersum.periods import day_of
from tests.capture import wire
from tests.client.commands import cells_of, run, write
from tests.client.copies import with_days
from tests.support.client.links import NOON_US, merged, snapped
from tests.support.client.overlaps import (
    HOUR_US,
    US,
    count_as,
    either_order,
    later,
    mirrored,
    numbered,
    require,
)


def count_named(files, packets=None):
    async def scenario(days):
        for name, own in files:
            await days.send(wire.pcap(own), name=name)
        await require(days, packets or [one for _, own in files for one in own])

    with_days(scenario)


def quiet_links(one, other):
    """Both get two unicast frames. One rotates just before those, and the other just after."""
    packets = numbered(400, 150_000)
    ours, theirs, common = packets[::2], packets[1::2], packets[200:202]
    return [
        (f"{one}1.pcap", ours[:100]),
        (f"{one}3.pcap", common + ours[101:]),
        (f"{other}2.pcap", theirs[:100] + later(common, 3)),
        (f"{other}4.pcap", theirs[101:]),
    ]


ALONE = pytest.mark.xfail(strict=True, reason="P528: until a third file has come, a restart has these bytes")


@pytest.mark.parametrize("order", list(permutations(range(4))))
@pytest.mark.parametrize("names", [("eth0-", "eth1-"), ("red-", "blue-"), ("", "")])
def test_unicast_frames_between_two_rotations_count_for_each(names, order, request):
    if {*order[:2]} == {1, 2} and "eth0-" not in names:
        request.applymarker(ALONE)
    count_named([quiet_links(*names)[at] for at in order])


def build_as(folder, files, packets):
    for name, own in files:
        write(folder / "east" / name, wire.pcap(own))
    run("build", folder / "east", "--out", folder / "store", "--jobs", "1")
    assert cells_of(folder / "store", day_of(NOON_US // HOUR_US)) == wire.cells(packets)


def test_build_waits_for_the_files_that_tell(tmp_path):
    """It begins with the largest, which are the two that look like a restart."""
    files = quiet_links("red-", "blue-")
    files[0] = files[0][0], files[0][1][50:]
    build_as(tmp_path, files, [one for _, own in files for one in own])


@pytest.mark.parametrize("common", [6, 30])
def test_build_waits_for_the_files_before_a_rotation_at_one_packet(tmp_path, common):
    old = later(new := numbered(300, 300_000), 2)
    files = {"1.pcap": old[:5], "2.pcap": new[2:5], "3.pcap": old[5 : 5 + common], "4.pcap": new[5:]}
    build_as(tmp_path, files.items(), new)


def busy_links():
    packets = numbered(3000, 4000)
    return merged(packets[1::3], packets[::15]), merged(packets[2::3], later(packets[::15], 3))


@either_order
def test_links_with_common_unicast_frames_count_whole(order):
    count_named([("", own) for own in busy_links()][::order])


@pytest.mark.parametrize("names", [("ens1f0-", "ens1f1-"), ("lan-20270104-120", "wan-20270104-120")])
def test_their_names_let_them_begin_apart(names):
    one, other = busy_links()
    count_named([(f"{names[0]}0.pcap", one[:700]), (f"{names[1]}4.pcap.gz", other[500:])])


def test_a_third_file_does_so_too():
    one, other = busy_links()
    files = [("1.pcap", one[:700]), ("3.pcap", one[700:]), ("2.pcap", other[500:])]
    count_named(files)
    with pytest.raises(Refused, match="--separate"):
        count_named(files[::2])


@pytest.mark.parametrize("names", [("eth0-", "eth1-"), ("log.0.", "log.1."), ("", "")])
def test_a_short_restart_of_two_interfaces_counts_once(names):
    packets = numbered(800, 150_000)
    old = [(f"{name}{at}.pcap", packets[at:406:2]) for at, name in enumerate(names)]
    new = [(f"{name}{2 + at}.pcap", later(packets[400 + at :: 2], 1)) for at, name in enumerate(names)]
    for files in permutations(old + new):
        count_named(files, packets)


AMBIGUOUS = pytest.mark.xfail(strict=True, reason="P622: two interfaces may have these names")


@pytest.mark.parametrize(
    "names",
    [
        ("eth020270105010000.pcap", "eth020270105010002.pcap"),
        ("ens1f1095959.pcap", "ens1f1100001.pcap"),
        ("vlan2020270105-0100.pcap", "vlan2020270106-0100.pcap"),
        ("eth02", "eth0"),
        pytest.param(("eth12", "eth1"), marks=AMBIGUOUS),
        pytest.param(("eth0run1", "eth0run2"), marks=AMBIGUOUS),
    ],
)
def test_a_time_or_a_counter_after_an_interface_names_no_other(names):
    packets = numbered(1500)
    count_named(zip(names, (packets[:1000], later(packets[700:], 2)), strict=True), packets)


@pytest.mark.parametrize("names", [("eth1-", "eth12-"), ("port01-", "port02-"), ("enp0s3-", "enp0s8-")])
def test_longer_numbers_name_two_interfaces(names):
    count_named(quiet_links(*names)[1:3])


def test_an_interface_that_was_restarted_earlier_is_no_predecessor():
    packets = numbered(800, 150_000)
    files = {"eth1-old": packets[1:390:2], "eth0-old": packets[:406:2], "eth0-new": later(packets[400::2], 1)}
    count_named(files.items(), packets[::2] + files["eth1-old"])


@either_order
def test_named_threads_that_each_get_every_packet_are_no_restart(order):
    packets = numbered(1500)
    with pytest.raises(Refused, match="--separate"):
        count_named([("thread0.pcap", packets[:1000]), ("thread1.pcap", later(packets[500:], 1, 2))][::order])


def test_a_restart_does_not_last_from_file_to_file_but_slices_may():
    def files(skew_us):
        return [("", later(packets[150 * at : 150 * at + 300], at % 2 * skew_us)) for at in range(8)]

    packets = numbered(1350, US)
    count_named(files(0), packets)
    for order in 1, -1:
        with pytest.raises(Refused, match="--separate"):
            count_named(files(2)[::order])


def test_nor_does_it_go_through_many_files_under_two_names():
    """The link pauses at each rotation, so only the run shows that a writer goes on."""
    names, steady = ("red", "blue"), numbered(800, 1000)
    packets = [one for at in range(16) for one in later(steady[50 * at : 50 * at + 50], 150_000 * at)]
    files = [(f"{names[at % 2]}-{at}", later(packets[50 * at : 50 * at + 100], at % 2)) for at in range(15)]
    count_named(files[:12], packets[:650])
    with pytest.raises(Refused, match="--separate"):
        count_named(files)


def staggered(count, step_us, names=("red-", "blue-")):
    """Each of two writers has every packet, and rotates in the middle of the other's files."""
    packets = numbered(150 * count + 150, step_us)
    own = (later(packets[150 * at : 150 * at + 300], at % 2) for at in range(count))
    return [(f"{names[at % 2]}{at:06}.pcap", one) for at, one in enumerate(own)], packets


@pytest.mark.parametrize("order", list(permutations(range(6)))[::65])
def test_two_names_that_both_keep_rotating_are_no_restart(order):
    files, _ = staggered(6, 1000)
    with pytest.raises(Refused, match="--separate"):
        count_named([files[at] for at in order])


@either_order
def test_a_restart_may_rotate_once_under_its_new_name_and_often_under_one(order):
    for files, packets in staggered(5, 1000), staggered(9, 1000, ("", "")):
        count_named(files[::order], packets)


def test_ten_minutes_of_files_that_rotate_every_half_minute_are_no_restart():
    files, packets = staggered(44, 100_000, ("", ""))
    count_named(files[:40], packets[: 150 * 41])
    with pytest.raises(Refused, match="--separate"):
        count_named(files)


def test_two_names_that_keep_rotating_may_give_common_frames_one_stamp():
    packets = numbered(1200, 1000)
    ours, theirs = packets[::2], packets[1::2]
    red = [ours[:150], ours[150:300], packets[600:602] + ours[301:450], ours[450:]]
    blue = [theirs[:100], theirs[100:200], theirs[200:300] + packets[600:602], theirs[301:]]
    named = (("red", red), ("blue", blue))
    count_named([(f"{name}-{at:06}", one) for name, own in named for at, one in enumerate(own)])


def test_two_names_may_take_turns():
    packets = numbered(2500, 1000)
    own = (later(packets[300 * at : 300 * at + 400], at % 2) for at in range(8))
    count_named([(f"{('blue', 'green')[at % 2]}-{at:06}", one) for at, one in enumerate(own)], packets)


@pytest.mark.parametrize("names, step_us", [(("red-", "blue-"), 1000), (("", ""), US)])
def test_nor_are_writers_that_keep_rotating_together(names, step_us):
    """Only their first files begin apart, as when both rotate by the clock."""
    packets = numbered(1200, step_us)
    files = [
        (f"{name}{turn + at:06}.pcap", later(packets[max(turn, 100 * at) : turn + 300], at))
        for turn in range(0, 1200, 300)
        for at, name in enumerate(names)
    ]
    count_named(files[:4], packets[:600])
    with pytest.raises(Refused, match="--separate"):
        count_named(files)


@pytest.mark.parametrize("order", list(permutations(range(3))))
def test_a_long_overlap_does_not_cost_the_next_restart_its_file(order):
    packets = numbered(10_150, 500_000)
    files = later(packets[:4600], 7), later(packets[3200:6620], 2), packets[6600:]
    count_as([files[at] for at in order], packets)


def test_one_interfaces_restart_does_not_make_the_other_its_successor():
    before, (one, other) = later(numbered(300, 1000), -US), busy_links()
    files = [("red-1", before), ("red-2", later(before[200:], 1)), ("red-3", one), ("blue-3", other)]
    count_named(files, before + one + other)


FEWER_COPIES = pytest.mark.xfail(
    strict=True, reason="P525: four copies, stamped 9 µs apart, have these bytes"
)


@either_order
@pytest.mark.parametrize("skew_us", [0, pytest.param(-1, marks=FEWER_COPIES)])
def test_files_may_overlap_amid_a_mirrors_copies(skew_us, order):
    packets = mirrored(numbered(100, 1000), 6)
    count_as([packets[:304], later(packets[302:], skew_us)][::order], packets)


@either_order
@pytest.mark.parametrize("skew_us", [-2, 0, 2])
def test_an_overlap_of_one_mirrored_packet_counts_once(skew_us, order):
    packets = mirrored(numbered(200, 300_000), 2)
    count_as([packets[:202], later(packets[200:], skew_us)][::order], packets)


def test_a_file_may_be_sent_with_only_the_second_of_a_mirrors_copies():
    packets = mirrored(numbered(200, 300_000), 2)
    count_as([packets[:201], packets[201:202], packets[201:]], packets)


@either_order
def test_time_slices_of_a_file_whose_interfaces_take_turns_count_once(order):
    packets = sorted(numbered(1000, 1000), key=lambda one: (one.time_us // 250_000, one.time_us % 2000))
    first = [one for one in packets if one.time_us < NOON_US + 450_000]
    count_as([first, [one for one in packets if one.time_us >= NOON_US + 350_000]][::order], packets)


@either_order
def test_a_floods_frames_before_an_overlap_are_not_those_after_it(order):
    packets = numbered(400, 500, lambda n: 0 if n in (198, 202) else n)
    count_as([packets[:202], later(packets[200:], 1)][::order], packets)


@pytest.mark.parametrize("wrong_s", [-1, -40_000, 1])
def test_a_wrong_time_puts_no_file_beside_its_neighbours(wrong_s):
    midnight_us = NOON_US - NOON_US % (24 * HOUR_US)
    packets = later(numbered(3000, 400_500), midnight_us - NOON_US)
    wrong = wire.packet(midnight_us + wrong_s * US)
    middle = [*packets[1000:1500], wrong, *packets[1500:2005]]
    count_as([packets[:1000], packets[2000:], middle], [*packets, wrong])


@either_order
def test_a_restart_with_a_longer_link_header_and_one_snap_length_is_refused(order):
    packets = [wire.packet(NOON_US + 1000 * n, n.to_bytes(200, "big")) for n in range(1000)]
    tagged = [one._replace(frame=one.frame[:12] + b"\x81\0\0\7" + one.frame[12:]) for one in packets]
    files = snapped(packets[:600], 96), snapped(later(tagged[500:], 2), 96)
    with pytest.raises(Refused, match="--separate"):
        count_named([("", own) for own in files][::order])


@pytest.mark.xfail(strict=True, raises=Refused, reason="P522: a name's last number passes for a counter")
def test_a_number_after_the_time_may_name_an_interface():
    one, other = busy_links()
    count_named([("20270104-120000-1.pcap", one[:700]), ("20270104-120004-2.pcap", other[500:])])


@pytest.mark.xfail(strict=True, raises=Refused, reason="P622: a service's port passes for a switch's")
def test_a_tiny_extract_that_is_named_for_a_port_counts_once():
    packets = numbered(1000)
    count_named([("port443.pcap", packets[500:505]), ("eth0-1.pcap", packets)], packets)
