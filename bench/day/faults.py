"""Starts, kills, pauses and slows this machine's own node, and nothing else."""

import os
import random
import signal
import subprocess
import sys
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec
from msgspec import Struct

from bench.day.job import Job

FAULTS = ("none", "kill", "pause", "zone", "slow")
OF_COORDINATOR = ("kill", "pause")
ZONES = 3  # Machine i must be in zone i modulo this.
SLOW_MACHINES, SLOW_FACTOR, SLOW_AHEAD_S = 3, 10, 10.0


class OwnNode(Struct, frozen=True):
    pid: int
    command: tuple[str, ...]
    log: str

    @property
    def address(self) -> str:
        return self.command[self.command.index("--address") + 1]

    def save(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        (folder / "node.json").write_bytes(msgspec.json.encode(self))

    @classmethod
    def load(cls, folder: Path) -> "OwnNode":
        return msgspec.json.decode((folder / "node.json").read_bytes(), type=cls)

    def signal(self, number: signal.Signals) -> None:
        """Signal the node's process group, which holds any etcd member too, as a failing machine would."""
        arguments = Path(f"/proc/{self.pid}/cmdline").read_bytes().split(b"\0")
        if self.address.encode() not in arguments:
            raise ProcessLookupError(f"process {self.pid} is no longer the node at {self.address}")
        os.killpg(self.pid, number)


def start_node(folder: Path, command: tuple[str, ...], log: str) -> None:
    with Path(log).open("ab") as output:
        process = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True
        )
    OwnNode(process.pid, command, log).save(folder)


def bystanders(job: Job, close: int, fault: str) -> Sequence[int]:
    """Return the machines that fail in a close, besides any that coordinates or holds a last file."""
    if fault == "zone":
        return range(close % ZONES, job.machines, ZONES)
    spared, count = {job.holder(close)}, round(job.machines / 100)
    if fault == "slow":  # A slow sender or judge would slow the clock rather than the cluster.
        spared = {job.judge, *(job.sender(close, place) for place in range(job.senders))}
        count = max(count, SLOW_MACHINES)
    others = [machine for machine in range(job.controls, job.machines) if machine not in spared]
    return random.Random(f"{job.traffic.seed} {close}").sample(others, min(count, len(others)))


def _slow_down(seconds: float) -> None:
    """Leave the node a tenth of a one-core machine. Each loop has a session, as Linux shares by those."""
    loop = [sys.executable, "-c", f"import time\nwhile time.time() < {time.time() + seconds}: pass"]
    for process in [subprocess.Popen(loop, start_new_session=True) for _ in range(SLOW_FACTOR - 1)]:
        process.wait()


def fail(folder: Path, fault: str, down_s: float) -> tuple[float, float]:
    """Kill, pause or slow the node, and bring it back. Returns when each happened."""
    if fault == "slow":
        failed_s = time.time()
        _slow_down(SLOW_AHEAD_S + down_s)
        return failed_s, time.time()
    node = OwnNode.load(folder)
    node.signal(signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
    failed_s = time.time()
    try:
        time.sleep(down_s)
    finally:
        if fault == "kill":
            start_node(folder, node.command, node.log)
        else:
            node.signal(signal.SIGCONT)
    return failed_s, time.time()
