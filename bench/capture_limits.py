"""CPU time and peak memory of `count_piece` on very large and on hostile inputs.

    python bench/capture_limits.py

Each case is streamed from a generator, in a fresh process. Its time leaves out the generator's.
Memory is the whole process's peak, of which the empty file's is the fixed part.
"""

import gzip
import os
import resource
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from itertools import chain, repeat
from multiprocessing import get_context
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
sys.path.insert(0, str(Path(__file__).parents[1]))

import numpy as np
import zstandard

from hypersum.capture.pieces import count_piece
from hypersum.errors import Refused
from hypersum.matrix.cells import reuse_memory
from tests.capture import forms

STEP = 20_000
RNG = np.random.default_rng(0)
NG = forms.Ng()


class Generated:
    def __init__(self, parts):
        self.parts, self.held, self.size, self.cost_s = iter(parts), memoryview(b""), 0, 0.0

    def read(self, size):
        start = time.process_time()
        self.held = self.held or memoryview(next(self.parts, b""))
        self.cost_s += time.process_time() - start
        data, self.held = self.held[:size], self.held[size:]
        self.size += len(data)
        return data

    def readinto(self, buffer):
        data = self.read(len(buffer))
        buffer[: len(data)] = data
        return len(data)


def packets(count, sources, hours=1, pair=forms.V4):
    """82-byte records (102 for IPv6), whose sources and hours are drawn afresh for each."""
    yield forms.pcap([])
    record = forms.pcap([(0, forms.ethernet(forms.ip(*pair, bytes(32))))])[24:]
    records, at = np.tile(np.frombuffer(record, np.uint8), (STEP, 1)), 42
    for _ in range(int(count) // STEP):
        seconds = forms.NOON + RNG.integers(0, 3600 * hours, STEP) // 3600 * 3600
        records[:, :4] = seconds.astype("<u4").view(np.uint8).reshape(-1, 4)
        records[:, at : at + 4] = sources().astype(">u4").view(np.uint8).reshape(-1, 4)
        yield records.tobytes()


def skewed():
    return (1 - RNG.random(STEP)) ** -8 % 2**32


def spoofed():
    return RNG.integers(0, 2**32, STEP)


def long_window():
    parameters = zstandard.ZstdCompressionParameters(window_log=27, hash_log=10, strategy=1)
    writer = zstandard.ZstdCompressor(compression_params=parameters).compressobj()
    return [*filter(None, map(writer.compress, packets(2e6, lambda: np.ones(STEP)))), writer.flush()]


def bomb():
    compress = forms.COMPRESSORS["zstd"]
    return chain([compress(NG.section())], repeat(compress(NG.block(0xBAD, bytes(15 << 20))) * 1000))


def tiny_members(count):
    record = forms.pcap([(forms.NOON, forms.ethernet(forms.ip(*forms.V4)))])
    return chain([gzip.compress(record[:24])], repeat(gzip.compress(record[24:]) * 1000, count // 1000))


CASES = {
    "An empty file": list,
    "2 GB": lambda: packets(2e9 / 82, skewed),
    "20 GB": lambda: packets(20e9 / 82, skewed),
    "A flood with no repeats": lambda: packets(2e7, spoofed),
    "The same in IPv6": lambda: packets(1e7, spoofed, pair=forms.V6),
    "24 hours, shuffled": lambda: packets(2e7, skewed, hours=24),
    "2,000 hours, shuffled": lambda: packets(2e7, skewed, hours=2000),
    "Random timestamps": lambda: packets(1e9, skewed, hours=500_000),
    "Records of 16 MiB": lambda: chain(
        [forms.pcap([])], repeat(forms.pcap([(1, bytes(2**24 - 16))])[24:], 100)
    ),
    "A zstd window of 128 MiB": long_window,
    "A gzip member for each packet": lambda: tiny_members(200_000),
    "An endless zstd bomb": bomb,
    "Endless untimed packets": lambda: chain(
        [NG.section() + NG.interface()], repeat(NG.simple(bytes(60)) * STEP)
    ),
}


def run(name):
    reuse_memory()
    stream, start = Generated(CASES[name]()), time.process_time()
    try:
        census = count_piece(stream, None, last=True, on_leaf=id, sample_stride=4096)
        outcome = f"{sum(hour.packets for hour in census.hours):,} packets"
    except Refused:
        outcome = "refused"
    seconds, peak_kib = (
        time.process_time() - start - stream.cost_s,
        resource.getrusage(resource.RUSAGE_SELF).ru_maxrss,
    )
    return f"| {name} | {stream.size / 1e6:,.0f} | {outcome} | {seconds:.2f} | {peak_kib >> 10} |"


if __name__ == "__main__":
    print("| Input | MB read | Outcome | CPU seconds | Peak MiB |\n| --- | ---: | --- | ---: | ---: |")
    with ProcessPoolExecutor(2, get_context("spawn"), max_tasks_per_child=1) as pool:
        for row in pool.map(run, CASES):
            print(row, flush=True)
