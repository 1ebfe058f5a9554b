"""Turns conversations into packets, and packets into one pcap file for each tap.

Nothing here comes from hypersum, so that a mistake of the product is not repeated in its test.
"""

import ipaddress
import struct
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import zstandard

DAY = 86_400
ICMP, TCP, UDP = 1, 6, 17
FIN, SYN, RST, ACK = 1, 2, 4, 16
ECHO, ECHO_REPLY = 8, 0  # an ICMP packet keeps its type where TCP keeps its flags
PACKET = np.dtype(
    [("t", "f8"), ("src", "u4"), ("dst", "u4"), ("proto", "u1"), ("sport", "u2"), ("dport", "u2"),
     ("flags", "u1"), ("size", "u2"), ("incident", "u1")]
)  # fmt: skip
RECORD = np.dtype(
    [("s", "<u4"), ("us", "<u4"), ("kept", "<u4"), ("size", "<u4"), ("macs", "V12"), ("ether", ">u2"),
     ("version", ">u2"), ("length", ">u2"), ("id", ">u4"), ("ttl", "u1"), ("proto", "u1"), ("sum", ">u2"),
     ("src", ">u4"), ("dst", ">u4"), ("sport", ">u2"), ("dport", ">u2"), ("seq", ">u4"), ("ack", ">u4"),
     ("offset", "u1"), ("flags", "u1"), ("rest", "V6")]
)  # fmt: skip
Tap = Callable[[np.ndarray], np.ndarray]  # which of these packets it sees


def ip(text: str) -> int:
    return int(ipaddress.IPv4Address(text))


def within(addresses: np.ndarray, prefixes: str) -> np.ndarray:
    nets = [ipaddress.IPv4Network(prefix) for prefix in prefixes.split(",")]
    return np.any([addresses & np.uint32(int(n.netmask)) == int(n.network_address) for n in nets], axis=0)


class Wire:
    """A day's packets. Every argument of a method is one value, or one for each conversation."""

    def __init__(self, rng: np.random.Generator) -> None:
        self.rng = rng
        self.parts: list[np.ndarray] = []
        self.incident = 0  # the number that marks what is sent now, or 0 for ordinary traffic

    def send(self, *fields: Any, count: Any = 1, seconds: Any = 0.0) -> None:
        """Sends `count` like packets over `seconds`. `fields` are those of PACKET, up to `size`."""
        *columns, count, seconds = np.broadcast_arrays(np.atleast_1d(fields[0]), *fields[1:], count, seconds)
        which = np.repeat(np.arange(len(count)), count.astype(int))
        packets = np.zeros(len(which), PACKET)
        for name, column in zip(
            PACKET.names or (), [*columns, np.full(len(count), self.incident)], strict=True
        ):
            packets[name] = column[which]
        packets["t"] += self.rng.random(len(which)) * seconds[which]
        self.parts.append(packets)

    def ports(self, t: Any) -> np.ndarray:
        return self.rng.integers(32_768, 61_000, np.size(t))

    def tcp(
        self, t: Any, client: Any, server: Any, port: Any, up: Any = 600, down: Any = 4000, seconds: Any = 1.0
    ) -> None:
        """A whole connection that carries `up` and `down` bytes, with an ACK for every second segment."""
        mine = self.ports(t)
        out, back = (client, server, TCP, mine, port), (server, client, TCP, port, mine)
        self.send(t, *out, SYN, 74)
        self.send(t + 0.01, *back, SYN | ACK, 74)
        self.send(t + 0.02, *out, ACK, 66)
        for size, there, here in ((up, out, back), (down, back, out)):
            segments = np.ceil(np.maximum(size, 1) / 1448)
            self.send(t + 0.03, *there, ACK, 66 + size / segments, count=segments, seconds=seconds)
            self.send(t + 0.04, *here, ACK, 66, count=segments // 2, seconds=seconds)
        self.send(t + seconds + 0.05, *out, FIN | ACK, 66)
        self.send(t + seconds + 0.06, *back, FIN | ACK, 66)

    def knock(self, t: Any, client: Any, server: Any, port: Any, refused: Any = 0, accepted: Any = 0) -> None:
        """A lone SYN, which gets a reset, a SYN-ACK or nothing."""
        mine = self.ports(t)
        self.send(t, client, server, TCP, mine, port, SYN, 60)
        self.send(t + 0.01, server, client, TCP, port, mine, RST | ACK, 60, count=refused)
        self.send(t + 0.01, server, client, TCP, port, mine, SYN | ACK, 60, count=accepted)

    def udp(
        self, t: Any, client: Any, server: Any, port: Any, up: Any = 1, down: Any = 1, seconds: Any = 0.0,
        sizes: tuple[int, int] = (80, 160),
    ) -> None:  # fmt: skip
        """`up` datagrams to a service, and `down` from it."""
        mine = self.ports(t)
        self.send(t, client, server, UDP, mine, port, 0, sizes[0], count=up, seconds=seconds)
        self.send(t + 0.02, server, client, UDP, port, mine, 0, sizes[1], count=down, seconds=seconds)

    def ping(self, t: Any, client: Any, server: Any, answered: Any = 1) -> None:
        self.send(t, client, server, ICMP, 0, 0, ECHO, 98)
        self.send(t + 0.01, server, client, ICMP, 0, 0, ECHO_REPLY, 98, count=answered)


def write_pcap(path: Path, midnight: int, packets: np.ndarray) -> None:
    """Writes Ethernet frames that are cut after 54 bytes, as `tcpdump -s 54` would."""
    records = np.zeros(len(packets), RECORD)
    records["s"], records["us"] = midnight + packets["t"].astype(int), packets["t"] % 1 * 1e6
    records["kept"], records["ether"], records["version"], records["ttl"] = 54, 0x800, 0x4500, 60
    for name in ("size", "proto", "src", "dst", "dport"):
        records[name] = packets[name]
    tcp, udp = packets["proto"] == TCP, packets["proto"] == UDP
    records["length"] = packets["size"] - 14
    records["sport"] = np.where(tcp | udp, packets["sport"], packets["flags"].astype("u2") << 8)
    records["seq"] = udp * ((packets["size"].astype("u4") - 34) << 16)  # UDP's length
    records["offset"], records["flags"] = tcp * 0x50, tcp * packets["flags"]
    path.parent.mkdir(parents=True, exist_ok=True)
    header = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 54, 1)
    path.write_bytes(zstandard.compress(header + records.tobytes(), 1))
