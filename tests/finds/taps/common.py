"""What the scripts of this folder add to the library of the core's: timed captures, and watchers."""

import os
import struct
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "core"))
from lib import CLEANUP, CONTROL, HYPERSUM, Cluster, need, run, until

__all__ = ["CLEANUP", "CONTROL", "HYPERSUM", "need", "run", "until"]

HEADER = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)
TODAY_S = int(time.time()) // 86400 * 86400
DAY_S = TODAY_S - 86400
DAY = time.strftime("%Y-%m-%d", time.gmtime(DAY_S))


def packets(tag, count, first_s, step_s=1):
    """Return pcap records of UDP packets from 10.TAG.0.0/16."""
    parts = []
    for number in range(count):
        frame = bytes.fromhex("4500 001c 0000 0000 4011 0000") + bytes([10, tag, 0, number % 97, 10, 0, 0, 1])
        frame += struct.pack(">4H", 4000, 53, 8, number % 65535 + 1)
        second, fraction = divmod(round((first_s + number * step_s) * 10**6), 10**6)
        parts.append(struct.pack("<4I", second, fraction, len(frame), len(frame)) + frame)
    return b"".join(parts)


def site(folder):
    """Return a cluster that lists the tap east. Watchers keep their notes in the folder."""
    os.environ.update(XDG_STATE_HOME=str(folder / "state"), XDG_CACHE_HOME=str(folder / "cache"))
    (cluster := Cluster(folder, 3)).ok("tap", "add", "east")
    (folder / "east").mkdir()
    return cluster


class Watcher:
    def __init__(self, cluster, *words, store=None, program=HYPERSUM, cwd=None):
        self._log = cluster.dir / f"watcher-{time.monotonic_ns()}.txt"
        words = [program, "send", "--watch", *words, "--store", store or cluster.dir / "client.toml"]
        with self._log.open("wb") as log:
            self.process = subprocess.Popen(words, stdout=log, stderr=log, cwd=cwd)
        CLEANUP.callback(self.stop)
        self.wait_for("Watching")

    def said(self):
        return self._log.read_text()

    def wait_for(self, text):
        need(until(lambda: text in self.said(), 40, 0.05), f"no {text!r} in {self.said()!r}")

    def stop(self):
        self.process.terminate()
        self.process.wait()
