"""Stand-ins for separate machines on one large one: each has a core, an address and a capped link.

They share memory, a disk and a clock, and their network costs less CPU than most. It needs root.
"""

import json
import os
import signal
import subprocess
import sys
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

from bench.day.faults import ZONES, OwnNode
from bench.day.local import Machines
from hypersum.errors import HypersumError

PORT = 7400


def _run(*command: object) -> None:
    subprocess.run(list(map(str, command)), check=True, stdout=sys.stderr)


def _host(index: int) -> str:
    return f"10.0.0.{index + 1}"


@contextmanager
def _namespace(name: str) -> Iterator[str]:
    _run("ip", "netns", "add", name := f"hypersum-{os.getpid()}-{name}")
    try:
        yield name
    finally:
        _run("ip", "netns", "delete", name)


def _connect(switch: str, machine: str, index: int, mbit: int) -> None:
    port = f"port{index}"
    _run("ip", "-n", switch, "link", "add", port, "type", "veth", "peer", "name", "eth0", "netns", machine)
    _run("ip", "-n", switch, "link", "set", port, "master", "bridge0")
    _run("ip", "-n", machine, "address", "add", f"{_host(index)}/24", "dev", "eth0")
    _run("ip", "-n", machine, "link", "set", "lo", "up")
    for namespace, device in (switch, port), (machine, "eth0"):
        _run("ip", "-n", namespace, "link", "set", device, "up")
        cap = "tbf", "rate", f"{mbit}mbit", "burst", "1mb", "latency", "50ms"
        _run("tc", "-n", namespace, "qdisc", "add", "dev", device, "root", *cap)


def _link_bytes(switch: str) -> int:
    links = json.loads(subprocess.check_output(["ip", "-n", switch, "-json", "-stats", "link"]))
    return sum(link["stats64"]["rx"]["bytes"] for link in links if link["ifname"].startswith("port"))


def _stop(folder: Path) -> None:
    with suppress(FileNotFoundError, ProcessLookupError):
        OwnNode.load(folder).signal(signal.SIGKILL)


@contextmanager
def cluster(machines: Machines, *, mbit: int, module: str, settings: Sequence[str]) -> Iterator[Path]:
    """Give each machine a node, run from `module`, and yield the client file."""
    job, config, cores = machines.job, machines.folder / "config", sorted(os.sched_getaffinity(0))
    if job.machines > len(cores):
        raise HypersumError(f"{job.machines} machines need as many cores, and there are {len(cores)}")
    hypersum = sys.executable, "-m", "hypersum"
    control = ",".join(map(_host, range(job.controls)))
    _run(
        *hypersum, "cluster", "init", "--dir", config, "--control", control, *(f"--set={s}" for s in settings)
    )

    def node(index: int) -> Sequence[object]:
        folder, zone = machines.folders[index], f"zone{index % ZONES}"
        places = "--config", config / "cluster.toml", "--dir", folder / "node"
        address = "--address", f"{_host(index)}:{PORT}", "--zone", zone
        return "--log", folder / "node.log", "--", sys.executable, "-m", module, "node", *places, *address

    with ExitStack() as stack:
        switch = stack.enter_context(_namespace("switch"))
        _run("ip", "-n", switch, "link", "add", "bridge0", "up", "type", "bridge")
        for index, folder in enumerate(machines.folders):
            _connect(switch, namespace := stack.enter_context(_namespace(str(index))), index, mbit)
            machines.prefixes[index] = "ip", "netns", "exec", namespace, "taskset", "-c", str(cores[index])
            folder.mkdir(parents=True)
            stack.callback(_stop, folder)
        machines.link_bytes = partial(_link_bytes, switch)
        machines.run("node", own=node)
        yield config / "client.toml"
