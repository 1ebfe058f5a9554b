"""Thousands of new readers open a day at once, at control nodes whose replies are those of 2,000 nodes.

    python -m experiments.opening_crowd FOLDER [--readers 2000] [--processes 16]

Five real one-core nodes run, on the first cores. Their roster is padded with absent members, and the manifest
with random bytes. Each reader is the real client, on a thread. It fetches the manifest and the roster, as a
reader of tiles does. So that a few cores can play them all, it doesn't decode the roster.
"""

import argparse
import os
import shutil
import signal
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from hypersum.cli.main import main as command
from hypersum.client import requester
from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.deploy.local_processes import spawn
from hypersum.errors import HypersumError
from hypersum.node.follower import Follower
from hypersum.protocol import api
from hypersum.work.round import Round
from tests.placement.site import capture
from tests.support.cluster.readers import peak_mib, with_cores

DAY, CONTROLS = "2026-01-05", 5
MEMBERS, GROUPS, MANIFEST_BYTES = 2000, 700, 130_000


def padded_node() -> None:
    roster, note, absent = Follower.roster, Round.note, []
    ids = [os.urandom(8).hex() for _ in range(MEMBERS)]
    groups = tuple(api.Group(os.urandom(4).hex(), tuple(ids[n : n + 9])) for n in range(GROUPS))

    def padded_roster(follower: Follower) -> api.Roster:
        own = roster(follower)
        for n, name in enumerate(() if absent else ids):
            disk, tenure = os.urandom(16).hex(), replace(follower.me.tenure, place=os.urandom(8).hex())
            absent.append(replace(follower.me, id=name, address=f"host{n}:7400", disk=disk, tenure=tenure))
        return replace(own, members=(*own.members, *absent), groups=own.groups + groups)

    def padded_note(round_: Round, step: str) -> float:
        if step == "written":
            round_._timeline[os.urandom(MANIFEST_BYTES).hex()] = 0
        return note(round_, step)

    Follower.roster, Round.note = padded_roster, padded_note
    command()


def crowd(client_file: Path, count: int, at_s: float) -> list[float | None]:
    decode, own = requester.decode_reply, threading.local()
    requester.decode_reply = lambda reply, kind: None if vars(own) else decode(reply, kind)

    def read(client: Cluster) -> float | None:
        time.sleep(max(0, at_s - time.time()))
        try:
            client.manifest(DAY)
            own.has_opened = True
            client.call(api.GetRoster())
        except HypersumError:
            return None
        return time.time() - at_s

    clients = [Cluster(client_file) for _ in range(count)]  # They stay connected until all have ended.
    with ThreadPoolExecutor(count) as threads:
        return list(threads.map(read, clients))


def cpu_s(pids: list[int]) -> float:
    fields = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(own[11]) + int(own[12]) for own in fields) / os.sysconf("SC_CLK_TCK")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--readers", type=int, default=2000)
    parser.add_argument("--processes", type=int, default=16)
    args, cores, pids = parser.parse_args(), sorted(os.sched_getaffinity(0)), []
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Or the nodes would outlive the run.
    cluster = local.up(args.folder, CONTROLS, control_nodes=CONTROLS)
    local.down(args.folder)
    try:
        for n, node in enumerate(cluster.nodes):
            pinned = "/usr/bin/env", "taskset", "-c", str(cores[n % len(cores)])
            words = with_cores(node.command, 1)[4:]
            pids.append(spawn([*pinned, sys.executable, "-m", __spec__.name, *words], node.log))
        with Cluster(cluster.client_file) as client:
            client.upload("tap", "a.pcap", capture(DAY, 0))
            client.publish(DAY)
        before_mib, before_s, at_s = max(map(peak_mib, pids)), cpu_s(pids), time.time() + 4
        os.sched_setaffinity(0, cores[CONTROLS:] or cores)
        with ProcessPoolExecutor(args.processes) as pool:
            own = cluster.client_file, args.readers // args.processes, at_s
            crowds = [pool.submit(crowd, *own) for _ in range(args.processes)]
            waits_s = [wait_s for one in crowds for wait_s in one.result()]
        served_s = sorted(filter(None, waits_s))
        print(
            f"{len(served_s)} of {len(waits_s)} answered: half in {served_s[len(served_s) // 2]:.1f} s, "
            f"all in {served_s[-1]:.1f}. Nodes: {cpu_s(pids) - before_s:.1f} CPU-s, and the largest grew "
            f"from {before_mib} to {max(map(peak_mib, pids))} MiB"
        )
    finally:
        for pid in pids:
            os.killpg(pid, signal.SIGKILL)
        shutil.rmtree(args.folder)


if __name__ == "__main__":
    padded_node() if sys.argv[1:2] == ["node"] else main()
