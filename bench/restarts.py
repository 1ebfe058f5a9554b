"""Send a day of restarted writers and stray times to a local cluster at once, and kill nodes meanwhile.

    python -m bench.restarts DIR [--nodes 240] [--taps 40] [--files 36] [--packets N] [--listed]

Each tap's generated stream gets wrong times, and is cut into files of which most overlap their neighbours.
Neighbours go by different `send` commands, so that they race. The coordinator and 1% of the nodes are killed
three times. Every hourly cell, also of the strays' days, is compared with a plain count of the streams.
It exits non-zero if one differs or a sender fails. DIR must be new, and is removed if all was right.
"""

import argparse
import csv
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from datetime import datetime
from functools import cache, partial
from itertools import pairwise
from pathlib import Path

import zstandard

from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.deploy.local_processes import spawn
from hypersum.errors import HypersumError
from hypersum.protocol import api

HYPERSUM = sys.executable, "-m", "hypersum"
DAY = "2026-01-05"
PCAP_HEADER_BYTES, RECORD = 24, struct.Struct("<IIII")
ETHERTYPE = slice(12, 14)
ADDRESSES = {b"\x08\x00": slice(26, 34), b"\x86\xdd": slice(22, 54)}  # In a frame, by its EtherType.
REACHES = 0, 0, 5, 10, 40, 400  # Packets beyond a cut. One alone would pass for a mirror's duplicate.
STRAY_EVERY = 5000
SENDERS_EACH = 3  # Of a tap.
KILLS_AT = 0.1, 0.35, 0.6  # Shares of the files that have been acknowledged.
AWAY_S = 20
STARTED_S = time.monotonic()


def say(text):
    print(f"{time.monotonic() - STARTED_S:4.0f} s: {text}", flush=True)


def records_of(data):
    at = PCAP_HEADER_BYTES
    while at < len(data):
        yield data[at : (at := at + RECORD.size + RECORD.unpack_from(data, at)[2])]


def count(records):
    """Return the packets of each hour and pair of addresses, or EtherType where there are none."""
    cells = Counter()
    for record in records:
        frame = record[RECORD.size :]
        cells[RECORD.unpack_from(record)[0] // 3600, frame[ADDRESSES.get(frame[ETHERTYPE], ETHERTYPE)]] += 1
    return cells


def mistimed(record, rng):
    second, micro, *sizes = RECORD.unpack_from(record)
    wrong = rng.choice([(0, 0), (0, micro), (2**32 - 1, 0), (second - 5 * 3600, micro)])
    return RECORD.pack(*wrong, *sizes) + record[RECORD.size :]


def cut(options, path):
    """Replace a tap's stream with its writers' files, and return its cells and the packets written twice."""
    rng, data = random.Random(f"{options.seed} {path.parent.name}"), path.read_bytes()
    records = list(records_of(data))
    cuts = [len(records) * number // options.files for number in range(options.files + 1)]
    near_cuts = [at + rng.randrange(-10, 10) for at in cuts[1:-1:3]]
    for at in {*near_cuts, *rng.sample(range(len(records)), len(records) // STRAY_EVERY)}:
        records[at] = mistimed(records[at], rng)
    written = 0
    for number, (first, end) in enumerate(pairwise(cuts)):
        own = records[max(0, first - rng.choice(REACHES)) : end + rng.choice(REACHES)]
        content = data[:PCAP_HEADER_BYTES] + b"".join(own)
        path.with_name(f"{number:04}.pcap.zst").write_bytes(zstandard.compress(content, 1))
        written += len(own)
    path.unlink()
    return count(records), written - len(records)


def generate(options, folder):
    words = f"--packets {options.packets} --file-packets {options.packets} --taps {options.taps}"
    words += f" --day {DAY} --seed {options.seed} --compression none"
    subprocess.run([*HYPERSUM, "generate", folder, *words.split()], check=True)
    truth, twice = Counter(), 0
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for cells, common in pool.map(partial(cut, options), sorted(folder.glob("*/*.pcap"))):
            truth.update(cells)
            twice += common
    say(f"{len(truth)} hourly cells have {truth.total()} packets, and {twice} packets are in two files")
    return truth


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


def send(cluster, options, kills_at):
    """Return how many senders failed."""
    rng, pids = random.Random(options.seed), {node.id: node.pid for node in cluster.nodes}
    command = [*HYPERSUM, "send", "--store", cluster.client_file, "--json", f"--jobs={options.files}"]
    environment = os.environ | dict.fromkeys(("XDG_STATE_HOME", "XDG_CACHE_HOME"), str(options.dir / "notes"))
    kills, senders, shown = [share * options.taps * options.files for share in kills_at], [], 0
    with ExitStack() as stack, (log := options.dir / f"sent-{len(kills_at)}").open("ab") as output:
        for tap in options.dir.glob("taps/*/"):
            for first in range(SENDERS_EACH):
                files = sorted(tap.iterdir())[first::SENDERS_EACH]
                # Linux shares the cores among sessions, and each node has its own.
                senders.append(
                    subprocess.Popen(command + files, stdout=output, env=environment, start_new_session=True)
                )
                stack.callback(senders[-1].kill)
        while None in [sender.poll() for sender in senders]:
            if (acknowledged := log.read_bytes().count(b"\n")) >= shown + 100:
                say(f"{(shown := acknowledged)} files are acknowledged")
            if kills and acknowledged >= kills[0] and kill_some(cluster, pids, rng):
                del kills[0]
            time.sleep(0.2)
    failed = sum(bool(sender.returncode) for sender in senders)
    say(f"the backlog has ended after {len(kills_at) - len(kills)} kills, and {failed} senders failed")
    return failed


def key_of(src, dst):
    if src == "unaddressed":
        return bytes.fromhex(dst.removeprefix("ethertype-0x"))
    family = socket.AF_INET6 if ":" in src else socket.AF_INET
    return socket.inet_pton(family, src) + socket.inet_pton(family, dst)


def read_back(cluster, folder):
    hour_of = cache(lambda text: int(datetime.fromisoformat(f"{text}:00Z").timestamp()) // 3600)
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
    for name, default in {"nodes": 240, "taps": 40, "files": 36, "packets": 20_000_000, "seed": 0}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--listed", action="store_true", help="list the taps, so that no two are compared")
    (options := parser.parse_args()).dir.mkdir()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Or the nodes would outlive the run.
    truth = generate(options, options.dir / "taps")
    cluster = local.up(options.dir / "cluster", options.nodes, "etcd", control_nodes=5)
    try:
        say(f"{options.nodes} nodes are up")
        if options.listed:
            first, *others = (tap.name for tap in options.dir.glob("taps/*/"))
            with Cluster(cluster.client_file) as client:
                client.call(api.SetTap(first, listed=True, others=tuple(others)))
        if failed := send(cluster, options, KILLS_AT):
            send(cluster, options, ())  # The run has failed, but its cells can still be judged.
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
