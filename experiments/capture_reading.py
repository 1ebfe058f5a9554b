"""Other ways than taking turns to feed one uncompressed capture to several cores: FILE [THREADS].

Each digests and walks the whole file, each step in a thread of its own, and makes its leaves in a pool.
journal/capture-threads.md has the results.
"""

import mmap
import os
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain, cycle
from pathlib import Path

import numpy as np
from xxhash import xxh3_128

from hypersum.capture import leaves
from hypersum.capture.carry import Carry
from hypersum.capture.census import ONLY_PACKETS
from hypersum.capture.cutting import Cutter
from hypersum.capture.pieces import count_piece
from hypersum.capture.threads import ahead, in_order
from hypersum.matrix.cells import reuse_memory


def digested(chunks):
    digest = xxh3_128()
    for chunk in chunks:
        digest.update(chunk)
        yield chunk


def hand_over(pool, fd, size, step=8 << 20):
    """Four threads read into a ring, a fifth digests, and the caller walks."""
    ring = cycle(np.empty((11, step), np.uint8))
    tasks = ((next(ring).data, offset) for offset in range(0, size, step))
    chunks = in_order(pool, 4, lambda task: task[0][: os.preadv(fd, [task[0]], task[1])], tasks)
    return ahead(digested(ahead(chunks, 2)), 2)


def mapped(pool, fd, size, step=16 << 20):
    """The same without copies. A file that shrinks meanwhile kills the process."""

    def view(offset):
        flags = mmap.MAP_SHARED | mmap.MAP_POPULATE
        return memoryview(mmap.mmap(fd, min(step, size - offset), flags, mmap.PROT_READ, offset=offset))

    return ahead(digested(ahead(in_order(pool, 4, view, range(0, size, step)), 2)), 2)


def read_twice(pool, fd, size, step=4 << 20):
    """The digest and the walk each read the file into a buffer that stays in their own cache."""

    def chunks():
        buffer = np.empty(step, np.uint8).data
        return (buffer[: os.preadv(fd, [buffer], offset)] for offset in range(0, size, step))

    digest = pool.submit(lambda: sum(1 for _ in digested(chunks())))
    yield from chunks()
    digest.result()


def count(way, path, threads):
    with path.open("rb") as file, ThreadPoolExecutor(threads) as pool:
        if isinstance(way, int):
            return count_piece(file, None, last=True, on_leaf=id, sample_stride=4096, threads=way).end
        spread = partial(in_order, pool, threads)
        cutter, chunks = (
            Cutter(Carry(), 0, keep_keys=True),
            chain(way(pool, file.fileno(), path.stat().st_size), [b""]),
        )
        windows = ahead(chain.from_iterable(map(cutter.cut, chunks)), 4)
        groups = leaves.leaf_groups(windows)
        list(spread(partial(leaves.make_leaves, kinds=ONLY_PACKETS, sample_stride=4096), groups))
        return cutter.position.packets


if __name__ == "__main__":
    reuse_memory()
    threads = int(sys.argv[2]) if sys.argv[2:] else 8
    ways = {"one thread": 1, "count_piece": threads} | {
        f.__name__: f for f in (hand_over, mapped, read_twice)
    }
    times = {name: [] for name in ways}
    for _ in range(5):
        for name, way in ways.items():
            start = time.perf_counter()
            packets = count(way, Path(sys.argv[1]), threads)
            times[name].append((time.perf_counter() - start) / packets * 1e9)
    for name, runs in times.items():
        print(f"{name:14} {statistics.median(runs):5.1f} ns a packet ({min(runs):.1f} to {max(runs):.1f})")
