"""Supervised etcd members under continuous writes. Run from the repository's root.

python -m experiments.etcd_faults random --count 100   # any lost write ends it with an error
python -m experiments.etcd_faults failover             # the leader is lost: time to the next commit
python -m experiments.etcd_faults stop                 # the leader is stopped: the longest wait for a commit
python -m experiments.etcd_faults rejoin               # a restart, alone and with a second fault
"""

import argparse
import asyncio
import contextlib
import os
import random
import signal
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from tests.ops.etcd_rig import Rig, Writer

KINDS = ("one down", "paused", "lagging", "two down", "all down", "during recovery")
DISKS = ("intact", "old", "empty", "flipped")


async def random_fault(rig, writer, rng, options):
    """At most one disk goes bad in each fault."""
    kind = rng.choice(options.kinds)
    disk, (bad, second, *rest) = rng.choice(options.disks), rng.sample(sorted(rig.pids), options.members)
    if kind == "paused":
        rig.signal(bad, signal.SIGSTOP)
        await asyncio.sleep(rng.uniform(0, 8))
        rig.signal(bad, signal.SIGCONT)
        return kind
    down = {"one down": [bad], "two down": [bad, second]}.get(kind, [bad, second, *rest])
    if kind == "lagging":  # Only a bare majority, with `bad` in it, gets the last writes.
        rig.kill(*[second, *rest][: options.members // 2])
        await writer.more()
    rig.kill(*(member for member in down if member in rig.pids))
    rig.spoil(bad, disk)
    for member in down:
        rig.start(member)
        await asyncio.sleep(rng.uniform(0, 2) if member != down[-1] else 0)
    if kind == "during recovery":
        for _ in range(3):
            await asyncio.sleep(rng.uniform(0.2, 2))
            rig.kill(victim := rng.randrange(options.members))
            rig.start(victim)
    return f"{kind}, {disk}"


async def run_random(rig, writer, options, times):
    rng = random.Random(options.seed)
    for _ in range(options.count):
        for member in range(options.members):
            if rng.random() < 0.3 or not (rig.directory / f"old-{member}").exists():
                rig.copy_disk(member)
        await writer.more()
        name = await random_fault(rig, writer, rng, options)
        start = time.monotonic()
        await writer.check(rig)
        times[name].append(time.monotonic() - start)


async def run_failover(rig, writer, options, times):
    for trial in range(options.count):
        how, leader = (signal.SIGSTOP, signal.SIGKILL)[trial % 2], await rig.leader()
        rig.signal(leader, how)
        start = time.monotonic()
        await writer.more(2)  # The first may have been under way.
        times[how.name].append(time.monotonic() - start)
        rig.kill(leader)
        rig.start(leader)
        await writer.check(rig)


async def run_stop(rig, writer, options, times):
    for _ in range(options.count):
        os.kill(rig.pids[leader := await rig.leader()], signal.SIGTERM)
        waits = []
        while sum(waits) < 4:
            start = time.monotonic()
            await writer.more(1)
            waits.append(time.monotonic() - start)
        times["longest wait"].append(max(waits))
        rig.kill(leader)
        rig.start(leader)
        await writer.check(rig)


async def run_rejoin(rig, writer, options, times):
    await writer.more(200)
    for trial in range(options.count):
        rig.kill(member := trial % 3)
        await writer.more()
        start = time.monotonic()
        rig.start(member)
        await rig.read(member, "head")
        times["rolling restart"].append(time.monotonic() - start)
    # A member restarts on its intact disk. Just as it starts etcd, another loses its disk.
    rig.kill(0)
    log = rig.directory / "0.log"
    log.write_text("")
    rig.start(0)
    while "starting etcd" not in log.read_text():
        await asyncio.sleep(0.005)
    rig.kill(1)
    rig.spoil(1, "empty")
    start = time.monotonic()
    rig.start(1)
    try:
        await writer.check(rig)
        times["second fault"].append(time.monotonic() - start)
    except TimeoutError:
        times["second fault: never recovered"].append(time.monotonic() - start)


async def main(rig, options):
    times = defaultdict(list)
    rig.start(*range(options.members))
    async with contextlib.aclosing(Writer(rig.catalog())) as writer:
        await writer.check(rig)
        if options.member != "gate":
            rig.program = ("-m", "experiments.etcd_alternatives", options.member)
        await globals()[f"run_{options.scenario}"](rig, writer, options, times)
    for name, seconds in sorted(times.items()):
        median = statistics.median(seconds)
        print(f"{name:32} {len(seconds):4}  median {median:5.2f} s  worst {max(seconds):5.2f} s")
    print(f"{writer.acknowledged} writes acknowledged")


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("scenario", choices=["random", "failover", "stop", "rejoin"])
    parser.add_argument("--count", type=int, default=12)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--member", choices=["gate", "learner", "plain"], default="gate")
    parser.add_argument("--members", type=int, choices=[3, 5], default=3)
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument("--disks", nargs="+", choices=DISKS, default=DISKS)
    folder = Path(tempfile.mkdtemp(prefix="etcd-faults-"))
    print(f"logs are in {folder}", flush=True)
    options = parser.parse_args()
    with Rig(folder, options.members) as rig:
        asyncio.run(main(rig, options))
