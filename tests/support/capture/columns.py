"""Every column of the table, counted in plain Python that shares nothing with the product.

`seen_in` reads what packets show, and `rows` and `minutes` add that up. `read_cells` gives stored cells the
same shape. A protocol or a port that a row lacks is None.
"""

import random
import struct
from collections import defaultdict
from ipaddress import ip_address
from typing import NamedTuple

from hypersum.matrix.keys import reason_text
from tests.capture import forms, wire
from tests.support.capture.hashing import mix

ICMP, TCP, UDP, ICMP6 = 1, 6, 17, 58
SYN, RESET, ACK = 0x02, 0x04, 0x10
DAY, START_S = "2027-01-05", 1_799_107_200


class Values(NamedTuple):
    packets: int = 0
    bytes: int = 0
    opens: int = 0
    accepts: int = 0

    def __add__(self, other):
        return Values(*(a + b for a, b in zip(self, other, strict=True)))


class Seen(NamedTuple):
    """One packet. An unaddressed one has the source "unaddressed", and its reason as its destination."""

    second: int
    src: str
    dst: str
    protocol: int | None
    ports: tuple  # Its source and destination port.
    values: Values

    @property
    def service(self):
        """Its protocol, and each port that may be the server's."""
        source, destination = self.ports
        if source is None or self.values.opens:
            return self.protocol, None, destination
        if self.values.accepts or source < 1024 <= destination:
            return self.protocol, source, None
        return self.protocol, None if destination < 1024 <= source else source, destination


class Row(NamedTuple):
    src: str
    dst: str
    protocol: int | None
    source_port: int | None
    destination_port: int | None
    tap: object
    hour: int


class Minute(NamedTuple):
    dst: str | None  # None for all of a tap's packets.
    tap: object
    minute: int  # Of the day.


def _after_ip(packet):
    """Return the protocol and its bytes, which a later fragment doesn't show."""
    if packet[0] >> 4 == 4:
        protocol, stated = packet[9], int.from_bytes(packet[2:4])
        rest, is_later = packet[4 * (packet[0] % 16) : stated or None], int.from_bytes(packet[6:8]) % 8192
        skipped = {51}
    else:
        protocol, stated = packet[6], int.from_bytes(packet[4:6])
        rest, is_later, skipped = packet[40:][: stated or None], False, {0, 43, 44, 51, 60, 139, 140}
    while protocol in skipped and len(rest) >= 4 and not is_later:
        is_later = protocol == 44 and int.from_bytes(rest[2:4]) >= 8
        size = {44: 8, 51: 4 * (rest[1] + 2)}.get(protocol, 8 * (rest[1] + 1))
        protocol, rest = rest[0], rest[size:]
    return protocol, b"" if is_later else rest


def see(second, frame, wire_bytes):
    """Read an Ethernet frame, which may have VLAN tags, and must have any IP header's addresses."""
    while frame[12:14] == b"\x81\x00":
        frame = frame[4:]
    if frame[12:14] not in (b"\x08\x00", b"\x86\xdd"):
        reason = f"ethertype-0x{frame[12:14].hex()}"
        return Seen(second, "unaddressed", reason, None, (None, None), Values(1, wire_bytes))
    packet = frame[14:]
    ends = (packet[12:16], packet[16:20]) if packet[0] >> 4 == 4 else (packet[8:24], packet[24:40])
    protocol, rest = _after_ip(packet)
    has_ports = protocol in (TCP, UDP, 33, 132, 136) and len(rest) >= 4
    opens = accepts = False
    if protocol == TCP and len(rest) > 13 and rest[13] & SYN:
        accepts = bool(rest[13] & ACK)
        opens = not accepts
    elif protocol in (ICMP, ICMP6) and rest:
        opens, accepts = (rest[0] == kind for kind in ((8, 0) if protocol == ICMP else (128, 129)))
    ports = struct.unpack_from(">HH", rest) if has_ports else (None, None)
    values = Values(1, wire_bytes, int(opens), int(accepts))
    return Seen(second, *(str(ip_address(end)) for end in ends), protocol, ports, values)


def seen_in(packets):
    """Read some `wire.Packet`s, or the bytes of a plain little-endian pcap file."""
    if not isinstance(packets, bytes):
        return [see(p.time_us // 10**6, p.frame, p.wire or len(p.frame)) for p in packets]
    found, at = [], 24
    while at < len(packets):
        second, _, captured, wire_bytes = struct.unpack_from("<4I", packets, at)
        found.append(see(second, packets[at + 16 : (at := at + 16 + captured)], wire_bytes))
    return found


def summed(pairs):
    """Add up the values of equal keys."""
    sums = defaultdict(Values)
    for key, values in pairs:
        sums[key] += values
    return dict(sums)


def _each(seen_by_tap, start_s):
    for tap, seen in seen_by_tap.items():
        yield from ((tap, one) for one in seen if start_s is None or 0 <= one.second - start_s < 86400)


def rows(seen_by_tap, start_s=None):
    """Return the values of each `Row`, from each tap's `Seen`s. With `start_s`, only those of that day."""
    return summed(
        (Row(one.src, one.dst, *one.service, tap, one.second // 3600 % 24), one.values)
        for tap, one in _each(seen_by_tap, start_s)
    )


def minutes(seen_by_tap, start_s=None):
    """Return the values of each `Minute`, likewise."""
    return summed(
        (Minute(dst, tap, one.second // 60 % 1440), one.values)
        for tap, one in _each(seen_by_tap, start_s)
        for dst in ([None] if one.src == "unaddressed" else [None, one.dst])
    )


def read_cells(chunks, tap_names=None):
    """Return the rows and the minutes in a table's cells, and check that its two orientations agree.

    A tap is its number, unless `tap_names` has the names from number 1 on.
    """
    found = {"src": [], "dst": [], "minutes": []}
    for cells in chunks:
        section = int(cells.section)
        for (*link, last), packets, more in zip(
            cells.keys.tolist(), cells.counts.tolist(), cells.more.tolist(), strict=True
        ):
            packed = b"".join(word.to_bytes(8) for word in link)
            row, column = (str(ip_address(packed[at : at + 4 * len(link)])) for at in (0, 4 * len(link)))
            tap = last >> (5 if section < 14 else 11) & 0xFFFF
            tap = tap if tap_names is None else tap_names[tap - 1]
            if section >= 14:
                assert not any(packed[0 if section == 14 else 4 * len(link) :]) and not last >> 27
                where, key = "minutes", Minute(None if section == 14 else row, tap, last % 2048)
            else:
                service = (
                    n - 1 if n else None for n in (last >> 55, last >> 38 & 0x1FFFF, last >> 21 & 0x1FFFF)
                )
                where, pair = ("src", (row, column)) if section < 12 else ("dst", (column, row))
                pair = ("unaddressed", reason_text(link[0])) if section == 9 else pair
                key = Row(*pair, *service, tap, last % 32)
            found[where].append((key, Values(packets, *more)))
    by_source, by_destination, by_minute = map(summed, found.values())
    assert by_destination == {row: values for row, values in by_source.items() if row.src != "unaddressed"}
    return by_source, by_minute


def prints(seen, reasons=()):
    """Return each epoch hour's opens, accepts and three prints. `reasons` maps their texts to numbers."""

    def odd(word):
        return mix(word) | 1

    def hashed(packed):
        value = 0
        for at in range(0, len(packed), 8):
            value = mix(value ^ int.from_bytes(packed[at : at + 8]))
        return value

    sums = defaultdict(lambda: [0] * 5)
    for one in seen:
        _, size, opens, accepts = one.values
        weight = 1 + odd(2**32) * size + odd(2**33) * opens + odd(2**34) * accepts
        if one.src == "unaddressed":
            link, host = hashed(reasons[one.dst].to_bytes(8)), 0
        else:
            src, dst = ip_address(one.src).packed, ip_address(one.dst).packed
            link, host = hashed(src + dst), hashed(dst + bytes(len(dst)))
        service = sum(n + 1 << at for n, at in zip(one.service, (34, 17, 0), strict=True) if n is not None)
        timed = weight * odd(one.second // 60 % 1440)
        for at, term in enumerate((opens, accepts, weight * mix(link ^ service), timed, timed * host)):
            sums[one.second // 3600][at] += term
    return {hour: tuple(total % 2**64 for total in totals) for hour, totals in sums.items()}


def packet(time_us, pair, protocol, ports=(0, 0), sign=ACK, size=0):
    """Make a packet. `sign` is its TCP flags or its ICMP type, and `size` more bytes weren't captured."""
    header = struct.pack(">HH", *ports) + b"\0\x14" + bytes(6) + bytes([0x50, sign]) + bytes(6)
    header = bytes([sign]) + bytes(19) if protocol in (ICMP, ICMP6) else header
    frame = forms.ethernet(wire.ip(*pair, header, protocol))
    return wire.Packet(time_us, frame, pair, len(frame) + size)


HOSTS = [[f"10.0.{n % 3}.{n}" for n in range(9)], [f"2001:db8:{n % 2 + 1}::{n + 1}" for n in range(5)]]


def traffic(count, seed=0, start_s=START_S + 3500, step_s=0.25):
    """Return `wire.Packet`s that fill every column and section, with each way of keeping ports."""
    rng, found = random.Random(seed), []
    for n in range(count):
        time_us, pair = int((start_s + n * step_s) * 10**6) + seed, tuple(rng.sample(rng.choice(HOSTS), 2))
        ports = rng.sample([rng.choice([0, 53, 445, 1023, 37215]), rng.choice([123, 1024, 60000, 65535])], 2)
        protocol = rng.choice([TCP, TCP, TCP, TCP, UDP, UDP, ICMP if "." in pair[0] else ICMP6, 50, 253])
        signs = {ICMP: [8, 0, 3], ICMP6: [128, 129, 135]}.get(
            protocol, [SYN, SYN | ACK, ACK, ACK, RESET, 0xC2]
        )
        one = packet(time_us, pair, protocol, ports, rng.choice(signs), rng.randrange(9000))
        if n % 31 == 7:
            arp = forms.MACS + b"\x08\x06\0\1\x08\0\6\4\0\1" + rng.randbytes(20)
            one = wire.Packet(time_us, arp, ("unaddressed", "ethertype-0x0806"), 60)
        elif n % 23 == 5 and "." in pair[0]:  # A later fragment.
            one = one._replace(frame=one.frame[:20] + b"\0\x10" + one.frame[22:])
        found.append(one)
    return found
