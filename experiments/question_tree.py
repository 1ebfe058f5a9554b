"""Commands on a local cluster of many nodes and small tiles: their time, and the client's CPU and links.

    python -m experiments.question_tree DIR [NODES] [CELLS] [TILE_CELLS]

To time the client of 0.6.0, which sent every scan itself, run this file with that release's Python, in its
checkout and with PYTHONPATH=. See journal/question-tree.md.
"""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256
from ipaddress import IPv4Address
from pathlib import Path

import numpy as np

from bench import queries_day as day
from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.protocol.config import Settings

COUNTING = """
import atexit, sys, time
links = []
sys.addaudithook(lambda event, _: event == "socket.connect" and links.append(1))
atexit.register(lambda: print(len(links), time.process_time(), file=sys.stderr))
from hypersum.cli.main import main
main()
"""


def commands(folder: Path, seed: int) -> dict[str, str]:
    """Each seed asks about other addresses, so that the nodes remember no answer."""
    hosts = [IPv4Address(n) for n in day.hosts(np.random.default_rng(seed).uniform(0.4, 0.95, 5000)).tolist()]
    (feed := folder / f"feed{seed}.txt").write_text("\n".join(map(str, [*hosts, day.SCANNER])))
    return {
        "row": f"query {day.DAY} --src {hosts[0]}",
        "host": f"host {hosts[0]} {day.DAY}",
        "scanner's host": f"host {day.SCANNER} {day.DAY} --exclude {hosts[0]}",
        "top -n 1000, scanned": f"top {day.DAY} -n 1000 --exclude {hosts[0]}",
        "stats of a /3": f"stats {day.DAY} --src 32.0.0.0/3 --exclude {hosts[0]}",
        **{f"{name} of 5,000": f"{name} {day.DAY} --either @{feed}" for name in ("stats", "seen", "export")},
        "hunt": f"hunt {day.DAY} --exclude {hosts[0]}",
        "export": f"export {day.DAY}",
    }


def timed(store: Path, line: str) -> tuple[float, str]:
    began_s, command = time.monotonic(), [sys.executable, "-c", COUNTING, *line.split()]
    done = subprocess.run(command, env=os.environ | {"HYPERSUM_STORE": str(store)}, capture_output=True)
    took_s = time.monotonic() - began_s
    if done.returncode:
        raise SystemExit(f"{line}: {done.stderr.decode()}")
    links, cpu_s = done.stderr.split()[-2:]
    return (
        took_s,
        f"{took_s:6.2f} s {float(cpu_s):6.2f} CPU {int(links):4} links {sha256(done.stdout).hexdigest()[:4]}",
    )


def main(folder: Path, nodes: int = 48, cells: int = 20_000_000, tile_cells: int = 40_000) -> None:
    settings = Settings(keep_captures_s=0, keep_snapshots_s=5, tile_cells=tile_cells)
    cluster = local.up(folder / "cluster", nodes, "sqlite", settings)
    try:
        with Cluster(store := cluster.client_file) as client, ThreadPoolExecutor(30) as pool:
            if not client.days():
                files = ((f"tap{tap}", f"{h}.pcap.zst", day.capture(cells, h, tap)) for h, tap in day.FILES)
                list(pool.map(lambda file: client.upload(*file), files))
                client.publish(day.DAY)
            asked = [commands(folder, seed) for seed in range(34)]
            for name in asked[0]:
                print(f"{name:22}", *(timed(store, own[name])[1] for own in asked[:3]), sep=" |", flush=True)
            lines = [list(own.values())[n % 7] for n, own in enumerate(asked[4:])]
            times_s = [took_s for took_s, _ in pool.map(lambda line: timed(store, line), lines)]
            print(f"30 at once: median {np.median(times_s):.1f} s, slowest {max(times_s):.1f}", flush=True)
            os.kill(paused := cluster.nodes[nodes // 2].pid, signal.SIGSTOP)
            try:
                print("a node is paused:", timed(store, asked[3]["stats of a /3"])[1])
            finally:
                os.kill(paused, signal.SIGCONT)
    finally:
        local.down(folder / "cluster")


if __name__ == "__main__":
    main(Path(sys.argv[1]), *(int(float(word)) for word in sys.argv[2:]))
