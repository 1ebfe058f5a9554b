"""The seconds, CPU, calls and bytes of single rounds, on real nodes that run no background rounds.

    python experiments/round_costs.py DIR NODES PACKETS [--cores N] [--tile-cells N] [--set work.x.Y=1 ...]

About four packets in five are new cells. It runs the `hypersum` that it can import, so also an older one.
"""

import argparse
import importlib
import json
import mmap
import os
import shutil
import statistics
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import patch

import numpy as np
import zstandard
from msgspec.structs import replace

from hypersum.analysis.query.top import top
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.cli.main import main as command
from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.deploy.local_processes import stop
from hypersum.node.transport import Peers
from hypersum.periods import start_s

DAY = "2027-01-04"
PACKET = np.dtype([("head", "<u4", 4), ("ip", ">u4", 5)])
ROUND_ROUTES = ("add", "read", "lead", "inventory", "show", "blobs/2")
FILE_PACKETS = 1_000_000


def capture(packets: int, hour: int, seed: int) -> bytes:
    draw, records = np.random.default_rng(seed), np.zeros(packets, PACKET)
    records["head"] = start_s(DAY) + 3600 * hour, seed, 20, 20
    records["ip"][:, :3] = 0x45000014, 0, 0x40FD0000
    records["ip"][:, 1] = draw.integers(2**16, size=packets) << 16
    records["ip"][:, 3:] = (2 ** (23 * draw.random((packets, 2)))).astype(np.uint64) * 2654435761 % 2**32
    return zstandard.compress(
        struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101) + records.tobytes(), 1
    )


def node() -> None:
    """Count the calls of rounds in a file that the parent reads."""
    with Path(os.environ["ROUND_COSTS"], f"calls-{os.getpid()}").open("wb+") as file:
        file.truncate(8)
        calls, exchange = memoryview(mmap.mmap(file.fileno(), 8)).cast("Q"), Peers.exchange

    def counted(peers, line, method, route, *rest):
        calls[0] += route.lower().removeprefix("/peer/").removeprefix("calls/").startswith(ROUND_ROUTES)
        return exchange(peers, line, method, route, *rest)

    Peers.exchange = counted
    for name, _, value in (change.partition("=") for change in os.environ["ROUND_COSTS_SET"].split()):
        module, _, name = name.rpartition(".")
        setattr(importlib.import_module(f"hypersum.{module}"), name, json.loads(value))
    command()


def measure(cluster: Cluster, folder: Path, pids: list[int]) -> dict[str, float]:
    """Publish the day once the nodes are idle, and read a top list with a new client."""

    def cpu_s() -> float:
        children = (Path(f"/proc/{pid}/task/{pid}/children").read_text().split() for pid in pids)
        every = [*pids, *(int(child) for own in children for child in own)]
        return sum(time.clock_gettime(~pid << 3 | 2) for pid in every)

    def calls() -> int:
        return sum(int.from_bytes(path.read_bytes(), "little") for path in folder.glob("calls-*"))

    def idle_share() -> float:
        before_s = cpu_s()
        time.sleep(0.5)
        return 2 * (cpu_s() - before_s)

    any(idle_share() < 0.2 + 0.012 * len(pids) for _ in range(30))
    blobs = set(folder.glob(f"**/blobs/{DAY}/*"))
    before_calls, before_s, started_s = calls(), cpu_s(), time.time()
    cluster.publish(DAY)
    with Cluster(folder / "client.toml") as reader:
        top(view := View.open(reader, Selection((DAY,))), "fan-out")
        found = {"s": time.time() - started_s, "cpu_s": cpu_s() - before_s, "calls": calls() - before_calls}
        found["cells"] = view.totals().cells
    new = [path for path in folder.glob(f"**/blobs/{DAY}/*") if path not in blobs]
    for kind in "tile", "partial", "pages", "manifest", "receipts":
        found[f"{kind}_kB"] = (
            sum(p.stat().st_size for p in new if f".{kind}" in p.name and p.exists()) // 1000
        )
    return found | view.manifests[DAY].timeline


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, kind in ("folder", Path), ("nodes", int), ("packets", float):
        parser.add_argument(name, type=kind)
    parser.add_argument("--cores", default="1")
    parser.add_argument("--tile-cells", type=float, default=2e6)
    parser.add_argument("--set", nargs="*", default=[])
    options, describe, seeds = parser.parse_args(), local._describe, iter(range(10**6))

    def described(*arguments):
        one = describe(*arguments)
        return replace(one, command=(sys.executable, __file__, *one.command[4:-1], options.cores))

    def send(packets: int, hours: list[int]) -> None:
        def one(hour: int, seed: int) -> None:
            cluster.upload("tap", str(seed), capture(packets, hour, seed))

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(one, hours, seeds))

    changes = " ".join(["control.rounds.scheduler.GATHER_S=1e9", *options.set])
    os.environ |= {"ROUND_COSTS": str(options.folder), "ROUND_COSTS_SET": changes}
    with patch.object(local, "_describe", described):
        settings = local.Settings(tile_cells=int(options.tile_cells))
        pids = [one.pid for one in local.up(options.folder, options.nodes, settings=settings).nodes]
    try:
        with Cluster(options.folder / "client.toml") as cluster:
            send(FILE_PACKETS, [23 - at % 12 for at in range(int(options.packets) // FILE_PACKETS)])
            kinds = ("day", 0, 0, 1), ("close", 25_000, 40, 3), ("late", 2000, 40, 3), ("one", 2000, 1, 3)
            for name, packets, files, times in kinds:
                runs = [
                    send(packets, [23] * files) or measure(cluster, options.folder, pids)
                    for _ in range(times)
                ]
                medians = (
                    f"{key} {round(statistics.median(r.get(key, 0) for r in runs), 3)}" for key in runs[0]
                )
                print(f"{name}:", ", ".join(medians), flush=True)
    finally:
        stop(pids)
        shutil.rmtree(options.folder)


if __name__ == "__main__":
    node() if "ROUND_COSTS" in os.environ else main()
