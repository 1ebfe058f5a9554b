"""One `hypersum node` on several disks."""

import json
import os
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import count
from pathlib import Path

import pytest

from hypersum.client.cluster import Cluster
from hypersum.client.machines import disks_text, nodes_named, split_silent
from hypersum.deploy.disks import parts_of
from hypersum.deploy.local_processes import free_ports, has_ended, spawn, stop
from hypersum.errors import HypersumError
from hypersum.protocol import api
from hypersum.protocol.config import ClusterConfig, Control
from tests.client.commands import COMMAND, health, run, wait_for
from tests.ops.days import Day, wait_for_all_copies
from tests.ops.etcd_rig import needs_etcd

CONFIG = ClusterConfig(
    "name", "secret", "token", (Control("ctl", "a:7400", 7401, 7402), Control("x", "c:9")), "etcd"
)
CONTROL, WORKER = api.Member("ctl", "a:7400", "z", 10, True), api.Member("b:7400", "b:7400", "z", 2)
SHUT_DOWN = "import fcntl, os, sys; fcntl.ioctl(os.open(sys.argv[1], 0), 0x8004587D, bytes([2, 0, 0, 0]))"


def parts(me, folders, catalog=None):
    found = parts_of(CONFIG, me, list(map(Path, folders.split())), catalog and Path(catalog))
    return [(str(one.folder), one.id, one.address, one.cores, one.role) for one in found]


def test_the_disks_share_the_cores_and_keep_their_ports():
    assert parts(CONTROL, "/a - /c", "/k") == [
        ("/k", "ctl", "a:7400", 3, "catalog"),
        ("/a", "ctl-1", "a:7403", 3, "disk"),
        ("/c", "ctl-3", "a:7405", 4, "disk"),
    ]
    assert [one[1:4] for one in parts(WORKER, "/a /b /c")] == [
        (f"b:{p}", f"b:{p}", 1) for p in (7400, 7403, 7404)
    ]


@pytest.mark.parametrize(
    ("me", "folders", "catalog", "cause"),
    [
        (CONTROL, "/a /b", None, "add --catalog-dir"),
        (WORKER, "/a /b", "/k", "no control node"),
        (CONTROL, "/a", "/k", "two disks"),
        (WORKER, "- -", None, "two disks"),
        (CONTROL, "/a /k/", "/k", "twice"),
        (api.Member("w", "b:65535", "z", 1), "/a /b", None, "lower port"),
        (api.Member("w", "c:8", "z", 1), "/a /b", None, "control node x"),
    ],
)
def test_bad_lists_are_refused(me, folders, catalog, cause):
    with pytest.raises(HypersumError, match=cause):
        parts(me, folders, catalog)


def test_a_silent_machine_is_named_once_and_its_name_stands_for_its_nodes():
    members = [api.Member(f"{m}{n}", f"{m}:{n}", "z", 1, role="disk") for m in "ab" for n in range(3)]
    down = {"a1", "b0", "b1", "b2"}
    assert split_silent([m for m in members if m.id in down], members, down) == (
        ["a1"],
        ["machine b (3 nodes)"],
    )
    assert disks_text(members, down) == "2 of 6 disks up, on 1 of 2 machines"
    assert nodes_named(["B", "a1", "c"], members) == ["b0", "b1", "b2", "a1", "c"]


class Server:
    """The only machine of a cluster. With `within`, its service runs in that process's mount namespace."""

    def __init__(self, folder, ending, within=None):
        self.folder, self.log, self.store = folder, folder / "log", ("--store", folder / "site/client.toml")
        runs = (ports for _ in count() if (ports := free_ports(8))[-1] == ports[0] + 7)
        self.port, client_port, peer_port, *_ = next(runs)
        ports = "--port", self.port, "--etcd-client-port", client_port, "--etcd-peer-port", peer_port
        settings = "--set", "give_up_node_s=5", "--set", "audit_every_s=1"
        run("cluster", "init", "--dir", folder / "site", "--control", "127.0.0.1", *ports, *settings)
        self.enter = ["nsenter", "--mount", "--target", str(within)] if within else []
        self.client, self.pid = ending.enter_context(Cluster(self.store[1])), None
        ending.callback(self.stop)

    def words(self, *folders):
        disks = [f"--dir={name if name == '-' else self.folder / name}" for name in folders]
        catalog = f"--catalog-dir={self.folder}/catalog" if folders else f"--dir={self.folder}/catalog"
        config, address = self.folder / "site/cluster.toml", f"127.0.0.1:{self.port}"
        return ["node", f"--config={config}", f"--address={address}", "--cores=1", catalog, *disks]

    def start(self, *folders, options=()):
        self.stop()
        self.pid = spawn([*self.enter, *COMMAND, *self.words(*folders), *options], self.log)

    def stop(self):
        """Its id is forgotten, since any other process may soon have it."""
        if self.pid:
            stop([self.pid])
        self.pid = None

    def found(self):
        run("cluster", "found", "--dir", self.folder / "site")

    def serves_on(self, disks):
        wait_for(lambda: f"{disks} disks up, on 1 of 1 machine" in run("status", *self.store).out, disks)

    def children(self):
        return list(map(int, Path(f"/proc/{self.pid}/task/{self.pid}/children").read_text().split()))

    def inside(self, *words):
        subprocess.run([*self.enter, *map(str, words)], check=True, capture_output=True)


@needs_etcd
def test_folders_on_one_file_system_are_no_disks(tmp_path):
    def waiting():
        status = server.client.call(api.NODES_ONLY, busy_s=60)
        assert len(status.roster.members) == 1
        return len(status.empty_disks) == 2

    with ExitStack() as ending:
        (server := Server(tmp_path, ending)).start(*"ab")
        server.found()
        wait_for(waiting, "both are turned away")
        health(*server.store, code=1, shows=lambda done: "no other --dir may share" in done.out)
        cause = f"{tmp_path}/b on 127.0.0.1 is on the same file system as {tmp_path}/catalog"
        wait_for(lambda: cause in server.log.read_text(), "it says why")


@needs_etcd
def test_a_single_node_becomes_a_service_whose_disks_come_and_go(tmp_path):
    with ExitStack() as ending:
        (server := Server(tmp_path, ending)).start()
        server.found()
        (day := Day("2027-01-04")).send(server.client, 3)
        server.stop()
        server.start(*"abcd", options=["--shared-disk"])
        server.serves_on("4 of 4")
        wait_for(lambda: not list(tmp_path.glob("catalog/blobs/captures/*piece*")), "its data moves off")
        wait_for_all_copies(server.client)
        os.kill(killed := server.children()[2], signal.SIGKILL)
        wait_for(lambda: len({*server.children()} - {killed}) == 5, "its node is started again")
        day.send(server.client, 3)
        run("cluster", "wait", "127.0.0.1", *server.store)
        run("cluster", "drain", f"127.0.0.1:{server.port + 4}", *server.store)
        assert "too few" in run("cluster", "drain", f"127.0.0.1:{server.port + 3}", *server.store, code=1).err

        children = server.children()
        os.kill(server.pid, signal.SIGKILL)
        wait_for(lambda: all(map(has_ended, children)), "no node outlives the service")
        assert "was this service's folder number 4" in run(*server.words(*"cd"), code=1).err
        shutil.rmtree(tmp_path / "catalog/etcd")
        server.start(*"a-cd", options=["--shared-disk"])
        run("cluster", "restore", *server.store)
        server.serves_on("3 of 3")
        server.client.publish(day.day)
        day.check(server.client)
        assert not server.client.manifest(day.day).doubtful


@needs_etcd
@pytest.mark.slow
@pytest.mark.skipif(os.geteuid() or not shutil.which("mkfs.ext4"), reason="it mounts file systems")
def test_it_serves_on_while_a_real_disk_fails_under_load_and_is_replaced(tmp_path):
    def mount_new(name):
        image = tmp_path / f"{name}-{os.urandom(4).hex()}.ext4"
        subprocess.run(["mkfs.ext4", "-q", image, "600M"], check=True, capture_output=True)
        server.inside("mount", "--mkdir", "-o", "loop", image, tmp_path / name)

    with ExitStack() as ending:
        # The mounts are in a namespace of their own, and end with its processes.
        holder = spawn(["unshare", "--mount", "sleep", "infinity"], tmp_path / "log")
        ending.callback(stop, [holder])
        wait_for(
            lambda: Path(f"/proc/{holder}/comm").read_text() != "unshare\n" or has_ended(holder), "it runs"
        )
        server = Server(tmp_path, ending, holder)
        try:
            for name in "abcd":
                mount_new(name)
        except subprocess.CalledProcessError as error:
            pytest.skip(f"no loop device can be mounted: {error.stderr}")
        server.start(*"abcd")
        server.found()
        server.serves_on("4 of 4")
        day, is_over = Day("2027-01-04", files=2000), []

        def send():
            while not is_over and len(day.sent) < len(day.files):
                day.send(server.client)

        def sends_more():
            wanted = len(day.sent) + 20
            wait_for(lambda: len(day.sent) >= wanted or sending.done(), "uploads go on")

        sending = ending.enter_context(ThreadPoolExecutor(1)).submit(send)
        ending.callback(is_over.append, True)
        sends_more()
        server.inside(sys.executable, "-c", SHUT_DOWN, tmp_path / "b")  # Every call then fails with EIO.
        sends_more()
        health(*server.store, code=1, shows=lambda done: f"{tmp_path}/b on 127.0.0.1" in done.out)
        is_over.append(True)
        sending.result()
        server.stop()
        server.start(*"abcd")  # It starts with a dead disk too.
        server.serves_on("3 of 4")
        health(*server.store, code=1, shows=lambda done: "its machine is up" in done.out)
        print(run("status", *server.store).out)
        server.client.publish(day.day)
        day.check(server.client)

        server.inside("umount", "--lazy", tmp_path / "b")
        health(*server.store, code=1, shows=lambda done: "empty or unmounted" in done.out)
        mount_new("b")
        server.inside(*COMMAND, "cluster", "new-disk", tmp_path / "b")
        server.serves_on("4 of 4")
        wait_for_all_copies(server.client)
        server.client.rebuild(day.day)
        day.check(server.client)
        assert not has_ended(server.pid) and not list(tmp_path.glob("catalog/blobs/captures/*"))
        lines = [json.loads(line) for line in server.log.read_text().splitlines() if line.startswith("{")]
        assert {f"{tmp_path}/{name}" for name in "abcd"} <= {line.get("disk") for line in lines}
