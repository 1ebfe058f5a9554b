"""The rounds of ten small closes, while one node stands still for a moment and while slots move.

    python -m bench.disturbed_rounds DIR [--nodes 5] [--packets 6e7]

Each node has a core, and about four packets in five are new cells. It prints the seconds from `publish` to a
new client's total, the nodes' CPU and the second attempts. It runs the `hypersum` that it can import.
DIR must be new, and is removed afterwards.
"""

import argparse
import json
import os
import shutil
import signal
import struct
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path

import numpy as np

from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.periods import start_s
from hypersum.protocol import api

DAY = "2026-01-05"
PACKET = np.dtype([("head", "<u4", 4), ("ip", ">u4", 5)])
FILE_PACKETS, CLOSE_FILES, CLOSE_PACKETS = 1_000_000, 8, 25_000
STILL_S = 1.8  # Too short for the node to be called down.
IDLE_SHARE = 0.06  # Of a node's core.


def capture(packets: int, hour: int, seed: int) -> bytes:
    """Return a file of skewed traffic within one second."""
    draw, records = np.random.default_rng(seed), np.zeros(packets, PACKET)
    records["head"] = start_s(DAY) + 3600 * hour + seed, 0, 20, 20
    records["ip"][:, :3] = 0x45000014, 0, 0x40FD0000
    records["ip"][:, 1] = draw.integers(2**16, size=packets) << 16
    records["ip"][:, 3:] = (2 ** (23 * draw.random((packets, 2)))).astype(np.uint64) * 2654435761 % 2**32
    return struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101) + records.tobytes()


class Site:
    """A local cluster, and the packets that it has been sent."""

    def __init__(self, folder: Path, nodes: int) -> None:
        self._folder, self._seeds, self._sent = folder, count(), 0
        self.grow(nodes)
        self._cluster = Cluster(folder / "client.toml")
        self._cluster.call(api.SetTap("tap", listed=True))

    def grow(self, nodes: int) -> None:
        self.nodes, cores = local.up(self._folder, nodes).nodes, sorted(os.sched_getaffinity(0))
        for at, node in enumerate(self.nodes):
            for task in Path(f"/proc/{node.pid}/task").iterdir():
                os.sched_setaffinity(int(task.name), [cores[at % len(cores)]])

    def _cpu_s(self) -> float:
        return sum(time.clock_gettime(~node.pid << 3 | 2) for node in self.nodes)

    def events(self, message: str) -> list[dict[str, float]]:
        lines = (line for node in self.nodes for line in node.log.read_text().splitlines())
        return [json.loads(line) for line in lines if f'"{message}' in line]

    def send(self, packets: int, hours: Sequence[int]) -> None:
        def one(hour: int, seed: int) -> None:
            self._cluster.upload("tap", str(seed), capture(packets, hour, seed))

        with ThreadPoolExecutor(3) as pool:
            list(pool.map(one, hours, self._seeds))
        self._sent += packets * len(hours)

    def settle(self) -> None:
        """Publish the day, and wait until the nodes have done what follows from that."""
        self._cluster.publish(DAY)
        quiet = 0
        while quiet < 7:
            before_s = self._cpu_s()
            time.sleep(1)
            quiet = (quiet + 1) * (self._cpu_s() - before_s < IDLE_SHARE * len(self.nodes))

    def close(self, name: str, *, stalls: bool = False) -> None:
        """A worker that `stalls` has none of the new leaves, as in a large close, which pushes them."""
        workers = {node.pid: Path(node.dir, "blobs", "captures") for node in self.nodes if not node.control}
        before = {pid: set(folder.glob("*.leaves*")) for pid, folder in workers.items()}
        self.send(CLOSE_PACKETS, [23] * CLOSE_FILES)
        if stalls:
            pid = min(workers, key=lambda pid: len(set(workers[pid].glob("*.leaves*")) - before[pid]))
            os.kill(pid, signal.SIGSTOP)
            (waking := threading.Timer(STILL_S, os.kill, (pid, signal.SIGCONT))).start()
        before_s, began_s = self._cpu_s(), time.time()
        version = self._cluster.publish(DAY).version
        with Cluster(self._folder / "client.toml") as reader:
            view = View.open(reader, Selection((DAY,)))
            if (packets := view.totals().packets) != self._sent:
                raise SystemExit(f"WRONG: {packets} packets, and {self._sent} were sent")
        took_s, cpu_s = time.time() - began_s, self._cpu_s() - before_s
        if stalls:
            waking.join()
        (last,) = (event for event in self.events("snapshot") if event["version"] == version)
        again = last["attempts"] - last["tasks"]
        print(
            f"{name:14} {took_s:5.2f} s, CPU {cpu_s:5.2f} s, {last['tasks']} tasks, {again} again", flush=True
        )
        if stalls:
            print("   ", view.manifests[DAY].timeline)
        time.sleep(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--packets", type=float, default=6e7)
    options = parser.parse_args()
    options.folder.mkdir()
    try:
        site = Site(options.folder, options.nodes - 1)
        site.send(FILE_PACKETS, [12 + at % 12 for at in range(int(options.packets) // FILE_PACKETS)])
        site.settle()
        for name in ["quiet"] * 2 + ["stands still"] + ["after that"] * 3:
            site.close(name, stalls=name == "stands still")
        site.settle()
        moves = len(site.events("moving slots"))
        site.grow(options.nodes)
        while len(site.events("moving slots")) == moves:
            time.sleep(0.2)
        for _ in range(4):
            site.close("slots move")
    finally:
        local.down(options.folder)
        shutil.rmtree(options.folder)


if __name__ == "__main__":
    main()
