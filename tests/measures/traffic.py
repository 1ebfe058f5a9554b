"""Packets of many protocols and sizes, and their bytes and services as plain Python counts them."""

import random
import struct
from collections import defaultdict

from tests.capture import forms, wire

DAY, START_S = "2027-01-05", 1_799_107_200
HOSTS = [[f"10.0.{n % 3}.{n}" for n in range(9)], [f"2001:db8:{n % 2 + 1}::{n + 1}" for n in range(5)]]


def one(time_us, pair, protocol, ports, size):
    """Return a packet and its service."""
    header = bytearray(
        wire.ip(*pair, struct.pack(">HH", *ports) + b"\0\x14" + bytes(6) + b"\x50" + bytes(7), protocol)
    )
    name = {1: "icmp", 6: "tcp", 17: "udp", 50: "esp", 253: "253"}[protocol]
    service = f"{name}/{min(ports)}" if protocol in (6, 17) else name
    if protocol == 17 and size % 5 == 0 and "." in pair[0]:  # A later fragment.
        header[6:8], service = b"\0\x10", "udp/none"
    frame = forms.ethernet(bytes(header))
    return wire.Packet(time_us, frame, pair, len(frame) + size), service


def traffic(count, seed=0, start_s=START_S + 3500, step_s=0.25):
    rng, found = random.Random(seed), []
    for n in range(count):
        time_us = int((start_s + n * step_s) * 10**6) + seed
        ports = rng.sample([rng.choice([0, 53, 445, 65535]), rng.randrange(60000, 60004)], 2)
        pair, protocol = tuple(rng.sample(rng.choice(HOSTS), 2)), rng.choice([6, 6, 6, 17, 17, 1, 50, 253])
        found.append(one(time_us, pair, protocol, ports, rng.randrange(9000)))
        if n % 31 == 7:
            arp = forms.MACS + b"\x08\x06\0\1\x08\0\6\4\0\1" + rng.randbytes(20)
            found[-1] = wire.Packet(time_us, arp, ("unaddressed", "ethertype-0x0806"), 60), "none"
    return found


def write(path, packets, form=wire.pcap):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(form([packet for packet, _ in packets]))
    return path


def sums(packets, key):
    """Return the packets and bytes of DAY for each `key(packet, service)` that isn't None."""
    found = defaultdict(lambda: (0, 0))
    for packet, service in packets:
        if 0 <= packet.time_us // 10**6 - START_S < 86400 and (at := key(packet, service)) is not None:
            found[at] = found[at][0] + 1, found[at][1] + packet.wire
    return dict(found)


def by_service(packets):
    return sums(packets, lambda packet, service: (*packet.pair, service))


def keyed(rows, *fields):
    found = {tuple(row[name] for name in fields): (int(row["packets"]), int(row["bytes"])) for row in rows}
    assert len(found) == len(rows)
    return found
