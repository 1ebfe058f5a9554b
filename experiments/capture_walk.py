"""Walk a file from bench/plain_captures.py, decompressed, in Python, in NumPy and in C: FILE.

Only the native walk reads other link types, tags and IPv6. journal/capture-walk.md has the results.
"""

import struct
import sys
import time
from pathlib import Path

import numpy as np

from hypersum.capture.census import WINDOW_PACKETS
from hypersum.capture.records import Bookmark, Records
from hypersum.capture.window import Position, Window
from hypersum.matrix.cells import reuse_memory
from hypersum.matrix.keys import Section

CHUNK = 6000 * 82


def gather(data, starts):
    """Seconds and keys of the IPv4 records that begin at `starts`."""

    def field(dtype, at):
        return np.ndarray(len(data) - at - 7, dtype, data, at, (1,))[starts]

    return field("<u4", 0), field(">u8", 42)[field(">u2", 28) == 0x0800].astype(np.uint64)


def python(data):
    at, keys = 24, []
    header, frame = struct.Struct("<I4xI").unpack_from, struct.Struct(">HB11xQ").unpack_from
    while at < len(data):
        _, size = header(data, at)
        kind, version, key = frame(data, at + 28)
        if kind == 0x0800 and version >> 4 == 4:
            keys.append(key)
        at += 16 + size
    return np.array(keys, np.uint64)


def python_lengths_then_numpy(data):
    at, starts, length = 24, [], struct.Struct("<I").unpack_from
    while at < len(data):
        starts.append(at)
        at += 16 + length(data, at + 8)[0]
    return gather(data, np.array(starts))[1]


def numpy_guessed_starts(data):
    """Take every place that has the first record's high time bytes, and check that the lengths chain."""
    keys = []
    for at in range(24, len(data), CHUNK):
        chunk = memoryview(data)[at : at + CHUNK]
        raw = np.frombuffer(chunk, np.uint8)
        starts = np.flatnonzero(raw[3:-50] == raw[3])
        for offset in 2, 7, 10, 11:
            starts = starts[raw[starts + offset] == (raw[2] if offset == 2 else 0)]
        sizes = raw[starts + 8] + 16 + 256 * raw[starts + 9].astype(np.int64)
        starts = starts[np.isin(starts + sizes, np.append(starts, len(raw)), kind="table")]
        keys.append(gather(chunk, starts)[1])
    return np.concatenate(keys)


def numpy_fixed_stride(data):
    """Right only if every record has the same size, which it checks."""
    column = lambda dtype, at: np.ndarray((len(data) - 24) // 82, dtype, data, 24 + at, (82,))  # noqa: E731
    assert (column("<u4", 8) == 66).all() and (column(">u2", 28) == 0x0800).all() and column("<u4", 0).max()
    return column(">u8", 42).astype(np.uint64)


def native(data):
    records, window, keys = Records(Bookmark()), Window(Position()), []
    for chunk in data, b"":
        records.feed(chunk)
        while records.ready:
            window.clear()
            records.fill(window, WINDOW_PACKETS)
            keys.append(window.keys().get(Section.SRC4, np.empty((0, 1), np.uint64))[:, 0].copy())
    return np.concatenate(keys)


if __name__ == "__main__":
    reuse_memory()
    with Path(sys.argv[1]).open("rb") as file:
        data = file.read(24 + 82 * 300_000)
    expected = python(data)
    times = {
        way: []
        for way in (python, python_lengths_then_numpy, numpy_guessed_starts, numpy_fixed_stride, native)
    }
    for _ in range(9):
        for way, runs in times.items():
            start = time.process_time()
            keys = way(data)
            runs.append((time.process_time() - start) / len(expected) * 1e9)
            assert np.array_equal(keys, expected)
    for way, runs in times.items():
        print(f"{way.__name__:26} {sorted(runs)[4]:6.1f} ns a packet (best {min(runs):.1f})")
