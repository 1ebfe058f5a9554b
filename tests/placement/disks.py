"""What is really on the disks. Only the names of blobs are taken from the cluster's records."""

import asyncio
import re
from collections import defaultdict
from contextlib import suppress
from itertools import combinations

import xxhash

from hypersum.errors import Unavailable
from hypersum.store.payload import TRAILER_BYTES, trailer
from hypersum.work.pages import snapshot_refs


def sound_copies(machines):
    found = defaultdict(set)
    for machine in machines:
        for name, path in machine.blobs().items():
            data = path.read_bytes()
            if data[-TRAILER_BYTES:] == trailer(xxhash.xxh3_128_digest(data[:-TRAILER_BYTES])):
                found[name].add(machine)
    return found


async def promised(site):
    """Return each kept thing as its blobs, and how many of those must be left."""
    machine = await site.coordinator()
    coordinator = machine.host.node.election.coordinator

    async def receipts(day):
        for _ in range(5):  # The network may delay a read of the catalog past its timeout.
            with suppress(Unavailable):
                await coordinator.index.ledger(day)
        return (await coordinator.index.ledger(day)).receipts

    async def read():
        things = set()
        for day in list(coordinator.index.days.values()):
            for root in (root for snapshot in day.snapshots if snapshot.version for root in snapshot.roots):
                refs = await snapshot_refs(machine.host.node.storage, root)
                things |= {((ref.blob,), 1) for ref in (root.ref, *refs)}
            for receipt in (await receipts(day.day))[day.expired :]:
                for stripe in receipt.segment.stored.stripes:
                    things.add(
                        (tuple({stripe.shard(i) for i in range(len(stripe.holders))}), len(stripe.sizes))
                    )
        return things

    things = await site.on(machine, read())
    # Last, since a checkpoint may replace the journal's blobs while the rest is read.
    return sorted(things | {((ref.blob,), 1) for ref in coordinator.journal.refs()})


def at_risk(things, machines, *, spare=2):
    """Return what the loss of so many more machines, or of a zone, would destroy."""
    copies, zones = sound_copies(machines), {machine.zone for machine in machines}
    by_zone = [{m for m in machines if m.zone == zone} for zone in zones if len(zones) > 1 and spare]

    def is_at_risk(blobs, needed):
        holders = {machine for blob in blobs for machine in copies[blob]}
        losses = *map(set, combinations(holders, min(spare, len(holders)))), *by_zone
        return any(sum(bool(copies[blob] - lost) for blob in blobs) < needed for lost in losses)

    return [blobs for blobs, needed in things if is_at_risk(blobs, needed)]


async def copy_counts(site):
    """Return the numbers of copies that blobs have, and those that shards have."""
    things = await promised(site)
    copies = sound_copies(site.running)
    return tuple(
        {len(copies[b]) for blobs, n in things if (n > 1) == coded for b in blobs} for coded in (0, 1)
    )


async def until(condition, patience_s):
    """Wait for an async condition to return nothing wrong."""
    give_up_s = asyncio.get_running_loop().time() + patience_s
    while wrong := await condition():
        assert asyncio.get_running_loop().time() < give_up_s, wrong
        await asyncio.sleep(3)


async def until_safe(site, patience_s=90, machines=None, spare=2):
    async def wrong():
        return at_risk(await promised(site), machines or site.running, spare=spare)

    await until(wrong, patience_s)


async def until_exact(site, patience_s=120, counts=({3}, {1})):
    """Wait until all is safe, and there is no copy too many. Without `counts`, shards may have copies."""

    async def wrong():
        found = await copy_counts(site)
        return at_risk(await promised(site), site.running) or (
            (found != counts if counts else max(found[0]) > 3) and [found]
        )

    await until(wrong, patience_s)


def kept_captures(site):
    return {
        name for machine in site.running for name in machine.blobs() if re.search(r"\.(stripe|piece)-", name)
    }


def spread(machines):
    """Return how far the fullest or emptiest disk is from the mean, as a fraction of it."""
    fills = [machine.used_bytes() / machine.capacity for machine in machines]
    mean = sum(fills) / len(fills)
    return max(abs(fill / mean - 1) for fill in fills)
