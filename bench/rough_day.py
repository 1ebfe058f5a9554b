"""Send a day of rough captures to a local cluster at once, and kill nodes meanwhile.

    python -m bench.rough_day DIR [--nodes 200] [--taps 40] [--files 36] [--packets N] [--seed S]

The taps have mirrors, several threads or restarted writers, and all have stray times (`rough_taps.py`).
Every other tap is listed. A tap's neighbouring files go by different `send` commands, so that they race, and
another command sends some of them again. Some taps write theirs under `send --watch --remove-sent` instead.
The coordinator and 1% of the nodes are killed three times. Then each tap sends a slice and a merge.
Every hourly cell, also of the strays' days, is compared with a plain count of the writers' records.
It exits non-zero if one differs or a sender fails. DIR must be new, and is removed if all was right.
"""

import argparse
import csv
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack
from datetime import datetime
from functools import cache, partial
from itertools import cycle, pairwise
from pathlib import Path

import zstandard

from bench.rough_taps import KINDS, THREADS, cuts_of, threads, write_tap
from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.deploy.local_processes import spawn
from hypersum.errors import HypersumError
from hypersum.protocol import api

HYPERSUM = sys.executable, "-m", "hypersum"
DAY = "2026-01-05"
FOLLOWED_EVERY = 7  # One tap in so many has a watcher.
WRITES_EACH, WRITE_S = 4, 0.5  # A followed file grows so many times, at these intervals.
SENDERS_EACH = 3  # Of a tap.
KILLS_AT = 0.1, 0.35, 0.6  # Shares of the files that have been acknowledged.
AWAY_S = 20
STARTED_S = time.monotonic()


def say(text):
    print(f"{time.monotonic() - STARTED_S:4.0f} s: {text}", flush=True)


def generate(options):
    """Write all taps' files, and return each tap's kind, the day's cells and the copied ends."""
    words = f"--packets {options.packets} --file-packets {options.packets} --taps {options.taps}"
    words += f" --day {DAY} --seed {options.seed} --compression none"
    subprocess.run([*HYPERSUM, "generate", options.dir / "streams", *words.split()], check=True)
    streams, truth, copied_ends = sorted(options.dir.glob("streams/*/*.pcap")), Counter(), {}
    kinds = dict(zip((stream.parent.name for stream in streams), cycle(KINDS)))
    write = partial(write_tap, folder=options.dir, files=options.files, seed=options.seed)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for cells, ends in pool.map(write, streams, kinds.values()):
            truth.update(cells)
            copied_ends |= ends
    say(f"{len(truth)} hourly cells have {truth.total()} packets")
    return kinds, truth, copied_ends


def turned_away(options, copied_ends):
    """Return the cells of those copied ends whose files have got no acknowledgement."""
    acks = map(json.loads, (options.dir / "sent.jsonl").read_text().splitlines())
    taken = {(path.parent.name, path.name.partition(".")[0]) for path in (Path(ack["file"]) for ack in acks)}
    files = sorted(copied_ends.keys() - taken)
    say(f"{len(copied_ends)} files have a copied end, and these were turned away: {files}")
    return sum((copied_ends[file] for file in files), Counter())


def kill_some(cluster, pids, rng):
    """Kill the coordinator and some others, and start them again later. Return whether there was one."""
    try:
        with Cluster(cluster.client_file) as client:
            status = client.call(api.GetStatus())
    except HypersumError as error:
        say(f"no status: {error}")
        return False
    ids = {status.coordinator, *rng.sample(sorted(pids), len(pids) // 100 + 1)}
    say(f"killing {sorted(ids)}, of which {status.coordinator} coordinates term {status.term}")
    for node in (victims := [node for node in cluster.nodes if node.id in ids]):
        os.killpg(pids[node.id], signal.SIGKILL)
    time.sleep(AWAY_S)
    for node in victims:
        pids[node.id] = spawn(node.command, node.log)
    return True


def write_slowly(files, spool):
    """Write the files again, uncompressed and in turn, each in a few writes that end inside records."""
    for path in files:
        data = zstandard.decompress(path.read_bytes())
        with (spool / path.stem).open("wb", buffering=0) as file:
            for first, end in pairwise(cuts_of(data, WRITES_EACH)):
                file.write(data[first:end])
                time.sleep(WRITE_S)


class Senders(ExitStack):
    """The `send` commands that are running. They all report to one file."""

    def __init__(self, cluster, options):
        super().__init__()
        self.command = [*HYPERSUM, "send", "--store", cluster.client_file, "--json"]
        self.options, self.log = options, options.dir / "sent.jsonl"
        self.output = self.enter_context(self.log.open("ab"))

    def start(self, *words, **more):
        homes = dict.fromkeys(("XDG_STATE_HOME", "XDG_CACHE_HOME"), str(self.options.dir / "notes"))
        # Linux shares the cores among sessions, and each node has its own.
        sender = subprocess.Popen(
            [*self.command, *words],
            stdout=self.output,
            env=os.environ | homes,
            start_new_session=True,
            **more,
        )
        self.callback(sender.kill)
        return sender

    def send(self, files, **more):
        return self.start(f"--jobs={self.options.files}", *files, **more)

    def follow(self, tap):
        """Have a watcher follow the tap's files as they are written. Then send what it has left."""
        (spool := self.options.dir / "spools" / tap.name).mkdir(parents=True)
        watcher = self.start("--watch", "--remove-sent", spool)
        write_slowly(sorted(tap.iterdir()), spool)
        has_failed = watcher.poll() is not None
        watcher.terminate()
        watcher.wait()
        left = sorted(spool.glob("*.pcap"))
        return has_failed or (left and self.send(left).wait())


def send(cluster, options):
    """Send the writers' files, and those that go again, through the kills. Return how many senders failed."""
    rng, pids = random.Random(options.seed), {node.id: node.pid for node in cluster.nodes}
    taps = sorted(options.dir.glob("written/*/"))
    kills, shown = [share * options.taps * options.files for share in KILLS_AT], 0
    with Senders(cluster, options) as senders, ThreadPoolExecutor(len(taps) * (SENDERS_EACH + 1)) as pool:
        followed = taps[::FOLLOWED_EVERY]
        batches = [sorted(tap.iterdir()) for tap in options.dir.glob("again/*/")]
        for tap in sorted({*taps} - {*followed}):
            batches += [sorted(tap.iterdir())[first::SENDERS_EACH] for first in range(SENDERS_EACH)]
        ends = [pool.submit(senders.follow, tap) for tap in followed]
        ends += [pool.submit(senders.send(files).wait) for files in batches]
        while not all(end.done() for end in ends):
            if (acknowledged := senders.log.read_bytes().count(b"\n")) >= shown + 200:
                say(f"{(shown := acknowledged)} files are acknowledged")
            if kills and acknowledged >= kills[0] and kill_some(cluster, pids, rng):
                del kills[0]
            time.sleep(0.2)
    failed = sum(bool(end.result()) for end in ends)
    say(f"the backlog has ended after {len(KILLS_AT) - len(kills)} kills, and {failed} senders failed")
    return failed


def send_copies(cluster, options):
    """They are turned away. Only the cells are judged, since the exit status depends on the tap's writers."""
    with Senders(cluster, options) as senders, (options.dir / "turned-away.txt").open("ab") as messages:
        taps = options.dir.glob("copies/*/")
        for sender in [senders.send(sorted(tap.iterdir()), stderr=messages) for tap in taps]:
            sender.wait()
    say("the slices and merges have been offered")


def key_of(src, dst):
    if src == "unaddressed":
        return bytes.fromhex(dst.removeprefix("ethertype-0x"))
    family = socket.AF_INET6 if ":" in src else socket.AF_INET
    return socket.inet_pton(family, src) + socket.inet_pton(family, dst)


def read_back(cluster, folder):
    hour_of = cache(lambda text: int(datetime.fromisoformat(text).timestamp()) // 3600)
    cells, store = Counter(), ("--store", cluster.client_file)
    with Cluster(cluster.client_file) as client:
        status = client.call(api.GetStatus())
    say(f"the coordinator changed {status.term - cluster.status.term} times")
    for day in (one.day for one in status.days):
        subprocess.run([*HYPERSUM, "publish", day, *store], check=True)
        out = folder / f"{day}.csv"
        subprocess.run([*HYPERSUM, "export", day, "--each", "hour", "--out", out, *store], check=True)
        with out.open() as file:
            for row in csv.DictReader(file):
                cells[hour_of(row["hour"]), key_of(row["src"], row["dst"])] += int(row["packets"])
    return cells


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("dir", type=lambda text: Path(text).resolve())
    for name, default in {"nodes": 200, "taps": 40, "files": 36, "packets": 20_000_000, "seed": 0}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    (options := parser.parse_args()).dir.mkdir()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Or the nodes would outlive the run.
    kinds, truth, copied_ends = generate(options)
    cluster = local.up(options.dir / "cluster", options.nodes, "etcd", control_nodes=5)
    try:
        say(f"{options.nodes} nodes are up")
        for tap in list(kinds)[::2]:
            writers = THREADS if kinds[tap] is threads else 1
            subprocess.run(
                [*HYPERSUM, "tap", "add", tap, f"--writers={writers}", "--store", cluster.client_file],
                check=True,
                stdout=subprocess.DEVNULL,
            )
        failed = send(cluster, options)
        truth -= turned_away(options, copied_ends)
        send_copies(cluster, options)
        cells = read_back(cluster, options.dir)
    finally:
        local.down(cluster.directory)
    wrong = [(key, cells[key], truth[key]) for key in cells.keys() | truth if cells[key] != truth[key]]
    say(f"{len(cells)} hourly cells with {cells.total()} packets were read, and {len(wrong)} are wrong")
    if wrong or failed:
        sys.exit(f"{failed} senders failed; the first wrong cells, as read and as counted: {wrong[:10]}")
    shutil.rmtree(options.dir)


if __name__ == "__main__":
    main()
