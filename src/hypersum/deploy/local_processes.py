"""The ports and processes of a cluster on this machine."""

import contextlib
import fcntl
import os
import random
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Sequence
from itertools import chain
from pathlib import Path

from hypersum.errors import HypersumError
from hypersum.paths import listed, real_path

HOST = "127.0.0.1"
# Below the ports that Linux gives to outgoing connections, which would take a stopped node's.
PORTS = range(10_000, 32_768)
SHARED = "/tmp"
STOP_S = 10.0
POLL_S = 0.05

# A handle that is dropped warns that its process still runs, and later reaps it behind our back.
_children: list[subprocess.Popen[bytes]] = []


def free_ports(count: int) -> list[int]:
    """Take ports in turn from a cursor that this user's clusters share.

    A port that is free now may belong to a node that is starting or stopped. The cursor comes back to
    it only after all the others.
    """
    # Ports are the whole machine's, so programs with different TMPDIRs must share the cursor too.
    folder = SHARED if os.access(SHARED, os.W_OK) else tempfile.gettempdir()
    cursor = Path(folder, f"hypersum-ports-{os.getuid()}")
    with os.fdopen(
        os.open(cursor, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600), "rb+", buffering=0
    ) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        start = int.from_bytes(file.read(2) or random.randbytes(2))
        ports: list[int] = []
        for step in range(len(PORTS) + 1):
            index = (start + step) % len(PORTS)
            if len(ports) == count:
                os.pwrite(file.fileno(), index.to_bytes(2), 0)
                return ports
            with socket.socket() as probe, contextlib.suppress(OSError):
                probe.bind((HOST, PORTS[index]))
                ports.append(PORTS[index])
    raise HypersumError(f"{HOST} doesn't have {count} free ports")


def spawn(command: Sequence[str], log: Path) -> int:
    """Start a node in a session of its own, so that one signal reaches it and its etcd member."""
    with open(log, "ab", opener=lambda path, flags: os.open(path, flags, 0o600)) as output:
        child = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True
        )
    _children.append(child)
    return child.pid


def _live_thread(process: Path) -> Path:
    """A main thread that has ended shows no command line, though another may still wait for a disk."""
    threads = chain([process], listed(process / "task"))
    return next((thread for thread in threads if (thread / "cmdline").read_bytes()), process)


def find_nodes(config_path: Path) -> dict[int, Path]:
    """Return the data folder of each process that runs `hypersum node` with this config file.

    Recorded ids aren't used: a node may have been started again since, and an id given to another program.
    """
    found = {}
    for process in listed(Path("/proc"), "[0-9]*"):
        with contextlib.suppress(OSError, ValueError, IndexError):
            thread = _live_thread(process)
            words = os.fsdecode((thread / "cmdline").read_bytes()).split("\0")
            options = words.index("node")
            if Path(words[options - 1]).name != "hypersum":
                continue
            config, data = (words[words.index(o, options) + 1] for o in ("--config", "--dir"))
            if (thread / "cwd" / config).samefile(config_path):
                parent = int((process / "stat").read_bytes().rpartition(b")")[2].split()[1])
                found[int(process.name)] = real_path((thread / "cwd").resolve() / data), parent
    # A node's children have its command line.
    return {pid: data for pid, (data, parent) in found.items() if parent not in found}


def has_ended(pid: int) -> bool:
    """Also reaps it, if it is our child."""
    with contextlib.suppress(ChildProcessError):
        os.waitpid(pid, os.WNOHANG)
    try:
        status = Path(f"/proc/{pid}/status").read_bytes()
    except (FileNotFoundError, ProcessLookupError):
        return True
    # The state is only the main thread's. Another that waits for a disk still holds the locks and ports.
    return b"\nState:\tZ" in status and b"\nThreads:\t1\n" in status


def stop(pids: Sequence[int]) -> None:
    """Return once all have ended."""
    left = list(pids)
    for how in (signal.SIGTERM, signal.SIGKILL):
        for pid in left:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, how)
                os.kill(pid, signal.SIGCONT)  # A paused process holds SIGTERM back.
        deadline = time.monotonic() + STOP_S
        while (left := [pid for pid in left if not has_ended(pid)]) and time.monotonic() < deadline:
            time.sleep(POLL_S)
    if left:
        raise HypersumError(f"process {left[0]} doesn't end, even when killed")
