"""A six-node cluster and a folder that took spoiled captures, which are counted otherwise or refused today.

`0.4.0-spoiled.tar.xz` and `0.5.0-spoiled.tar.xz` were written by running this file with the packages of
commits ded6683 and a2e73b1, and are never written again. Each has the captures, and `acks.json`.
"""

import gzip
import importlib.util
import json
import shutil
import struct
import subprocess
import sys
import tarfile
from pathlib import Path

from msgspec.structs import replace

from hypersum.node.label import declare_new
from tests.capture import forms, wire
from tests.capture.forms import MACS, NOON
from tests.releases.archives import write_from_new_folder

DAY, NEXT_DAY, NODES = "2027-01-04", "2027-01-05", 6
SOUND = "a/mpls.pcap"  # Release 0.5.0 found no addresses in it.
NAT64 = ("::", "64:ff9b::c000:201")


def captures():
    def traffic(minute, count=200, **options):
        return wire.traffic(count, seed=minute, start_us=(NOON + 60 * minute) * 10**6, **options)

    def alike(minute, count):
        return [wire.packet((NOON + 60 * minute) * 10**6 + 100 * n, b"x" * 39) for n in range(count)]

    packed, last = gzip.compress(wire.pcap(alike(0, 4000)), mtime=0), alike(1, 9000)
    long = wire.packet((NOON + 130) * 10**6, b"x" * 1400)
    later = wire.pcap(traffic(3, 4))
    labelled = MACS + forms.mpls(wire.ip(*NAT64, b"x" * 60, 143))
    midnight = [wire.packet((NOON + 12 * 3600 - 1) * 10**6 + n) for n in range(120)]
    rounded = struct.pack("<II", NOON + 12 * 3600 - 1, 10**6) + wire.record(midnight[0])[8:]
    return {
        "a/zeros.pcap.gz": packed[: len(packed) // 2] + bytes(999),
        "a/text.pcap": wire.pcap(last)[:-57] + wire.CLOSING_LINES,  # It has several pieces.
        "a/appended.pcap": wire.pcap([*traffic(2), long])[: -len(later)] + later,
        "a/padded.pcap": wire.pcap([*traffic(4), wire.packet((NOON + 250) * 10**6, bytes(9))]) + bytes(999),
        SOUND: wire.pcap([wire.Packet((NOON + 300) * 10**6 + n, labelled, NAT64) for n in range(150)]),
        "a/rounded.pcap": wire.pcap(midnight) + rounded,
    }


def hypersum(*words):
    """In this process's release, and with small pieces if that has any."""
    start = "import runpy, sys; sys.argv[0] = 'hypersum'; runpy.run_module('hypersum', run_name='__main__')"
    if importlib.util.find_spec("hypersum.deploy"):
        start = f"from hypersum.client.upload import shard_state; shard_state.PIECE_BYTES = 2**16; {start}"
    return subprocess.run([sys.executable, "-c", start, *map(str, words)], stdout=subprocess.PIPE).stdout


def write_archive(out):
    package = "hypersum.deploy" if importlib.util.find_spec("hypersum.deploy") else "hypersum.cluster.deploy"
    local, setup = (importlib.import_module(f"{package}.{name}") for name in ("local", "setup"))
    for_ever = dict.fromkeys(("keep_captures_s", "keep_versions_s", "publish_after_s"), 1e10)
    config = local.up(directory := Path("cluster"), NODES, "sqlite").config
    local.down(directory)
    names = {"name": "hypersum-release", "admin_token": "not-a-secret"}
    setup.save(
        directory, replace(config, **names, settings=replace(config.settings, **for_ever)), "not-a-secret"
    )
    shutil.rmtree(directory / "nodes")
    for node in local.read_nodes(directory):
        declare_new(Path(node.dir))
    for path in directory.glob("catalog.sqlite*"):
        path.unlink()
    acks = {}
    try:
        store = "--store", local.up(directory, NODES).client_file
        for name, data in captures().items():
            (path := Path("captures", name)).parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(data)
            if answer := hypersum("send", path, "--json", *store):
                acks[name] = json.loads(answer)["packets"]
                hypersum("build", f"/proc/self/cwd/{path}", "--out", "build")
        hypersum("publish", DAY, *store)
    finally:
        local.down(directory)
    Path("acks.json").write_text(json.dumps(acks))
    kept = ["captures", "acks.json", "build/blobs", "build/catalog.sqlite", "cluster/catalog.sqlite"]
    kept += [f"cluster/nodes/{node}/{name}" for node in range(NODES) for name in ("blobs", "disk.json")]
    with tarfile.open(out, "x:xz") as archive:
        for name in kept:
            archive.add(
                name, filter=lambda entry: entry.replace(uid=0, gid=0, uname="", gname="", deep=False)
            )


if __name__ == "__main__":
    write_from_new_folder(write_archive)
