"""What real writers and real crashes leave in a file, besides packets. Every cut into pieces agrees."""

import io
import struct
import tarfile
import zipfile
from collections import Counter

import pytest

from hypersum.capture.tunnels import tunnel_notice
from tests.capture import forms
from tests.capture.counting import outcome
from tests.capture.forms import COMPRESSORS, FORMATS, HOUR, MACS, NOON, V4, V6, Ng, ethernet, ip, pcap
from tests.support.capture.endings import FRAME, agreed

PACKETS, KEYS = forms.traffic(12)
NG = Ng()
TEXT = b"24 packets captured\n24 packets received by filter\n0 packets dropped by kernel\n"
SOME_FORMATS = ["pcap", "pcap-modified-big-endian", "pcapng", "pcapng-big-endian", "erf"]


def check(data, packets, *, cut_short=False, step=29):
    counted = agreed(data, step)
    assert not isinstance(counted, str), counted
    assert (counted["cells"], counted["cut_short"]) == (Counter(KEYS[:packets]), cut_short)
    return counted


def record(second, frame, *, fraction=250_000, wire=None, extra=b""):
    return (
        struct.pack("<4I", second, fraction, len(frame + extra), len(frame) if wire is None else wire)
        + frame
        + extra
    )


@pytest.mark.parametrize("name", SOME_FORMATS)
def test_zeros_from_any_byte_leave_a_prefix_of_the_capture(name):
    write = FORMATS[name]
    data, ends = write(PACKETS[:5]), [len(write(PACKETS[:n])) for n in range(6)]
    prefixes = [outcome(write(PACKETS[:n]))["identity"] for n in range(6)]
    for size in range(ends[2], len(data) + 1):
        sound = len(data[:size].rstrip(b"\0")) + 3 * (name == "pcapng")  # Its blocks end in three zeros.
        packets = sum(end <= sound for end in ends[1:])
        counted = agreed(data[:size].ljust(1024, b"\0"), size - size % 3)
        # One more counts if the zeros have spared its addresses. Its identity isn't relied on.
        unsure = bool(counted["sure"])
        assert (counted["cells"], counted["cut_short"]) == (Counter(KEYS[: packets + unsure]), True)
        assert (counted["sure"] or counted["identity"]) == prefixes[packets]


@pytest.mark.parametrize("name", SOME_FORMATS)
def test_a_last_packet_may_end_in_zeros(name):
    data = FORMATS[name]([(NOON, FRAME + bytes(300))] * 3)
    for step in 1, 100:
        counted = agreed(data, step)
        assert (counted["cells"], counted["cut_short"]) == ({(HOUR, *V4): 3}, False)


def test_zeros_may_be_compressed_or_longer_than_any_record():
    data = pcap([*PACKETS[:5], (NOON, FRAME)])[:-6] + bytes(40 << 20)
    check(data, 5, cut_short=True, step=9 << 20)
    assert outcome(COMPRESSORS["zstd"](data)) == outcome(data)
    assert "zeros stand where a record should" in agreed(data + b"\1", 9 << 20)
    check(pcap([]) + bytes(99), 0, cut_short=True)


@pytest.mark.parametrize("name", SOME_FORMATS)
@pytest.mark.parametrize("text", [TEXT, b"^C\n", TEXT * 800], ids=["lines", "short", "long"])
def test_closing_lines_after_the_last_record(name, text):
    check(FORMATS[name](PACKETS) + text, 12, cut_short=True, step=max(29, len(text) // 7))


@pytest.mark.parametrize("name", ["pcap", "pcapng"])
def test_text_hides_no_records_and_has_a_limit(name):
    data, header = FORMATS[name](PACKETS), FORMATS[name]([])
    assert f"offset {len(data)}: " in agreed(data + TEXT + data[len(header) :])
    assert f"offset {len(data)}: " in agreed(data + TEXT * 900, 9001)


def test_filler_holds_no_packet():
    filler = record(0, b"\xff" * 4056, fraction=0, wire=0)
    later = [record(*packet) + record(packet[0], bytes(9), wire=0) for packet in PACKETS]
    counted = check(pcap([]) + filler + b"".join(later) + filler, 12, step=301)
    assert counted == outcome(pcap(PACKETS))
    block = NG.block(6, NG.pack("5I", 0, 0, 0, len(FRAME), 0) + FRAME)
    check(forms.pcapng(PACKETS) + block, 12)


@pytest.mark.parametrize("size", [4, 8, 12, 16, 24])
def test_a_footer_may_begin_with_the_packets_second(size):
    records = [
        record(s, frame, extra=struct.pack("<6I", s, 123_456_789, 9, 0, 1, 2)[:size]) for s, frame in PACKETS
    ]
    check(pcap([]) + record(0, b"\xff" * 8, wire=0).join(records), 12)


@pytest.mark.parametrize("extra", range(4, 80))
def test_a_length_that_swallows_the_next_header_is_no_footer(extra):
    data = bytearray(pcap([(NOON, FRAME)] * 9))
    data[32] += extra
    assert "damaged" in agreed(bytes(data))


def test_nanoseconds_under_the_magic_for_microseconds_may_be_cut():
    check(
        pcap([]) + b"".join(record(*packet, fraction=999_000_000) for packet in PACKETS)[:-5],
        11,
        cut_short=True,
    )


@pytest.mark.parametrize("macs", [MACS, bytes(12), forms.VENDOR_MACS], ids=["local", "loopback", "vendor"])
@pytest.mark.parametrize("payload", [0, 20, 60])
def test_a_capture_appended_to_a_cut_one_invents_nothing(macs, payload):
    frame = macs + forms.typed(ip(*V4, b"\7" * payload))
    first, second = pcap([(NOON, frame)] * 4), pcap([(NOON + 9, frame)] * 5)
    for missing in range(len(frame) + 17):
        counted = agreed(first[: len(first) - missing] + second, 53)
        if not isinstance(counted, str):
            assert counted["cells"].total() in (8, 9), missing
            assert counted["cells"].keys() <= {(HOUR, *V4), (HOUR, "unaddressed", "truncated")}, missing


@pytest.mark.parametrize("order", "<>")
@pytest.mark.parametrize(("pause_s", "fraction"), [(0, 20_000), (9, 0), (86_400, 0)])
def test_a_capture_appended_to_a_cut_one_hides_no_packet(order, pause_s, fraction):
    def capture(second, fraction, frame, count):
        return pcap([], order=order) + count * (
            struct.pack(order + "4I", second, fraction, len(frame), len(frame)) + frame
        )

    long = ethernet(ip(*V4, b"\7" * 200))
    first, second = capture(NOON, 0, long, 4), capture(NOON + pause_s, fraction, FRAME, 9)
    whole = outcome(first + second[24:])["cells"]
    for missing in range(1, len(long) + 1):
        counted = agreed(first[:-missing] + second, 53)
        if missing > 24 and not (missing - 24) % (16 + len(FRAME)):  # Whole records fill the gap.
            assert "appended to one that was cut" in counted
        assert isinstance(counted, str) or counted["cells"] == whole, missing


def test_a_hidden_capture_is_found_wherever_it_lies_among_a_quiet_taps_records():
    def records(first_tick, frames):
        heads = (
            struct.pack("<4I", NOON, (first_tick + n) * 10_000, len(f), len(f)) for n, f in enumerate(frames)
        )
        return b"".join(head + frame for head, frame in zip(heads, frames, strict=True))

    long, hidden = ethernet(ip(*V4, b"\7" * 200)), 24 + 16 + len(FRAME)
    for before in range(50):
        for padding in range(0, 16 + len(FRAME), 3):
            frames = [FRAME, FRAME, FRAME + bytes(padding), *[FRAME] * before, long]
            first, second = pcap([]) + records(0, frames), pcap([]) + records(55, [FRAME] * 44)
            assert "appended to one that was cut" in outcome(first[:-hidden] + second), (before, padding)


@pytest.mark.parametrize("ahead_s", [-60, 0, 60])
def test_a_packet_may_carry_whole_records_unless_they_fall_in_the_pause_after_it(ahead_s):
    carried = ethernet(ip(*V4, pcap([(NOON + 100 + ahead_s, FRAME)] * 2)))
    assert agreed(pcap([(NOON + 100, carried), (NOON + 105, FRAME)]))["cells"] == {(HOUR, *V4): 2}


def test_a_packet_may_carry_a_capture_and_a_clock_may_jump():
    carried = ethernet(ip(*V4, pcap([])))
    packets = [(NOON, carried), (NOON + 86_400 * 30, FRAME), (5, FRAME), (NOON, carried)]
    assert agreed(pcap(packets))["cells"] == {(HOUR, *V4): 2, (HOUR + 720, *V4): 1, (0, *V4): 1}


@pytest.mark.parametrize("order", "<>")
def test_netsniffs_records(order):
    data = pcap([], order=order, magic=0xA1E2CB12) + b"".join(
        struct.pack(order + "4I", second, 250_000_000, len(frame), len(frame)) + b"\1" * 8 + frame
        for second, frame in PACKETS
    )
    assert agreed(data) == outcome(pcap(PACKETS))


@pytest.mark.parametrize(("minor", "swapped"), [(2, True), (3, True), (3, False)])
def test_old_versions_of_pcap_have_their_lengths_in_either_order(minor, swapped):
    data = pcap([])[:6] + struct.pack("<H", minor) + pcap([])[8:]
    for second, frame in PACKETS:
        data += struct.pack("<4I", second, 250_000, *[len(frame), 1500][:: -1 if swapped else 1]) + frame
    assert agreed(data) == outcome(pcap([]) + b"".join(record(*packet, wire=1500) for packet in PACKETS))


def archive(kind):
    file, data = io.BytesIO(), pcap(PACKETS)
    if kind == "zip":
        with zipfile.ZipFile(file, "w") as zipped:
            zipped.writestr("a.pcap", data)
    else:
        with tarfile.open(fileobj=file, mode="w", format=kind) as tar:
            (member := tarfile.TarInfo("a.pcap")).size = len(data)
            tar.addfile(member, io.BytesIO(data))
    return file.getvalue()


OTHER_FORMS = {
    "GNU tar": (archive(tarfile.GNU_FORMAT), "a tar archive: unpack it"),
    "POSIX tar": (archive(tarfile.PAX_FORMAT), "a tar archive: unpack it"),
    "zip": (archive("zip"), "a zip archive: unpack it"),
    "snoop": (
        b"snoop\0\0\0" + struct.pack(">2I", 2, 4),
        "a snoop capture, which is not supported: convert it",
    ),
    "messages": (b"tcpdump: listening on eth0\n" + pcap(PACKETS), "tcpdump's messages"),
}


@pytest.mark.parametrize("name", OTHER_FORMS)
def test_other_forms_are_refused_by_name(name):
    data, words = OTHER_FORMS[name]
    assert agreed(data, 101).startswith(f"offset 0: it is {words}")
    assert outcome(COMPRESSORS["gzip"](data)) == outcome(data)


def carrying(pair, protocol, kind, *, options=b"", fragment=0):
    """An IP packet whose payload has `kind` where GRE has its type, and UDP its destination port."""
    packet = bytearray(ip(*pair, options + struct.pack(">HH", 0x1000, kind) + FRAME))
    if pair == V4:
        packet[0], packet[6:8], packet[9] = 0x45 + len(options) // 4, fragment.to_bytes(2), protocol
    else:
        packet[6] = protocol
    return bytes(packet)


@pytest.mark.parametrize("link", ["ethernet", "vlan", "sll2"])
@pytest.mark.parametrize("write", [pcap, forms.pcapng])
def test_mirror_tunnels_are_counted_by_kind(link, write):
    number, wrap = forms.LINKS[link]
    kinds = [(47, 0x88BE), (47, 0x22EB), (17, 37008), (17, 4789)]
    others = [(47, 0x0800), (6, 4789), (17, 0x88BE), (17, 53), (0, 0)]
    packets = [carrying(pair, *kind) for pair in (V4, V6) for kind in kinds + others for _ in range(3)]
    packets += [carrying(V4, 17, 4789, options=bytes(8)), carrying(V4, 17, 4789, fragment=185)]
    packets += [carrying(V4, 17, 4789)[:size] for size in (20, 23, 24)]
    data = write([(NOON, wrap(packet)) for packet in packets], number)
    assert agreed(data, 401)["tunnelled"] == {"ERSPAN": 12, "TZSP": 6, "VXLAN": 8}
    assert outcome(data, [900], skip=38)["tunnelled"] == {"VXLAN": 3}


@pytest.mark.parametrize(
    ("protocol", "number", "kind"),
    [(17, 6081, "Geneve"), (47, 0x6558, "GRE"), (47, 0x8949, "GRE"), (17, 7932, "HP ERM")],
)
def test_other_mirrors_are_named_and_still_count_by_their_outer_header(protocol, number, kind):
    packets = [carrying(pair, own, number) for pair in (V4, V6) for own in (protocol, protocol, 6)]
    found = agreed(pcap([(NOON, ethernet(packet)) for packet in packets]))
    assert (found["tunnelled"], found["cells"]) == ({kind: 4}, {(HOUR, *V4): 3, (HOUR, *V6): 3})


@pytest.mark.parametrize("link", ["ethernet", "sll2"])
@pytest.mark.parametrize("pair", [V4, V6])
def test_a_tunnel_is_mentioned_though_most_packets_are_later_fragments(link, pair):
    def fragment(port, offset):
        if pair == V4:
            return carrying(V4, 17, port, fragment=0x2000 | offset)
        whole = carrying(V6, 44, port)
        return whole[:40] + bytes([17, 0]) + (offset << 3 | 1).to_bytes(2) + bytes(4) + whole[40:]

    def notice(ports):
        number, wrap = forms.LINKS[link]
        packets = [(NOON, wrap(fragment(port, offset))) for port in ports for offset in (0, 185, 370)]
        found = agreed(pcap(packets, number), 401)
        assert (found["tunnelled"], found["fragments"]) == ({"VXLAN": ports.count(4789)}, 2 * len(ports))
        return tunnel_notice(found["tunnelled"], found["packets"], found["fragments"])

    assert notice([4789] * 9 + [2049]).startswith("90% of its packets are VXLAN")
    assert notice([4789] + [2049] * 9) is None


def test_a_tunnel_is_mentioned_when_it_has_most_packets():
    assert tunnel_notice({}, 0) is tunnel_notice({"VXLAN": 50, "TZSP": 40}, 100) is None
    assert tunnel_notice({"ERSPAN": 2, "TZSP": 97}, 100).startswith(
        "97% of its packets are TZSP, so their addresses are the tunnel's"
    )
