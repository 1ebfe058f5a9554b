"""Three ways to keep a capture, alternately, on twelve one-core nodes on loopback.

    python -m experiments.capture_copies SCRATCH FILE...     # needs pyeclib

journal/capture-copies.md has the result.
"""

import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from hypersum.client.cluster import Cluster
from hypersum.cluster import api
from hypersum.cluster.config import Settings
from hypersum.cluster.deploy import local

NODES = 12
WAYS = {
    "three whole copies": ("hypersum", 1),
    "whole and 4+1": ("hypersum", 4),
    "Reed-Solomon 4+2": ("experiments.reed_solomon", 4),
}


def measure(folder: Path, files: list[Path], module: str, data_stripes: int) -> str:
    cluster = local.up(folder, NODES, "sqlite", Settings(data_stripes=data_stripes))
    local.down(folder)
    nodes = [
        subprocess.Popen(
            [
                "taskset",
                "-c",
                str(core),
                sys.executable,
                "-m",
                module,
                *node.command[node.command.index("node") :],
            ],
            stderr=subprocess.DEVNULL,
        )
        for core, node in enumerate(cluster.nodes)
    ]
    try:
        time.sleep(5)
        with Cluster(cluster.client_file) as client, ThreadPoolExecutor(len(files)) as senders:
            started_s = time.monotonic()
            acks = list(senders.map(partial(client.upload, "tap", "file"), files))
            upload_s, day = time.monotonic() - started_s, acks[0].days[0]
            stored = sum(path.stat().st_size for path in folder.glob("nodes/*/blobs/*/*.capture*"))
            client.publish(day)
            started_s = time.monotonic()
            client.rebuild(day)
            rebuild_s = time.monotonic() - started_s
            if client.call(api.GetDay(day)).included_packets != sum(ack.packets for ack in acks):
                raise SystemExit("the rebuilt day has the wrong total")
        size = sum(file.stat().st_size for file in files)
        return f"upload {upload_s:.2f} s, rebuild {rebuild_s:.2f} s, stored {stored / size:.2f}x"
    finally:
        for node in nodes:
            node.terminate()
        for node in nodes:
            node.wait()
        shutil.rmtree(folder)


if __name__ == "__main__":
    for _ in range(3):
        for way, how in WAYS.items():
            print(f"{way}: {measure(Path(sys.argv[1]), list(map(Path, sys.argv[2:])), *how)}", flush=True)
