"""A day's packets with ports, flags and wire lengths, and its true table. It uses none of the product's code.

A snapshot shows by itself which packets it must hold. Each closed file begins with a packet from an address
of its own, its *marker*, and all the packets of a growing file have a service that nothing else has.
"""

import ipaddress
import struct
from collections import Counter
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import NamedTuple

import numpy as np

from tests.faults.captures import FILE_HEADER, UNADDRESSED, draw_pair

FRAME_BYTES = 62
RECORD = np.dtype([("head", "<u4", 4), ("frame", "u1", FRAME_BYTES)])
PROTOCOLS = {"tcp": 6, "udp": 17, "esp": 50}
SERVICES = ("tcp/443", "tcp/443", "tcp/445", "udp/53", "udp/443", "esp")
CLIENT_PORT = 50000
FLOWS, PROBED = 3000, 1500
VALUES = "packets", "bytes", "opens", "accepts"
SHARED = "shared"  # The tap of a growing file. Several send it, and the first to bring a packet has its row.
SYN, ACK = 0x02, 0x10


class Row(NamedTuple):
    hour: int
    src: str
    dst: str
    service: str
    tap: str
    packets: int
    bytes: int
    opens: int
    accepts: int


@dataclass(eq=False)
class Stream:
    """One file's packets. `sign` is its marker's address, or its own service if it grows."""

    sign: str
    tap: str
    flows: np.ndarray
    times_us: np.ndarray  # Since midnight.
    lengths: np.ndarray

    def __len__(self):
        return len(self.flows)

    def part(self, first, end, *then):
        """Return a file with some of these packets, and then all those of other streams."""
        columns = (
            np.concatenate([getattr(self, name)[first:end], *(getattr(other, name) for other in then)])
            for name in ("flows", "times_us", "lengths")
        )
        return Stream("", self.tap, *columns)


def frame(src, dst, service, is_reply, is_handshake=False):
    name, _, port = service.partition("/")
    ports = struct.pack(">HH", *(CLIENT_PORT, int(port or 0))[:: -1 if is_reply else 1])
    ends = ipaddress.ip_address(src).packed + ipaddress.ip_address(dst).packed
    if len(ends) == 8:
        header = b"\x08\x00" + struct.pack(">BBHIBBH", 0x45, 0, 48, 0, 64, PROTOCOLS[name], 0)
    else:
        header = b"\x86\xdd" + struct.pack(">IHBB", 6 << 28, 8, PROTOCOLS[name], 64)
    flags = bytes(9) + bytes([SYN | ACK * is_reply]) if is_handshake else b""
    return (bytes(12) + header + ends + ports + flags).ljust(FRAME_BYTES, b"\0")


class Traffic:
    def __init__(self, day, rng):
        self.day, self.streams, self._rng = day, [], rng
        self._numbers = np.random.default_rng(rng.getrandbits(64))
        self._midnight_s = int(datetime.fromisoformat(day).replace(tzinfo=UTC).timestamp())
        self._flows, self._frames = [], np.empty((0, FRAME_BYTES), "u1")
        self._handshakes = []  # For each flow, whether its packets open and whether they accept.
        self._pairs = [pair for _ in range(FLOWS) if (pair := draw_pair(rng, 900)) != UNADDRESSED]
        self._common = self._add((*pair, rng.choice(SERVICES)) for pair in self._pairs)

    def _add(self, flows, *, are_probes=False):
        """Return the numbers of these new flows."""
        first = len(self._flows)
        self._flows += flows
        # A frame of IPv6 ends before its flags.
        draws = [(self._rng.random(), *flow) for flow in self._flows[first:]]
        kinds = [(n < 0.3, 0.2 < n < 0.5 and "tcp" in service and "." in src) for n, src, _, service in draws]
        kinds = [(False, True)] * len(kinds) if are_probes else kinds
        self._handshakes += ((shakes and not replies, shakes and replies) for replies, shakes in kinds)
        frames = b"".join(frame(*flow, *kind) for flow, kind in zip(self._flows[first:], kinds, strict=True))
        self._frames = np.vstack([self._frames, np.frombuffer(frames, "u1").reshape(-1, FRAME_BYTES)])
        return np.arange(first, len(self._flows), dtype="u4")

    def _stream(self, sign, tap, flows, start_s, span_s):
        times_us = np.sort(self._numbers.integers(start_s * 10**6, (start_s + span_s) * 10**6, len(flows)))
        lengths = self._numbers.integers(FRAME_BYTES, 9000, len(flows), "u2")
        self.streams.append(stream := Stream(sign, tap, flows, times_us, lengths))
        return stream

    def closed(self, tap, packets, start_s, span_s, scanner=None):
        """Return a file that is sent whole. With a `scanner`, it has nothing but that one's scan."""
        marker = str(ipaddress.ip_address("100.64.0.0") + len(self.streams))
        flows = self._numbers.choice(self._common, packets)
        if scanner:
            probes = ((scanner, f"172.16.{n >> 8}.{n & 255}", "tcp/445") for n in range(packets))
            flows = self._add(probes, are_probes=True)
        flows = np.concatenate([self._add([(marker, "192.0.2.9", "udp/53")]), flows])
        return self._stream(marker, tap, flows, start_s, span_s)

    def growing(self, packets, start_s, span_s, tap=SHARED):
        service = f"tcp/{1000 + len(self.streams)}"
        flows = self._add((*pair, service) for pair in self._pairs[: FLOWS // 8])
        return self._stream(service, tap, self._numbers.choice(flows, packets), start_s, span_s)

    def pcap(self, stream, first=0, end=None):
        records, lengths = np.empty(len(stream), RECORD), stream.lengths
        seconds, micros = np.divmod(stream.times_us, 10**6)
        heads = seconds + self._midnight_s, micros, np.full(len(stream), FRAME_BYTES), lengths
        records["head"], records["frame"] = np.stack(heads, axis=1), self._frames[stream.flows]
        # Real packets of one flow differ too, as in their sequence numbers.
        serials = (stream.times_us * lengths).astype("<u4").view("u1").reshape(-1, 4)
        is_v4 = records["frame"][:, 12] == 8
        records["frame"][is_v4, 38:42], records["frame"][~is_v4, 58:] = serials[is_v4], serials[~is_v4]
        return FILE_HEADER + records[first:end].tobytes()

    def packets(self, stream):
        """Return each one's minute, source, destination, service, bytes, opens and accepts."""
        columns = stream.times_us // (60 * 10**6), stream.flows, stream.lengths
        return [
            [minute, *self._flows[flow], length, *map(int, self._handshakes[flow])]
            for minute, flow, length in zip(*(column.tolist() for column in columns), strict=True)
        ]

    def _sums(self, seconds, shown):
        """Yield each tap, stretch of so many seconds and flow that has packets, with its VALUES."""
        ends = (shown or {stream: len(stream) for stream in self.streams}).items()
        for tap in sorted({stream.tap for stream, _ in ends}):
            times, flows, lengths = (
                np.concatenate([getattr(stream, name)[:end] for stream, end in ends if stream.tap == tap])
                for name in ("times_us", "flows", "lengths")
            )
            keys, at = np.unique(times // (seconds * 10**6) * len(self._flows) + flows, return_inverse=True)
            sizes = np.bincount(at, lengths).astype(int).tolist()
            for key, packets, size in zip(keys.tolist(), np.bincount(at).tolist(), sizes, strict=True):
                time, flow = divmod(key, len(self._flows))
                yield tap, time, flow, (packets, size, *(packets * one for one in self._handshakes[flow]))

    def rows(self, shown=None):
        """Return the truth about all the streams, or about the first packets that `shown` gives for each."""
        each = self._sums(3600, shown)
        return [Row(hour, *self._flows[flow], tap, *values) for tap, hour, flow, values in each]

    def minutes(self, dst=None):
        """Return each of the VALUES by tap and minute of the day, for all destinations or for one."""
        found = Counter()
        for tap, minute, flow, values in self._sums(60, None):
            if dst in (None, self._flows[flow][1]):
                found.update({(tap, minute, name): value for name, value in zip(VALUES, values, strict=True)})
        return +found


def sums(rows, value, *fields):
    """Return one of the VALUES of rows, by the text of some fields with commas between them."""
    found = Counter()
    for row in rows:
        found[",".join(str(getattr(row, field)) for field in fields)] += getattr(row, value)
    return found
