"""A local cluster whose nodes, disks, clocks and network can be broken one by one.

`cluster up` makes the cluster. Its nodes are then started again from here, with the commands in
`cluster.json`, so that every process that gets a signal is a descendant of this one.

An isolated cluster lives in namespaces of its own. There each node has a tmpfs or an ext4 image for
its disk, and a group id by which the firewall knows its connections, although all of them use loopback.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import tomllib
from collections import Counter
from pathlib import Path

from hypersum.node.label import NEW_DISK_FILE, declare_new, read_label
from tests.faults.wire import HYPERSUM

DISK_BYTES = 16 << 30
FIRST_GROUP = 61000
CORES = (1, 2, 4, 2)  # The nodes take turns, whatever the machine has.
FIRST_ADDED_PORT = 2000  # Below those that `cluster up` picks.
PATHS = {"steps": '"step":true'}  # As a node's log shows them.


def run(*command, **options):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    if done.returncode:
        raise RuntimeError(f"{command} failed: {done.stderr}")
    return done.stdout


def descendants(pid):
    found = []
    for listing in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):  # The thread has ended.
            for child in map(int, listing.read_text().split()):
                found += [child, *descendants(child)]
    return found


def program(pid):
    """Return its name, or nothing once it has ended."""
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/exe").readlink().name


def groups(machines):
    return "{" + ",".join(str(machine.group) for machine in machines) + "}"


def ports(machines):
    return "{" + ",".join(str(port) for machine in machines for port in machine.ports) + "}"


def first_traceback(log):
    """Return the end of the first one in a node's log."""
    lines = log.read_text(errors="replace").splitlines()
    return next((line[-600:] for line in lines if "Traceback" in line), "")


def is_same_tenure(disk, image):
    return (own := read_label(disk, None).tenure) and own == read_label(image, None).tenure


class Machine:
    def __init__(self, index, entry, ports, folder, isolated):
        self.id, self.address, self.control = entry["id"], entry["address"], entry["control"]
        self.command, self.disk = entry["command"], Path(entry["dir"])
        self.host = entry.get("host", self.id)  # Nodes that have the same one are lost together.
        self.zone = self.command[self.command.index("--zone") + 1]
        self.command[self.command.index("--cores") + 1] = str(CORES[index % len(CORES)])
        self.ports = [int(self.address.rsplit(":", 1)[1]), *ports]
        self.group = FIRST_GROUP + index if isolated else None
        self.log = folder / "logs" / f"{index}.log"
        self.clock = folder / "logs" / f"{index}.clock"
        self.old_disk = folder / "old" / str(index)
        self.process = self.image = None
        self.wipes = 0  # Odd during one.

    def start(self, skew_h=0):
        environment = dict(os.environ)
        if skew_h:
            self.set_clock(skew_h)
            environment |= {
                "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
                "FAKETIME_TIMESTAMP_FILE": str(self.clock),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                # With that fix, a thread that waits for the GIL spins, and its node stays far slower.
                "FAKETIME_FORCE_MONOTONIC_FIX": "0",
                "NO_FAKE_STAT": "1",
                "PYTHONPATH": os.pathsep.join(
                    [str(Path(__file__).with_name("skewed")), *filter(None, [os.getenv("PYTHONPATH")])]
                ),
            }
        with self.log.open("ab") as log:
            self.process = subprocess.Popen(
                self.command,
                stdout=log,
                stderr=log,
                env=environment,
                group=self.group,
                start_new_session=True,
            )

    def set_clock(self, skew_h):
        draft = self.clock.with_suffix(".next")
        draft.write_text(f"{skew_h:+}h\n")
        draft.replace(self.clock)

    @property
    def running(self):
        return self.process is not None and self.process.poll() is None

    def pids(self, with_etcd=True):
        """The first is the node's own process. With several cores it has forked others."""
        found = [self.process.pid, *descendants(self.process.pid)] if self.running else []
        return [pid for pid in found if with_etcd or program(pid) != "etcd"]

    def signal(self, number, *, with_etcd=True):
        for pid in self.pids(with_etcd):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self):
        self.signal(signal.SIGKILL)
        if self.process:
            self.process.wait()
        self.process = None

    def blobs(self, part=""):
        """Return the names of the files under blobs/, as `<folder>/<name>`."""
        root = self.disk / "blobs" / part
        return {f"{Path(folder).name}/{name}" for folder, _, names in os.walk(root) for name in names}

    def bytes_used(self, part=""):
        total = 0
        for folder, _, names in os.walk(self.disk / part):
            for name in names:
                with contextlib.suppress(OSError):  # It is gone, or its disk has no power.
                    total += Path(folder, name).stat().st_size
        return total

    def traceback(self):
        return first_traceback(self.log)

    def paths_taken(self):
        text = self.log.read_text(errors="replace")
        return Counter({name: text.count(sign) for name, sign in PATHS.items()})

    def wipe(self):
        self.wipes += 1
        run("find", self.disk, "-mindepth", "1", "-delete")
        declare_new(self.disk)  # As its operator would.
        self.wipes += 1

    def save_disk(self):
        shutil.rmtree(self.old_disk, ignore_errors=True)
        self.signal(signal.SIGSTOP)
        try:
            # A call that was under way when the signal came may still remove a file.
            subprocess.run(["cp", "-a", "--sparse=always", self.disk, self.old_disk], capture_output=True)
        finally:
            self.signal(signal.SIGCONT)

    def restore_disk(self):
        is_own = is_same_tenure(self.disk, self.old_disk)
        self.wipe()
        (self.disk / NEW_DISK_FILE).unlink()  # An old disk needs no word, unless it has been replaced.
        run("cp", "-a", f"{self.old_disk}/.", self.disk)
        if not is_own:
            declare_new(self.disk)

    def resize(self, size):
        run("mount", "-o", f"remount,size={max(size, 1)}", self.disk)  # With 0 it has no limit, for good.

    def leave_free(self, size):
        while True:
            with contextlib.suppress(RuntimeError):  # It grew meanwhile.
                return self.resize(shutil.disk_usage(self.disk).used + size)


class Machines:
    def __init__(self, folder, count, controls, settings, isolated, image=None, catalog="etcd"):
        """`image` is the class of disks that can lose power."""
        self.folder, self.isolated, self.settings = folder, isolated, settings
        home = folder / "cluster"
        self.client_file = home / "client.toml"
        for name in ("logs", "old"):
            (folder / name).mkdir()
        if isolated:
            run("ip", "link", "set", "lo", "up")
        options = [part for key, value in settings.items() for part in ("--set", f"{key}={value}")]
        self.all = list(self.create(home, count, controls, catalog, options))
        self._cuts = []
        if isolated:
            if image:
                (folder / "images").mkdir()
                run("mount", "-t", "tmpfs", "images", folder / "images")
            for machine in self.all:
                self._give_disk(machine, image)
            self._write_firewall()

    def create(self, home, count, controls, catalog, options):
        """Make the cluster's files, and return its nodes, of which none runs."""
        try:
            run(
                *HYPERSUM,
                "cluster",
                "up",
                "--dir",
                home,
                "--nodes",
                count,
                "--control-nodes",
                controls,
                "--catalog",
                catalog,
                "--detach",
                *options,
            )
        finally:
            run(*HYPERSUM, "cluster", "down", "--dir", home)
        config = tomllib.loads((home / "cluster.toml").read_text())
        members = config["control"] if catalog == "etcd" else ()
        ports = {c["id"]: (c["etcd_client_port"], c["etcd_peer_port"]) for c in members}
        return [
            Machine(index, entry, ports.get(entry["id"], ()), self.folder, self.isolated)
            for index, entry in enumerate(json.loads((home / "cluster.json").read_text()))
        ]

    def _give_disk(self, machine, image):
        machine.save_disk()
        if image:
            machine.image = image(self.folder / "images" / machine.id, machine.disk)
        else:
            run("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "disk", machine.disk)
        machine.restore_disk()
        if image:
            machine.image.sync()  # The node had synced what was copied.
        if not any(machine.old_disk.iterdir()):  # It has yet to serve, so this would be no old disk.
            machine.old_disk.rmdir()

    def add(self, etcd_ports=()):
        """Return a new machine of an isolated cluster, not yet started. Without ports it is a worker."""
        index = len(self.all)
        like = self.all[index - 3]  # The zones take turns.
        entry = {"id": str(index), "address": f"127.0.0.1:{FIRST_ADDED_PORT + index}"}
        entry["dir"], command = str(like.disk.with_name(str(index))), list(like.command)
        for option, value in entry.items():
            command[command.index(f"--{option}") + 1] = value
        entry |= {"control": bool(etcd_ports), "command": command}
        machine = Machine(index, entry, etcd_ports, self.folder, True)
        machine.disk.mkdir()
        self._give_disk(machine, None)
        self.all.append(machine)
        self._write_firewall()
        return machine

    def cut(self, senders, receivers, *, calls_only=False, percent=100):
        """Lose packets in one direction, or with `calls_only` just on connections opened that way.

        Returns a function that ends it. Clients still reach every node.
        """

        drop = f"numgen random mod 100 < {percent} drop" if percent < 100 else "drop"
        rules = [f"ct direction original ct mark {groups(senders)} tcp dport {ports(receivers)} {drop}"]
        if not calls_only:
            rules += [f"ct direction reply ct mark {groups(receivers)} tcp sport {ports(senders)} {drop}"]
        return self._drop(rules)

    def forget_connections(self, victims):
        """Destroy stopped machines' connections without a word to the other ends, as a power loss does."""
        rules = [f"ct direction original ct mark {groups(victims)} drop"]
        mend = self._drop([*rules, f"ct direction reply tcp sport {ports(victims)} drop"])
        owners = [f"pid={pid}," for machine in victims for pid in machine.pids()]
        ends = [f"sport = :{port}" for machine in victims for port in machine.ports]
        for line in run("ss", "-Htnp").splitlines():
            if any(owner in line for owner in owners):
                ends.append("( src {} and dst {} )".format(*line.split()[3:5]))
        for at in range(0, len(ends), 200):  # A filter's length is limited.
            run("ss", "-Kt", " or ".join(ends[at : at + 200]))
        mend()

    def _drop(self, rules):
        self._cuts.append(rules)
        self._write_firewall()

        def mend():
            self._cuts.remove(rules)
            self._write_firewall()

        return mend

    def _write_firewall(self):
        marks = "\n".join(
            f"ct direction original meta skgid {m.group} ct mark set {m.group}" for m in self.all
        )
        drops = "\n".join(rule for rules in self._cuts for rule in rules)
        # Dropping on arrival keeps the loss silent: the sender's own stack reports nothing.
        script = f"""table ip faults {{}}
            delete table ip faults
            table ip faults {{
                chain leaving {{ type filter hook output priority 0;\n{marks}\n}}
                chain arriving {{ type filter hook input priority 0;\n{drops}\n}}
            }}"""
        run("nft", "-f", "-", input=script + "\n")

    def close(self, keep_disks):
        for machine in self.all:
            machine.kill()
        shutil.rmtree(self.folder / "old")
        for machine in self.all:
            if not keep_disks:
                machine.wipe()
            elif self.isolated:
                run("cp", "-a", "--sparse=always", machine.disk, f"{machine.disk}.kept")
