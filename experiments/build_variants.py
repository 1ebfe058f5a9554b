"""Time `build` with one choice changed at a time, alternately.

python -m experiments.build_variants JOBS REPEATS PATH...
"""

import os
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from hypersum import build
from hypersum.capture import leaves
from hypersum.matrix import add
from hypersum.work import crew


def threads(count: int, _context: object, _start: object, arguments: tuple) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(count, initializer=crew._settle_in, initargs=arguments[:1])


def nothing_alone(blocks: list, lo: bytes, hi: bytes) -> list[tuple[int, bool]]:
    return [(block.first[0], False) for block in blocks]


VARIANTS = {
    "as it is": [],
    "threads": [(crew, "ProcessPoolExecutor", threads)],
    "glibc's defaults": [(build, "reuse_memory", lambda: None)],
    "every block encoded again": [(add, "_kinds", nothing_alone)],
    "a sort for each window": [(leaves, "BATCH_WINDOWS", 1)],
    "a sort for 32 windows": [(leaves, "BATCH_WINDOWS", 32), (leaves, "BATCH_BYTES", 32 << 20)],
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
    for name in list(VARIANTS) * int(repeats):
        started, used = time.perf_counter(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        environment = os.environ | {"VARIANT": name, "OPENBLAS_NUM_THREADS": "1"}
        answers.add(subprocess.check_output(sys.orig_argv, env=environment))
        walls[name].append(time.perf_counter() - started)
        cpus[name].append(sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - used)
    if len(answers) > 1:
        sys.exit("the variants disagree")
    for name in VARIANTS:
        wall, cpu = statistics.median(walls[name]), statistics.median(cpus[name])
        print(f"{name:28} {wall:6.2f} s (worst {max(walls[name]):.2f}), {cpu:.2f} s of CPU")


if __name__ == "__main__":
    main(*sys.argv[1:])
