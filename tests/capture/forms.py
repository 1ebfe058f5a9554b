"""Write packets in each form of capture. Shares no code with the reader."""

import bz2
import gzip
import lzma
import struct
from collections import Counter
from ipaddress import ip_address

import lz4.frame
import numpy as np
import zstandard

NOON = 1_799_064_000  # 2027-01-04T12:00Z
HOUR = NOON // 3600
V4, V6 = ("192.0.2.1", "198.51.100.7"), ("2001:db8::1", "2001:db8:ffff::2")
MACS = bytes.fromhex("020000000001 020000000002")
VENDOR_MACS = bytes.fromhex("005056a1b2c3 005056a1b2c4")  # tshark finds a pseudowire's frame by these.

COMPRESSORS = {
    "gzip": lambda data: gzip.compress(data, 1, mtime=0),
    "zstd": lambda data: zstandard.ZstdCompressor(1, write_checksum=True).compress(data),
    "lz4": lambda data: lz4.frame.compress(data, content_checksum=True),
    "bzip2": lambda data: bz2.compress(data, 1),
    "xz": lambda data: lzma.compress(data, preset=0),
}


def members(compress, data, size):
    return b"".join(compress(data[at : at + size]) for at in range(0, len(data), size))


def ip(src, dst, payload=b""):
    """A header whose protocol, 253, is one that no dissector looks into."""
    addresses = ip_address(src).packed + ip_address(dst).packed
    if len(addresses) == 8:
        return struct.pack(">BxH4xBB2x", 0x45, (20 + len(payload)) % 65536, 64, 253) + addresses + payload
    return struct.pack(">B3xHBB", 0x60, len(payload) % 65536, 253, 64) + addresses + payload


def typed(packet):
    """An IP packet after its EtherType."""
    return (b"\x08\x00" if packet[0] >> 4 == 4 else b"\x86\xdd") + packet


def ethernet(packet):
    return MACS + typed(packet)


def vlan(rest, kind=0x8100):
    return struct.pack(">HH", kind, 7) + rest


def mpls(payload, labels=1):
    return b"\x88\x47" + b"\x00\x10\x00\x40" * (labels - 1) + b"\x00\x10\x01\x40" + payload


def ppp(packet):
    return (b"\x00\x21" if packet[0] >> 4 == 4 else b"\x00\x57") + packet


def pppoe(payload):
    return struct.pack(">HBBHH", 0x8864, 0x11, 0, 1, len(payload)) + payload


def snap(rest):
    return struct.pack(">H", len(rest) + 6) + b"\xaa\xaa\x03\0\0\0" + rest


def sll(rest):
    return struct.pack(">HHH8x", 0, 1, 6) + rest


def sll2(rest):
    return rest[:2] + struct.pack(">2xIHBB8x", 1, 1, 0, 6) + rest[2:]


def nsh(kind, payload, words=2):
    return struct.pack(">HBBBB", 0x894F, 0x0F, 0xC0 | words, 2, kind) + bytes(4 * words - 4) + payload


def nflog(packet, order="<", family=None):
    attributes = (1, typed(packet)[:2] + b"\1\0"), (10, b"refused by rule 7\0"), (9, packet)
    header = struct.pack(">BxH", family or (2 if packet[0] >> 4 == 4 else 10), 3)
    parts = [struct.pack(order + "HH", 4 + len(value), kind) + value for kind, value in attributes]
    return header + b"".join(map(padded, parts))


def pflog(packet, size, family6):
    return padded(bytes([size, 2 if packet[0] >> 4 == 4 else family6]).ljust(size, b"\1")) + packet


def ppi(link, frame, fields=b""):
    return struct.pack("<2xHI", 8 + len(fields), link) + fields + frame


def juniper(packet, flags=0x80):
    """With the flag 2, a protocol's number stands for the Ethernet header."""
    extensions = b"\0\6\3\1\1\6\1\x0e" if flags & 0x80 else b""
    bare = struct.pack("<I", 2 if packet[0] >> 4 == 4 else 6) + packet
    return b"MGC" + bytes([flags]) + extensions + (bare if flags & 2 else ethernet(packet))


def pktap(link, frame):
    return struct.pack("<III", 108, 1, link).ljust(108, b"\0") + frame


# Each is a link type, and the way to wrap an IP packet for it.
LINKS = {
    "ethernet": (1, ethernet),
    "vlan": (1, lambda p: MACS + vlan(typed(p))),
    "qinq": (1, lambda p: MACS + vlan(vlan(vlan(typed(p)), 0x9100), 0x88A8)),
    "vntag": (1, lambda p: MACS + b"\x89\x26\0\0\0\0" + vlan(typed(p))),
    "etag": (1, lambda p: MACS + b"\x89\x3f" + bytes(6) + typed(p)),
    "cisco-metadata": (1, lambda p: MACS + b"\x89\x09\1\1\0\1\0\5" + typed(p)),
    "backbone-bridge": (1, lambda p: MACS + vlan(b"\x88\xe7\0\0\0\1" + ethernet(p), 0x88A8)),
    "mpls": (1, lambda p: MACS + vlan(mpls(p, 3))),
    "pseudowire": (1, lambda p: MACS + mpls(bytes(4) + VENDOR_MACS + vlan(typed(p)), 2)),
    "bare-pseudowire": (1, lambda p: MACS + mpls(VENDOR_MACS + typed(p))),
    "pppoe": (1, lambda p: MACS + vlan(pppoe(ppp(p)))),
    "mpls-in-pppoe": (1, lambda p: MACS + pppoe(b"\x02\x81" + mpls(p)[2:])),
    "snap": (1, lambda p: MACS + vlan(snap(typed(p)))),
    "vlan-in-snap": (1, lambda p: MACS + snap(vlan(typed(p)))),
    "arista-64": (1, lambda p: MACS + b"\xd2\x8b\0\1\0\x10" + bytes(range(8)) + typed(p)),
    "arista-48": (1, lambda p: MACS + b"\xd2\x8b\0\1\1\x20" + bytes(range(6)) + vlan(typed(p))),
    "fabricpath": (1, lambda p: MACS + b"\x89\x03\0\x60" + VENDOR_MACS + vlan(typed(p))),
    "ttag": (1, lambda p: MACS + b"\x89\x88" + bytes(range(6)) + typed(p)),
    "macsec": (1, lambda p: MACS + b"\x88\xe5\x01\0\0\0\0\7" + typed(p)),
    "macsec-channel": (1, lambda p: MACS + b"\x88\xe5\x22\0\0\0\0\7" + bytes(8) + vlan(typed(p))),
    "hsr": (1, lambda p: MACS + b"\x89\x2f\0\x40\0\7" + typed(p)),
    "nsh": (1, lambda p: MACS + nsh(1 if p[0] >> 4 == 4 else 2, p, 6)),
    "nsh-ethernet": (1, lambda p: MACS + nsh(3, ethernet(p))),
    "nsh-nsh-mpls": (1, lambda p: MACS + nsh(4, nsh(5, mpls(p)[2:])[2:])),
    "nflog": (239, nflog),
    "nflog-bridge": (239, lambda p: nflog(p, family=7)),
    "nflog-big-endian": (239, lambda p: nflog(p, ">")),
    "pflog-openbsd": (117, lambda p: pflog(p, 100, 24)),
    "pflog-freebsd": (117, lambda p: pflog(p, 69, 28)),
    "ppi": (192, lambda p: ppi(1, ethernet(p))),
    "ppi-raw": (192, lambda p: ppi(101, p, b"\x08\0\4\0\1\0\0\0")),
    "preamble": (274, lambda p: b"\x55" * 7 + b"\xd5" + ethernet(p)),
    "preamble-preemptable": (274, lambda p: b"\x55" * 7 + b"\xe6" + MACS + vlan(typed(p))),
    "raw": (101, bytes),
    "raw-12": (12, bytes),
    "raw-14": (14, bytes),
    "sll": (113, lambda p: sll(typed(p))),
    "sll-vlan": (113, lambda p: sll(vlan(typed(p)))),
    "sll-snap": (113, lambda p: sll(b"\0\4" + snap(typed(p))[2:])),
    "sll2": (276, lambda p: sll2(typed(p))),
    "sll2-vlan": (276, lambda p: sll2(vlan(typed(p)))),
    "null": (0, lambda p: struct.pack("<I", 2 if p[0] >> 4 == 4 else 30) + p),
    "null-big-endian": (0, lambda p: struct.pack(">I", 2 if p[0] >> 4 == 4 else 28) + p),
    "loop": (108, lambda p: struct.pack(">I", 2 if p[0] >> 4 == 4 else 24) + p),
    "ppp": (9, ppp),
    "ppp-compressed": (9, lambda p: ppp(p)[1:]),
    "ppp-hdlc": (50, lambda p: b"\xff\x03" + ppp(p)),
    "juniper": (178, juniper),
    "juniper-bare": (178, lambda p: juniper(p, 0x83)),
    "juniper-plain": (178, lambda p: juniper(p, 1)),
    "pktap": (258, lambda p: pktap(1, ethernet(p))),
    "pktap-149": (149, lambda p: pktap(1, ethernet(p))),
    "enc": (109, lambda p: struct.pack("<I8x", 2 if p[0] >> 4 == 4 else 24) + p),
    "bare-pppoe": (51, lambda p: pppoe(ppp(p))[2:]),
    "cisco-hdlc": (104, lambda p: b"\x0f\0" + typed(p)),
    "cisco-hdlc-mpls": (104, lambda p: b"\x8f\0" + mpls(p)),
}


def pcap(packets, link=1, order="<", magic=0xA1B2C3D4, snap_length=262144):
    """`packets` are (second, frame)."""
    extra = bytes(8 if magic == 0xA1B2CD34 else 0)
    return struct.pack(order + "IHH8xII", magic, 2, 4, snap_length, link) + b"".join(
        struct.pack(order + "4I", second, 250_000, len(frame), len(frame)) + extra + frame
        for second, frame in packets
    )


def padded(data):
    return data + bytes(-len(data) % 4)


class Ng:
    """pcapng blocks in one byte order."""

    def __init__(self, order="<"):
        self.order = order

    def pack(self, layout, *values):
        return struct.pack(self.order + layout, *values)

    def block(self, kind, body):
        size = self.pack("I", len(padded(body)) + 12)
        return self.pack("I", kind) + size + padded(body) + size

    def option(self, code, value):
        return self.pack("HH", code, len(value)) + padded(value)

    def section(self):
        return self.block(0x0A0D0D0A, self.pack("IHHq", 0x1A2B3C4D, 1, 0, -1))

    def interface(self, link=1, resolution=6, offset_s=0, snap_length=0):
        options = [(2, b"tap 7"), (9, bytes([resolution])), (14, self.pack("q", offset_s)), (0, b"")]
        return self.block(
            1, self.pack("H2xI", link, snap_length) + b"".join(self.option(*o) for o in options)
        )

    def packet(self, ticks, frame, interface=0, options=b""):
        fields = self.pack("5I", interface, *divmod(ticks, 2**32), len(frame), len(frame))
        return self.block(6, fields + padded(frame) + options)

    def obsolete(self, ticks, frame, interface=0):
        return self.block(
            2, self.pack("HH4I", interface, 9, *divmod(ticks, 2**32), len(frame), len(frame)) + frame
        )

    def simple(self, frame, wire=None):
        return self.block(3, self.pack("I", wire or len(frame)) + frame)


def pcapng(packets, link=1, order="<"):
    ng = Ng(order)
    return (
        ng.section() + ng.interface(link) + b"".join(ng.packet(s * 10**6 + 5, frame) for s, frame in packets)
    )


def erf_record(second, frame, kind=2, extensions=0, padding=0):
    headers = b"".join(bytes([0x85 if left else 5]) + bytes(7) for left in reversed(range(extensions)))
    body = headers + bytes(2 if kind in (2, 11, 16, 20) else 0) + frame + bytes(padding)
    fields = struct.pack(">BBHHH", kind | (0x80 if extensions else 0), 4, 16 + len(body), 0, len(frame))
    return struct.pack("<II", 2**30, second) + fields + body


def erf(packets):
    return b"".join(erf_record(second, frame) for second, frame in packets)


FORMATS = {
    "pcap": pcap,
    "pcap-big-endian": lambda packets: pcap(packets, order=">"),
    "pcap-nano": lambda packets: pcap(packets, magic=0xA1B23C4D),
    "pcap-nano-big-endian": lambda packets: pcap(packets, order=">", magic=0xA1B23C4D),
    "pcap-modified": lambda packets: pcap(packets, magic=0xA1B2CD34),
    "pcap-modified-big-endian": lambda packets: pcap(packets, order=">", magic=0xA1B2CD34),
    "pcapng": pcapng,
    "pcapng-big-endian": lambda packets: pcapng(packets, order=">"),
    "erf": erf,
    "erf-in-pcap": lambda packets: pcap([(s, erf_record(s, frame)) for s, frame in packets], link=197),
}


def traffic(size, seed=0, hours=2):
    """Skewed packets of both families, of varied length and out of order, and each one's cell."""
    rng = np.random.default_rng(seed)
    packets, keys = [], []
    for index, (a, b) in enumerate((rng.zipf(1.3, (size, 2)) % 250).tolist()):
        second = NOON + int(rng.integers(hours * 3600))
        pair = (
            (f"2001:db8::{a + 1:x}", f"2001:db8:{b + 1:x}::")
            if index % 5 == 4
            else (f"10.0.0.{a}", f"{b}.0.0.9")
        )
        frame = ethernet(ip(*pair, rng.bytes(a % 30)))
        if index % 11 == 10:
            frame, pair = MACS + b"\x08\x06" + bytes(28), ("unaddressed", "ethertype-0x0806")
        packets.append((second, frame))
        keys.append((second // 3600, *pair))
    return packets, keys


def bulk(seconds, sources):
    """A pcap of many raw IPv4 packets to one address, written fast."""
    template = np.frombuffer(struct.pack("<4I", 0, 0, 20, 20) + ip(*V4), np.uint8)
    records = np.tile(template, (len(seconds), 1))
    records[:, :4] = np.asarray(seconds, "<u4").view(np.uint8).reshape(-1, 4)
    records[:, 28:32] = np.asarray(sources, ">u4").view(np.uint8).reshape(-1, 4)
    return pcap([], link=101) + records.tobytes()


def bulk_cells(seconds, sources):
    keys, counts = np.unique(np.asarray(seconds, np.int64) // 3600 << 32 | sources, return_counts=True)
    pairs = zip(keys.tolist(), counts.tolist(), strict=True)
    return Counter({(key >> 32, str(ip_address(key % 2**32)), V4[1]): count for key, count in pairs})
