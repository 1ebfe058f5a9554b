"""Runs the real `hypersum send`, and times its acknowledgements."""

import json
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import zstandard

from bench.day import files
from bench.day.job import Capture, Machine
from bench.day.meeting import sleep_until
from bench.day.reports import Sent
from hypersum.errors import HypersumError

HELD_BYTES = 4 * 2**20  # About three seconds of a tap's traffic.
HELD_PACKETS = HELD_BYTES // 40  # At most, with the record that is cut.
SMALLER_PIECES = """
from hypersum.cli.main import main
from hypersum.protocol import cutting
cutting.PIECE_BYTES = int(cutting.PIECE_BYTES * {})
main()
"""
running: set[int] = set()  # The ids of this machine's `send` processes.


@contextmanager
def _start(machine: Machine, *arguments: str | Path, scale: float = 1) -> Iterator[subprocess.Popen[bytes]]:
    program = ("-m", "hypersum") if scale == 1 else ("-c", SMALLER_PIECES.format(scale))
    command = [sys.executable, *program, "send", "--store", machine.client_file, "--json", *arguments]
    environment = os.environ | dict.fromkeys(("XDG_STATE_HOME", "XDG_CACHE_HOME"), str(machine.notes))
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as process:
        running.add(process.pid)
        try:
            yield process
        finally:
            running.remove(process.pid)


def _send(machine: Machine, captures: Sequence[Capture], at_s: float, *options: str, scale: float) -> Sent:
    """Run one command. Its pieces are `scale` times their usual size."""
    paths = [files.path(machine, capture) for capture in captures]
    sleep_until(at_s)
    with _start(machine, *options, *paths, scale=scale) as process:
        acks, threads = [], set[Path]()
        for line in process.stdout or ():
            acks.append((time.time(), json.loads(line)))
            threads.update(Path(f"/proc/{process.pid}/task").iterdir())
        _, status, usage = os.wait4(process.pid, 0)
    got = status, sum(ack["packets"] for _, ack in acks)
    if got != (0, sum(capture.file.packets for capture in captures)):
        raise HypersumError(f"`send` ended with status {got[0]}, and {got[1]} packets acknowledged")
    (acknowledged_s, last), size = acks[-1], sum(path.stat().st_size for path in paths)
    used = usage.ru_utime + usage.ru_stime, usage.ru_maxrss * 1024
    return Sent(machine.index, Path(last["file"]).name, size, acknowledged_s, *used, len(paths), len(threads))


def send(
    machine: Machine, captures: Sequence[Capture], at_s: float, options: Sequence[str], *, is_backlog: bool
) -> list[Sent]:
    job, count, scale = machine.job, 1, 1.0
    if is_backlog:
        count, scale = min(job.senders, len(captures)), job.traffic.file_packets / job.file_packets
    shares = (captures[first::count] for first in range(count))
    with ThreadPoolExecutor(count) as pool:
        return list(pool.map(lambda share: _send(machine, share, at_s, *options, scale=scale), shares))


@contextmanager
def watching(machine: Machine, capture: Capture) -> Iterator[Callable[[float], Sent]]:
    """Write most of a file under `send --watch`. Yields what writes the rest at a time, and closes it."""
    source, folder = files.path(machine, capture), machine.folder / "live" / capture.file.tap
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    with _start(machine, "--watch", folder) as process, (folder / source.stem).open("wb") as file:

        def close_file(at_s: float) -> Sent:
            sleep_until(at_s)
            with file:
                file.write(held)
            line = next(iter(process.stdout or ()), None)
            if not line or json.loads(line)["packets"] != capture.file.packets:
                raise HypersumError(f"`send --watch` did not acknowledge the whole file: {line!r}")
            return Sent(machine.index, source.stem, source.stat().st_size, time.time())

        try:
            held = b""
            with zstandard.open(source) as content:
                while chunk := content.read(HELD_BYTES):
                    file.write((held := held + chunk)[:-HELD_BYTES])
                    held = held[-HELD_BYTES:]
            file.flush()
            yield close_file
        finally:
            process.kill()
