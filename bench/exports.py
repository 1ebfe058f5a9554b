"""Time `hypersum export` in each format, and check what it wrote.

    python bench/exports.py STORE DAY [--dir DIR] [--repeats 3] [--cores N] [--cases parquet csv]

Times are those of the whole command, start-up and fsync included. The formats take turns. Each file
is read by another program, and its cells and packets are compared with the manifest's.
"""

import argparse
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import hypersum

CASES = ["parquet", "csv", "d4m", "mtx", "grb", "parquet --anonymize"]


def run(command):
    """Return wall seconds, CPU seconds and peak megabytes."""
    start = time.perf_counter()
    _, status, usage = os.wait4(os.posix_spawn(command[0], command, os.environ), 0)
    if status:
        sys.exit(f"failed: {' '.join(command)}")
    return time.perf_counter() - start, usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1024


def count(kind, path):
    """Return a file's cells and packets."""
    import duckdb

    if kind == "grb":
        import graphblas

        matrix = graphblas.Matrix.ss.deserialize(path.read_bytes())
        found = matrix.nvals, matrix.reduce_scalar().new().value
    elif kind == "mtx":
        import scipy.io

        matrix = scipy.io.mmread(path)
        found = matrix.nnz, matrix.data.sum()
    else:
        columns = {"src": "VARCHAR", "dst": "VARCHAR", "packets": "UBIGINT"}
        if kind == "parquet":
            table = duckdb.read_parquet(str(path))
        else:
            table = duckdb.read_csv(str(path), header=kind == "csv", columns=columns)
        found = table.aggregate("count(*), sum(packets)").fetchall()[0]
    rest = path.with_name(path.name + ".rest.csv")
    return [int(a + b) for a, b in zip(found, count("csv", rest) if rest.exists() else (0, 0), strict=True)]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("store")
    parser.add_argument("day")
    parser.add_argument("--dir", help="where the files go for a moment")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--cases", nargs="+", default=CASES, choices=CASES)
    parser.add_argument("--count", nargs=2, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.count:
        return print(*count(options.count[0], Path(options.count[1])))
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-options.cores :])
    day = hypersum.open(options.store).day(options.day)
    cells, packets = day.nnz, day.sum()
    results = {case: [] for case in options.cases}
    for repeat in range(options.repeats):
        for case in options.cases:
            with tempfile.TemporaryDirectory(dir=options.dir) as folder:
                kind, *flag = case.split()
                out, key = Path(folder, "out"), Path(folder, "key")
                key.write_bytes(os.urandom(32))
                command = [sys.executable, "-m", "hypersum", "export", options.day, "--store", options.store]
                command += ["--format", kind, "--out", str(out), *([*flag, str(key)] if flag else [])]
                results[case].append((*run(command), out.stat().st_size))
                if repeat == 0:
                    # In a process of its own, since a child's peak memory starts from its parent's.
                    check = [sys.executable, __file__, options.store, options.day, "--count", kind, out]
                    if (found := subprocess.check_output(check, text=True)) != f"{cells} {packets}\n":
                        sys.exit(f"{case}: wrote {found.strip()} cells and packets, not {cells} {packets}")
    print(f"{cells:,} cells, {len(os.sched_getaffinity(0))} cores, median (and worst) of {options.repeats}")
    print("| Format | Million cells/s | CPU ns a cell | Peak MB | Bytes a cell |")
    print("| --- | --- | --- | --- | --- |")
    for case, runs in results.items():
        wall, cpu, peak, size = zip(*runs, strict=True)
        speed = f"{cells / statistics.median(wall) / 1e6:.1f} ({cells / max(wall) / 1e6:.1f})"
        cost = f"{statistics.median(cpu) / cells * 1e9:.0f} | {max(peak):.0f} | {size[0] / cells:.1f}"
        print(f"| {case} | {speed} | {cost} |")


if __name__ == "__main__":
    main()
