"""A close's uploads on many unequal one-core machines, played in slow motion on a few cores.

    python -m bench.slow_motion DIR [--nodes 22] [--taps 4] [--closes 3] [--shards] [--fault HOW]

Each node and each tap gets a fixed share of a core, and its clocks run as many times slower as the largest
share is small. So a few cores stand for dozens, and every timeout keeps its meaning. Bytes cost CPU at both
ends, as in a tunnel. All seconds are those of the slowed clocks. It needs root, cgroup v1 and a C compiler.
DIR keeps the generated files for the next run. Every acknowledgement's packets are checked.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager, suppress
from itertools import cycle
from pathlib import Path
from statistics import median

import zstandard

from hypersum.deploy.local_processes import find_nodes
from hypersum.generate.flows import Network
from hypersum.generate.records import Compression, stream
from hypersum.generate.traffic import FILE_PACKETS, Late, Traffic, late_files

DAY, PERIOD_US = "2026-01-05", 12_000
NODE_SPEEDS, TAP_SPEEDS = (1, 0.8, 1, 0.5, 0.9, 0.7, 0.8), (0.5, 1, 0.8, 0.7)
WEIGHT = 2**16  # So that a machine gets its share whatever else runs on its core.
SENT_NS, RECEIVED_NS = 2.3, 4.5  # With these a file costs what it did on separate machines.


def files(folder, taps):
    traffic = Traffic(DAY, 10**9, 40)
    for file in late_files(traffic, [Late(FILE_PACKETS, 5)] * taps):
        if not (path := folder / file.tap / f"{file.stem}.pcap.zst").exists():
            path.parent.mkdir(exist_ok=True)
            with zstandard.open(path, "wb", zstandard.ZstdCompressor(3, write_checksum=True)) as output:
                for chunk in stream(Network(traffic), file, Compression.NONE):
                    output.write(chunk)
        yield path


class Machine:
    def __init__(self, group, share, core):
        self.group, self.share, self.core = group, share, core
        (group / "cpu.cfs_period_us").write_text(str(PERIOD_US))
        (group / "cpu.shares").write_text(str(WEIGHT))

    def take(self, pid):
        (self.group / "cgroup.procs").write_text(str(pid))
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), {self.core})

    def limit(self):
        (self.group / "cpu.cfs_quota_us").write_text(str(round(self.share * PERIOD_US)))


@contextmanager
def machines(shares):
    cores = dict.fromkeys(os.sched_getaffinity(0), 0)
    with ExitStack() as stack:
        made = []
        for index, share in enumerate(shares):
            (group := Path(f"/sys/fs/cgroup/cpu/hypersum-{os.getpid()}-{index}")).mkdir()
            stack.callback(group.rmdir)
            cores[core := min(cores, key=cores.get)] += share
            made.append(Machine(group, share, core))
        yield made


def cpu_s(pid):
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13])) / 100


@contextmanager
def profiled(pids, path):
    command = ["perf", "record", "-q", "-F", "499", "-o", path, "-p", ",".join(map(str, pids))]
    with subprocess.Popen(command if path else ["true"]) as process:
        try:
            yield
        finally:
            process.send_signal(signal.SIGINT)


def events_since(folder, since_s):
    for log in folder.rglob("*.log"):
        for line in log.read_text().splitlines():
            if line.startswith("{") and (event := json.loads(line)).get("began", 0) > since_s:
                yield event | {"log": str(log.relative_to(folder)), "began": event["began"] - since_s}


def ends(events, message, stage, is_wanted=lambda event: True):
    return [one["began"] + one[stage] for one in events if one["message"] == message and is_wanted(one)]


def is_piece(event):
    return int(event["blob"].split(".")[1].split("-")[2]) < 4


def show_shards(events):
    for event in sorted(events, key=lambda event: (event["message"], event["blob"])):
        stages = (f"{name[:-2]} {event['began'] + s:.2f}" for name, s in event.items() if name[-2:] == "_s")
        name = event["blob"].split(".")[1][:12]
        print(f"      {event['message']} {name} {event['log']} began {event['began']:.2f}", *stages)


class Run:
    def __init__(self, args):
        self.args, self.folder = args, args.folder / "cluster"
        library = args.folder.resolve() / "slow_motion.so"
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, Path(__file__).with_suffix(".c")])
        self.began_s = time.time()
        words = args.factor, time.monotonic_ns(), time.time_ns(), SENT_NS, RECEIVED_NS
        own = {"LD_PRELOAD": str(library), "SLOW_MOTION": " ".join(map(str, words))}
        self.environment = os.environ | own | {"XDG_CACHE_HOME": str(self.folder)}
        self.store = "--store", self.folder / "client.toml"

    def now_s(self):
        return self.began_s + (time.time() - self.began_s) / self.args.factor

    def start(self, *words, **options):
        command = [self.args.python, "-m", "hypersum", *map(str, words)]
        return subprocess.Popen(command, stdout=subprocess.PIPE, env=self.environment, **options)

    def run(self, *words):
        with self.start(*words, stderr=subprocess.STDOUT) as process:
            output = process.stdout.read()
        if process.returncode:
            sys.exit(output.decode())

    def send(self, paths, taps, fault):
        """Return when it began, and each tap's acknowledgement with its seconds and the tap's CPU."""
        began_s, senders, found = self.now_s(), {}, {}
        for path, tap in zip(paths, taps, strict=True):
            words = "send", path, "--json", *self.store
            process = self.start(*words, preexec_fn=lambda tap=tap: tap.take(os.getpid()))
            os.set_blocking(process.stdout.fileno(), False)
            senders[tap] = process
        while len(found) < len(senders):
            time.sleep(0.02)
            if fault and self.now_s() > began_s + self.args.fault_after:
                fault = fault()
            for tap, process in senders.items():
                if tap not in found and (line := process.stdout.read()) is not None:
                    found[tap] = json.loads(line), self.now_s() - began_s, cpu_s(process.pid)
                    assert found[tap][0]["new_packets"] == FILE_PACKETS
        assert not any(process.wait() for process in senders.values())
        return began_s, {tap: found[tap] for tap in taps}

    def close(self, paths, taps, nodes):
        pid, node = list(nodes.items())[-2]
        signals = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}

        def strike():
            if self.args.fault == "slow":
                (node.group / "cpu.cfs_period_us").write_text(str(10 * PERIOD_US))
            else:
                os.kill(pid, signals[self.args.fault])

        nodes = {other: own for other, own in nodes.items() if other != pid or not self.args.fault}
        before = [cpu_s(pid) for pid in nodes]
        with profiled(nodes, self.args.perf):
            began_s, acks = self.send(paths, taps, self.args.fault and strike)
        used_s = [cpu_s(pid) - s for pid, s in zip(nodes, before, strict=True)]
        (node.group / "cpu.cfs_period_us").write_text(str(PERIOD_US))
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)
        busy_s = [s / node.share / self.args.factor for s, node in zip(used_s, nodes.values(), strict=True)]
        print(
            f"slowest {max(s for _, s, _ in acks.values()):.2f} s; "
            f"nodes' CPU {sum(used_s) / len(taps):.2f} s a file; "
            f"a node was busy for {median(busy_s):.2f} s, and at most {max(busy_s):.2f}"
        )
        events = list(events_since(self.folder, began_s))
        lines = (line for log in self.folder.rglob("*.log") for line in log.read_text().splitlines())
        ended = sorted(
            (json.loads(line) for line in lines if '"acknowledged"' in line), key=lambda e: e["time"]
        )
        for path, (tap, (_, ack_s, tap_s)) in zip(paths, acks.items(), strict=True):
            upload = [event["upload"] for event in ended if event["tap"] == path.parent.name][-1]
            own = [event for event in events if upload in event.get("blob", "")]
            print(
                f"  tap of speed {tap.share * self.args.factor:.1f}: CPU {tap_s:.2f}, "
                f"first byte {min(event['began'] for event in own):.2f}, "
                f"pieces {max(ends(own, 'kept', 'synced_s', is_piece)):.2f}, "
                f"parity {max(ends(own, 'kept', 'synced_s')):.2f}, "
                f"by nodes {[round(s, 2) for s in ends(own, 'protected', 'done_s')]}, "
                f"counted {max(ends(own, 'counted', 'done_s')):.2f}, acknowledged {ack_s:.2f}",
                flush=True,
            )
            if self.args.shards:
                show_shards(own)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--nodes", type=int, default=22)
    parser.add_argument("--taps", type=int, default=4)
    parser.add_argument("--closes", type=int, default=3, help="after one that warms the nodes up")
    parser.add_argument("--factor", type=int, default=5, help="a machine of speed 1 gets a core's such part")
    parser.add_argument("--python", default=sys.executable, help="a Python that has another version")
    parser.add_argument("--shards", action="store_true", help="print each shard's times too")
    parser.add_argument(
        "--fault", choices=("kill", "pause", "slow"), help="of one node; kill needs --closes 1"
    )
    parser.add_argument("--fault-after", type=float, default=1.2)
    parser.add_argument("--perf", help="a file for `perf`'s samples of the nodes in the last close")
    args = parser.parse_args()
    args.folder.mkdir(parents=True, exist_ok=True)
    paths, run = list(files(args.folder, args.taps)), Run(args)
    speeds = [
        s
        for some, n in ((TAP_SPEEDS, args.taps), (NODE_SPEEDS, args.nodes))
        for s, _ in zip(cycle(some), range(n))
    ]
    with machines([speed / args.factor for speed in speeds]) as made:
        try:
            run.run("cluster", "up", "--dir", run.folder, "--nodes", args.nodes, "--detach")
            taps, pids = made[: args.taps], sorted(find_nodes(run.folder / "cluster.toml"))
            for pid, machine in (nodes := dict(zip(pids, made[args.taps :], strict=True))).items():
                machine.take(pid)
                machine.limit()
            run.send(paths, taps, None)
            for machine in taps:
                machine.limit()
            for _ in range(args.closes):
                run.run("publish", DAY, *run.store)
                run.run("delete", DAY, *run.store)
                time.sleep(args.factor)
                run.close(paths, taps, nodes)
        finally:
            subprocess.run([args.python, "-m", "hypersum", "cluster", "down", "--dir", run.folder])
            shutil.rmtree(run.folder)


if __name__ == "__main__":
    main()
