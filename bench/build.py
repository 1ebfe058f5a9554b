"""Compare `hypersum build` with tuned peers, alternately, on the same pinned cores.

    python -m bench.build DIR --files 8 --cores 1 --peer-python PEERS/bin/python

DIR keeps the captures, which are written if they are missing. `build` is timed as a user runs it:
start-up, both orientations, checks and fsync included. The peers are timed without any of those.
Every run's totals are checked, and the first build is compared cell for cell with NumPy's count.
"""

import argparse
import compileall
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # Its idle threads spin, on the cores that are timed.

import numpy as np
import zstandard

import hypersum
from bench import peers, plain_captures, table_peers
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection

DAY = "2027-01-04"
METHOD = "graphblas-windows"  # The Graph Challenge's.
TUNED = ("graphblas", "polars", "duckdb", "clickhouse")


def captures(folder: Path, count: int) -> list[Path]:
    folder.mkdir(parents=True, exist_ok=True)
    files = [folder / f"{index:03}.pcap.zst" for index in range(count)]
    with ProcessPoolExecutor(4) as pool:
        missing = [index for index, path in enumerate(files) if not path.exists()]
        list(pool.map(partial(plain_captures.write, folder, 0), missing))
    return files


def true_cells(files: list[Path], threads: int) -> dict[str | None, peers.Cells]:
    """Each hour's cells, and the day's under None, by code that shares nothing with hypersum."""
    sums = peers.build_hours(files, threads, peers.count_keys, lambda h, parts: (h, peers.sum_cells(parts)))
    hours = {str(hour % 24): cells for hour, cells in sums}
    return {**hours, None: peers.sum_cells(list(hours.values()))}


def check(store: Path, truth: dict[str | None, peers.Cells]) -> None:
    for hour, (keys, counts) in truth.items():
        view = View.open(open_source(store), Selection.parse(DAY, hour=hour))
        flipped = keys << np.uint64(32) | keys >> np.uint64(32)
        order = np.argsort(flipped)
        for by_destination, expected in enumerate([(keys, counts), (flipped[order], counts[order])]):
            chunks = list(view.cells(by_destination=bool(by_destination)))
            found = np.concatenate([c.keys[:, 0] for c in chunks]), np.concatenate([c.counts for c in chunks])
            if not all(map(np.array_equal, found, expected)):
                sys.exit(f"build is wrong in hour {hour or 'all'}")


def drain(path: Path) -> None:
    buffer = bytearray(1 << 19)
    with zstandard.ZstdDecompressor().stream_reader(path.open("rb"), read_size=1 << 18) as stream:
        while stream.readinto(buffer):
            pass


def decompress(files: list[Path], cores: int) -> float:
    """In processes. Threads would queue for the GIL, and a higher floor flatters everyone."""
    with ProcessPoolExecutor(cores) as pool:
        pool.submit(int).result()  # Starts them all.
        started = time.perf_counter()
        list(pool.map(drain, files))
        return time.perf_counter() - started


def output_of(*command: object) -> dict:
    return json.loads(subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE).stdout)


def run_build(python: str, files: list[Path], cores: int, store: Path, *options: str) -> dict:
    started = time.perf_counter()
    output_of(python, "-m", "hypersum", "build", *files, "--out", store, "--jobs", cores, "--json", *options)
    seconds = time.perf_counter() - started
    return {
        **output_of(python, "-m", "hypersum", "manifest", DAY, "--store", store, "--json"),
        "seconds": seconds,
    }


def compare(args: argparse.Namespace, files: list[Path], truth: dict, cores: int) -> dict[str, list[float]]:
    # "packets-only" does the job of `peers.py`, and "hypersum" that of `table_peers.py`.
    builds = dict.fromkeys(("hypersum", "packets-only"), sys.executable)
    builds |= {"baseline": args.baseline} if args.baseline else {}
    totals, times = (int(truth[None][1].sum()), len(truth[None][0])), defaultdict(list)
    for repeat in range(args.repeats):
        times["decompression"].append(decompress(files, cores))
        for name in *builds, *args.peers:
            with tempfile.TemporaryDirectory(dir=args.scratch) as scratch:
                out = Path(scratch, "out")
                if name in builds:
                    result = run_build(
                        builds[name], files, cores, out, *["--packets-only"] * (name == "packets-only")
                    )
                else:
                    result = output_of(
                        args.peer_python, table_peers.__file__, name, *files, "--threads", cores, "--out", out
                    )
                if (result["packets"], result["cells"]) != totals:
                    sys.exit(f"{name} counted {result}, not {totals}")
                if name == "hypersum" and not repeat:
                    check(out, truth)
            times[name].append(result["seconds"])
    return times


def report(times: dict[str, list[float]]) -> None:
    median = {name: statistics.median(runs) for name, runs in times.items()}
    beyond = {name: seconds - median["decompression"] for name, seconds in median.items()}
    print("| | Median s | Worst s | Beyond decompression |\n| --- | --- | --- | --- |")
    for name, runs in times.items():
        print(f"| {name} | {median[name]:.2f} | {max(runs):.2f} | {beyond[name]:.2f} |")
    print(f"build takes {median['hypersum'] / median['decompression']:.2f} times as long as decompression")
    for own, rivals in ("hypersum", table_peers.PEERS), ("packets-only", TUNED), ("packets-only", [METHOD]):
        if best := min((name for name in rivals if name in times), key=median.get, default=None):
            print(f"{own} is {median[best] / median[own]:.2f} times as fast as {best}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("--files", type=int, default=8, help="of 5 million packets each")
    parser.add_argument("--cores", type=int, nargs="+", default=[1])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument(
        "--peers",
        nargs="*",
        choices=[*peers.PEERS, *table_peers.PEERS],
        default=[METHOD, *TUNED, *table_peers.PEERS],
    )
    parser.add_argument("--peer-python", default=sys.executable, help="a Python that has the peers")
    parser.add_argument("--baseline", help="a Python that has another version of hypersum")
    parser.add_argument("--scratch", default="/var/tmp", help="where results are written: a real disk")
    args = parser.parse_args()
    cpus = sorted(os.sched_getaffinity(0))
    if max(args.cores) > len(cpus):
        parser.error(f"this machine has {len(cpus)} cores")
    compileall.compile_dir(Path(hypersum.__file__).parent, quiet=1)  # As installing it does.
    files = captures(args.folder, args.files)
    truth = true_cells(files, max(args.cores))
    for cores in args.cores:
        os.sched_setaffinity(0, cpus[-cores:])  # Threads and programs started from here inherit it.
        print(f"\n{len(files)} files, {cores} of {len(cpus)} cores, {args.repeats} runs each\n", flush=True)
        report(compare(args, files, truth, cores))


if __name__ == "__main__":
    main()
