"""Back a large catalog up, lose it and restore it, on real nodes: `python -m bench.large_catalog DIR`.

Its bulk is random bytes under receipts' keys that no day numbers, since real receipts no longer pile up.
Every record is compared afterwards. Peak memory is that of the nodes' processes and the commands, not etcd's.
"""

import argparse
import asyncio
import random
import resource
import shutil
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from time import monotonic, sleep

import xxhash

from hypersum.client.cluster import Cluster
from hypersum.deploy import backups, local
from hypersum.errors import Unavailable
from hypersum.etcd.member import open_catalog
from hypersum.periods import DAY_S, day_of, start_s
from hypersum.protocol import api
from hypersum.protocol.config import Settings, host_of
from hypersum.protocol.tls import Identity
from hypersum.store import journal, layout
from hypersum.store.catalog import HEAD
from tests.capture import forms

RECEIPT_BYTES, FIRST_NUMBER, PAGE = 1400, 10**8, 2000
FIRST_S = start_s("2020-01-01")


async def add_ballast(cluster, days, size):
    """It leaves the head as it is, so that the coordinator stays."""
    node, chance = cluster.nodes[0], random.Random(0)
    identity = Identity(cluster.config, cluster.directory, Path(node.dir), host_of(node.address), ())
    catalog = open_catalog(cluster.config, cluster.directory, identity)
    numbers = range(FIRST_NUMBER, FIRST_NUMBER + size // RECEIPT_BYTES // len(days))
    for day, at in ((day, at) for day in days for at in range(0, len(numbers), PAGE)):
        puts = {layout.receipt_key(day, n): chance.randbytes(RECEIPT_BYTES) for n in numbers[at : at + PAGE]}
        while layout.receipt_key(day, numbers[at]) not in await catalog.read(min(puts)):
            with suppress(Unavailable):
                head = (await catalog.read(HEAD))[HEAD]
                await catalog.commit(old_head=head, new_head=head, puts=puts, deletes=())
    await catalog.close()


def receipts_in(path, authority):
    """Return their number, and a digest that doesn't depend on their order."""
    count = digest = 0
    for part in backups.read(path, authority):
        for key in (key for key in part.puts if key.startswith(layout.RECEIPTS)):
            if int(key.rpartition("/")[2]) >= FIRST_NUMBER:
                count, digest = count + 1, digest ^ xxhash.xxh3_128_intdigest(key.encode() + part.puts[key])
    return count, digest


def checkpoint_bytes(cluster):
    sizes = {}
    for path in cluster.directory.glob("nodes/*/blobs/journal/*.checkpoint-*"):
        with suppress(FileNotFoundError):
            sizes[path.name] = path.stat().st_size
    return sum(sizes.values())


def peak_mib(cluster):
    lines = (
        line for node in cluster.nodes for line in Path(f"/proc/{node.pid}/status").read_text().split("\n")
    )
    return max(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) >> 10


def measure(folder, size, catalog="etcd", day_count=100):
    """Yield each step's name and seconds, and the largest node's peak in MiB. Raises if a record differs."""
    days = [day_of(FIRST_S // 3600 + 24 * number) for number in range(day_count)]
    cluster = local.up(folder, 3, catalog, Settings(publish_after_s=10**9))
    store, saved, again = cluster.client_file, folder / "backup", folder / "again"

    def timed(step, *arguments):
        began_s, command = monotonic(), [sys.executable, "-m", "hypersum", "cluster", *arguments]
        subprocess.run([*command, "--store", store], check=True, stdout=subprocess.DEVNULL)
        return step, monotonic() - began_s, peak_mib(cluster)

    def totals():
        with Cluster(store) as client:
            return {day.day: day.packets for day in client.call(api.GetStatus()).days}

    def lose(*, journal_too):
        local.down(folder)
        for path in folder.glob("catalog.sqlite*"):
            path.unlink()
        for path in folder.glob("nodes/*/etcd"):
            shutil.rmtree(path)
        for path in folder.glob(f"nodes/*/blobs/journal/*.{journal.PART}-*") if journal_too else ():
            path.unlink()
        return local.up(folder)

    try:
        frame = forms.ethernet(forms.ip("10.0.0.1", "10.0.0.2"))
        with Cluster(store) as client:
            authority = client.config.ca_certificate
            for number in range(day_count):
                client.upload("east", f"{number}.pcap", forms.pcap([(FIRST_S + DAY_S * number + 60, frame)]))
            asyncio.run(add_ballast(cluster, days, size))
            for _ in range(journal.MAX_BATCHES):  # So many changes call for a checkpoint.
                client.call(api.SetTap("east", listed=True))
        yield timed("backup", "backup", saved)
        before = totals(), receipts_in(saved, authority)
        if before[1][0] != size // RECEIPT_BYTES // day_count * day_count:
            raise AssertionError("the backup lacks receipts")
        for step, given in ("restore from the journal", ()), ("restore from the backup", (saved,)):
            while checkpoint_bytes(cluster) < 0.99 * size or not has_whole_checkpoint(cluster):
                sleep(0.5)
            if given:
                timed("backup", "backup", saved)
            cluster = lose(journal_too=bool(given))
            yield timed(step, "restore", *given)
            timed("backup", "backup", again)
            if (totals(), receipts_in(again, authority)) != before:
                raise AssertionError(f"the {step} has changed the catalog")
            again.unlink()
    finally:
        local.down(folder)


def has_whole_checkpoint(cluster):
    """Whether the newest blob of a checkpoint is no part, and so has ended one."""
    names = (path.name for path in cluster.directory.glob("nodes/*/blobs/journal/*.checkpoint-*"))
    return journal.PART not in max(
        names, key=lambda name: (int(name.split("-")[0]), journal.PART not in name)
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--mib", type=int, default=2560)
    parser.add_argument("--catalog", choices=("etcd", "sqlite"), default="etcd")
    options = parser.parse_args()
    for step, seconds, peak in measure(options.dir, options.mib << 20, options.catalog):
        print(f"{step}: {seconds:.0f} s, and the largest node's peak is {peak} MiB", flush=True)
    print(f"The largest child's peak was {resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss >> 10} MiB.")


if __name__ == "__main__":
    main()
