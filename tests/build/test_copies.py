"""A capture counts once beside a copy whose end a power cut has spoiled. One that is rewritten counts too."""

import random
import shutil
import subprocess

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


needs_editcap = pytest.mark.skipif(not shutil.which("editcap"), reason="needs editcap")
each_order = pytest.mark.parametrize("order", [1, -1], ids=["original first", "copy first"])


@needs_editcap
@each_order
@pytest.mark.parametrize("name", REWRITTEN)
def test_a_copy_whose_records_editcap_has_rewritten_counts_as_other_records(name, order, tmp_path):
    data, packets = REWRITTEN[name]
    first, second = added(tmp_path, *[data, copy_of(data, tmp_path)][::order])
    assert first == len(packets) and 0 < second <= len(packets)  # Their beginnings may be the same.
    assert cells_of(tmp_path / "out", DAY) == wire.cells([*packets, *packets[-second:]])


@each_order
@pytest.mark.parametrize("count", [2, 99, 100, 101, 250])
@pytest.mark.parametrize("zeros", [0, 999])
def test_a_last_packet_whose_payload_is_overwritten_counts_once(count, zeros, order, tmp_path):
    packets = [*PACKETS[: count - 1], wire.packet(PACKETS[count].time_us), *PACKETS[count:]]
    spoiled = wire.pcap(packets[:count])[:-20] + bytes(20 + zeros)
    first, second = added(tmp_path, *[wire.pcap(packets), spoiled][::order])
    assert (first, first + second) == (len(packets) if order == 1 else count, len(packets))
    assert cells_of(tmp_path / "out", DAY) == wire.cells(packets)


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


def test_a_file_in_binary_times_may_go_on_after_its_clock_has_fallen_back_to_1970(tmp_path):
    early = in_even_binary_time(PACKETS[:200])
    later = b"".join(wire.block(p, NG, 1051 * n) for n, p in enumerate(PACKETS[200:]))
    assert added(tmp_path, early, early + later) == [200, 100]
