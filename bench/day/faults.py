"""Starts, kills and pauses this machine's own node, and nothing else."""

import os
import random
import signal
import subprocess
import time
from pathlib import Path

import msgspec
from msgspec import Struct

from bench.day.job import Job

FAULTS = ("none", "kill", "pause")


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


def bystanders(job: Job, close: int) -> list[int]:
    """Return the 1% of machines that fail in a close, besides the coordinator and the holder."""
    others = [machine for machine in range(job.controls, job.machines) if machine != job.holder(close)]
    return random.Random(f"{job.traffic.seed} {close}").sample(others, round(job.machines / 100))


def fail(folder: Path, fault: str, down_s: float) -> tuple[float, float]:
    """Kill or pause the node, and bring it back. Returns when each happened."""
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
