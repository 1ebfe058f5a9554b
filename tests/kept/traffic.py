"""Packets of every kind that `drill` must account for, each with what is true of it."""

import heapq
import random
import struct
from collections import defaultdict
from datetime import UTC, datetime
from ipaddress import ip_address
from typing import NamedTuple

from hypersum.periods import start_s

DAY, NEXT_DAY = "2027-01-04", "2027-01-05"
RARE = "192.0.2.77"  # In one packet.
NAMES = {1: "icmp", 6: "tcp", 17: "udp", 50: "esp", 58: "icmpv6", 132: "sctp", 253: "253"}
HEADER = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1)


class Packet(NamedTuple):
    tap: str
    time_us: int
    src: str
    dst: str
    proto: str | None
    sport: int | None
    dport: int | None
    wire: int
    frame: bytes

    @property
    def time(self):
        second, fraction = divmod(self.time_us, 10**6)
        return f"{datetime.fromtimestamp(second, UTC):%FT%T}.{fraction:06}Z"

    @property
    def hour(self):
        return self.time[:13] + ":00:00Z"

    @property
    def minute(self):
        return self.time[:16] + ":00Z"

    @property
    def record(self):
        return struct.pack("<4I", *divmod(self.time_us, 10**6), len(self.frame), self.wire) + self.frame


def packet(rng, tap, time_us, src=None):
    if not src and rng.random() < 0.03:
        frame = bytes(12) + b"\x08\x06" + bytes(27) + b"\1"
        return Packet(tap, time_us, "unaddressed", "ethertype-0x0806", None, None, None, 60, frame)
    v6 = not src and rng.random() < 0.3
    hosts = [min(int(rng.paretovariate(0.6)), 250) for _ in "sd"]
    own, dst = (f"2001:db8:{n % 3 + 1}::{n:x}" if v6 else f"10.0.{n % 3}.{n}" for n in hosts)
    src, number = src or own, rng.choice([6, 6, 17, 17, 132, 58 if v6 else 1, 50, 253])
    ports = rng.choice([0, 40000, 65535, rng.randrange(50000, 51000)]), rng.choice([0, 7, 9, 65535])
    body = struct.pack(">HH", *ports) + {6: bytes(8) + b"\x50\x02" + bytes(6), 17: b"\0\x0c" + bytes(6)}.get(
        number, bytes(8)
    )
    form = rng.choice(["plain"] * 4 + ["first fragment", "later fragment", "options", "sliced", "empty"])
    if number not in (6, 17, 132) or form in ("later fragment", "sliced", "empty"):
        ports = None, None
    ends, after = ip_address(src).packed + ip_address(dst).packed, number
    stated = 0 if form == "empty" and not v6 else len(body)  # What follows an empty packet is padding.
    if v6:
        extensions = b""
        if "fragment" in form:
            extensions, after = struct.pack(">BxHI", after, 1 if "first" in form else 1480, 7), 44
        if form in ("options", "first fragment"):  # Hop-by-hop options, then those for the destination.
            extensions, after = b"\x3c\0\1\4\0\0\0\0" + bytes([after, 1, 1, 12]) + bytes(12) + extensions, 0
        header = (
            b"\x86\xdd"
            + struct.pack(">IHBB", 6 << 28, len(extensions) + stated, after, 64)
            + ends
            + extensions
        )
    else:
        options = b"\1" * 8 * (form == "options")
        offset = {"first fragment": 0x2000, "later fragment": 185}.get(form, 0x4000)
        size = 20 + len(options)
        header = b"\x08\0" + struct.pack(">BxHHHBBxx", 0x40 + size // 4, size + stated, 7, offset, 64, number)
        header += ends + options
    frame = bytes(12) + b"\x81\0\0\7" * (rng.random() < 0.2) + header
    wire = len(frame) + len(body) + rng.randrange(1400)
    frame += b"" if form == "sliced" or (form == "empty" and v6) else body
    return Packet(tap, time_us, src, dst, NAMES[number], *ports, wire, frame)


def files(count):
    """Two taps' files, from 21:00 to past midnight. Clocks step back now and then, as real ones do."""
    rng, found = random.Random(1), {}
    for tap, names in ("east", "bac"), ("west", "xy"):
        time_us = (start_s(DAY) + 21 * 3600) * 10**6
        step_us = 2 * 11_000 * 10**6 // (count * len(names))
        for name in names:
            own = found[tap, f"{name}.pcap"] = []
            for n in range(count):
                time_us += rng.randrange(step_us)
                late_us = rng.randrange(3 * step_us) if n > 9 else 0
                own.append(packet(rng, tap, time_us - late_us, RARE if (name, n) == ("a", 50) else None))
    return found


def pcap(packets):
    return HEADER + b"".join(each.record for each in packets)


def merged(files):
    """Return a tap's packets as windows take them: always the earliest of each file's next ones."""

    def timed(own):
        last_us = max(own[0].time_us, own[-1].time_us)
        return [(min(each.time_us, last_us), each) for each in own]

    files = sorted(filter(None, files), key=lambda own: own[0].time_us)
    return [each for _, each in heapq.merge(*map(timed, files), key=lambda pair: pair[0])]


def grouped(packets, by):
    """Return what `drill` should, keyed by the fields."""
    groups = defaultdict(list)
    for each in packets:
        groups[tuple(getattr(each, field) for field in by.split(","))].append(each)
    return {
        key: (
            len(own),
            sum(p.wire for p in own),
            *(end(own, key=lambda p: p.time_us).time for end in (min, max)),
        )
        for key, own in groups.items()
    }


def keyed(rows, by):
    values = ("packets", "bytes", "first", "last")
    found = {tuple(row[f] for f in by.split(",")): tuple(row[name] for name in values) for row in rows}
    assert len(found) == len(rows)
    return found
