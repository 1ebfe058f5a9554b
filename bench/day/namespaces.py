"""Stand-ins for separate machines on one large one: each has a core, an address and a capped link.

They share memory, a disk and a clock, and their network costs less CPU than most. It needs root.
"""

import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from hypersum.errors import HypersumError

HOSTS = "10.0.1.{}"


def _run(*command: object) -> None:
    subprocess.run(list(map(str, command)), check=True, stdout=sys.stderr)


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
    _run("ip", "-n", machine, "address", "add", f"{HOSTS.format(index)}/16", "dev", "eth0")
    _run("ip", "-n", machine, "link", "set", "lo", "up")
    for namespace, device in (switch, port), (machine, "eth0"):
        _run("ip", "-n", namespace, "link", "set", device, "up")
        cap = "tbf", "rate", f"{mbit}mbit", "burst", "1mb", "latency", "50ms"
        _run("tc", "-n", namespace, "qdisc", "add", "dev", device, "root", *cap)


@contextmanager
def machines(count: int, mbit: int) -> Iterator[list[list[str]]]:
    """Yield the prefix of each machine's commands."""
    if count > len(cores := sorted(os.sched_getaffinity(0))):
        raise HypersumError(f"{count} machines need as many cores, and there are {len(cores)}")
    with ExitStack() as stack:
        switch, prefixes = stack.enter_context(_namespace("switch")), []
        _run("ip", "-n", switch, "link", "add", "bridge0", "up", "type", "bridge")
        for index in range(count):
            _connect(switch, namespace := stack.enter_context(_namespace(str(index))), index, mbit)
            prefixes.append(["ip", "netns", "exec", namespace, "taskset", "-c", str(cores[index])])
        yield prefixes
