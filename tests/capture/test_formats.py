"""Each form of capture, link and tag gives the same cells."""

import struct
from collections import Counter
from itertools import cycle

import pytest

from hypersum.capture.pieces import NotACapture
from hypersum.errors import Refused
from tests.capture import forms
from tests.capture.counting import Trickle, count
from tests.capture.forms import FORMATS, HOUR, LINKS, MACS, NOON, V4, V6, Ng, ethernet, ip, pcap

FRAME = ethernet(ip(*V4))
PACKETS, KEYS = forms.traffic(60)
NG = Ng()
START = NG.section() + NG.interface()
PACKET = NG.packet(NOON * 10**6, FRAME)


@pytest.mark.parametrize("name", FORMATS)
def test_every_format_in_reads_of_any_size(name):
    data = FORMATS[name](PACKETS)
    counted = count(data)
    assert counted.cells == Counter(KEYS)
    assert not counted.census.cut_short
    for sizes in [1], [3, 200, 17]:
        assert count(Trickle(data, cycle(sizes))) == counted


@pytest.mark.parametrize("name", LINKS)
@pytest.mark.parametrize("pair", [V4, V6], ids=["v4", "v6"])
def test_every_link_has_a_key_only_with_both_addresses(name, pair):
    link, wrap = LINKS[name]
    frame = wrap(ip(*pair))
    assert count(pcap([(NOON, frame)], link)).cells == {(HOUR, *pair): 1}
    cut = count(forms.pcapng([(NOON, frame[:size]) for size in range(len(frame))], link)).census
    assert sum(cut.unaddressed.values()) == cut.end == len(frame)
    assert cut.unaddressed.keys() <= {"truncated", "mpls-payload"}


@pytest.mark.parametrize(
    ("link", "frame", "reason"),
    [
        (1, MACS + forms.vlan(b"\x88\xcc" + bytes(40)), "ethertype-0x88cc"),
        (1, MACS + b"\0\x26\x42\x42\x03" + bytes(40), "llc"),
        (1, MACS + b"\0\x26\xaa\xaa\x03\0\0\x0c" + forms.typed(ip(*V4)), "llc"),
        (1, MACS + forms.pppoe(b"\xc0\x21" + bytes(30)), "ppp-0xc021"),
        (1, MACS + forms.mpls(b"\x10" + bytes(40)), "mpls-payload"),
        (1, MACS + b"\x08\0\x55" + bytes(40), "ip-version-5"),
        (1, MACS + b"\x08\0\x44" + bytes(40), "ip-version-4"),
        (1, b"", "truncated"),
        (0, b"\7\0\0\0" + ip(*V4), "address-family-7"),
        (113, forms.sll(b"\0\x0c\x06\x06\x03" + ip(*V4)), "ethertype-0x000c"),
    ],
)
def test_unaddressed_packets_keep_their_reason(link, frame, reason):
    assert count(pcap([(NOON, frame)], link)).census.unaddressed == {reason: 1}


def test_only_the_outermost_header_counts_and_extreme_addresses_are_kept():
    pairs = [
        ("0.0.0.0", "255.255.255.255"),
        ("255.255.255.255",) * 2,
        ("::", "::"),
        (":".join(["ffff"] * 8), "::"),
    ]
    data = pcap([(NOON, ethernet(ip(*pair, ip(*V4)))) for pair in pairs])
    assert count(data).cells == {(HOUR, *pair): 1 for pair in pairs}


@pytest.mark.parametrize("write", [pcap, forms.pcapng])
def test_packets_above_65535_bytes_and_above_a_chunk(write):
    data = write([(NOON, ethernet(ip(*V4, bytes(size)))) for size in (70_000, 0, 3_000_000, 0)])
    assert count(data).cells == {(HOUR, *V4): 4}


def test_each_section_and_interface_has_its_own_link_and_clock():
    big, raw = Ng(">"), ip(*V6)
    data = b"".join(
        [
            START + NG.interface(101, resolution=9, offset_s=-3600) + NG.interface(288),
            NG.packet(NOON * 10**9, raw, interface=1, options=NG.option(1, b"a comment")) + PACKET,
            NG.block(4, bytes(4)) + NG.block(0x40000BAD, FRAME) + NG.block(5, bytes(12)),
            big.section() + big.interface(101, resolution=0) + big.interface(1, 0x80 | 20, offset_s=NOON),
            big.packet(NOON + 7200, raw) + big.obsolete(3600 << 20, FRAME, interface=1),
        ]
    )
    assert count(data).cells == {(HOUR - 1, *V6): 1, (HOUR, *V4): 1, (HOUR + 1, *V4): 1, (HOUR + 2, *V6): 1}


def test_padding_is_not_taken_for_an_address():
    simple = NG.section() + NG.interface(snap_length=33) + PACKET + NG.simple(FRAME[:33], wire=60)
    assert count(simple).census.unaddressed == {"truncated": 1}
    assert count(forms.erf_record(NOON, FRAME[:33], padding=7)).census.unaddressed == {"truncated": 1}


def test_erf_record_types_and_extension_headers():
    records = [
        forms.erf_record(NOON, b"provenance", 27, extensions=1),
        forms.erf_record(NOON, FRAME, 16, extensions=3),
        forms.erf_record(0, bytes(8), 48),
        forms.erf_record(NOON, b"\xff\x03" + forms.ppp(ip(*V4)), 1),
        forms.erf_record(NOON, ip(*V6), 23),
    ]
    expected = {(HOUR, *V4): 2, (HOUR, *V6): 1}
    assert count(b"".join(records)).cells == expected
    assert count(pcap([(NOON, record) for record in records], link=197)).cells == expected


@pytest.mark.parametrize("data", [b"", pcap([]), NG.section(), START])
def test_empty_and_header_only_files_are_zero_packets(data):
    census = count(data).census
    assert (census.end, census.cut_short, census.head, census.hours) == (0, False, b"", ())


@pytest.mark.parametrize("name", ["pcap", "pcap-modified-big-endian", "pcapng", "pcapng-big-endian", "erf"])
def test_a_file_cut_anywhere_counts_its_whole_records(name):
    write = FORMATS[name]
    ends = [len(write(PACKETS[:n])) for n in range(4)]
    whole = count(write(PACKETS[:3])).census
    for size in range(ends[1] if name == "erf" else 1, ends[3]):
        counted = count(write(PACKETS[:3])[:size])
        packets = sum(end <= size for end in ends[1:])
        assert counted.cells == Counter(KEYS[:packets])
        assert counted.census.cut_short == (size not in ends and (size, name[:6]) != (28, "pcapng"))
        assert counted.census.head == (whole.head if packets else b"")


def test_a_cut_is_not_mistaken_for_damage():
    """The last packet is longer than the header's snap length, and carries part of an older capture."""
    older = pcap([(NOON - 10**6, FRAME)] * 3)[24:] + forms.pcapng(PACKETS[:2])[28:]
    data = pcap([(NOON, FRAME), (NOON, FRAME + older)], snap_length=64)
    for size in range(75, len(data)):
        assert count(data[:size]).census.end == 1


def test_a_cut_packet_that_carries_a_file_header_is_refused_once_that_shows():
    """The same bytes are a capture that was appended after a cut, by a machine whose clock went back."""
    older = pcap([(NOON - 10**6, FRAME)] * 3) + forms.pcapng(PACKETS[:2])
    data = pcap([(NOON, FRAME), (NOON, FRAME + older)], snap_length=64)
    start = len(data) - len(older)
    for size in range(75, start + 8):  # Its magic number and its version.
        assert count(data[:size]).census.end == 1
    for size in range(start + 8, len(data)):
        with pytest.raises(Refused, match=f"offset {start}: .* split the file"):
            count(data[:size])


def test_a_record_may_hold_a_little_more_than_its_wire_length():
    assert count(patched(pcap([(NOON, FRAME)] * 2), 36, 20)).cells == {(HOUR, *V4): 2}


def patched(data, at, word):
    return data[:at] + struct.pack("<I", word) + data[at + 4 :]


GOOD = pcap([(NOON, FRAME)] * 3, snap_length=96)
ERF = forms.erf([(NOON, FRAME)] * 3)
AT = len(START + PACKET)
REFUSALS = {
    "huge length": (patched(GOOD, 82, 2**31), "offset 74: .*damaged"),
    "length that hides a record": (patched(GOOD + GOOD[24:] * 9, 82, 34 + 50 * 8), "offset 74: .*damaged"),
    "length past the end": (patched(GOOD, 82, 200), "offset 74: .*damaged"),
    "both lengths past the end": (patched(patched(GOOD, 32, 9000), 36, 9000), "offset 24: .*damaged"),
    "length that shifts every later header": (patched(GOOD, 32, 38), "offset 78: the record before.*damaged"),
    "wire length": (patched(GOOD, 86, 2**25), "offset 74: .*damaged"),
    "short length": (patched(GOOD, 82, 20), "offset 110: .*damaged"),
    "zeros in the middle": (GOOD + bytes(4096) + GOOD[24:], "offset 174: zeros"),
    "zeros between blocks": (START + PACKET + bytes(4096) + PACKET, f"offset {AT}: zeros"),
    "joined with cat": (GOOD + GOOD, "offset 174: another capture"),
    "joined to pcapng": (GOOD + START + PACKET, "offset 174: another capture"),
    "pcap version": (patched(GOOD, 4, 3), "offset 0: pcap version 3"),
    "link type": (pcap([(NOON, FRAME)], link=105), r"offset 24: link type 105 \(802.11\)"),
    "nameless link type": (forms.pcapng([(NOON, FRAME)], link=9999), "link type 9999"),
    "block lengths differ": (START + PACKET + patched(PACKET, 64, 72) + PACKET, f"offset {AT}: .*damaged"),
    "block past the end": (START + PACKET + patched(PACKET, 4, 4000) + PACKET, f"offset {AT}: .*damaged"),
    "other block past the end": (
        START + PACKET + patched(NG.block(5, bytes(12)), 4, 4000) + PACKET,
        f"offset {AT}",
    ),
    "packet past its block": (START + PACKET + patched(PACKET, 20, 40), f"offset {AT}: .*damaged"),
    "no such interface": (START + PACKET + NG.packet(0, FRAME, 1), f"offset {AT}: .*interface"),
    "interface of an earlier section": (START + NG.section() + PACKET, "interface"),
    "byte order mark": (patched(START, 8, 7) + PACKET, "offset 0: a section header"),
    "option past its block": (
        NG.section() + NG.block(1, bytes(8) + b"\2\0\x63\0abcd"),
        "offset 28: .*damaged",
    ),
    "resolution": (NG.section() + NG.interface(resolution=20), "resolution"),
    "ERF type": (ERF + forms.erf_record(NOON, bytes(52), 3), "offset 156: ERF record type 3"),
    "ERF length": (patched(ERF, 112, 0x05000402), "offset 104: .*damaged"),
    "ERF length past the end": (patched(ERF + ERF, 112, 0x00100402), "offset 104: .*damaged"),
    "block size limit": (START + patched(PACKET, 4, 2**24 + 4), "limit of 16 MiB"),
    "tag limit": (pcap([(NOON, MACS + b"\x81\0\0\1" * 4097 + FRAME[12:])]), "limit of 4,096"),
    "label limit": (pcap([(NOON, MACS + forms.mpls(ip(*V4), 5000))]), "limit of 4,096"),
    "interface limit": (NG.section() + NG.block(1, bytes(8)) * 65537, "limit of 65,536 interfaces"),
}


@pytest.mark.parametrize("name", REFUSALS)
def test_damage_and_excess_are_refused_with_offset_and_cause(name):
    data, message = REFUSALS[name]
    with pytest.raises(Refused, match=message) as caught:
        count(data)
    assert not isinstance(caught.value, NotACapture)


def test_a_jumbo_frame_full_of_tags_is_counted():
    assert count(pcap([(NOON, MACS + b"\x81\0\0\1" * 4096 + FRAME[12:])])).cells == {(HOUR, *V4): 1}


@pytest.mark.parametrize(
    "data",
    [b"hi", b"rotated:\n" * 9000, bytes(999) + b"\1", b"\x89PNG\r\n\x1a\n" + bytes(99), patched(GOOD, 0, 1)],
)
def test_other_content_is_not_a_capture(data):
    with pytest.raises(NotACapture, match="offset 0"):
        count(data)
