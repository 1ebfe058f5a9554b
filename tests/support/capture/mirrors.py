"""Packets in each kind of mirror tunnel."""

import struct
from ipaddress import ip_address

from tests.capture import forms

ENDS, ENDS6 = ("192.0.2.1", "192.0.2.2"), ("2001:db8::1", "2001:db8::2")


def ip(protocol, payload, ends=ENDS, fragment=0):
    addresses = b"".join(ip_address(end).packed for end in ends)
    if len(addresses) == 8:
        return (
            struct.pack(">BxH2xHBB2x", 0x45, 20 + len(payload), fragment, 64, protocol) + addresses + payload
        )
    return struct.pack(">B3xHBB", 0x60, len(payload), protocol, 64) + addresses + payload


def udp(port, payload):
    return struct.pack(">4H", 50000, port, 8 + len(payload), 0) + payload


def vxlan(frame):
    return udp(4789, b"\x08\0\0\0\0\0\7\0" + frame)


def geneve(rest, options=b""):
    """`rest` begins with its EtherType."""
    return udp(6081, bytes([len(options) // 4, 0]) + rest[:2] + b"\0\0\7\0" + options + rest[2:])


def gre(rest, flags=0):
    return bytes([flags, 0]) + rest[:2] + bytes(4 * flags.bit_count()) + rest[2:]


def erspan_iii(payload, last=0):
    header = b"\x20\0\0\1" + bytes(6) + last.to_bytes(2) + b"\x0c\0\0\0\0\0\0\0" * (last & 1)
    return ip(47, gre(b"\x22\xeb" + header + payload, 0x10))


# Each wraps an Ethernet frame, or if its name says so an IP packet, in an IP packet.
TUNNELS = {
    "vxlan": lambda f: ip(17, vxlan(f)),
    "vxlan-in-ipv6": lambda f: ip(17, vxlan(f), ENDS6),
    "vxlan-after-options": lambda f: ip(60, b"\x11\0\1\4\0\0\0\0" + vxlan(f), ENDS6),
    "geneve": lambda f: ip(17, geneve(b"\x65\x58" + f)),
    "geneve-of-ip": lambda p: ip(17, geneve(forms.typed(p), b"\xff\1\1\1\0\0\0\7")),
    "gre": lambda f: ip(47, gre(b"\x65\x58" + f, 0x20)),
    "gre-of-ip": lambda p: ip(47, gre(forms.typed(p), 0xB0), ENDS6),
    "gre-of-mpls-of-ip": lambda p: ip(47, gre(forms.mpls(p))),
    "erspan-i": lambda f: ip(47, gre(b"\x88\xbe" + f)),
    "erspan-ii": lambda f: ip(47, gre(b"\x88\xbe\x10\0\0\1\0\0\0\0" + f, 0x10)),
    "erspan-iii": erspan_iii,
    "erspan-iii-platform": lambda f: erspan_iii(f, 1),
    "erspan-iii-of-ip": lambda p: erspan_iii(p, 2 << 10),
}


def mirrored(packets, kind="vxlan"):
    """Return (second, Ethernet frame) pairs as a collector gets them."""
    skipped = 14 * kind.endswith("of-ip")
    return [(second, forms.ethernet(TUNNELS[kind](frame[skipped:]))) for second, frame in packets]
