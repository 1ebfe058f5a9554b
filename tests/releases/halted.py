"""A six-node cluster that release 0.5.0 left halted, in each of the `STATES`.

`0.5.0-halted.tar.xz` was written by running this file with the package of commit a2e73b1, and is never
written again. The lost history ran on nodes 0, 4 and 5, and the side history on nodes 0 to 3.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.node.label import declare_new
from hypersum.protocol import api
from hypersum.store.sqlite import read_file
from tests.client.commands import COMMAND, Traffic, run, wait_for, write
from tests.releases.stores import make_blank_cluster

# The catalog was emptied, went backwards, was also used after that, or was killed in the restore of that.
STATES = "emptied", "old", "used", "restoring"
EXPIRED, PUBLISHED, UNPUBLISHED, DELETED = (f"2027-01-0{number}" for number in range(1, 5))
FILES = {"first": EXPIRED, "second": PUBLISHED, "lost": UNPUBLISHED, "side": UNPUBLISHED, "deleted": DELETED}
NODES, DIRECTORY = 6, Path("cluster")
CATALOG, STORE = DIRECTORY / "catalog.sqlite", ("--store", DIRECTORY / "client.toml")


def traffic(name):
    return Traffic(FILES[name], 100, seed=list(FILES).index(name))


def send(name):
    run("send", write(Path("captures/east", f"{name}.pcap"), traffic(name).pcap()), *STORE)


def status():
    with Cluster(STORE[1]) as client:
        return client.call(api.GetStatus())


@contextlib.contextmanager
def running(numbers=range(NODES)):
    nodes = local.read_nodes(DIRECTORY)
    pids = {number: local.spawn(nodes[number].command, nodes[number].log) for number in numbers}
    try:
        yield pids
    finally:
        local.down(DIRECTORY)


def copy(source, target, nodes=range(NODES), catalog=True):
    for node in nodes:
        shutil.rmtree(Path(target, f"nodes/{node}"), ignore_errors=True)
        shutil.copytree(Path(source, f"nodes/{node}"), Path(target, f"nodes/{node}"))
    for path in Path(target).glob("catalog.sqlite*"):
        path.unlink()
    for path in Path(source).glob("catalog.sqlite*") if catalog else ():
        shutil.copy(path, target)


def halt(state):
    with running():
        wait_for(lambda: status().halted and len(status().reports) == NODES, "the halt")
        time.sleep(2)
    copy(DIRECTORY, state)


def write_archive(out):
    make_blank_cluster(DIRECTORY, NODES)
    for node in local.read_nodes(DIRECTORY):
        declare_new(Path(node.dir))
    local.up(DIRECTORY)
    run("tap", "add", "east", *STORE)
    run("token", "create", "leaver", "--role", "read", *STORE)
    send("first")
    run("publish", EXPIRED, *STORE)
    run("delete", EXPIRED, "--captures", *STORE)
    local.down(DIRECTORY)
    copy(DIRECTORY, "image")
    with running() as pids:
        wait_for(lambda: len(status().reports) == NODES, "the nodes")
        run("days", *STORE)  # The catalog has been proven.

        local.stop([pids[1], pids[2], pids[3]])
        wait_for(lambda: len(status().roster.down) == 3, "their absence")
        for name in "second", "lost", "deleted":
            send(name)
        run("publish", PUBLISHED, *STORE)
        run("publish", DELETED, *STORE)
        run("delete", DELETED, *STORE)
        run("token", "revoke", "leaver", *STORE)
        run("token", "create", "joiner", "--role", "read", *STORE)
        time.sleep(2)
    copy(DIRECTORY, "true")
    copy("image", DIRECTORY, nodes=(), catalog=False)
    halt("emptied")
    copy("true", DIRECTORY)
    copy("image", DIRECTORY, nodes=())
    halt("old")
    copy("true", DIRECTORY)
    copy("image", DIRECTORY, nodes=range(4))
    with running(range(4)):
        wait_for(lambda: len(status().roster.down) == 2, "their absence")
        send("side")
    halt("used")
    with running() as pids:
        words = [*COMMAND, "cluster", "restore", "--without", "4", *map(str, STORE)]
        with subprocess.Popen(words) as restore:
            while b"being restored" not in read_file(CATALOG, "state/halted").get("state/halted", b""):
                assert restore.poll() is None
            os.kill(pids[0], signal.SIGKILL)
            restore.kill()
    assert read_file(CATALOG, "orphan/")
    copy(DIRECTORY, "restoring")
    kept = [
        path for state in STATES for path in Path(state).glob("catalog.sqlite*") if "-shm" not in path.name
    ]
    kept += [
        Path(s, f"nodes/{n}", name) for s in STATES for n in range(NODES) for name in ("blobs", "disk.json")
    ]
    with tarfile.open(out, "x:xz") as archive:
        for path in kept:
            archive.add(
                path, filter=lambda entry: entry.replace(uid=0, gid=0, uname="", gname="", deep=False)
            )


if __name__ == "__main__":
    target = Path(sys.argv[1]).absolute()
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
        try:
            write_archive(target)
        finally:
            local.down(DIRECTORY)
