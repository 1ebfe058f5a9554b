"""A blob is deleted only on evidence from a catalog that is whole, and that has been read to its end."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.errors import Denied, Unavailable
from hypersum.node.storage import Storage
from hypersum.protocol import api
from hypersum.store import layout
from tests.placement.disks import kept_captures, sound_copies, until
from tests.placement.site import capture, day_after, run
from tests.simulation.network import MemoryCatalog

DAY = day_after(-1)


def blobs_of(site, day):
    return {name for name in sound_copies(site.running) if name.startswith(day)}


async def restart(site):
    site.stop(*site.machines)
    for machine in site.machines:
        site.boot(machine)


@pytest.mark.parametrize("error", [Denied("the secret is wrong"), OSError("too many open files")], ids=repr)
def test_no_failure_to_read_a_snapshot_costs_its_tiles(tmp_path, error):
    async def scenario(site):
        await site.found("aaa")
        await site.fill([-1])
        await asyncio.sleep(20)
        before = blobs_of(site, DAY)
        with patch.object(Storage, "part", side_effect=Unavailable("no holder is up")) as part:
            await restart(site)
            await asyncio.sleep(30)
            part.side_effect = error
            await asyncio.sleep(30)
        await asyncio.sleep(30)
        assert blobs_of(site, DAY) == before and not await site.health()

    run(scenario, tmp_path)


@pytest.mark.parametrize("lost", [layout.day_key(DAY), "state/watermark"])
def test_a_catalog_that_has_lost_a_record_does_not_serve(tmp_path, caplog, lost):
    async def scenario(site):
        await site.found("aaa")
        await site.send(capture(DAY, 0))
        await asyncio.sleep(10)
        before = kept_captures(site)
        await restart(site)
        record = site.stored.sealed.pop(lost.encode())
        with pytest.raises(TimeoutError):
            await site.ask(api.GetStatus(), patience_s=60)
        assert "the catalog is damaged" in caplog.text and kept_captures(site) == before
        site.stored.sealed[lost.encode()] = record
        assert (await site.ask(api.GetDay(DAY))).receipts == 1

    run(scenario, tmp_path)


@pytest.mark.parametrize("sound_reads", [0, 1])
def test_a_copy_of_the_catalog_that_lacks_a_day_is_passed_over(tmp_path, sound_reads):
    """After a sound read, the next may come from another of etcd's members."""
    read, reads, turned = MemoryCatalog.read, [], set()

    async def read_damaged(catalog, prefix):
        found = await read(catalog, prefix)
        reads.extend([catalog] * (prefix == layout.DAYS))
        if catalog not in turned and reads.count(catalog) > sound_reads:
            found.pop(layout.day_key(DAY), None)
        return found

    async def scenario(site):
        await site.found("aaa")
        await site.send(capture(DAY, 0))
        before = kept_captures(site)
        with patch.multiple(MemoryCatalog, read=read_damaged, pass_over=lambda catalog: turned.add(catalog)):
            await restart(site)
            await asyncio.sleep(60)
            assert kept_captures(site) == before and (await site.ask(api.GetDay(DAY))).receipts == 1

    run(scenario, tmp_path)


def test_both_files_that_were_sent_under_one_ticket_are_repaired(tmp_path):
    async def scenario(site):
        machines = await site.found("aaa")
        coordinator = (await site.coordinator()).host.node.election.coordinator
        offer, tickets = coordinator.index.offer, []

        async def under_the_first_ticket(offered, *others, **options):
            tickets.append((segment := offered.segment).upload)
            (stripe,) = segment.stored.stripes
            renamed = replace(stripe, blob=f"captures/{tickets[0]}.piece-{len(tickets)}")
            for machine in machines:
                machine.blobs()[stripe.shard(0)].rename(machine.folder / "blobs" / renamed.shard(0))
            segment = replace(segment, upload=tickets[0], stored=replace(segment.stored, stripes=(renamed,)))
            return await offer(replace(offered, segment=segment), *others, **options)

        with patch.object(coordinator.index, "offer", under_the_first_ticket):
            for stream in range(2):
                await site.send(capture(DAY, stream))
        names = kept_captures(site)
        for name in names:
            machines[2].blobs()[name].unlink()

        async def missing():
            return names - machines[2].blobs().keys()

        assert len(names) == 2
        await until(missing, 60)

    run(scenario, tmp_path)
