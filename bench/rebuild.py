"""Compare a cluster's `rebuild` with Dask and Spark, alternately, on the same pinned cores.

    python -m bench.rebuild DIR --files 32 --cores 8 --peer-python PEERS/bin/python

DIR keeps the captures, which are written if they are missing. The cluster is timed from the request
until the new version is published, with TLS, both orientations, checks, fsync and three copies of
each tile. The peers are timed without any of those. Neither side's start-up is counted.
"""

import argparse
import os
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from bench import peers
from bench.build import DAY, captures, check, decompress, output_of, true_cells
from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.tap.sender import Sender
from hypersum.tap.sending import send


def compare(args: argparse.Namespace, files: list[Path], client_file: Path) -> dict[str, list[float]]:
    truth, times = true_cells(files, args.cores), defaultdict(list)
    totals = int(truth[None][1].sum()), len(truth[None][0])
    with Cluster(client_file) as cluster:
        for failure in send(Sender(cluster), files).failures:
            raise failure
        cluster.publish(DAY)
        for _ in range(args.repeats):
            times["decompression"].append(decompress(files, args.cores))
            started = time.perf_counter()
            cluster.rebuild(DAY)
            times["hypersum"].append(time.perf_counter() - started)
            print(cluster.manifest(DAY).timeline, file=sys.stderr)
            check(client_file, truth)
            for name in args.peers:
                with tempfile.TemporaryDirectory(dir=args.scratch) as scratch:
                    options = "--threads", args.cores, "--out", Path(scratch, "out")
                    result = output_of(args.peer_python, peers.__file__, name, *files, *options)
                if (result["packets"], result["cells"]) != totals:
                    sys.exit(f"{name} counted {result}, not {totals}")
                times[name].append(result["seconds"])
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--files", type=int, default=32)
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--nodes", type=int, default=8, help="they share the cores equally")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--peers", nargs="*", default=["dask", "spark"], choices=peers.PEERS)
    parser.add_argument("--peer-python", default=sys.executable)
    parser.add_argument("--scratch", type=Path, help="for the cluster's data and the peers' output")
    args = parser.parse_args()
    files = captures(args.folder, args.files)
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-args.cores :])
    with tempfile.TemporaryDirectory(dir=args.scratch) as scratch:
        cluster = local.up(Path(scratch), args.nodes)
        try:
            times = compare(args, files, cluster.client_file)
        finally:
            local.down(cluster.directory)
    median = {name: statistics.median(runs) for name, runs in times.items()}
    print("| | Median s | Worst s |\n| --- | --- | --- |")
    for name, runs in times.items():
        print(f"| {name} | {median[name]:.2f} | {max(runs):.2f} |")
    if args.peers:
        print(f"{min(map(median.get, args.peers)) / median['hypersum']:.2f}x as fast as the faster peer")


if __name__ == "__main__":
    main()
