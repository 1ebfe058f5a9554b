"""A six-node cluster and a folder with a history, as release 0.4.0 stored them.

`0.4.0-history.tar.xz` was written by running this file at commit ded6683, and is never written again.
"""

import contextlib
import shutil
import tarfile
import time
from pathlib import Path

import numpy as np

from hypersum.node.label import declare_new
from hypersum.periods import start_s
from tests.capture import forms
from tests.client.commands import Traffic, run, write
from tests.releases.archives import write_from_new_folder

EXPIRED, MISCOUNTED, UNPUBLISHED, NEXT, DELETED = (f"2027-01-0{number}" for number in range(1, 6))
NODES = 6
# Long enough for two rows of stripes, and across midnight.
SECONDS = start_s(NEXT) - 20 + np.arange(40_000) // 1000
SOURCES = np.arange(40_000) // 700


def captures():
    expired, miscounted, growing = (Traffic(day, 1000) for day in (EXPIRED, MISCOUNTED, UNPUBLISHED))
    return {
        "a/expired-early.pcap": expired.pcap(300),
        "a/expired.pcap": expired.pcap(600),
        "a/start.pcap": miscounted.pcap(600),
        "b/relayed.pcap": miscounted.pcap(),
        "b/recompressed.pcap": miscounted.pcap()[:16] + b"\0\0\1\0" + miscounted.pcap()[20:],
        "a/growing-early.pcap": growing.pcap(600),
        "a/growing.pcap": growing.pcap(900),
        "b/midnight.pcap": forms.bulk(SECONDS, SOURCES),
        "a/deleted.pcap": Traffic(DELETED).pcap(),
    }


@contextlib.contextmanager
def start_old_cluster(nodes):
    from hypersum.cluster.deploy import local, setup  # Where release 0.4.0 had them.
    from msgspec.structs import replace

    from tests.releases.stores import ADMIN_TOKEN, NAME, SETTINGS

    directory = Path("cluster")
    config = local.up(directory, nodes, "sqlite", SETTINGS).config
    local.down(directory)
    setup.save(directory, replace(config, name=NAME, admin_token=ADMIN_TOKEN), ADMIN_TOKEN)
    shutil.rmtree(directory / "nodes")
    for node in local.read_nodes(directory):
        declare_new(Path(node.dir))
    for path in directory.glob("catalog.sqlite*"):
        path.unlink()
    try:
        yield "--store", local.up(directory, nodes).client_file
    finally:
        local.down(directory)


def write_archive(out):
    from tests.releases.stores import CAPTURES

    with start_old_cluster(NODES) as store:
        for name, data in captures().items():
            run("send", write(Path("captures", name), data), *store)
            if "expired" in name or name[2:-5] in ("start", "relayed", "recompressed"):
                run("build", f"{CAPTURES}/{name}", "--out", "build")
        for day in EXPIRED, MISCOUNTED, DELETED:
            run("publish", day, *store)
        run("delete", EXPIRED, "--captures", *store)
        run("delete", DELETED, *store)
        time.sleep(45)
    archive_cluster(out, NODES, "build/blobs", "build/catalog.sqlite")


def archive_cluster(out, nodes, *more):
    kept = [*more, "cluster/catalog.sqlite"]
    kept += [f"cluster/nodes/{node}/{name}" for node in range(nodes) for name in ("blobs", "disk.json")]
    with tarfile.open(out, "x:xz") as archive:
        for name in kept:
            archive.add(
                name, filter=lambda entry: entry.replace(uid=0, gid=0, uname="", gname="", deep=False)
            )


if __name__ == "__main__":
    write_from_new_folder(write_archive)
