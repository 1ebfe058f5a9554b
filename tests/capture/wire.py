"""Packets as real senders write them, with right lengths and checksums, and captures of them."""

import random
import struct
from collections import Counter
from ipaddress import ip_address
from typing import NamedTuple

from tests.capture import forms
from tests.capture.forms import MACS, NOON, Ng

_CHECKSUM_AT = {6: 16, 17: 6, 58: 2}
CLOSING_LINES = b"199 packets captured\n204 packets received by filter\n0 packets dropped by kernel\n"


class Packet(NamedTuple):
    time_us: int
    frame: bytes
    pair: tuple
    wire: int = 0  # If it isn't the frame's length.


def _sum(data):
    return int.from_bytes(data + bytes(len(data) % 2)) % 0xFFFF


def ip(src, dst, payload, protocol=17, *, offloaded=False):
    """With `offloaded`, the checksums are as a kernel leaves them for its card."""
    addresses = ip_address(src).packed + ip_address(dst).packed
    if (at := _CHECKSUM_AT.get(protocol)) is not None:
        pseudo = (_sum(addresses) + protocol + len(payload)) % 0xFFFF
        field = pseudo if offloaded else 0xFFFF - (pseudo + _sum(payload)) % 0xFFFF
        payload = payload[:at] + field.to_bytes(2) + payload[at + 2 :]
    if len(addresses) == 32:
        return struct.pack(">IHBB", 6 << 28, len(payload), protocol, 64) + addresses + payload
    head = struct.pack(">BxHHHBB", 0x45, 20 + len(payload), 0x0107, 0x4000, 64, protocol)
    return head + (0 if offloaded else 0xFFFF - _sum(head + addresses)).to_bytes(2) + addresses + payload


def udp(data):
    return struct.pack(">HHH2x", 40000, 5001, 8 + len(data)) + data


def packet(time_us, data=b"x" * 38, pair=("10.7.7.7", "10.8.8.8"), **options):
    return Packet(time_us, forms.ethernet(ip(*pair, udp(data), **options)), pair)


def traffic(count, *, seed=0, start_us=NOON * 10**6, step_us=100, sizes=range(20, 70), snap=None, **options):
    """UDP of both families, whose payloads are noise, text or zeros, and some ARP."""
    rng, packets = random.Random(seed), []
    for n in range(count):
        a, b, size = rng.randrange(256), rng.choice([0, 65, rng.randrange(256)]), rng.choice(sizes)
        pair = (
            (f"2001:db8::{a + 1:x}", f"2001:db8::1:{b:x}") if n % 4 == 2 else (f"10.1.0.{a}", f"10.2.1.{b}")
        )
        one = packet(
            start_us + n * step_us,
            rng.choice([rng.randbytes(size), b"x" * size, bytes(size)]),
            pair,
            **options,
        )
        if n % 7 == 5:
            arp = MACS + b"\x08\x06\0\1\x08\0\6\4\0\1" + rng.randbytes(20) + bytes(18)
            one = one._replace(frame=arp, pair=("unaddressed", "ethertype-0x0806"))
        packets.append(one._replace(frame=one.frame[:snap], wire=len(one.frame)))
    return packets


def cells(packets):
    return Counter((p.time_us // 3_600_000_000, *p.pair) for p in packets)


def record(p, order="<"):
    return (
        struct.pack(order + "4I", *divmod(p.time_us, 10**6), len(p.frame), p.wire or len(p.frame)) + p.frame
    )


def pcap(packets, link=1, order="<"):
    snap = max([0, *(len(p.frame) for p in packets if len(p.frame) < p.wire)]) or 262144
    return forms.pcap([], link, order, snap_length=snap) + b"".join(record(p, order) for p in packets)


def block(p, ng, ticks=None):
    times = divmod(p.time_us if ticks is None else ticks, 2**32)
    return ng.block(6, ng.pack("5I", 0, *times, len(p.frame), p.wire or len(p.frame)) + p.frame)


def pcapng(packets, order="<"):
    ng = Ng(order)
    return ng.section() + ng.interface() + b"".join(block(p, ng) for p in packets)


def erf(packets):
    def one(p):
        second, us = divmod(p.time_us, 10**6)
        body = bytes(2) + p.frame + bytes(-(2 + len(p.frame)) % 8)
        fields = struct.pack(">BBHHH", 2, 4, 16 + len(body), 0, p.wire or len(p.frame))
        return struct.pack("<II", -(-(us << 32) // 10**6), second) + fields + body

    return b"".join(map(one, packets))


FORMATS = {
    "pcap": pcap,
    "pcap-big-endian": lambda packets: pcap(packets, order=">"),
    "pcapng": pcapng,
    "pcapng-big-endian": lambda packets: pcapng(packets, ">"),
    "erf": erf,
}
