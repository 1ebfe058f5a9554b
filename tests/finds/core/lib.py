"""What the scripts of this folder share: captures with a known truth, a cluster of real nodes, and disks."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from datetime import UTC, datetime
from pathlib import Path

import numpy as np

sys.dont_write_bytecode = True
HYPERSUM = Path(shutil.which(os.environ.get("HYPERSUM", "hypersum")) or "hypersum").resolve()
CONTROL = "--control" in sys.argv
MB = 10**6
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


def capture(path, day, packets, *, seed, cells=None, snap=34, hours=1):
    """Write a pcap of Ethernet and IPv4 headers. Return each packet's source and destination as one number.

    With `cells`, there are at most so many different pairs. Otherwise nearly every packet has its own.
    """
    random = np.random.default_rng(seed)
    keys = random.integers(2**56, 2**63, cells or packets, dtype=np.uint64)
    keys = random.choice(keys, packets) if cells else keys
    start = int(datetime.fromisoformat(day).replace(tzinfo=UTC).timestamp())
    rows = np.zeros((packets, 16 + snap), np.uint8)
    head = np.zeros((packets, 4), "<u4")
    head[:, 0] = start + np.arange(packets) * (3600 * hours) // packets
    head[:, 1], head[:, 2], head[:, 3] = seed % 10**6, snap, snap + 20
    rows[:, :16] = head.view(np.uint8)
    rows[:, 28:42] = list(bytes.fromhex("0800 4500 0028 0000 0000 40fd 0000"))
    rows[:, 42:50] = keys.astype(">u8").view(np.uint8).reshape(packets, 8)
    rows[:, 50:] = 0x55
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + rows.tobytes())
    return keys


def cells_of(keys):
    found, counts = np.unique(np.concatenate(keys), return_counts=True)
    return dict(zip(found.tolist(), counts.tolist(), strict=False))


def size_of(folder):
    total = 0
    for root, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(OSError):
                total += Path(root, name).stat().st_size
    return total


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

    def restart_with_quota(self, quota):
        """Stop every node, set `disk_bytes`, and start them again."""
        self.kill(*self.running, how=signal.SIGTERM)
        lines = (path := self.dir / "cluster.toml").read_text().splitlines()  # [settings] is its last table.
        path.write_text("\n".join([*(x for x in lines if "disk_bytes" not in x), f"disk_bytes = {quota}\n"]))
        for node in range(self.count):
            self.start(node)
        self.wait_up()

    def wait_up(self):
        def up():
            status = self.status()
            return status and set(map(str, self.running)) <= set(status["reports"]) - set(
                status["roster"]["down"]
            )

        need(until(up, 60), "the nodes did not come up")

    def wait_down(self, nodes):
        need(
            until(lambda: (s := self.status()) and set(map(str, nodes)) <= set(s["roster"]["down"]), 40),
            "not down",
        )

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

    def wait_included(self, day):
        need(
            until(lambda: (d := self.day(day)) and d["included"] == d["receipts"], 90),
            "the day was not added up",
        )

    def wait_audited(self):
        """Return when every day has been seen with all its copies."""

        def sound():
            usage = (self.status() or {}).get("usage")
            return usage and all(
                u["audited"] and u["matrix_bytes"] and not u["missing_copies"] for u in usage
            )

        need(until(sound, 60), "the days were not audited")

    def copies(self, pattern="*/*", nodes=None):
        """Return the nodes that have each blob, by looking at the disks."""
        found = {}
        for node in range(self.count) if nodes is None else nodes:
            for path in (self.disk(node) / "blobs").glob(pattern):
                found.setdefault(f"{path.parent.name}/{path.name}", set()).add(node)
        return found

    def used(self, nodes=None):
        return [
            size_of(self.disk(node) / "blobs") for node in (range(self.count) if nodes is None else nodes)
        ]

    def logs(self):
        return "".join(path.read_text(errors="replace") for path in sorted(self.dir.glob("*.log")))

    def wrong(self, day, keys, *options, seconds=60):
        """Export a day. Return nothing if every cell is right, and otherwise what is wrong."""
        done = self("export", day, *options, seconds=seconds)
        if done.returncode:
            return f"export exits {done.returncode}: {last_line(done)}"
        found = {}
        for line in done.stdout.splitlines()[1:]:
            source, destination, packets = line.split(",")
            found[int.from_bytes(socket.inet_aton(source) + socket.inet_aton(destination))] = int(packets)
        truth = cells_of(keys)
        return "" if found == truth else f"{sum(found.values()):,} packets for {sum(truth.values()):,}"

    def expired(self, day):
        """Return how many of a day's captures are no longer kept, by `verify --deep`."""
        done = self("verify", day, "--deep", "--json")
        need(done.stdout.strip(), f"verify: {last_line(done)}")
        report = json.loads(done.stdout)
        return (report[0] if isinstance(report, list) else report)["expired"]


def _system(*words):
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True)
    need(done.returncode == 0, f"{words[0]}: {done.stderr.strip()}")


def _mount(cluster, path, megabytes):
    path.mkdir(parents=True)
    with Path(image := cluster.dir / f"{path.name}.img").open("wb") as file:
        file.truncate(megabytes * MB)
    _system("mkfs.ext4", "-q", "-m", "0", image)
    _system("mount", "-o", "loop", image, path)
    CLEANUP.callback(subprocess.run, ["umount", "-l", str(path)])
    CLEANUP.callback(cluster.close)


def own_disk(cluster, node, megabytes):
    """Give a stopped node its own file system. Needs root."""
    _mount(cluster, cluster.disk(node), megabytes)


def shared_disk(cluster, megabytes):
    """Put all nodes, which must be stopped, on one file system. Needs root."""
    _mount(cluster, cluster.dir / "nodes", megabytes)


def leave_spare(path, size, name="other"):
    """Take so much of a file system that a control node has `size` bytes to spare."""
    total, _, free = shutil.disk_usage(path)
    _system("fallocate", "-l", int(free - 0.15 * 1.25 * total - size), path / name)


def _connect(cluster, node):
    token = tomllib.loads((cluster.dir / "client.toml").read_text())["token"]
    context = ssl.create_default_context(cafile=cluster.dir / "ca.pem")
    link = http.client.HTTPSConnection(cluster.addresses[node], context=context, timeout=120)
    return link, f"Bearer {token}"


def call(cluster, node, route, **fields):
    """Return the status of the reply."""
    link, authorization = _connect(cluster, node)
    with contextlib.closing(link):
        link.request("POST", f"/v1/{route}", json.dumps(fields), {"Authorization": authorization})
        return link.getresponse().status


def begin_put(cluster, node, tap, size):
    """Send the head of a `PUT`, and return its connection."""
    link, authorization = _connect(cluster, node)
    link.putrequest("PUT", f"/v1/captures/{tap}/whole.pcap")
    link.putheader("Authorization", authorization)
    link.putheader("Content-Length", size)
    link.endheaders()
    return link


def put(cluster, node, tap, path):
    """Return the status and the text of the reply."""
    with contextlib.closing(begin_put(cluster, node, tap, path.stat().st_size)) as link:
        link.send(path.read_bytes())
        reply = link.getresponse()
        return reply.status, reply.read().decode()


def sized_capture(path, day, size, seed):
    capture(path, day, int(size / 1050), seed=seed, cells=100, snap=1034)
    return path
