"""Copies come back in time on machines that are never idle. Time is virtual, so load can't upset these."""

import asyncio
from unittest.mock import patch

import pytest

from hypersum.control.rounds.scheduler import Rounds
from hypersum.errors import Corrupt
from hypersum.node.repair import SEEK_BYTES, SLOW_SHARE, Repairer
from tests.placement.disks import at_risk, promised
from tests.placement.site import run

BUSY_S = 0.25  # What a busy machine takes to get round to a step, however small the blob.


def delayed(name, delay_s):
    step = getattr(Repairer, name)

    async def late(*given):
        await asyncio.sleep(delay_s)
        return await step(*given)

    return patch.object(Repairer, name, late)


async def stocked(site, days=12):
    """Return a machine that has a copy of everything, and its blobs of days."""
    machine = (await site.found("abc"))[2]
    await site.fill(range(-days, 0), sizes=[20])
    await asyncio.sleep(15)
    blobs = {name: path for name, path in machine.blobs().items() if "journal" not in name}
    assert len(blobs) > 3 * days
    return machine, blobs


def test_small_repairs_do_not_wait_for_each_others_round_trips(tmp_path):
    async def scenario(site):
        machine, _ = await stocked(site, 30)
        things = await promised(site)
        site.destroy(machine)
        lacking = len(at_risk(things, site.machines))
        assert lacking > 60
        with delayed("_provide", BUSY_S):
            await site.start(machine)
            async with asyncio.timeout(lacking * BUSY_S / 2):
                while any("journal" not in str(one) for one in at_risk(things, site.machines)):
                    await asyncio.sleep(0.5)

    run(scenario, tmp_path)


async def find_all(machine, blobs, limit_s):
    """Damage every blob, read one of them, and wait until the node has found the rest."""
    spoiled = {path: b"?" + path.read_bytes() for path in blobs.values()}
    for path, data in spoiled.items():
        path.write_bytes(data)
    with pytest.raises(Corrupt):
        machine.host.node.blobs.verify(min(blobs))
    async with asyncio.timeout(limit_s):
        while any(path.exists() and path.read_bytes() == data for path, data in spoiled.items()):
            await asyncio.sleep(1)


def test_closes_that_never_end_hide_no_damage_after_a_find(tmp_path):
    async def scenario(site):
        machine, blobs = await stocked(site)
        with patch.object(Rounds, "closing", True):
            await asyncio.sleep(3)
            await find_all(machine, blobs, 25)

    run(scenario, tmp_path)


def test_closes_that_never_end_do_not_slow_the_scrub(tmp_path):
    async def scenario(site):
        machine, _ = await stocked(site)
        with patch.object(Rounds, "closing", True):
            await asyncio.sleep(3 * (pass_s := len(machine.blobs()) * SEEK_BYTES / 10**6))
            assert machine.host.node.report().unread_s < 2.5 * pass_s

    run(scenario, tmp_path, scrub_bytes_per_s=10**6)


def test_the_pass_after_a_find_counts_its_reads_towards_its_rate(tmp_path):
    async def scenario(site):
        machine, blobs = await stocked(site)
        with delayed("_verify", BUSY_S):
            await find_all(machine, blobs, 1.4 * len(machine.blobs()) * BUSY_S)

    rate = SEEK_BYTES / BUSY_S  # So a blob's share of time is as long as its read.
    run(scenario, tmp_path, repair_bytes_per_s=rate / SLOW_SHARE, scrub_bytes_per_s=rate)


def test_a_find_does_not_wait_for_the_slow_scrubs_next_read(tmp_path):
    async def scenario(site):
        await find_all(*await stocked(site), 25)

    run(scenario, tmp_path, scrub_bytes_per_s=1)
