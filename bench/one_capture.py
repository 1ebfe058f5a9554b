"""Count one large capture on one thread and on several, against only reading and decompressing it.

    python -m bench.one_capture DIR [--packets 2e7] [--threads 8] [--runs 3]

DIR keeps the same packets in four forms, which are written if they are missing. Runs alternate, and the
figures are wall time in ns a packet: the median, and the worst. Every run's cells are checked.
"""

import argparse
import os
import statistics
import sys
import time
from collections import defaultdict
from functools import partial
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import numpy as np
import zstandard
from isal import igzip

from bench import plain_captures
from bench.build import captures
from bench.formats import check, count
from bench.peers import FILE_HEADER_BYTES, read_keys
from hypersum.matrix.cells import reuse_memory
from tests.capture import forms

FRAME_BYTES = 4 << 20
ZSTD = zstandard.ZstdCompressor(level=1).compress


def unzstd(path):
    return zstandard.ZstdDecompressor().stream_reader(path.open("rb"), 1 << 18, read_across_frames=True)


# How each form is made, and the plainest way to get its content back.
FORMS = {
    "One zstd stream": (ZSTD, unzstd),
    "One gzip stream": (partial(igzip.compress, compresslevel=1), igzip.open),
    "zstd frames of 4 MiB": (lambda data: forms.members(ZSTD, data, FRAME_BYTES), unzstd),
    "Uncompressed": (bytes, lambda path: path.open("rb")),
}


def write(folder, files, names):
    paths = {name: folder / f"{len(files)} {name}" for name in names}
    if not all(path.exists() for path in paths.values()):
        data = b"".join(unzstd(file).read()[bool(n) * FILE_HEADER_BYTES :] for n, file in enumerate(files))
        for name, path in paths.items():
            path.write_bytes(FORMS[name][0](data))
        os.sync()
    return paths


def drain(stream):
    buffer = bytearray(1 << 19)
    with stream:
        while stream.readinto(buffer):
            pass


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--packets", type=float, default=2e7)
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--only", nargs="*", default=[""], help="the forms whose names hold one of these")
    options = parser.parse_args()
    files = captures(options.folder, -(-int(options.packets) // plain_captures.PACKETS))
    names = [name for name in FORMS if any(word in name for word in options.only)]
    paths = write(options.folder, files, names)
    keys = np.concatenate([keys for file in files for keys in read_keys(file).values()])
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-options.threads :])
    reuse_memory()
    check(expected := count(next(iter(paths.values())), 1), keys)

    times = defaultdict(lambda: defaultdict(list))
    for _ in range(options.runs):
        for name, path in paths.items():
            for threads in 0, 1, options.threads:
                start = time.perf_counter()
                leaves = count(path, threads) if threads else drain(FORMS[name][1](path))
                times[name][threads].append((time.perf_counter() - start) / len(keys) * 1e9)
                if threads and leaves != expected:
                    sys.exit(f"{name} gives other leaves on {threads} threads")
    print(f"| | Read and decompress | 1 thread | {options.threads} threads | Over the first | Speed-up |")
    print("| --- | ---: | ---: | ---: | ---: | ---: |")
    for name, columns in times.items():
        alone, one, many = map(statistics.median, columns.values())
        cells = [f"{statistics.median(runs):.1f} ({max(runs):.1f})" for runs in columns.values()]
        print("|", " | ".join([name, *cells, f"{many / alone:.2f}x", f"{one / many:.1f}x"]), "|")


if __name__ == "__main__":
    main()
