"""Evidence holds exactly the counted packets that were asked for, and tshark reads it."""

import io
import struct
import zlib
from collections import Counter

import pytest

from hypersum.capture.evidence import PcapngWriter
from tests.capture import forms
from tests.capture.counting import copy_piece, count
from tests.capture.forms import FORMATS, HOUR, LINKS, NOON, V4, V6, Ng, ethernet, ip
from tests.support.capture.tshark import needs_tshark, tshark

PACKETS, KEYS = forms.traffic(300)
NG = Ng()


def evidence(*captures):
    writer = PcapngWriter(out := io.BytesIO(), ["tap7/ü\udcff.pcap"])
    for data in captures:
        copy_piece(io.BytesIO(data), None, last=True, skip=0, end=count(data).census.end, writer=writer)
    return out.getvalue()


@pytest.mark.parametrize("name", FORMATS)
def test_only_packets_in_the_range(name):
    grown = io.BytesIO(forms.members(forms.COMPRESSORS["gzip"], FORMATS[name](PACKETS), 999))
    writer = PcapngWriter(out := io.BytesIO(), [""])
    copied = copy_piece(grown, None, last=True, skip=40, end=250, writer=writer)
    expected = Counter(KEYS[40:250])
    assert count(out.getvalue()).cells == expected
    assert copied == expected.total() > 10


@needs_tshark
@pytest.mark.parametrize("order", "<>")
@pytest.mark.parametrize("form", ["pcap", "pcapng"])
@pytest.mark.parametrize("link", [113, 276, 117])
def test_fields_in_the_writers_byte_order_keep_their_values(link, form, order):
    can, ng = struct.pack(f"{order}IB3x8x", 0x123, 8), Ng(order)
    pflog = forms.pflog(ip(*V4), 100, 2)
    frame, field = {
        113: (struct.pack(">HHH8xH", 0, 280, 0, 12) + can, "can.id"),
        276: (struct.pack(">H6xH10x", 12, 280) + can, "can.id"),
        117: (pflog[:44] + struct.pack(f"{order}4I", 1, 2, 3, 4) + pflog[60:], "pflog.uid"),
    }[link]
    data = forms.pcap([(NOON, frame)], link, order)
    if form == "pcapng":
        data = ng.section() + ng.interface(link) + ng.packet(NOON * 10**6, frame)
    assert tshark(evidence(data), field) == tshark(data, field) != [()]


def test_untimed_and_distant_packets_keep_their_hours():
    frame = ethernet(ip(*V4))
    data = NG.section() + NG.interface(resolution=0) + NG.simple(frame) + NG.packet(NOON + 5, frame)
    data += NG.packet(2 * 10**11, frame) + NG.simple(frame)
    assert count(evidence(data)).cells == {(HOUR, *V4): 2, (2 * 10**11 // 3600, *V4): 2}


@needs_tshark
def test_tshark_reads_times_lengths_and_names():
    frame = ethernet(ip(*V4))
    captures = [FORMATS[name]([(NOON, frame)]) for name in ("pcap", "pcap-nano-big-endian", "pcapng", "erf")]
    captures.append(forms.pcap([(NOON, frame + bytes(300_000))]))
    rows = tshark(evidence(*captures), "frame.time_epoch", "frame.len", "ip.src", "frame.interface_name")
    fractions = ["250000000", "000250000", "000005000", "250000000", "250000000"]
    lengths = ["34"] * 4 + ["300034"]
    assert rows == [
        (f"{NOON}.{f}", n, V4[0], "tap7/ü?.pcap") for f, n in zip(fractions, lengths, strict=True)
    ]


@needs_tshark
def test_tshark_agrees_on_every_link_and_tag():
    def capture(link, wrap, pair):
        frame = wrap(ip(*pair))
        if link == 274 or frame[12:14] == b"\x89\x03":  # tshark expects a checksum, and tests the first's.
            frame += zlib.crc32(frame[8:]).to_bytes(4, "little")
        return forms.pcap([(NOON, frame)], link)

    # tshark takes NFLOG's byte order from the file's, and these files are little-endian.
    cases = [(name, pair) for name in LINKS if name != "nflog-big-endian" for pair in (V4, V6)]
    captures = [capture(*LINKS[name], pair) for name, pair in cases]
    rows = tshark(evidence(*captures), "ip.src", "ip.dst", "ipv6.src", "ipv6.dst")
    assert [case for case, row in zip(cases, rows, strict=True) if row != case[1]] == []
