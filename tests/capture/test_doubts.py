"""Sound files that look spoiled are counted, and spoiled ones that look sound are refused."""

import random
import struct
import zlib

import lz4.frame
import pytest

from hypersum.capture.formats import format_of
from hypersum.tap.disk.listing import reason_to_skip
from tests.capture import forms, wire
from tests.capture.counting import outcome
from tests.capture.forms import MACS, NOON, mpls, typed
from tests.support.capture.decoding import zstd
from tests.support.capture.endings import agreed
from tests.support.capture.pairs import pairs_of

NOON_US = NOON * 10**6
BEFORE = wire.traffic(20)
each_offload = pytest.mark.parametrize("offloaded", [False, True], ids=["summed", "offloaded"])


def check(data, packets, left_over=0):
    counted = agreed(data, 101)
    assert not isinstance(counted, str), counted
    assert (counted["cells"], counted["left_over"]) == (wire.cells(packets), left_over)
    assert counted["cut_short"] == bool(left_over)
    return counted


def test_zeros_after_a_cut_gzip_member_do_not_repeat_its_last_record():
    packets = [
        wire.packet(NOON_US + 100 * n, b"x" * 39, (f"10.0.0.{n % 7}", "10.0.0.9")) for n in range(9000)
    ]
    packed = zlib.compress(wire.pcap(packets), 6, wbits=31)
    cut = packed[: len(packed) // 2].rstrip(b"\0")
    whole = (len(zlib.decompressobj(31).decompress(cut)) - 24) // 97
    counted = agreed(cut + bytes(9000), 4001)
    assert counted["cut_short"] and whole - 1 <= counted["packets"] <= whole
    assert counted["cells"] == wire.cells(packets[: counted["packets"]])


@pytest.mark.parametrize(
    ("pack", "at"), [(zstd, 6), (lambda data: lz4.frame.compress(data, block_size=7), 15)]
)
def test_a_large_blocks_length_may_not_point_past_a_finished_frame(pack, at):
    packed = pack(wire.pcap(wire.traffic(900)))
    for byte in at + 1, at + 2:
        for value in set(range(0, 256, 5)) - {packed[byte]}:
            result = outcome(packed[:byte] + bytes([value]) + packed[byte + 1 :])
            assert isinstance(result, str) or result["packets"] == 900, (byte, value)


def test_a_skippable_frame_may_not_swallow_the_rest():
    packed = b"\x5e\x2a\x4d\x18\x09\0\0\x10" + bytes(range(1, 10)) + zstd(wire.pcap(wire.traffic(900)))
    assert "skippable frame runs past the end" in agreed(zstd(b"") + packed, 3000)


@each_offload
@pytest.mark.parametrize("snap", [None, 50])
@pytest.mark.parametrize("name", ["pcap", "erf"])
def test_a_last_record_that_ends_in_zeros_counts_before_more_zeros(name, snap, offloaded):
    last = wire.packet(NOON_US + 10**6, bytes(30), offloaded=offloaded)
    packets = [*BEFORE, last._replace(frame=last.frame[:snap], wire=len(last.frame))]
    counted = check((data := wire.FORMATS[name](packets)) + bytes(4000), packets, 4000)
    assert counted["identity"] == outcome(data)["identity"]
    assert bool(counted["sure"]) == bool(snap or offloaded)


@pytest.mark.parametrize("address", ["0.0.0.0", "255.255.255.255", "::", ":".join(["ffff"] * 8)])
def test_a_sound_file_may_end_with_a_bare_header_of_zeros_or_ones(address):
    packets = [wire.Packet(NOON_US, forms.ethernet(forms.ip(address, address)), (address, address))] * 3
    check(wire.pcap(packets), packets)


@each_offload
@pytest.mark.parametrize("step_s", [NOON - 41, -2 * 86_400])
@pytest.mark.parametrize(
    "data", [b"\xb2\xa1" * 9, b"text" + forms.pcap([]) + b"more"], ids=["two bytes", "header"]
)
def test_a_clock_may_step_after_any_packet(data, step_s, offloaded):
    start_us = (NOON - step_s) * 10**6
    packets = [
        *wire.traffic(9, start_us=start_us),
        wire.packet(start_us + 999, data, offloaded=offloaded),
        *BEFORE,
    ]
    check(wire.pcap(packets), packets)


@pytest.mark.parametrize("name", ["pcap", "erf"])
def test_each_direction_of_a_link_may_have_its_own_clock(name):
    packets = wire.traffic(600, sizes=range(1300, 1400))
    packets = [p._replace(time_us=p.time_us - n % 2 * (NOON - 50) * 10**6) for n, p in enumerate(packets)]
    assert outcome(wire.FORMATS[name](packets))["cells"] == wire.cells(packets)


@pytest.mark.parametrize("dropped", [0, 1, 300, 65_535])
def test_a_footer_may_report_dropped_packets_and_come_before_a_step(dropped):
    packets, data = [*wire.traffic(9, start_us=40 * 10**6), *wire.traffic(30, step_us=30_000)], b""
    for p in packets:
        second, us = divmod(p.time_us, 10**6)
        footer = struct.pack("<I5s3xH2x", second, (us * 10**6).to_bytes(5, "little"), dropped)
        data += struct.pack("<4I", second, us * 1000, len(p.frame) + 16, len(p.frame)) + p.frame + footer
    check(forms.pcap([], magic=0xA1B23C4D) + data, packets)


@pytest.mark.parametrize("ahead_us", [-20_000, 20_000])
@pytest.mark.parametrize("after", [0, 20])
def test_a_packet_with_a_right_checksum_may_carry_a_capture_of_any_time(ahead_us, after):
    carrier = wire.packet(now_us := NOON_US + 10**6, wire.pcap(wire.traffic(2, start_us=now_us + ahead_us)))
    packets = [*BEFORE, carrier, *wire.traffic(after, start_us=now_us + 50_000)]
    check(wire.pcap(packets), packets)


@pytest.mark.parametrize(("later_s", "count"), [(30, 5), (-5, 5), (30, 50), (-5, 50), (50 - NOON, 50)])
def test_an_appended_capture_may_not_exactly_fill_a_cut_record(later_s, count):
    later = wire.traffic(count, start_us=NOON_US + later_s * 10**6)
    first = wire.pcap([*BEFORE, wire.packet(NOON_US + 9000, b"x" * 1400)])[: -len(wire.pcap(later[:5]))]
    refusal = agreed(first + wire.pcap(later), 301)
    assert refusal.startswith(f"offset {len(first)}: ") and "split the file at this offset" in refusal


def test_a_file_header_two_bytes_out_of_step_is_no_filler():
    first, later = ([wire.packet(NOON_US + s * 10**6 + 100 * n) for n in range(3000)] for s in (0, 30))
    data = wire.pcap(first[:119]) + wire.record(first[119])[:2]
    assert outcome(data + wire.pcap(later)).startswith(f"offset {len(data)}: another capture's header")


@pytest.mark.parametrize("kept", range(1, 16))
def test_a_bad_header_after_a_cut_hides_no_records(kept):
    data = wire.pcap(BEFORE)
    bad = struct.pack("<4I", 1, 0, 0xF000_0000, 0xF000_0000)
    assert "damaged" in agreed(data + wire.record(BEFORE[-1])[:kept] + bad + data[24:], 301)


def test_a_cut_packet_may_carry_older_records():
    carried = wire.pcap(wire.traffic(5, start_us=NOON_US - 600 * 10**6))[24:]
    data, whole = wire.pcap([*BEFORE, wire.packet(NOON_US + 9000, carried)]), len(wire.pcap(BEFORE))
    for size in range(whole + 1, len(data)):
        counted = outcome(data[:size])
        assert (counted["cells"], counted["left_over"]) == (wire.cells(BEFORE), size - whole)


def test_packets_with_no_wire_length_are_not_passed_over_as_filler():
    data = forms.pcap([]) + b"".join(wire.record(p)[:12] + bytes(4) + p.frame for p in BEFORE)
    assert agreed(data).startswith("offset 24: a record holds a packet, but has the wire length of 0")


@pytest.mark.parametrize("kept", [0, 2, 4, 20, 21])
def test_a_file_may_be_zeros_from_its_header_on(kept):
    counted = agreed(forms.pcap([])[:kept].ljust(8192, b"\0"), 999)
    assert (counted["packets"], counted["cut_short"]) == (0, True)


def test_a_fraction_of_one_whole_second_is_the_next_second():
    last = wire.packet((NOON + 3600) * 10**6)
    rounded = struct.pack("<II", NOON + 3599, 10**6) + wire.record(last)[8:]
    early = wire.traffic(5, start_us=(NOON + 3599) * 10**6)
    assert check(wire.pcap(early) + rounded + wire.record(last), [*early, last, last]) == outcome(
        wire.pcapng([*early, last, last])
    )
    check(struct.pack("<II", 2**32 - 1, NOON + 3599) + wire.erf([last])[8:], [last])


def test_random_bytes_are_no_erf(tmp_path):
    rng = random.Random(0)
    noise, found = rng.randbytes(200_000), 0
    for at in range(100_000):
        found += format_of(noise[at : at + 60_000]) is not None
    assert not found
    second = bytes(8) + b"\2\0\xff\xff" + noise[:4]
    (path := tmp_path / "a.pcap.idx").write_bytes(
        noise[:8] + b"\2\0\0\x64" + noise[:88] + second + noise[:900]
    )
    assert reason_to_skip(path) == "not a capture"


HOP_BY_HOP = bytes([58, 0, 5, 2, 0, 0, 1, 0]) + b"\x80\0\0\0" + b"x" * 20


@pytest.mark.parametrize(
    ("pair", "protocol", "payload"),
    [
        (("64:ff9b::c000:201", "2001:db8::2"), 0, HOP_BY_HOP),
        (("::", "ff02::16"), 0, HOP_BY_HOP),
        (("2001:db8:8801::1", "64:ff9b::c000:201"), 60, HOP_BY_HOP),
        (("2001:db8:800::1", "5f00:1::1"), 143, b"x" * 60),
        (("fe80:0:8100::1", "ff02::5"), 89, b"x" * 60),
        (("9999:0:8801::1", "9999::2"), 6, bytes(20) + b"x" * 40),
        (("9999::1", "9999::2"), 253, b"x" * 60),
    ],
)
def test_any_sound_ipv6_packet_on_mpls_has_its_addresses(pair, protocol, payload):
    assert pairs_of([MACS + mpls(wire.ip(*pair, payload, protocol))]) == {pair: 1}


def test_a_large_segment_on_mpls_may_state_no_length_and_a_label_may_name_ipv6():
    packet = wire.ip(*(pair := ("2001:db8:8801::1", "2001:db8::2")), b"x" * 9000, 6)
    assert pairs_of([MACS + mpls(packet[:4] + bytes(2) + packet[6:])], snap_length=96) == {pair: 1}
    named = b"\x88\x47\0\0\x21\x40" + wire.ip(*(pair := ("9999:0:800::1", "9999::2")), b"x" * 60, 253)
    assert pairs_of([MACS + named]) == {pair: 1}


@pytest.mark.parametrize(("link", "cook"), [(113, forms.sll), (276, forms.sll2)])
@pytest.mark.parametrize("payload", [typed, mpls, lambda packet: forms.pppoe(forms.ppp(packet))])
@pytest.mark.parametrize("outer", [bytes, lambda rest: forms.vlan(rest, 0x88A8)], ids=["bare", "put back"])
@pytest.mark.parametrize("inner", [bytes, forms.vlan], ids=["two tags", "three tags"])
def test_the_rest_of_a_tag_may_stand_before_any_payload(link, cook, payload, outer, inner):
    rest = payload(wire.ip(*forms.V4, wire.udp(b"x" * 30)))
    frames = [cook(outer(rest[:2] + tag.to_bytes(2) + inner(rest))) for tag in range(0, 65536, 67)]
    assert pairs_of([*frames, cook(outer(rest))], link) == {forms.V4: len(frames) + 1}


def carrying(data, *, snap=None):
    one = wire.packet(NOON_US + 9000, data)
    return one._replace(frame=one.frame[:snap], wire=len(one.frame))


def blocks(packets):
    return b"".join(wire.block(one, forms.Ng()) for one in packets)


@pytest.mark.parametrize(
    "carried",
    [
        *(
            struct.pack("<12I", kind, 48, n, 0, 0, 4 * n, 4 * n, 0, 0, 0, 0, 48)
            for kind in range(1, 7)
            for n in (0, 4)
        ),
        struct.pack("<12I", 6, 48, 0, 0, 0, 16, 16, 0, 0, 0, 0, 48),
        blocks(wire.traffic(3, start_us=NOON_US - 600 * 10**6)),
    ],
    ids=lambda carried: f"{carried[0]}-{len(carried)}",
)
def test_a_cut_block_may_carry_a_programs_tables_or_older_blocks(carried):
    data, whole = wire.pcapng([*BEFORE, carrying(carried + b"x" * 20)]), len(wire.pcapng(BEFORE))
    for size in range(whole + 1, len(data)):
        counted = outcome(data[:size])
        assert not isinstance(counted, str), counted
        assert (counted["cells"], counted["left_over"]) == (wire.cells(BEFORE), size - whole)


@pytest.mark.parametrize("later_s", [0, 5, 10**8])
def test_a_cut_block_hides_no_later_packets(later_s):
    data, whole = wire.pcapng([*BEFORE, carrying(b"x" * 1400)]), len(wire.pcapng(BEFORE))
    for hidden in wire.traffic(7, start_us=NOON_US + 9001 + later_s * 10**6):
        for kept in range(28, 200, 3):
            assert "damaged" in outcome(data[: whole + kept] + blocks([hidden])), kept


@pytest.mark.parametrize(
    "following",
    [forms.Ng().block(0xBAD, b"a custom one"), forms.Ng().block(0x80000001, bytes(8))],
    ids=["custom", "local"],
)
def test_a_sliced_packet_may_carry_a_header_before_any_block(following):
    packets = [*BEFORE, carrying(wire.pcap(BEFORE), snap=128)]
    check(wire.pcapng(packets) + following, packets)
    check(wire.pcapng(packets) + following + wire.pcapng(BEFORE), packets + BEFORE)


@pytest.mark.parametrize("beyond", [1, 4, 8])
def test_an_lz4_frame_with_no_checksum_may_end_with_a_block_of_zeros(beyond):
    packets = wire.traffic(500)
    room = 2**16 + beyond - len(wire.pcap([*packets, carrying(b"")]))
    packets.append(wire.packet(NOON_US + 10**6, b"x" * (room - 20) + bytes(20)))
    packed = lz4.frame.compress(wire.pcap(packets), block_size=lz4.frame.BLOCKSIZE_MAX64KB)
    assert packed.endswith(struct.pack("<I", 2**31 + beyond) + bytes(beyond + 4))
    assert outcome(packed) == outcome(wire.pcap(packets))
