"""A mirror's packets count by what their tunnel carries, and nothing else about a capture changes."""

import os
import shutil
import struct
import subprocess
from collections import Counter
from ipaddress import ip_address
from pathlib import Path

import pytest

from hypersum.capture.census import COUNTING_RULE
from hypersum.capture.pieces import beginning
from tests.capture import forms
from tests.capture.counting import count, count_pieces, outcome
from tests.support.capture.mirrors import ENDS, ENDS6, TUNNELS, gre, ip, mirrored, udp, vxlan

MIRROR = beginning(COUNTING_RULE, mirror=True)
PAIR = "10.1.1.1", "10.2.2.2"
INNER = forms.ethernet(ip(17, udp(53, b"query"), PAIR))
PUBLIC = Path(os.environ.get("HYPERSUM_CAPTURES", "/absent"))


def traffic(size):
    ends = [
        (f"10.0.{n % 7}.1", f"10.9.9.{n % 5}") if n % 3 else ("fd00::1", f"fd00::{n}") for n in range(size)
    ]
    return [
        (forms.NOON + 20 * n, forms.ethernet(forms.ip(*one, bytes(n % 40)))) for n, one in enumerate(ends)
    ]


def links(data):
    found = Counter()
    for (_, *pair), packets in count_pieces(data, carry=MIRROR)[0].cells.items():
        found[tuple(pair)] += packets
    return found


@pytest.mark.parametrize("form", ["pcap", "pcapng"])
@pytest.mark.parametrize("kind", TUNNELS)
def test_a_mirror_counts_as_a_capture_of_its_link_however_it_is_cut(kind, form):
    data, direct = forms.FORMATS[form](mirrored(traffic(300), kind)), count(forms.pcap(traffic(300)))
    inside, outside = outcome(data, [999, 7001], carry=MIRROR), outcome(data)
    assert inside["cells"] == direct.cells != outside["cells"] and not inside["tunnelled"]
    assert all(inside[name] == outside[name] for name in ("identity", "head", "start", "sample", "spans"))
    [piece] = count_pieces(data, carry=MIRROR)
    prints = [[(h.rows_print, h.destinations_print) for h in one.census.hours] for one in (piece, direct)]
    assert prints[0] == prints[1] or "-of-" in kind
    lacking = 300 * {0: 0, 1: 14, 2: 10}[kind.count("-of-")]  # They have no Ethernet header, or a label.
    assert sum(h.bytes for h in piece.census.hours) == sum(h.bytes for h in direct.census.hours) - lacking


@pytest.mark.parametrize(
    "packet, key",
    [
        (ip(17, udp(53, vxlan(INNER)[8:])), ENDS),
        (ip(17, udp(4789, bytes(8) + INNER)), ENDS),  # No VXLAN flag
        (ip(6, vxlan(INNER)), ENDS),
        (ip(4, INNER[14:]), ENDS),
        (ip(47, gre(b"\0\0" + INNER)), ENDS),
        (ip(47, gre(b"\x08\x06" + bytes(28))), ("unaddressed", "ethertype-0x0806")),
        (ip(17, vxlan(INNER), fragment=0x2000), PAIR),
        (ip(17, vxlan(INNER), fragment=185), ENDS),
        (ip(44, struct.pack(">BxH4x", 17, 1) + vxlan(INNER), ENDS6), PAIR),
        (ip(44, struct.pack(">BxH4x", 17, 185 << 3) + vxlan(INNER), ENDS6), ENDS6),
        (ip(17, vxlan(forms.ethernet(ip(17, vxlan(INNER), ENDS6)))), ENDS6),  # Only one header is opened.
        (ip(17, vxlan(forms.MACS + forms.vlan(INNER[12:]))), PAIR),
        (ip(17, vxlan(forms.MACS + b"\x08\x06" + bytes(28))), ("unaddressed", "ethertype-0x0806")),
    ],
)
def test_what_is_no_whole_tunnelled_packet_counts_by_its_own_header(packet, key):
    assert links(forms.pcap([(forms.NOON, forms.ethernet(packet))])) == {key: 1}


@pytest.mark.parametrize("kind", TUNNELS)
def test_a_snapped_packet_never_gets_a_wrong_address(kind):
    [(_, frame)], ng = mirrored([(0, INNER)], kind), forms.Ng()
    cut = (ng.packet(forms.NOON * 10**6, frame[:size]) for size in range(1, len(frame) + 1))
    found = links(ng.section() + ng.interface() + b"".join(cut))
    assert found.keys() <= {PAIR, ENDS, ENDS6, ("unaddressed", "truncated"), ("unaddressed", "mpls-payload")}
    assert found[PAIR] == len(udp(53, b"query")) + 1 or "mpls" in kind


def by_tshark(path):
    """It dissects any depth, so only the choice of the header is made here."""
    fields = [f"-e{name}" for name in ("frame.protocols", "ip.src", "ip.dst", "ipv6.src", "ipv6.dst")]
    whole = "-oip.defragment:FALSE", "-oipv6.defragment:FALSE"
    lines = subprocess.check_output(["tshark", "-nr", path, "-Tfields", *whole, *fields], text=True)
    for line in lines.splitlines():
        protocols, *columns = line.split("\t")
        names = [name for name in protocols.split(":") if not name.startswith("ipv6.")]
        addresses = {"ip": columns[:2], "ipv6": columns[2:]}
        pairs = {name: zip(*(one.split(",") for one in own), strict=False) for name, own in addresses.items()}
        headers = [(at, next(pairs[name], ("", ""))) for at, name in enumerate(names) if name in pairs]
        after = names[headers[0][0] + 1 :] if headers else []
        is_gre = after[:1] == ["gre"] and after[1:2] not in ([], ["ppp"])
        is_opened = is_gre or after[:2] in (["udp", "vxlan"], ["udp", "geneve"])
        pair = next((pair for _, pair in headers[bool(is_opened) :]), ("", ""))
        yield tuple(str(ip_address(one)) for one in pair) if all(pair) else "unaddressed"


def addressed(data):
    return Counter(key if key[0] != "unaddressed" else key[0] for key in links(data).elements())


needs_tshark = pytest.mark.skipif(not shutil.which("tshark"), reason="needs tshark")


@needs_tshark
def test_tshark_reads_every_kind_alike(tmp_path):
    # It takes every ERSPAN III frame for Ethernet, or for nothing.
    kinds = [kind for kind in TUNNELS if kind != "erspan-iii-of-ip"]
    (path := tmp_path / "all.pcap").write_bytes(
        forms.pcap([p for k in kinds for p in mirrored(traffic(9), k)])
    )
    assert addressed(path.read_bytes()) == Counter(by_tshark(path))


@needs_tshark
@pytest.mark.skipif(not PUBLIC.is_dir(), reason="needs HYPERSUM_CAPTURES")
@pytest.mark.parametrize("name", ["gre.pcap", "erspan-vxlan.pcap"])
def test_tshark_reads_public_tunnels_alike(name):
    assert addressed((PUBLIC / name).read_bytes()) == Counter(by_tshark(PUBLIC / name))


def test_filler_on_a_link_type_that_earlier_releases_refused_is_passed_over_as_they_did():
    ng, frame = forms.Ng(), forms.juniper(ip(17, udp(53, b"query")))
    block = ng.packet(forms.NOON * 10**6, frame, interface=1)
    start = ng.section() + ng.interface() + ng.interface(178) + ng.packet(forms.NOON * 10**6, INNER)
    assert count(start + block[:24] + bytes(4) + block[28:]).census.identity == count(start).census.identity
