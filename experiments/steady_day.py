"""Bytes written for each byte of a steady stream of captures, and then for one late file.

    python experiments/steady_day.py DIR [--packets 3e7] [--files 240] [--seconds 240]

Six nodes on loopback, on a real file system. The kernel counts what they write, and how much of that is
deleted before it reaches the disk. Run as a file, it works with release 0.4.0 too.
journal/additions.md has results.
"""

import argparse
import json
import shutil
import subprocess
import sys
import time
from datetime import UTC, datetime
from pathlib import Path

import numpy as np

from hypersum.client.cluster import Cluster
from hypersum.generate.check import compare_cells
from hypersum.generate.flows import Network
from hypersum.generate.records import stream
from hypersum.generate.traffic import Traffic, plan_files
from hypersum.generate.truth import truth_of

DAY = f"{datetime.now(UTC):%F}"


def cluster(command: str, folder: Path, *options: str) -> None:
    subprocess.run(
        [sys.executable, "-m", "hypersum", "cluster", command, "--dir", folder, *options], check=True
    )


def written(folder: Path) -> np.ndarray:
    """Return the bytes written so far, and those of them that were never flushed."""
    pids = [str(node["pid"]) for node in json.loads((folder / "cluster.json").read_bytes())]
    pids += [child for pid in pids for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]
    return np.array([Path(f"/proc/{pid}/io").read_text().split()[11::2] for pid in pids], int).sum(axis=0)


def matrix_blobs(folder: Path) -> set[Path]:
    return set(folder.glob(f"nodes/*/blobs/{DAY}/*.tile*"))


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path)
    for name, default in ("packets", 3e7), ("files", 240), ("seconds", 240):
        parser.add_argument(f"--{name}", type=float, default=default)
    options = parser.parse_args()
    traffic = Traffic(DAY, int(options.packets), taps=4, file_packets=int(options.packets / options.files))
    network, files, folder = Network(traffic), plan_files(traffic), options.folder
    cluster("up", folder, "--nodes", "6", "--detach")
    try:
        with Cluster(folder / "client.toml") as client:
            started_s = time.monotonic()
            for quarter in range(4):
                before, sent = written(folder), 0
                for at in range(len(files) * quarter // 4, len(files) * (quarter + 1) // 4):
                    sent += len(data := b"".join(stream(network, files[at])))
                    time.sleep(max(0, started_s + options.seconds * at / len(files) - time.monotonic()))
                    client.upload(files[at].tap, files[at].stem, data)
                ratio, dropped = (written(folder) - before) / sent
                print(f"quarter {quarter + 1}: {ratio:.2f} for each byte, {ratio - dropped:.2f} to the disk")
            client.publish(DAY)
            compare_cells(client, client.manifest(DAY), truth_of(network, files), files)
            late = Traffic(DAY, 48_000, taps=1, seed=1, scanner=None, file_packets=2000)
            data, blobs = b"".join(stream(Network(late), plan_files(late)[12])), matrix_blobs(folder)
            packets = client.upload("late", "late", data).packets
            client.publish(DAY)
            size = sum(path.stat().st_size for path in matrix_blobs(folder) - blobs)
            print(f"a late file of {packets} packets in {len(data)} bytes adds {size} bytes of tiles")
    finally:
        cluster("down", folder)
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
