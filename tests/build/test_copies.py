"""A capture counts once beside a copy that `editcap` has rewritten, or whose end a power cut has spoiled."""

import random
import shutil
import subprocess
from itertools import permutations

import pytest

from hypersum.build import build
from hypersum.errors import Refused
from tests.capture import forms, wire
from tests.client.commands import cells_of, write
from tests.support.build.rewritten import NG, pflog

DAY, PACKETS = "2027-01-04", wire.traffic(300)


def in_binary_time(bits):
    rng = random.Random(bits)
    blocks = (wire.block(p, NG, (forms.NOON << bits) + rng.randrange(2**bits)) for p in PACKETS * 40)
    return NG.section() + NG.interface(resolution=0x80 | bits) + b"".join(blocks), PACKETS * 40


def logged(link, wrap):
    packets = [p._replace(frame=wrap(p.frame[14:]), wire=0) for p in PACKETS if p.pair[0] != "unaddressed"]
    return wire.pcap(packets, link, ">"), packets


REWRITTEN = {f"2^-{bits}": in_binary_time(bits) for bits in (10, 20, 32)} | {
    "nflog": logged(239, lambda packet: forms.nflog(packet, ">")),
    "pflog": logged(117, pflog),
}


def added(tmp_path, *files):
    """Return how many packets each adds, in this order, or why it is refused."""
    acks = []
    for number, data in enumerate(files):
        build([write(tmp_path / f"tap/{number}.pcap", data)], tmp_path / "out", jobs=1, on_file=acks.append)
    return [str(ack) if isinstance(ack, Refused) else ack.new_packets for ack in acks]


def copy_of(data, tmp_path):
    return subprocess.check_output(["editcap", "-F", "pcapng", write(tmp_path / "original", data), "-"])


def beginning_of(data, count, tmp_path):
    command = ["editcap", "-F", "pcapng", "-r", write(tmp_path / "original", data), "-", f"1-{count}"]
    return subprocess.check_output(command)


needs_editcap = pytest.mark.skipif(not shutil.which("editcap"), reason="needs editcap")
each_order = pytest.mark.parametrize("order", [1, -1], ids=["original first", "copy first"])


def first_counts_and_the_rest_are_refused(tmp_path, *files):
    first, *refusals = added(tmp_path, *files)
    assert all("0.pcap" in str(refusal) and "--separate" in refusal for refusal in refusals), refusals
    return first


@needs_editcap
@each_order
@pytest.mark.parametrize("generations", [1, 2])
@pytest.mark.parametrize("name", REWRITTEN)
def test_a_copy_that_editcap_has_rewritten_is_refused(name, generations, order, tmp_path):
    copy, packets = REWRITTEN[name]
    for _ in range(generations):
        copy = copy_of(copy, tmp_path)
    first_counts_and_the_rest_are_refused(tmp_path, *[REWRITTEN[name][0], copy][::order])
    assert cells_of(tmp_path / "out", DAY) == wire.cells(packets)


@needs_editcap
@each_order
def test_a_copy_that_has_dated_its_untimed_packets_is_refused(order, tmp_path):
    data = wire.pcapng(PACKETS) + NG.simple(PACKETS[0].frame) + wire.block(PACKETS[1], NG)
    files = [data, copy_of(data, tmp_path)][::order]
    assert first_counts_and_the_rest_are_refused(tmp_path, *files) == len(PACKETS) + 2


@each_order
@pytest.mark.parametrize("count", [2, 99, 100, 101, 250])
@pytest.mark.parametrize("zeros", [0, 999])
def test_a_last_packet_whose_payload_is_overwritten_counts_once(count, zeros, order, tmp_path):
    packets = [*PACKETS[: count - 1], wire.packet(PACKETS[count].time_us), *PACKETS[count:]]
    spoiled = wire.pcap(packets[:count])[:-20] + bytes(20 + zeros)
    first, second = added(tmp_path, *[wire.pcap(packets), spoiled][::order])
    assert (first, first + second) == (len(packets) if order == 1 else count, len(packets))
    assert cells_of(tmp_path / "out", DAY) == wire.cells(packets)


@needs_editcap
@each_order
@pytest.mark.parametrize(("name", "count"), [("2^-20", 1000), ("2^-10", 50), ("2^-32", 5000), ("nflog", 150)])
def test_a_rewritten_copy_of_a_files_beginning_is_refused(name, count, order, tmp_path):
    data, _ = REWRITTEN[name]
    first_counts_and_the_rest_are_refused(tmp_path, *[data, beginning_of(data, count, tmp_path)][::order])


@needs_editcap
@each_order
def test_an_early_copy_does_not_count_beside_the_rewritten_whole(order, tmp_path):
    data, _ = REWRITTEN["2^-20"]
    first_counts_and_the_rest_are_refused(tmp_path, *[data[:50_000], copy_of(data, tmp_path)][::order])


def in_even_binary_time(packets, first=0):
    """`editcap` changes most of these times, but not that of a `first` tick of 0."""
    blocks = (wire.block(p, NG, (forms.NOON << 20) + first + 1051 * n) for n, p in enumerate(packets))
    return NG.section() + NG.interface(resolution=0x80 | 20) + b"".join(blocks)


SOUND = PACKETS * 4
SPOILED = SOUND[999]._replace(frame=SOUND[999].frame[:-2] + b"\x91\x92")


@pytest.mark.parametrize(
    ("earlier", "shared"),
    [(SOUND[:50] + SOUND[51:1000], 0), (SOUND[:50] + SOUND[51:] * 2, 0), ([*SOUND[:999], SPOILED], 999)],
    ids=["a shorter one alike", "a longer one alike", "a spoiled copy"],
)
def test_binary_times_need_no_more_of_a_file_that_has_gone(earlier, shared, tmp_path):
    acks = []
    for packets in earlier, SOUND:
        path = write(tmp_path / "tap/a.pcapng", in_even_binary_time(packets))
        build([path], tmp_path / "out", jobs=1, on_file=acks.append)
    assert [ack.new_packets for ack in acks] == [len(earlier), len(SOUND) - shared]


def test_a_sound_file_in_binary_times_may_overwrite_one_with_the_same_cells_and_a_spoiled_end(tmp_path):
    acks = []
    for last in SPOILED, SOUND[999]:
        path = write(tmp_path / "tap/a.pcapng", in_even_binary_time([*SOUND[:999], last]))
        build([path], tmp_path / "out", jobs=1, on_file=acks.append)
    assert not any(isinstance(ack, Refused) for ack in acks)


def partly_untimed(packets):
    blocks = (NG.simple(p.frame) if n % 10 == 9 else wire.block(p, NG) for n, p in enumerate(packets))
    return NG.section() + NG.interface() + b"".join(blocks)


@needs_editcap
@pytest.mark.parametrize("count", [50, 200])
def test_a_copy_of_a_beginning_adds_no_untimed_packet_again(count, tmp_path):
    data = partly_untimed(PACKETS)
    assert first_counts_and_the_rest_are_refused(tmp_path, data, beginning_of(data, count, tmp_path)) == 300


@needs_editcap
@each_order
@pytest.mark.parametrize("count", [50, 200])
def test_a_form_that_goes_on_from_another_adds_no_untimed_packet_again(count, order, tmp_path):
    data = partly_untimed(PACKETS)
    short = partly_untimed(PACKETS[:count]) if order == 1 else beginning_of(data, count, tmp_path)
    long = copy_of(data, tmp_path) if order == 1 else data
    rest = subprocess.check_output(["editcap", write(tmp_path / "long", long), "-", f"1-{count}"])
    first, refusal, last = added(tmp_path, short, long, rest)
    assert (first, last) == (count, len(PACKETS) - count)
    assert "--separate" in refusal


@needs_editcap
def test_a_copy_goes_on_from_an_earlier_copy_though_their_original_came_between(tmp_path):
    data = partly_untimed(PACKETS)
    first, refusal, last = added(tmp_path, beginning_of(data, 200, tmp_path), data, copy_of(data, tmp_path))
    assert (first, last) == (200, 100)
    assert "--separate" in refusal


def test_a_file_in_binary_times_may_go_on_after_its_clock_has_fallen_back_to_1970(tmp_path):
    early = in_even_binary_time(PACKETS[:200])
    later = b"".join(wire.block(p, NG, 1051 * n) for n, p in enumerate(PACKETS[200:]))
    assert added(tmp_path, early, early + later) == [200, 100]


@needs_editcap
@pytest.mark.parametrize("order", [*permutations(["original", "pcap", "pcapng"])], ids=", ".join)
def test_two_copies_of_one_original_count_once(order, tmp_path):
    original = write(tmp_path / "original", in_even_binary_time(SOUND))
    files = {
        form: subprocess.check_output(["editcap", "-F", form, original, "-"]) for form in ("pcap", "pcapng")
    }
    files["original"] = original.read_bytes()
    first, second, third = added(tmp_path, *map(files.get, order))
    assert first == len(SOUND)
    assert all(one == 0 or "--separate" in one for one in (second, third))
    assert cells_of(tmp_path / "out", DAY) == wire.cells(SOUND)
