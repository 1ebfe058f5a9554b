"""A day's packets with ports and wire lengths, and its true rows. It uses none of the product's code.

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


class Row(NamedTuple):
    hour: int
    src: str
    dst: str
    service: str
    packets: int
    bytes: int


@dataclass(eq=False)
class Stream:
    """One file's packets. `sign` is its marker's address, or its own service if it grows."""

    sign: str
    flows: np.ndarray
    times_us: np.ndarray  # Since midnight.
    lengths: np.ndarray

    def __len__(self):
        return len(self.flows)


def frame(src, dst, service, is_reply):
    name, _, port = service.partition("/")
    ports = struct.pack(">HH", *(CLIENT_PORT, int(port or 0))[:: -1 if is_reply else 1])
    ends = ipaddress.ip_address(src).packed + ipaddress.ip_address(dst).packed
    if len(ends) == 8:
        header = b"\x08\x00" + struct.pack(">BBHIBBH", 0x45, 0, 48, 0, 64, PROTOCOLS[name], 0)
    else:
        header = b"\x86\xdd" + struct.pack(">IHBB", 6 << 28, 8, PROTOCOLS[name], 64)
    return (bytes(12) + header + ends + ports).ljust(FRAME_BYTES, b"\0")


class Traffic:
    def __init__(self, day, rng):
        self.day, self.streams, self._rng = day, [], rng
        self._numbers = np.random.default_rng(rng.getrandbits(64))
        self._midnight_s = int(datetime.fromisoformat(day).replace(tzinfo=UTC).timestamp())
        self._flows, self._frames = [], np.empty((0, FRAME_BYTES), "u1")
        self._pairs = [pair for _ in range(FLOWS) if (pair := draw_pair(rng, 900)) != UNADDRESSED]
        self._common = self._add((*pair, rng.choice(SERVICES)) for pair in self._pairs)

    def _add(self, flows):
        """Return the numbers of these new flows."""
        first = len(self._flows)
        self._flows += flows
        frames = b"".join(frame(*flow, self._rng.random() < 0.3) for flow in self._flows[first:])
        self._frames = np.vstack([self._frames, np.frombuffer(frames, "u1").reshape(-1, FRAME_BYTES)])
        return np.arange(first, len(self._flows), dtype="u4")

    def _stream(self, sign, flows, start_s, span_s):
        times_us = np.sort(self._numbers.integers(start_s * 10**6, (start_s + span_s) * 10**6, len(flows)))
        lengths = self._numbers.integers(FRAME_BYTES, 9000, len(flows), "u2")
        self.streams.append(stream := Stream(sign, flows, times_us, lengths))
        return stream

    def closed(self, packets, start_s, span_s, scanner=None):
        """Return a file that is sent whole. With a `scanner`, it has nothing but that one's scan."""
        marker = str(ipaddress.ip_address("100.64.0.0") + len(self.streams))
        flows = self._numbers.choice(self._common, packets)
        if scanner:
            flows = self._add((scanner, f"172.16.{n >> 8}.{n & 255}", "tcp/445") for n in range(packets))
        flows = np.concatenate([self._add([(marker, "192.0.2.9", "udp/53")]), flows])
        return self._stream(marker, flows, start_s, span_s)

    def growing(self, packets, start_s, span_s):
        service = f"tcp/{1000 + len(self.streams)}"
        flows = self._add((*pair, service) for pair in self._pairs[: FLOWS // 8])
        return self._stream(service, self._numbers.choice(flows, packets), start_s, span_s)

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

    def rows(self, shown=None):
        """Return the truth about all the streams, or about the first packets that `shown` gives for each."""
        count = len(self._flows)
        ends = (shown or {stream: len(stream) for stream in self.streams}).items()
        keys = np.concatenate([s.times_us[:end] // (3600 * 10**6) * count + s.flows[:end] for s, end in ends])
        packets = np.bincount(keys)
        sizes = np.bincount(keys, np.concatenate([stream.lengths[:end] for stream, end in ends]))
        return [
            Row(key // count, *self._flows[key % count], int(packets[key]), int(sizes[key]))
            for key in np.flatnonzero(packets).tolist()
        ]


def sums(rows, value, *fields):
    """Return the `packets` or `bytes` of rows, by the text of some fields with commas between them."""
    found = Counter()
    for row in rows:
        found[",".join(str(getattr(row, field)) for field in fields)] += getattr(row, value)
    return found
