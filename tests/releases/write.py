"""Write this release's stores to `tests/releases/VERSION.tar.xz`: `python -m tests.releases.write`.

In the archive:
    captures/       Synthetic. `north/grown.pcap` is `north/first.pcap` with more packets, and is in no store.
    cells.json      The packets that each capture adds, known from how it was made.
    services.json   The same for the packets and bytes of each link's services. Since 0.7.0.
    build/          A `build` folder with two versions.
    cluster/        A node's disk and catalog, with the same two versions and a next day not yet published.
    catalog.backup  That cluster's backup, made at its first version, and `backup-ca.pem`, which it names.
    offsite/        What `hypersum archive` made of that cluster's two versions. Since 0.7.0.
"""

import asyncio
import contextlib
import importlib.metadata
import json
import shutil
import struct
import tarfile
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

from msgspec.structs import replace

from hypersum.build import build
from hypersum.control.state.machine import shape_of
from hypersum.control.state.tables import MEMBERS
from hypersum.deploy import local
from hypersum.node.label import declare_new
from hypersum.plan import records
from hypersum.protocol import api
from hypersum.store.catalog import HEAD
from hypersum.store.sqlite import SqliteCatalog
from tests.capture import forms
from tests.client.commands import run, write
from tests.releases.stores import CAPTURES, DAY, SETTINGS, make_blank_cluster

VERSIONS = [["north/first.pcap", "south/second.pcapng.gz"], ["north/third.erf"]]
UNPUBLISHED = "south/fourth.pcap"
KEPT = ["captures", "cells.json", "build/blobs", "build/catalog.sqlite", "catalog.backup", "backup-ca.pem"]
KEPT += ["cluster/catalog.sqlite", "cluster/nodes/0/blobs", "cluster/nodes/0/disk.json"]
KEPT += ["services.json", "offsite"]


def with_service(frame):
    """Return the frame and its service. An IPv4 packet with room for a UDP header gets one."""
    if frame[12:14] == b"\x08\x06":
        return frame, "none"
    if frame[12:14] != b"\x08\x00" or len(frame) < 42:
        return frame, "253"
    port = (53, 123)[frame[34] % 2]
    udp = struct.pack(">4H", 40_000, port, len(frame) - 34, 0)
    return frame[:23] + b"\x11" + frame[24:34] + udp + frame[42:], f"udp/{port}"


def write_captures():
    cells, services = {}, {}

    def add(name, encode, seed, size=600, counted=0, later_h=0):
        packets, keys = (column[:size] for column in forms.traffic(900, seed, hours=2 + seed % 2))
        lengths = defaultdict(list)
        for (_, frame), (_, src, dst) in zip(packets[counted:], keys[counted:], strict=True):
            lengths[src, dst, with_service(frame)[1]].append(len(frame))
        services[name] = [[*key, len(each), sum(each)] for key, each in sorted(lengths.items())]
        packets = [(second + 3600 * later_h, with_service(frame)[0]) for second, frame in packets]
        keys = [(hour + later_h, *pair) for hour, *pair in keys]
        write(Path("captures", name), encode(packets))
        cells[name] = [[*key, count] for key, count in sorted(Counter(keys[counted:]).items())]

    add("north/first.pcap", forms.pcap, 0)
    add("north/grown.pcap", forms.pcap, 0, size=900, counted=600)
    add("south/second.pcapng.gz", lambda packets: forms.COMPRESSORS["gzip"](forms.pcapng(packets)), 1)
    add("north/third.erf", forms.erf, 2)
    add(UNPUBLISHED, forms.pcap, 3, later_h=24)
    Path("cells.json").write_text(json.dumps(cells))
    Path("services.json").write_text(json.dumps(services))


def write_cluster(directory):
    make_blank_cluster(directory)
    declare_new(directory / "nodes/0")
    store = "--store", local.up(directory).client_file
    try:
        run("tap", "add", "north", "south", *store)
        for names in VERSIONS:
            run("send", *(f"captures/{name}" for name in names), "--jobs", 1, *store)
            run("publish", DAY, *store)
            run("stats", DAY, "--bytes", *store)  # It waits for the version's bytes and services.
            run("archive", DAY, "--to", "offsite", *store)
            if names == VERSIONS[0]:
                run("cluster", "backup", "catalog.backup", *store)
                shutil.copy(directory / "ca.pem", "backup-ca.pem")
        run("send", f"captures/{UNPUBLISHED}", *store)
    finally:
        local.down(directory)
    asyncio.run(forget_address(SqliteCatalog(directory / "catalog.sqlite", shared=False)))


async def forget_address(catalog):
    """The node's port may be some other program's on the machine that opens the archive."""
    ((key, data),) = (await catalog.read(MEMBERS)).items()
    member = replace(records.decode(data, api.Member), address="127.0.0.1:0")
    head = (await catalog.read(HEAD))[HEAD]
    assert await catalog.commit(old_head=head, new_head=head, puts={key: records.encode(member)}, deletes=())
    await catalog.close()


def without_owner(entry):
    entry.uid, entry.gid, entry.uname, entry.gname = 0, 0, "", ""
    return entry


def main():
    out = Path(__file__).absolute().with_name(f"{importlib.metadata.version('hypersum')}.tar.xz")
    if out.exists():
        raise SystemExit(f"{out.name} exists, and a release's stores are never written again")
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
        write_captures()
        for names in VERSIONS:
            build([f"{CAPTURES}/{name}" for name in names], Path("build"), jobs=1, shape=shape_of(SETTINGS))
        write_cluster(Path("cluster"))
        with tarfile.open(out, "x:xz") as archive:
            for name in KEPT:
                archive.add(name, filter=without_owner)


if __name__ == "__main__":
    main()
