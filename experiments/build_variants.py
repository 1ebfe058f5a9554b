"""Time `build` with one choice changed at a time, alternately.

python -m experiments.build_variants JOBS REPEATS PATH...

ONLY in the environment is a regular expression that picks variants.
"""

import multiprocessing
import os
import re
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from hypersum import build
from hypersum.capture import leaves, piles
from hypersum.matrix import add, cells
from hypersum.matrix.keys import Section
from hypersum.work import crew


def threads(count: int, _context: object, _start: object, arguments: tuple) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(count, initializer=crew._settle_in, initargs=arguments[:1])


def nothing_alone(blocks: list, lo: bytes, hi: bytes) -> list[tuple[int, bool]]:
    return [(block.first[0], False) for block in blocks]


def doubled(root: Path, processes: int) -> crew.Crew:
    """The kernel then shares the cores evenly, so that no slow one is left with a last file."""
    return crew.Crew(root, 2 * processes)


def pinned(*arguments: object, start=crew._start_process) -> None:
    number = int(multiprocessing.current_process().name.rpartition("-")[2])
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, [cores[number % len(cores)]])
    start(*arguments)


def on_two_threads(*fields: object) -> crew.FileCount:
    return crew.FileCount(*fields[:-1], threads=2)


class SortedBatches:
    """A pile with no table. It sorts every packet, some windows at a time, and merges the batches."""

    def __init__(self, windows: int, section: Section) -> None:
        self.windows, self.section, self.size, self.keys, self.batches = windows, section, 0, [], []

    def put(self, keys: cells.Words) -> None:
        self.keys.append(keys.copy())
        if len(self.keys) == self.windows:
            self.sort()

    def sort(self) -> None:
        batch, self.keys = cells.count_packets(self.section, np.concatenate(self.keys)), []
        self.batches.append(cells.Cells(self.section, batch.keys.copy(), batch.counts.copy()))
        self.size += batch.keys.nbytes + batch.counts.nbytes

    def cells(self) -> cells.Cells:
        if self.keys:
            self.sort()
        return cells.add(self.batches)


VARIANTS = {
    "as it is": [],
    "threads": [(crew, "ProcessPoolExecutor", threads)],
    "glibc's defaults": [(build, "reuse_memory", lambda: None)],
    "every block encoded again": [(add, "_kinds", nothing_alone)],
    "a sort for each window": [(leaves, "Pile", partial(SortedBatches, 1))],
    "a sort for 8 windows": [(leaves, "Pile", partial(SortedBatches, 8))],
    "twice the workers": [(build, "Crew", doubled)],
    "pinned workers": [(crew, "_start_process", pinned)],
    "two threads for each file": [(build, "FileCount", on_two_threads)],
    "a table of 512 KiB": [(piles, "TABLE_BYTES", 1 << 19)],
    "a table of 8 MiB": [(piles, "TABLE_BYTES", 8 << 20)],
}


def run_variant(name: str, jobs: int, paths: list[str]) -> None:
    for change in VARIANTS[name]:
        setattr(*change)
    with tempfile.TemporaryDirectory(dir="/var/tmp") as out:
        print(build.build(paths, Path(out), jobs=jobs).days)  # A round checks its own fingerprints.


def main(jobs: str, repeats: str, *paths: str) -> None:
    if name := os.environ.get("VARIANT"):
        return run_variant(name, int(jobs), list(paths))
    walls, cpus, answers = defaultdict(list), defaultdict(list), set()
    chosen = [name for name in VARIANTS if re.search(os.environ.get("ONLY", ""), name)]
    for name in chosen * int(repeats):
        started, used = time.perf_counter(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        environment = os.environ | {"VARIANT": name, "OPENBLAS_NUM_THREADS": "1"}
        answers.add(subprocess.check_output(sys.orig_argv, env=environment))
        walls[name].append(time.perf_counter() - started)
        cpus[name].append(sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - used)
    if len(answers) > 1:
        sys.exit("the variants disagree")
    for name in chosen:
        wall, cpu = statistics.median(walls[name]), statistics.median(cpus[name])
        print(f"{name:28} {wall:6.2f} s (worst {max(walls[name]):.2f}), {cpu:.2f} s of CPU")


if __name__ == "__main__":
    main(*sys.argv[1:])
