"""Bytes and services counted in the upload, in a second pass as the product does, or not at all.

    python -m experiments.bytes_in_upload CAPTURES DAY SCRATCH [RUNS]

It sends a folder of `hypersum generate` to six nodes, each way in turn. Given `node ...` it is a node
that counts as $BYTES_WAY says, so it also serves as `bench.day`'s `--module`.
journal/bytes-and-services.md has the results.
"""

import asyncio
import os
import shutil
import subprocess
import sys
import time
from functools import partialmethod
from pathlib import Path

from hypersum.capture.census import Kind
from hypersum.control.rounds import measurer
from hypersum.node.counting import Counting
from hypersum.plan import stored
from hypersum.work.measuring import Pass


def count_in_the_upload():
    count, unmarked = Counting.count, stored._unmarked

    async def count_all(self, *given, **named):
        return await count(self, *given, **{"kinds": tuple(Kind)} | named)

    def set_on_leaves(self, push):
        self._push = lambda leaves: push([leaf for leaf in leaves if leaf.kind is Kind.PACKETS])

    Counting.count, Counting.on_leaves = count_all, property(lambda self: self._push, set_on_leaves)
    stored._unmarked = lambda piece: unmarked(piece.with_leaves([*piece.leaves, *piece.measures]))
    Pass.run = partialmethod(Pass.run, has_leaf=lambda _: True)


def run_once(way, captures, day, folder):
    import hypersum
    from hypersum.client.cluster import Cluster
    from hypersum.deploy import local
    from hypersum.protocol.config import Settings

    def from_here(words, *given, popen=subprocess.Popen, **named):
        return popen([__spec__.name if word == "hypersum" else word for word in words], *given, **named)

    def now():
        stats = (Path(f"/proc/{node.pid}/stat").read_text().split()[13:15] for node in nodes)
        return time.monotonic(), sum(int(ticks) for pair in stats for ticks in pair) / os.sysconf(
            "SC_CLK_TCK"
        )

    os.environ["BYTES_WAY"], popen, subprocess.Popen = way, subprocess.Popen, from_here
    os.environ["PYTHONPATH"] = str(Path(__file__).parents[1])
    try:
        nodes = local.up(folder, 6, "sqlite", Settings(audit_every_s=2, keep_snapshots_s=0)).nodes
        subprocess.Popen, store, marks = popen, folder / "client.toml", [now()]
        send = [sys.executable, "-m", "hypersum", "send", captures, "--store", store]
        subprocess.run(send, check=True, capture_output=True)
        marks.append(now())
        Cluster(store).publish(day)
        marks.append(now())
        if way != "none":
            hypersum.open(store).day(day).bytes.sum()
        marks.append(now())
        time.sleep(4)  # For the garbage to go.
        blobs = [path for path in folder.rglob("blobs/*/*") if path.is_file()]
        sizes = (
            sum(p.stat().st_size for p in blobs if kind in p.name) / 1e6 for kind in (".tile", ".leaves")
        )
        spans = (f"{at_s - marks[0][0]:.2f} s ({cpu_s - marks[0][1]:.1f})" for at_s, cpu_s in marks[1:])
        print(way, *spans, *(f"{size:.0f} MB" for size in sizes), sep=" | ", flush=True)
    finally:
        subprocess.Popen = popen
        local.down(folder)
        shutil.rmtree(folder, ignore_errors=True)


if __name__ == "__main__":
    if sys.argv[1] == "node":
        from hypersum.cli.main import main

        if os.environ["BYTES_WAY"] == "upload":
            count_in_the_upload()
        elif os.environ["BYTES_WAY"] == "none":
            measurer.Measurer.run = lambda _: asyncio.sleep(0)
        main()
    else:
        captures, day, scratch, *runs = sys.argv[1:]
        print("Way | Acknowledged (nodes' CPU) | Published | Bytes readable | Tiles | Leaves")
        for way in ["none", "pass", "upload"] * int(runs[0] if runs else 3):
            run_once(way, captures, day, Path(scratch) / "cluster")
