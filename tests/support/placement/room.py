"""Simulated sites whose disks are filled to a given level."""

import asyncio
from contextlib import suppress

from msgspec.structs import replace

from hypersum.errors import Unavailable
from hypersum.node.storage import RESERVE_SHARE
from hypersum.plan.stored import CAPTURES
from hypersum.protocol import api
from hypersum.store.blob_names import owner_of
from tests.placement.disks import kept_captures
from tests.placement.site import day_after

DAY = day_after(-1)
REPORT = api.NodeReport("disk", "boot", 0, 0, False, (), 0, 0, 0, 0)


def fill_to(share, machines):
    used = max(machine.used_bytes() for machine in machines)
    for machine in machines:
        machine.capacity = int(used / share)


async def stocked(site, zones, days, sizes):
    """Return the machines of a cluster that has published and audited these days."""
    machines = await site.found(zones)
    await site.fill(days, sizes)
    await asyncio.sleep(15)
    return machines


async def expired(site):
    days = (await site.coordinator()).host.node.election.coordinator.index.days
    return [name for name, day in days.items() if day.expired]


async def restart_with_quota(site, machines, disk_bytes, *, meant=False):
    site.stop(*machines)
    keep_s = site.settings.keep_captures_s - meant
    for machine in machines:
        machine.settings = replace(site.settings, disk_bytes=disk_bytes, keep_captures_s=keep_s)
    await site.start(*machines)


async def offer(site, data, size=0):
    """Send a file once, as `curl` does, and return whether it was taken. By default it has its true size."""
    machine, chunks = site.running[0], [data]

    async def read():
        return chunks.pop() if chunks else b""

    with suppress(Unavailable):
        return await machine.host.process.spawn(
            machine.host.node.ingest.upload("tap", "file", read, len(data) if size == 0 else size)
        )
    return None


def leave_spare(size, machines):
    """Give all disks the same capacity, which leaves the fullest this much for uploads."""
    used = max(machine.used_bytes() for machine in machines)
    for machine in machines:
        machine.capacity = int((used + size) / (1 - 1.25 * RESERVE_SHARE))


async def hold_leaves(site, machine, size):
    """As if it had counted the last file, and that had so many bytes of cells."""
    owner = owner_of(max(kept_captures(site)))
    machine.host.node.blobs.put(f"{CAPTURES}/{owner}.leaf-{machine.id}", bytes(size))


async def fill_evenly(site, machines):
    most = max(machine.used_bytes() for machine in machines)
    for machine in machines:
        await hold_leaves(site, machine, most - machine.used_bytes())
    fill_to(0.86, machines)
