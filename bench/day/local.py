"""The whole run on one machine, with a process in place of each machine."""

import os
import random
import signal
import subprocess
import sys
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from bench.day.job import Job, Machine
from bench.day.node import OwnNode
from hypersum.errors import HypersumError
from hypersum.protocol.config import ClusterConfig, Settings, load, save_secret, to_toml

PORT = 7400


def loopback_hosts() -> str:
    """Return addresses that another run on this machine is unlikely to have."""
    return f"127.{random.randrange(1, 255)}.{random.randrange(240)}.{{}}"


def run(
    job: Job,
    folder: Path,
    hosts: str,
    options: Sequence[str],
    prefixes: Sequence[Sequence[str]],
    tile_cells: int | None = None,
) -> None:
    """Run the command line that separate machines use, each behind its prefix."""
    config, folders = folder / "config", [folder / str(index) for index in range(job.client + 1)]
    control = ",".join(map(hosts.format, range(job.controls)))
    init = [sys.executable, "-m", "hypersum", "cluster", "init", "--dir", config, "--control", control]
    subprocess.run(init, check=True, capture_output=True)
    if tile_cells:
        settings = load(path := config / "cluster.toml", ClusterConfig)
        save_secret(path, to_toml(replace(settings, settings=Settings(tile_cells=tile_cells))))
    command = [sys.executable, "-m", "bench.day", "run", *options, "--hosts", hosts, "--config", config]
    processes = []
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Or the nodes would outlive the run.
    try:
        for index, (own, prefix) in enumerate(zip(folders, prefixes, strict=True)):
            words = [*prefix, *command, f"--index={index}", f"--dir={own}", f"--out={own}"]
            # Linux may share cores out by session. In one, all the senders would get only a node's share.
            processes.append(subprocess.Popen(words, stdout=2, start_new_session=True))
        if processes[job.client].wait():
            raise HypersumError("the run did not reach its end")
    finally:
        for index, (process, own) in enumerate(zip(processes, folders, strict=False)):
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
            OwnNode(Machine(job, index, hosts, PORT, own, own / "node", config), "", own).kill()
