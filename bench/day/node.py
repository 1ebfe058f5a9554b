"""Starts, stops, fails and measures this machine's own node, and nothing else."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from bench.day.job import Machine
from bench.day.reports import Used
from hypersum.node.label import declare_new

SLOW_FACTOR = 10
SAMPLE_S = 0.1
TICK_S = 1 / os.sysconf("SC_CLK_TCK")


class OwnNode:
    def __init__(self, machine: Machine, module: str, log: Path) -> None:
        self._machine, self._module, self.log = machine, module, log
        self._pid_file = machine.folder / "node.pid"

    @property
    def pid(self) -> int | None:
        """The process that an earlier step or run started, if that is still this node."""
        with suppress(OSError, ValueError):  # The file is empty while it is being written.
            pid = int(self._pid_file.read_text())
            if bytes(self._machine.data) in Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0"):
                return pid
        return None

    def start(self) -> None:
        machine = self._machine
        command = [sys.executable, "-m", self._module, "node", "--config", machine.config / "cluster.toml"]
        command += ["--dir", machine.data, "--address", machine.address(machine.index), "--cores", "1"]
        command += ["--zone", f"zone{machine.job.zone(machine.index)}"]
        with self.log.open("ab") as log:
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
        self._pid_file.write_text(str(process.pid))

    def signal(self, number: signal.Signals) -> None:
        """Signal the node's process group, which holds any etcd member too, as a failing machine would."""
        if pid := self.pid:
            os.killpg(pid, number)

    def kill(self) -> None:
        self.signal(signal.SIGKILL)
        while self.pid:
            time.sleep(0.05)

    def wipe(self) -> None:
        self.kill()
        for folder in self._machine.data, self._machine.notes:
            shutil.rmtree(folder, ignore_errors=True)
        declare_new(self._machine.data)

    @contextmanager
    def failed(self, how: str) -> Iterator[None]:
        """Fail in that way until the block ends."""
        if how == "slow":  # Each loop has a session, as Linux shares a core by those.
            loop = [sys.executable, "-c", f"import os\nwhile os.getppid() == {os.getpid()}: pass"]
            loops = [subprocess.Popen(loop, start_new_session=True) for _ in range(SLOW_FACTOR - 1)]
        else:
            self.signal(signal.SIGKILL if how == "kill" else signal.SIGSTOP)
        try:
            yield
        finally:
            if how == "slow":
                for process in loops:
                    process.kill()
                    process.wait()
            elif how == "kill":
                self.kill()  # Waits until it has gone, since it holds its folder until then.
                self.start()
            else:
                self.signal(signal.SIGCONT)

    def stored_bytes(self) -> dict[str, int]:
        found: Counter[str] = Counter()
        for path in self._machine.data.rglob("*"):
            with suppress(FileNotFoundError):
                parts = path.relative_to(self._machine.data).parts[:-1]
                name = next((part for part in ("etcd", "captures") if part in parts), "other")
                found[name] += path.stat().st_blocks * 512
        return dict(found)


def _field(path: str, name: str) -> int:
    found = re.search(rf"^{name}:\s*(\d+)", Path(path).read_text(), re.MULTILINE)
    return int(found[1]) if found else 0


def _device(host: str) -> str:
    """Return the network device that leads to a host."""
    address = int.from_bytes(socket.inet_aton(socket.gethostbyname(host)), "little")
    routes = [line.split() for line in Path("/proc/net/route").read_text().splitlines()[1:]]
    masks = [(int(row[7], 16), row[0]) for row in routes if address & int(row[7], 16) == int(row[1], 16)]
    return "lo" if address & 0xFF == 127 else max(masks)[1]


class Meter:
    """Reads the kernel's counters, and the node's log, from its making until `read`."""

    def __init__(self, machine: Machine, node: OwnNode) -> None:
        self._machine, self._node = machine, node
        self._device = _device(machine.host(0))
        self._pid, self._before = node.pid, self._counters()
        self._log_at = node.log.stat().st_size if node.log.exists() else 0
        self._memory, self._is_read = 0, threading.Event()
        if machine.is_node:
            threading.Thread(target=self._watch_memory, daemon=True).start()

    def _watch_memory(self) -> None:
        """Sample the node's own memory, since the kernel's peak includes mapped files."""
        while not self._is_read.wait(SAMPLE_S):
            with suppress(OSError):
                status = f"/proc/{self._node.pid}/status"
                self._memory = max(self._memory, _field(status, "RssAnon") * 1024)

    def _counters(self) -> tuple[int, int, int, int, int]:
        ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
        sent = int(Path("/proc/net/dev").read_text().partition(f"{self._device}:")[2].split()[8])
        node_ticks = written = 0
        if pid := self._node.pid:
            node_ticks = sum(
                map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13])
            )
            written = _field(f"/proc/{pid}/io", "write_bytes")
        return sum(ticks[:7]) - ticks[3] - ticks[4], ticks[7], sent, node_ticks, written

    def read(self, *, with_log: bool) -> Used:
        before = self._before if self._node.pid == self._pid else (*self._before[:3], 0, 0)
        ticks, stolen, sent, node_ticks, written = (
            now - then for now, then in zip(self._counters(), before, strict=True)
        )
        self._is_read.set()
        lines: list[str] = []
        if self._node.log.exists():
            with self._node.log.open(errors="replace") as log:
                log.seek(self._log_at)
                lines = [line for line in log if line.startswith('{"time"') and line.endswith("}\n")]
        events = (json.loads(line) for line in lines if '"info"' not in line.lower())
        warnings = Counter(re.sub(r"\S*\d\S*", "N", event["message"])[:120] for event in events)
        used = ticks * TICK_S, sent, node_ticks * TICK_S, written, self._memory
        terms = sum("coordinating term" in line for line in lines)
        return Used(
            self._machine.index, *used, dict(warnings), terms, lines if with_log else [], stolen * TICK_S
        )
