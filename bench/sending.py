"""`send` on a local cluster: many tiny files, and an upload whose node is killed or paused.

python -m bench.sending DIR tiny [--files 2500 10000]
python -m bench.sending DIR faults [--repeats 5]

DIR must be new, and is removed afterwards. Every total is checked.
"""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from hypersum.client.bodies import CHUNK_BYTES, Body
from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.periods import day_of
from hypersum.protocol import api
from tests.capture.forms import bulk

NOON_S = (int(time.time()) // 86400 + 1) * 86400 + 43200
DAY = day_of(NOON_S // 3600)
TINY_PACKETS, LARGE_PACKETS = 20, 3_000_000
random = np.random.default_rng(0)


def capture(packets):
    return bulk(
        np.full(packets, NOON_S), random.integers(2**32, size=packets) >> random.integers(32, size=packets)
    )


@contextmanager
def cluster_in(folder, nodes, catalog):
    try:
        yield local.up(folder, nodes, catalog)
    finally:
        local.down(folder)


def timed(*words):
    """Return a command's seconds, CPU seconds and peak megabytes."""
    started_s = time.perf_counter()
    command = subprocess.Popen(
        [sys.executable, "-m", "hypersum", *map(str, words)], stdout=subprocess.DEVNULL
    )
    _, status, used = os.wait4(command.pid, 0)
    if status:
        sys.exit(f"{words[0]} failed")
    return time.perf_counter() - started_s, used.ru_utime + used.ru_stime, used.ru_maxrss / 1024


def check(client, packets):
    if (found := client.publish(DAY).included_packets) != packets:
        sys.exit(f"published {found} packets of {packets}")


def tiny(options):
    for files in options.files:
        (tap := options.dir / f"tap-{files}").mkdir()
        for index in range(files):
            (tap / f"{index}.pcap").write_bytes(capture(TINY_PACKETS))
        with cluster_in(options.dir / f"cluster-{files}", 3, "sqlite") as cluster:
            wall_s, cpu_s, megabytes = timed("send", tap, "--store", cluster.client_file)
            publish_s = timed("publish", DAY, "--store", cluster.client_file)[0]
            check(client := Cluster(cluster.client_file), files * TINY_PACKETS)
            node_bytes = max(report.memory_bytes for report in client.call(api.GetStatus()).reports.values())
        print(
            f"{files} files: send {wall_s:.1f} s ({cpu_s:.1f} CPU-s, {megabytes:.0f} MB), "
            f"publish {publish_s:.1f} s, largest node {node_bytes / 2**20:.0f} MB"
        )


def upload_through(fault, cluster):
    """Return the seconds from half-way through an upload, when its node gets `fault`, to the receipt."""
    client, data, struck = Cluster(cluster.client_file), capture(LARGE_PACKETS), []
    nodes, reserve = {node.address: node for node in cluster.nodes}, client._reserve
    taken = []
    client._reserve = lambda *arguments: taken.append(reserve(*arguments)) or taken[-1]

    def strike(sent):
        if sent > len(data) / 2 and not struck:
            struck.append(time.perf_counter())
            os.killpg(nodes[taken[0]].pid, fault)

    body = Body(lambda: (data[at : at + CHUNK_BYTES] for at in range(0, len(data), CHUNK_BYTES)), len(data))
    try:
        client.upload("tap", "file", body, on_sent=strike)
        return time.perf_counter() - struck[0]
    finally:
        if struck and fault == signal.SIGSTOP:
            os.killpg(nodes[taken[0]].pid, signal.SIGCONT)


def faults(options):
    with cluster_in(options.dir / "cluster", 8, "etcd") as cluster:
        for name, fault in {"none": 0, "kill": signal.SIGKILL, "pause": signal.SIGSTOP}.items():
            times = []
            for _ in range(options.repeats):
                times.append(upload_through(fault, cluster))
                cluster = local.up(cluster.directory)
            print(f"{name}: " + " ".join(f"{seconds:.1f}" for seconds in sorted(times)) + " s")
        check(Cluster(cluster.client_file), 3 * options.repeats * LARGE_PACKETS)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("dir", type=Path)
    parser.add_argument("what", choices=["tiny", "faults"])
    parser.add_argument("--files", type=int, nargs="+", default=[2500, 10_000])
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    try:
        {"tiny": tiny, "faults": faults}[options.what](options)
    finally:
        shutil.rmtree(options.dir)
