"""Captures with known answers, written without any of the product's code.

A stream is what one run of tcpdump writes. It has one or more segments, and each file that a tap
sends is its first few segments: so the files of one stream are prefixes of each other. Streams that
begin with the same segments are forks. A segment's `key` stands for all the packets up to its end.
"""

import bz2
import gzip
import ipaddress
import lzma
import random
import struct
from collections import Counter, defaultdict
from dataclasses import dataclass
from datetime import UTC, datetime

import lz4.frame
import xxhash
import zstandard

WINDOW = 100_000
FILE_HEADER = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1)
SCANNER, SERVER = "203.0.113.9", "198.51.100.7"
UNADDRESSED = ("unaddressed", "")
WRAPPERS = {
    "": bytes,
    ".gz": lambda data: gzip.compress(data, 1),
    ".zst": lambda data: zstandard.compress(data, 1),
    ".lz4": lz4.frame.compress,
    ".bz2": lambda data: bz2.compress(data, 1),
    ".xz": lambda data: lzma.compress(data, preset=0),
}


@dataclass(frozen=True)
class Capture:
    """A file's bytes before compression."""

    id: str
    tap: str
    days: tuple[str, ...]
    data: bytes


def hour_name(second):
    return datetime.fromtimestamp(second, UTC).strftime("%Y-%m-%dT%H")


def frame(pair):
    if pair == UNADDRESSED:
        return bytes(12) + b"\x08\x06" + bytes(28)
    src, dst = (ipaddress.ip_address(address).packed for address in pair)
    if len(src) == 4:
        return bytes(12) + b"\x08\x00" + struct.pack(">BBHIBBH", 0x45, 0, 20, 0, 64, 253, 0) + src + dst
    return bytes(12) + b"\x86\xdd" + struct.pack(">IHBB", 6 << 28, 0, 59, 64) + src + dst


def record(second, micros, pair, payload=b""):
    body = frame(pair) + payload
    return struct.pack("<IIII", second, micros, len(body), len(body)) + body


def draw_pair(rng, spread):
    """Most cells recur in many captures, so that tiles really add; `spread` bounds their number."""
    kind = rng.random()
    host = int(spread ** rng.random())
    if kind < 0.25:
        return SCANNER, str(ipaddress.IPv4Address((1 + rng.randrange(spread)) * 2654435761 % 2**32))
    if kind < 0.45:
        return f"10.0.{host >> 8}.{host & 255}", SERVER
    if kind < 0.55:
        return f"2001:db8::{host:x}", f"2001:db8:{1 + host % 5:x}::1"
    if kind < 0.58:
        return UNADDRESSED
    if kind < 0.59:
        return rng.choice([("0.0.0.0", "255.255.255.255"), ("255.255.255.255", "0.0.0.0"), ("::", "ff02::1")])
    return f"10.0.{host >> 8}.{host & 255}", f"192.0.2.{rng.randrange(4)}"


def draw_runs(rng: random.Random, start_s, span_s, *, runs, repeat, spread):
    """Return (second, microsecond, pair, repetitions), not quite in time order."""
    return [
        (
            start_s + min(span_s - 1, max(0, span_s * index // runs + rng.randint(-2, 2))),
            rng.randrange(10**6),
            draw_pair(rng, spread),
            rng.randint(1, repeat),
        )
        for index in range(runs)
    ]


def write_stream(rng, tap, segments, *, cuts=True, payload_bytes=0):
    """Return a capture for each prefix of `segments`, and the truth as the history records it.

    Payloads are noise, so that a file stays large when it is compressed. They follow from the packet's run.
    """
    data, position, days = bytearray(FILE_HEADER), 0, set()
    captures, truth = [], []
    for number, runs in enumerate(segments, 1):
        cells, windows = defaultdict(Counter), defaultdict(set)
        for second, micros, pair, count in runs:
            if payload_bytes:
                noise = random.Random(micros).randbytes
                data += b"".join(record(second, micros, pair, noise(payload_bytes)) for _ in range(count))
            else:
                data += record(second, micros, pair) * count
            hour = hour_name(second)
            cells[hour][",".join(pair)] += count
            windows[hour].update(range(position // WINDOW, (position + count - 1) // WINDOW + 1))
            position += count
        days.update(hour[:10] for hour in cells)
        # A file that is read while it grows usually ends inside a record.
        cut = cuts and number < len(segments) and rng.random() < 0.5
        whole = bytes(data) + (record(*segments[number][0][:3])[: rng.randint(1, 45)] if cut else b"")
        captures.append(Capture(xxhash.xxh3_128_hexdigest(whole), tap, tuple(sorted(days)), whole))
        truth.append(
            {
                "id": captures[-1].id,
                "key": xxhash.xxh3_128_hexdigest(data),
                "packets": position,
                "cut_short": cut,
                "cells": cells,
                "runs": [(second * 10**6 + micros, count) for second, micros, _, count in runs],
                "windows": {hour: sorted(indexes) for hour, indexes in windows.items()},
            }
        )
    return captures, truth


def as_pcapng(data):
    """Return the same packets as editcap would save them, in nanoseconds. A cut record stays cut."""

    def block(kind, body):
        size = struct.pack("<I", 12 + len(body) + -len(body) % 4)
        return struct.pack("<I", kind) + size + body + bytes(-len(body) % 4) + size

    blocks = [
        block(0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1)),
        block(1, struct.pack("<HHIHHB3xI", 1, 0, 65535, 9, 1, 9, 0)),
    ]
    at = len(FILE_HEADER)
    while at + 16 <= len(data):
        second, micros, size, _ = struct.unpack_from("<IIII", data, at)
        if at + 16 + size > len(data):
            break
        high, low = divmod((second * 10**6 + micros) * 1000 + 999, 2**32)
        blocks.append(
            block(6, struct.pack("<IIIII", 0, high, low, size, size) + data[at + 16 : at + 16 + size])
        )
        at += 16 + size
    if at < len(data):
        blocks.append(block(6, struct.pack("<IIIII", 0, 1, 1, 34, 34) + frame(UNADDRESSED)[:34])[:-20])
    return b"".join(blocks)


def spoil(capture):
    """Return the capture, then a record of impossible length, then more records."""
    data, end = capture.data, len(FILE_HEADER)
    bad = struct.pack("<IIII", 1, 0, 0xF000_0000, 0xF000_0000)
    while end + len(bad) <= len(data):
        end += len(bad) + struct.unpack_from("<I", data, end + 8)[0]
    # If it just completed a cut packet, the file would be sound.
    return data + bad * (2 if end == len(data) + len(bad) else 1) + data[len(FILE_HEADER) :]
