"""Overlapping files of which release 0.9.0 left the common packets out: in stores, and in forked catalogs.

`0.9.0-overlaps.tar.xz` was written by running this file at commit ee06403b, and is never written again.

    captures/       The files of `SENT`, which are parts of `link()` as two writers stamped them.
    build/          A `build` folder that has them. So have `cluster/`, and its archive `offsite/`.
    forks.msgpack   Pairs of histories of one catalog, for a restore to join. One of each took all the files.
"""

import asyncio
import io
import random
import tarfile
from functools import cache
from itertools import pairwise
from pathlib import Path

import msgspec

from hypersum.periods import start_s
from tests.capture import wire
from tests.client.commands import write
from tests.releases.archives import write_from_new_folder
from tests.releases.stores import CAPTURES, DAY, NEXT_DAY

MIDNIGHT_US, STEP_US = start_s(NEXT_DAY) * 10**6, 50_000
# Each file's range of the link, and how much later it stamped those packets. `d` is all holes.
SENT = {"a": (0, 500, 0), "b": (800, 900, 3), "c": (300, 1000, 3), "d": (100, 200, 0)}


@cache
def link(count=1200, midnight_at=400):
    """The packet at `midnight_at` is a microsecond before midnight, so a later stamp is in the next day."""
    return wire.traffic(count, start_us=MIDNIGHT_US - 1 - midnight_at * STEP_US, step_us=STEP_US)


def stamped(packets, late_us):
    return [packet._replace(time_us=packet.time_us + late_us) for packet in packets]


def write_stores():
    from hypersum.build import build
    from hypersum.deploy import local
    from hypersum.store.sqlite import SqliteCatalog
    from tests.client.commands import run
    from tests.releases.stores import make_blank_cluster
    from tests.releases.write import forget_address

    make_blank_cluster(directory := Path("cluster"))
    store = "--store", local.up(directory).client_file
    try:
        for name, (first, end, late_us) in SENT.items():
            path = write(Path(f"captures/east/{name}.pcap"), wire.pcap(stamped(link()[first:end], late_us)))
            assert not build([f"{CAPTURES}/east/{name}.pcap"], Path("build"), jobs=1).refused
            run("send", path, *store)
        for day in DAY, NEXT_DAY:
            run("publish", day, *store)
            run("stats", day, "--bytes", *store)  # It waits for the version's bytes and services.
            run("archive", day, "--to", "offsite", *store)
    finally:
        local.down(directory)
    asyncio.run(forget_address(SqliteCatalog(directory / "catalog.sqlite", shared=False)))


def random_slices(seed):
    """They cover a stream, which may cross midnight. A history may have only an early copy of one."""
    rng, count = random.Random(seed), 900
    packets = link(count, rng.choice([450, 2000]))
    cuts = [0, *sorted(rng.sample(range(30, count, 30), 4)), count]
    reaches = 0, 5, 40, 400
    ranges = [(max(0, lo - rng.choice(reaches)), hi + rng.choice(reaches)) for lo, hi in pairwise(cuts)]
    ranges += [(lo, (lo + hi) // 2) for lo, hi in rng.sample(ranges, 2)]
    files = [packets[lo:hi] for lo, hi in rng.sample(ranges, len(ranges))]
    common = rng.randrange(2)
    return files[:common], rng.sample(files[common:], rng.randrange(1, 6)), files[common:]


def histories(slices):
    """Yield a name, and the steps before the fork and of each history."""
    for midnight_at in 400, 2000:
        packets = link(1200, midnight_at)
        old, new = packets[:700], stamped(packets[300:], 3)
        other = wire.traffic(9, seed=1, start_us=MIDNIGHT_US - 3600 * 10**6)
        for name, steps in {
            "only the side has them": ([], [other], [old, new]),
            "the earlier is from before the fork": ([old], [other], [new]),
            "both took the later": ([], [new], [old, new]),
            "both took the earlier": ([], [old], [old, new]),
            "opposite orders": ([], [new, old], [old, new]),
            "an early copy": ([], [new], [old[:500], old, new]),
        }.items():
            yield f"{name}, midnight at {midnight_at}", *steps
    yield "compacted in the side", [], [other], [("follow", old), new, ("compact", old)]
    yield (
        "compacted in the side, and both took the later",
        [],
        [new],
        [("follow", old), new, ("compact", old)],
    )
    yield "compacted in the main", [("follow", old)], [("compact", old)], [new]
    for seed in range(slices):
        yield f"slices {seed}", *random_slices(seed)


async def compact(days, packets):
    """Publish a day that began with a followed file, and store that file's appends again as one."""
    from hypersum.plan.compaction import compaction
    from hypersum.plan.day import Snapshot
    from hypersum.plan.manifest import Manifest
    from hypersum.plan.receipt import Segment
    from hypersum.plan.stored import Stored, pack
    from hypersum.work.round import write_lists

    async def point(lists, added, compactions):
        day = days.index.day(DAY)
        root = days.part(Manifest(DAY, 0, day.receipts, 0, {}, lists, {}, (), {}))
        days.index.point(DAY, Snapshot(root, day.last_version + 1, day.receipts, 0, 0.0), added, compactions)

    receipts = list((ledger := await days.index.ledger(DAY)).receipts)
    await point(lists := await write_lists(days, "", (), [], receipts, []), receipts, [])
    days.files[upload := f"{len(days.files) + 1}-0"] = wire.pcap(packets)
    whole = Segment(
        upload, "a", "", 1.0, pack([days._piece(io.BytesIO(days.files[upload]), None)]), Stored(())
    )
    run = compaction(ledger, days.index.day(DAY), ledger.family(whole.head), whole)
    await point(await write_lists(days, "", lists, receipts, [], [run]), [], [run])


async def fork(before, main, side):
    """Return the three catalogs, what they name, and the frames of both histories."""
    from tests.client.copies import Days

    async def play(steps):
        for step in steps:
            kind, packets = step if isinstance(step, tuple) else ("send", step)
            seen.update(((packet.time_us + 1) // STEP_US, packet.frame) for packet in packets)
            size, parent = 200 if kind == "follow" else len(packets), None
            for first in range(0, len(packets), size) if kind != "compact" else ():
                parent = await days.send(wire.pcap(packets[first : first + size]), parent)
            if kind == "compact":
                await compact(days, packets)
        await days.commits.flush()
        return dict(days.catalog.entries)

    await (days := Days()).take_over()
    seen = set()
    catalogs = {"common": await play(before)}
    for name, steps in ("main", main), ("side", side):
        days.catalog.entries = dict(catalogs["common"])
        await days.take_over()
        catalogs[name] = await play(steps)
    frames = [frame for _, frame in sorted(seen)]
    return {"catalogs": catalogs, "files": days.files, "blobs": days.blobs, "frames": frames}


def write_forks(slices=24):
    forks = {name: asyncio.run(fork(*steps)) for name, *steps in histories(slices)}
    Path("forks.msgpack").write_bytes(msgspec.msgpack.encode(forks))


def write_archive(out):
    from tests.releases.write import without_owner

    write_forks()
    write_stores()
    kept = "captures", "build/blobs", "build/catalog.sqlite", "offsite", "forks.msgpack"
    with tarfile.open(out, "x:xz") as archive:
        for name in *kept, "cluster/catalog.sqlite", "cluster/nodes/0/blobs", "cluster/nodes/0/disk.json":
            archive.add(name, filter=without_owner)


if __name__ == "__main__":
    write_from_new_folder(write_archive)
