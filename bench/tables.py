"""What the table's steps cost: after a backlog, a rebuild, a close's files and a late file.

    python -m bench.tables DIR --nodes 3 --cells 1.5e8

The nodes have one core each, and the day is that of `bench.dense`. A clock runs from a publication until a
reader has its bytes, and CPU is counted for the same time. After a rebuild the captures are read again for
it. Memory leaves mapped files out. The last version must pass `verify`, with its bytes.
"""

import argparse
import tempfile
import time
import warnings
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import hypersum
from bench import drawn
from bench.dense import CLOSE_FILES, CLOSE_PACKETS, REST_S, Run, send_hour
from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.protocol.config import Settings


def time_table(run: Run, name: str) -> None:
    run.peak_mib, started_s, before_s = 0, time.monotonic(), run.cpu_s()
    hypersum.open(run.client).day(drawn.DAY, with_bytes=True)
    took = f"{time.monotonic() - started_s:.2f} s, {run.cpu_s() - before_s:.2f} CPU s"
    print(f"{name}: {took}, at most {run.peak_mib} MiB a node", flush=True)


def measure(run: Run, repeats: int) -> None:
    with ProcessPoolExecutor(2, get_context("spawn")) as taps:
        for sent in taps.map(partial(send_hour, run.client, run.cells, run.ipv6), range(24)):
            run.sent += sent
    with Cluster(run.client) as cluster:
        cluster.publish(drawn.DAY)
        time_table(run, "backlog")
        cluster.rebuild(drawn.DAY)
    time_table(run, "rebuild")
    time.sleep(REST_S)
    for kind, shape in {"late file": (1, 2000), "close": (CLOSE_FILES, CLOSE_PACKETS * run.cells)}.items():
        for _ in range(repeats):
            _, cpu_s = run.close(kind, *shape)
            time_table(run, f"{kind}, whose packets took {cpu_s:.2f} CPU s")
    run.check()
    print(f"{run.answers[0]:,} cells, verified")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("dir", type=Path)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--cells", type=float, default=1.5e8)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    options.dir.mkdir(parents=True, exist_ok=True)
    warnings.filterwarnings("ignore", ".*may be incomplete")
    with tempfile.TemporaryDirectory(dir=options.dir) as name:
        cluster = local.up(Path(name), options.nodes, settings=Settings(keep_snapshots_s=5))
        try:
            run = Run(cluster, Path(name, "client.toml"), options.cells, ipv6=True)
            with run.watching_memory():
                measure(run, options.repeats)
        finally:
            local.down(Path(name))


if __name__ == "__main__":
    main()
