"""Where the framing is a guess, a packet gets its true addresses or none."""

import random
import struct
from collections import Counter
from ipaddress import ip_address

import pytest

from hypersum.errors import Refused
from tests.capture import forms
from tests.capture.counting import count
from tests.capture.forms import HOUR, MACS, NOON, V4, V6, mpls, pcap, typed, vlan
from tests.support.capture.pairs import pairs_of

ARP = b"\x08\x06\0\1\x08\0\6\4\0\1"


def udp(src, dst, size=30, *, flow=0, options=b""):
    """A packet as a real sender writes it."""
    addresses = ip_address(src).packed + ip_address(dst).packed
    if len(addresses) == 32:
        return struct.pack(">IHBB", 6 << 28 | flow, size, 17, 64) + addresses + bytes(size)
    first, total = 0x45 + len(options) // 4, 20 + len(options) + size
    header = struct.pack(">BxHH2xBB2x", first, total, flow, 64, 17) + addresses + options
    checksum = -int.from_bytes(header) % 0xFFFF
    return header[:10] + checksum.to_bytes(2) + header[12:] + bytes(size)


def random_macs(rng):
    """The first digit is that of IPv4, of IPv6 or of a control word, and length fields are often small."""
    first = bytes([rng.choice([0x00, 0x02, 0x0C]) | rng.choice([0x00, 0x40, 0x48, 0x60])])
    return first + bytes(rng.choice([0, rng.randrange(256)]) for _ in range(11))


@pytest.mark.parametrize("snap_length", [96, 9999])
@pytest.mark.parametrize("control_word", [b"", bytes(4)])
def test_a_pseudowire_with_any_macs_gives_the_inner_pair(control_word, snap_length):
    rng = random.Random(1)
    pairs = [rng.choice([V4, V6]) for _ in range(30_000)]
    inner = [rng.choice([bytes, vlan])(typed(udp(*pair, rng.randrange(300)))) for pair in pairs]
    frames = [MACS + mpls(control_word + random_macs(rng) + rest) for rest in inner]
    assert pairs_of(frames, snap_length=snap_length) == Counter(pairs)


def test_a_pseudowire_without_ip_invents_nothing():
    rng = random.Random(2)
    starts = [ARP, vlan(ARP), b"\x88\xe5\x2c\0", b"\x88\x63\x11\x07", b"\x89\x02"]
    frames = [
        MACS + mpls(random_macs(rng) + rng.choice(starts) + rng.randbytes(rng.randrange(40, 300)))
        for _ in range(30_000)
    ]
    assert pairs_of(frames) == {("unaddressed", "mpls-payload"): len(frames)}


def test_a_pseudowire_cut_before_its_addresses_invents_nothing():
    frame = MACS + mpls(b"\x4a" + bytes(11) + typed(udp(*V4)))
    assert pairs_of([frame], snap_length=18 + 30) == {("unaddressed", "mpls-payload"): 1}


def test_a_length_of_2048_is_not_taken_for_the_ethertype_after_a_control_word():
    assert pairs_of([MACS + mpls(bytes(12) + typed(udp(*V4, 2028, flow=0x4500)))]) == {V4: 1}


@pytest.mark.parametrize(
    "pair",
    [
        V4,
        V6,
        ("8.0.69.0", "0.50.0.1"),
        ("129.0.0.7", "8.0.69.0"),
        ("136.71.0.1", "1.64.69.0"),
        ("2001:db8:800:4500::1", V6[1]),
        ("2001:db8:8100::1", "ff02::5"),
    ],
)
def test_ip_on_mpls_counts_though_its_source_looks_like_an_ethertype(pair):
    assert pairs_of([MACS + mpls(udp(*pair))]) == {pair: 1}


def test_ip_on_mpls_counts_with_any_one_sign_missing():
    anonymised = udp(*V4)[:10] + b"\0\0" + udp(*V4)[12:]
    forged = ("9999::1", V6[1])
    packets = [
        anonymised,
        udp(*V4, 900)[:60],
        udp(*V4, options=b"\x94\4\0\0"),
        udp(*V6, 900)[:60],
        udp(*forged),
    ]
    assert pairs_of(MACS + mpls(packet) for packet in packets) == {V4: 3, V6: 1, forged: 1}


def test_pseudowires_in_each_other_are_followed_only_so_far():
    def nested(depth):
        return mpls(bytes(4) + MACS + (nested(depth - 1) if depth > 1 else typed(udp(*V4))))

    assert pairs_of([MACS + nested(4), MACS + nested(400)]) == {V4: 1, ("unaddressed", "mpls-payload"): 1}


each_cooked = pytest.mark.parametrize("link, cook", [(113, forms.sll), (276, forms.sll2)])


@each_cooked
@pytest.mark.parametrize("pair", [V4, V6])
def test_the_rest_of_any_vlan_tag_under_a_cooked_header(link, cook, pair):
    rest = typed(udp(*pair))
    frames = [cook(rest[:2] + tag.to_bytes(2) + rest) for tag in range(65536)]
    frames.append(cook(rest[:2] + b"\x60\x05" + vlan(rest)))
    assert pairs_of(frames, link) == {pair: len(frames)}


@each_cooked
def test_the_rest_of_a_tag_before_a_cut_header_invents_nothing(link, cook):
    frame = cook(b"\x08\0\x45\x01" + typed(udp(*V4)))
    assert pairs_of([frame], link, snap_length=len(frame) - 32) == {("unaddressed", "truncated"): 1}


@each_cooked
def test_headers_that_only_look_like_the_rest_of_a_tag(link, cook):
    packets = [udp(*V4, size - 20, flow=0x4500) for size in (0x0800, 0x8100, 0x86DD)]
    packets += [udp(*V6, flow=flow) for flow in (0x0800, 0x8100, 0x86DD)]
    assert pairs_of([cook(typed(packet)) for packet in packets], link, snap_length=96) == {V4: 3, V6: 3}


@pytest.mark.parametrize(
    "link, frame, reason",
    [
        (1, MACS + b"\x88\xe5\x0c\0\0\0\0\1" + typed(udp(*V4)), "ethertype-0x88e5"),
        (1, MACS + b"\xd2\x8b\0\2\0\x10" + bytes(8) + typed(udp(*V4)), "ethertype-0xd28b"),
        (1, MACS + forms.nsh(0xFE, udp(*V4)), "ethertype-0x894f"),
        (239, forms.nflog(udp(*V4))[:12], "truncated"),
        (117, forms.pflog(udp(*V6), 61, 99), "address-family-99"),
        (274, b"\x55" * 6 + b"\x61\xe6" + forms.ethernet(udp(*V4)), "link-type-274-control"),
    ],
)
def test_other_contents_of_these_framings_are_unaddressed(link, frame, reason):
    assert count(pcap([(NOON, frame)], link)).cells == {(HOUR, "unaddressed", reason): 1}


def test_ppi_around_wifi_is_refused():
    with pytest.raises(Refused, match="PPI around another link type"):
        count(pcap([(NOON, forms.ppi(105, bytes(40)))], 192))
