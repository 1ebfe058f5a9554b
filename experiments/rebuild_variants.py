"""Try ways to shorten a rebuild, in turn, on one cluster of eight one-core nodes.

    python -m experiments.rebuild_variants DIR REPEATS [VARIANT...]

Join variants with +. `one-copy` breaks a promise, and only shows what all copying costs. Each rebuild
leaves 0.6 GB on the disk until the end. See journal/rebuild-against-peers.md.
"""

import mmap
import os
import statistics
import sys
import tempfile
import threading
import time
from collections import defaultdict
from fcntl import F_SETFL, fcntl
from pathlib import Path

from bench.build import DAY, captures, check, decompress, true_cells
from bench.node_cores import cpu_s
from hypersum.cli.main import main as hypersum
from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.deploy.local_processes import spawn
from hypersum.node import storage
from hypersum.plan import tree
from hypersum.protocol import api
from hypersum.store.drafts import Draft
from hypersum.tap.sender import Sender
from hypersum.tap.sending import send

VARIANTS = "none", "direct", "near", "chunks", "pinned", "direct+near+chunks", "one-copy"
CORES, PAGE = 8, 4096


def install(chosen: mmap.mmap) -> None:
    """Patch this node, which looks in `chosen` each time."""
    write, add, save, own = Draft.write, tree._Tree.add, storage.Storage.save, threading.local()

    def on(variant: str) -> bool:
        return chosen.find(variant.encode(), 0) >= 0

    def write_direct(draft, data):
        """Past the page cache, but for the last few bytes."""
        if not on("direct") or len(data) < PAGE:
            return write(draft, data)
        write(draft, data[: (head := -draft.size % PAGE)])
        data, descriptor = memoryview(data)[head:], draft._file.fileno()
        if not hasattr(own, "buffer"):
            own.buffer = memoryview(mmap.mmap(-1, 2**22, mmap.MAP_PRIVATE))
        fcntl(descriptor, F_SETFL, os.O_DIRECT)
        while size := min(len(own.buffer), len(data) // PAGE * PAGE):
            own.buffer[:size], data = data[:size], data[size:]
            assert os.write(descriptor, own.buffer[:size]) == size
            draft._hash.update(own.buffer[:size])
            draft.size += size
        fcntl(descriptor, F_SETFL, 0)
        write(draft, data)

    def put(blobs, name, data, *, synced=True):
        with blobs.draft() as draft:
            (write_direct if synced else write)(draft, data)
            draft.commit(name, synced=synced)

    def add_near(self, runs, *, period, near=()):
        """An hour of one leaf is added where the leaf lies."""
        if on("near") and len(runs) == 1 and runs[0].leaf:
            near = runs[0].leaf.ref.holders
        return add(self, runs, period=period, near=near)

    def save_varied(self, blob, data, *, durable):
        storage.CHUNK_BYTES = 2**20 if on("chunks") else 2**18
        if on("one-copy") and ".tile" in blob:
            return save_alone(self, blob, data)
        return save(self, blob, data, durable=durable)

    async def save_alone(self, blob, data):
        await storage.asyncio.to_thread(self.blobs.put, blob, data)
        return storage.Ref(blob, (self.follower.me.id,), 0, len(data))

    Draft.write, storage.Blobs.put = write_direct, put
    tree._Tree.add, storage.Storage.save = add_near, save_varied


def pin(nodes: list[int], cpus: list[int], *, each: bool) -> None:
    for node, cpu in zip(nodes, cpus, strict=True):
        for thread in Path(f"/proc/{node}/task").iterdir():
            os.sched_setaffinity(int(thread.name), [cpu] if each else cpus)


def compare(folder: Path, repeats: int, variants: list[str], scratch: Path) -> None:
    files, cpus = captures(folder, 16), sorted(os.sched_getaffinity(0))[-CORES:]
    truth, figures = true_cells(files, CORES), defaultdict(list)
    os.sched_setaffinity(0, cpus)
    cluster = local.up(scratch / "cluster", CORES)
    local.down(cluster.directory)
    (switch := scratch / "switch").write_bytes(bytes(PAGE))
    start = sys.executable, "-m", __spec__.name, str(switch)
    nodes = [spawn([*start, *node.command[3:]], node.log) for node in cluster.nodes]
    try:
        with Cluster(cluster.client_file) as client, switch.open("r+b", buffering=0) as file:
            while len(client.call(api.GetStatus()).reports) < CORES:
                time.sleep(0.1)
            assert not send(Sender(client), files).failures
            client.publish(DAY)
            client.rebuild(DAY)
            for repeat in range(repeats):
                figures["decompression"].append((decompress(files, CORES),))
                for variant in variants:
                    os.pwrite(file.fileno(), variant.encode().ljust(PAGE), 0)
                    pin(nodes, cpus, each="pinned" in variant)
                    started, used_s = time.perf_counter(), cpu_s(nodes)
                    client.rebuild(DAY)
                    seconds, used_s = time.perf_counter() - started, cpu_s(nodes) - used_s
                    counted = client.manifest(DAY).timeline["counted"]
                    figures[variant].append((seconds, counted, seconds - counted, used_s))
                    if not repeat:
                        check(cluster.client_file, truth)
    finally:
        local.down(cluster.directory)
    print("Median (worst): seconds in all, counting, the rest; CPU seconds")
    for variant, runs in figures.items():
        print(
            variant,
            *(f"{statistics.median(column):.2f} ({max(column):.2f})" for column in zip(*runs, strict=True)),
        )


if __name__ == "__main__":
    if sys.argv[2] == "hypersum":
        with Path(sys.argv[1]).open("rb") as file:
            install(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
        del sys.argv[:2]
        hypersum()
    with tempfile.TemporaryDirectory(dir="/var/tmp") as scratch:
        compare(Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3:] or list(VARIANTS), Path(scratch))
