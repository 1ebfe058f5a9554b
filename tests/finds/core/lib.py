"""What the scripts of this folder share: running a case, and a cluster of real nodes."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from pathlib import Path

import numpy as np

sys.dont_write_bytecode = True
HYPERSUM = Path(shutil.which(os.environ.get("HYPERSUM", "hypersum")) or "hypersum").resolve()
CONTROL = "--control" in sys.argv
CLEANUP = contextlib.ExitStack()
_BEGAN = time.monotonic()


class Trouble(Exception):
    """The script could not set its case up. That is exit status 2."""


def say(*words):
    print(f"[{time.monotonic() - _BEGAN:5.1f} s]", *words, flush=True)


def need(holds, otherwise):
    if not holds:
        raise Trouble(otherwise)
    return holds


def until(test, seconds, every=0.5):
    """Return the first true result of `test`, or its last one when the time is up."""
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end:
        time.sleep(every)
    return result


def run(case):
    """`case(folder)` returns whether the bug showed, what was expected, and what came."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    status, last = 2, "the script was stopped"
    try:
        with CLEANUP:
            folder = Path(tempfile.mkdtemp(prefix="core-", dir=os.environ.get("SCRATCH")))
            if not os.environ.get("KEEP"):
                CLEANUP.callback(shutil.rmtree, folder, ignore_errors=True)
            bug, expected, came = case(folder)
        status, last = int(bool(bug)), f"{'BUG' if bug else 'right'}: expected {expected}; came {came}"
    except BaseException as error:
        traceback.print_exc()
        last = f"the script failed: {error!r}"
    say(last)
    sys.exit(status)


def last_line(done):
    return ((done.stderr or done.stdout).strip().splitlines() or [""])[-1][:260]


def command(*words, seconds=120):
    """Run the program. One that outlasts `seconds` is ended, and has the status 124."""
    words = [HYPERSUM, *map(str, words)]
    try:
        return subprocess.run(
            words, capture_output=True, text=True, timeout=seconds, stdin=subprocess.DEVNULL
        )
    except subprocess.TimeoutExpired:
        return subprocess.CompletedProcess(words, 124, "", f"no end after {seconds} s")


class Cluster:
    """Nodes of one core each on loopback, by default with a SQLite catalog. Nodes 0 to 2 are the control
    nodes.
    """

    def __init__(self, folder, nodes, zones="abc", start=True, catalog="sqlite", **settings):
        self.dir, self.zones, self.count, self.running = folder / "cluster", zones, nodes, {}
        self.zone_of, self.config_of, self.launcher_of = {}, {}, {}
        sets = [word for name, value in settings.items() for word in ("--set", f"{name}={value}")]
        # `cluster up` makes the files and picks the ports. Its nodes give way to these, which have one core.
        try:
            cores = os.sched_getaffinity(0)
            os.sched_setaffinity(0, np.random.default_rng().permutation(sorted(cores))[:3].tolist())
            made = command(
                "cluster", "up", "--dir", self.dir, "--nodes", 3, "--catalog", catalog, "--detach", *sets
            )
        finally:
            os.sched_setaffinity(0, cores)
            command("cluster", "down", "--dir", self.dir)
        need(made.returncode == 0, last_line(made))
        shutil.rmtree(self.dir / "nodes")
        for path in self.dir.glob("catalog.sqlite*"):
            path.unlink()
        control = tomllib.loads((self.dir / "cluster.toml").read_text())["control"]
        self.addresses = {index: one["address"] for index, one in enumerate(control)}
        # The emptied folder is founded again, as one from `cluster init` is, once it has a coordinator.
        (self.dir / "unfounded").touch()
        founding = [HYPERSUM, "cluster", "found", "--dir", self.dir]
        CLEANUP.callback(subprocess.Popen(founding, stderr=subprocess.DEVNULL).kill)
        CLEANUP.callback(self.close)
        if start:
            self.start_all()

    def disk(self, node):
        return self.dir / "nodes" / str(node)

    def _address(self, node):
        while node not in self.addresses:
            address = "127.0.0.1", int(np.random.default_rng().integers(2000, 9999))
            with socket.socket() as probe, contextlib.suppress(OSError):
                probe.bind(address)
                if (text := ":".join(map(str, address))) not in self.addresses.values():
                    self.addresses[node] = text
        return self.addresses[node]

    def start(self, node):
        self.disk(node).mkdir(parents=True, exist_ok=True)
        zone = self.zone_of.get(node) or (self.zones[node % len(self.zones)] if self.zones else None)
        words = [
            "node",
            "--config",
            self.config_of.get(node, self.dir / "cluster.toml"),
            "--dir",
            self.disk(node),
        ]
        words += [
            "--address",
            self._address(node),
            "--id",
            node,
            "--cores",
            1,
            *(["--zone", zone] if zone else []),
        ]
        words = [*self.launcher_of.get(node, ()), HYPERSUM, *map(str, words)]
        with Path(self.dir / f"{node}.log").open("ab") as log:
            self.running[node] = subprocess.Popen(
                words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )

    def start_all(self):
        for node in range(self.count):
            self.start(node)
        self.wait_up()
        self.ok("days")

    def wait_up(self):
        def up():
            status = self.status()
            return status and set(map(str, self.running)) <= set(status["reports"]) - set(
                status["roster"]["down"]
            )

        need(until(up, 60), "the nodes did not come up")

    def kill(self, *nodes, how=signal.SIGKILL):
        processes = [self.running.pop(node) for node in nodes]
        for process in processes:
            if process.poll() is None:
                os.killpg(process.pid, how)
        for process in processes:
            process.wait(60)

    def close(self):
        self.kill(*self.running)

    def __call__(self, *words, seconds=120):
        return command("--store", self.dir / "client.toml", *words, seconds=seconds)

    def ok(self, *words, seconds=120):
        done = self(*words, seconds=seconds)
        need(done.returncode == 0, f"{' '.join(map(str, words))}: {last_line(done)}")
        return done

    def status(self):
        done = self("status", "--json")
        return json.loads(done.stdout) if done.returncode == 0 else None

    def day(self, day):
        return next((one for one in (self.status() or {"days": []})["days"] if one["day"] == day), {})

    def coordinator(self):
        return int(need(self.status(), "no status")["coordinator"])

    def health(self):
        done = self("health")
        return done.returncode, " | ".join(done.stdout.strip().splitlines())[:400]

    def logs(self):
        return "".join(path.read_text(errors="replace") for path in sorted(self.dir.glob("*.log")))
