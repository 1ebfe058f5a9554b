"""Time `count_piece` for each format, link type, address family and compression.

    python bench/formats.py [--packets 2e6] [--runs 3] [--threads 8] [--only WORD]

Every case holds the same skewed traffic as plain_captures.py, and its cells are checked against
NumPy's count of the keys that were written. Runs alternate between the cases. On one thread the
figures are CPU time, and on several they are wall time; each is the median, in ns a packet.
"""

import argparse
import io
import os
import statistics
import sys
import tempfile
import time
from functools import partial
from pathlib import Path
from unittest import mock

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
sys.path.insert(0, str(Path(__file__).parents[1]))

import numpy as np

from bench.plain_captures import PACKETS, draw_pairs
from hypersum.capture.compression import Content
from hypersum.capture.pieces import count_piece
from hypersum.matrix.add import sum_tiles
from hypersum.matrix.cells import reuse_memory
from hypersum.matrix.keys import FIRST, LAST, Section
from tests.capture import forms

PAYLOAD = bytes(range(100, 132))  # Stands for a TCP header, and marks where the addresses end.
FRAME_BYTES = 4 << 20


def capture(keys, write=forms.pcap, wrap=forms.ethernet, pair=forms.V4):
    """Repeat one record, with each key as its addresses. An IPv6 address takes its half after a prefix."""
    packet = forms.ip(*pair, PAYLOAD)
    header = write([])
    record = write([(forms.NOON, wrap(packet))])[len(header) :]
    records = np.tile(np.frombuffer(record, np.uint8), (len(keys), 1))
    end, halves = record.index(PAYLOAD), keys.astype(">u8").view(np.uint8).reshape(-1, 2, 4)
    src, dst = (end - 8, end - 4) if pair == forms.V4 else (end - 28, end - 12)
    records[:, src : src + 4], records[:, dst : dst + 4] = halves[:, 0], halves[:, 1]
    records[:, end : end + 32] = np.random.default_rng(1).integers(0, 256, (len(keys), 32), np.uint8)
    return header + records.tobytes()


def varied(keys):
    """Records of seven lengths and three kinds of tagging, in an order that can't be predicted."""
    wraps = [forms.LINKS[name][1] for name in ("ethernet", "ethernet", "vlan", "mpls")]
    templates = [
        forms.pcap([(forms.NOON, wrap(forms.ip(*forms.V4, PAYLOAD + bytes(extra))))])[24:]
        for wrap in wraps
        for extra in range(0, 28, 4)
    ]
    chosen = np.random.default_rng(2).integers(0, len(templates), len(keys))
    data = np.frombuffer(bytearray().join(templates[index] for index in chosen), np.uint8)
    sizes = np.array([len(template) for template in templates])[chosen]
    starts = (
        sizes.cumsum() - sizes + np.array([template.index(PAYLOAD) - 8 for template in templates])[chosen]
    )
    data[starts[:, None] + np.arange(8)] = keys.astype(">u8").view(np.uint8).reshape(-1, 8)
    return forms.pcap([]) + data.tobytes()


def cases(keys):
    """Each case's name, its keys, and a function that makes its file."""
    flood = np.random.default_rng(3).integers(0, 2**32, len(keys), np.uint64) << np.uint64(32) | np.uint64(7)
    for name in "pcap", "pcap-big-endian", "pcapng", "erf", "erf-in-pcap":
        yield name, keys, partial(capture, keys, forms.FORMATS[name])
    for name in (
        "vlan",
        "qinq",
        "mpls",
        "pseudowire",
        "pppoe",
        "snap",
        "sll",
        "sll2",
        "raw",
        "null",
        "ppp",
        "cisco-hdlc",
    ):
        link, wrap = forms.LINKS[name]
        yield name, keys, partial(capture, keys, partial(forms.pcap, link=link), wrap)
    yield "varied lengths and tags", keys, partial(varied, keys)
    yield "IPv6", keys, partial(capture, keys, pair=forms.V6)
    yield "flood with no repeats", flood, partial(capture, flood)
    for name, compress in forms.COMPRESSORS.items():
        yield name, keys, lambda compress=compress: compress(capture(keys))
        yield (
            f"{name}, many members",
            keys,
            lambda compress=compress: forms.members(compress, capture(keys), FRAME_BYTES),
        )


def check(leaves, keys):
    chunks = [
        c for c in sum_tiles([leaf.data for leaf in leaves], FIRST, LAST) if not c.section.by_destination
    ]
    found, counts = np.concatenate([c.keys for c in chunks]), np.concatenate([c.counts for c in chunks])
    if chunks[0].section == Section.SRC6:
        found = found[:, :1] << np.uint64(32) | found[:, 2:3] & np.uint64(0xFFFFFFFF)
    expected = np.unique(keys, return_counts=True)
    if not (np.array_equal(found[:, 0], expected[0]) and np.array_equal(counts, expected[1])):
        sys.exit("wrong cells")


def count(path, threads):
    with path.open("rb") as file:
        count_piece(file, None, last=True, on_leaf=(leaves := []).append, sample_stride=4096, threads=threads)
    return leaves


def measure(path, threads):
    """CPU seconds of one thread inside `Content` and outside it, then wall seconds on `threads`."""
    inside, chunks_of = 0, Content.__iter__

    def timed_chunks(content):
        nonlocal inside
        inside -= time.thread_time()
        for chunk in chunks_of(content):
            inside += time.thread_time()
            yield chunk
            inside -= time.thread_time()
        inside += time.thread_time()

    with mock.patch.object(Content, "__iter__", timed_chunks):
        start = time.thread_time()
        count(path, 1)
        whole = time.thread_time() - start
    start = time.perf_counter()
    count(path, threads)
    return inside, whole - inside, time.perf_counter() - start


def tiny_file_us():
    data, start = forms.pcap(forms.traffic(10, hours=1)[0]), time.process_time()
    for _ in range(10_000):
        count_piece(io.BytesIO(data), None, last=True, on_leaf=id, sample_stride=4096)
    return (time.process_time() - start) * 100


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--packets", type=float, default=2e6)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--only", nargs="*", default=[""], help="the cases whose names hold one of these")
    options = parser.parse_args()
    reuse_memory()
    packets = min(int(options.packets), PACKETS)
    with tempfile.TemporaryDirectory() as folder:
        times = {}
        src, dst = draw_pairs(np.random.default_rng(0))
        for name, keys, make in cases((src << np.uint64(32) | dst)[:packets]):
            if name == "pcap" or any(word in name for word in options.only):
                (path := Path(folder, name)).write_bytes(make())
                check(count(path, 1), keys)
                check(count(path, options.threads), keys)
                times[path] = []
        for _ in range(options.runs):
            for path, runs in times.items():
                runs.append(measure(path, options.threads))

    rows = {
        path.name: [statistics.median(t) / packets * 1e9 for t in zip(*runs, strict=True)]
        for path, runs in times.items()
    }
    print(f"| Case | Read and decompress | Beyond that | Against pcap | All, on {options.threads} threads |")
    print("| --- | ---: | ---: | ---: | ---: |")
    for name, (alone, beyond, threaded) in rows.items():
        print(f"| {name} | {alone:.0f} | {beyond:.0f} | {beyond / rows['pcap'][1]:.1f}x | {threaded:.0f} |")
    print(f"\nA file of 10 packets takes {tiny_file_us():.0f} µs.")


if __name__ == "__main__":
    main()
