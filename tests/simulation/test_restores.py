"""Bugs of `cluster restore` that a seed once found."""

import asyncio
from unittest.mock import patch

import pytest

from hypersum.control.recovery import Recovery
from hypersum.errors import Busy, HypersumError
from hypersum.node.ingest import Ingest
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.restores import Restored

FILE, LONGER = (file_of(0, start_s=0, packets=count) for count in (5, 9))


async def started():
    cluster = Restored([FILE, LONGER], "abca", Settings(audit_every_s=1))
    await cluster.start_all()
    await cluster.send(FILE)
    return cluster


async def halted():
    await (cluster := await started()).lose_the_catalog({})
    return cluster


async def restores_whole(cluster, backup):
    async with asyncio.timeout(90):
        await cluster.restore(backup)
        cluster.judge.on_restored()
        await cluster.publish(api.Publish, DAY)
    assert not cluster.judge.broken


def test_an_offer_of_the_restore_that_comes_again_after_it_changes_nothing():
    async def scenario():
        cluster = await halted()
        with patch.object(Ingest, "offer", autospec=True, side_effect=Ingest.offer) as offers:
            await cluster.restore({})
        cluster.judge.on_restored()
        await cluster.send(FILE)
        kept = cluster.judge.receipts(DAY)
        with pytest.raises(HypersumError):
            await cluster.ask_once(offers.call_args.args[1])
        assert cluster.judge.receipts(DAY) == kept

    simulate(scenario(), 0)


def test_a_restore_that_fails_says_so_to_all_who_wait_for_it():
    async def fail(*_):
        await asyncio.sleep(1)
        raise Busy("a node didn't answer")

    async def scenario():
        cluster = await halted()
        with patch.object(Recovery, "run", fail):
            calls = (cluster.ask_once(api.Restore()) for _ in range(2))
            answers = await asyncio.gather(*calls, return_exceptions=True)
        assert all(isinstance(answer, HypersumError) for answer in answers)

    simulate(scenario(), 0)


@pytest.mark.parametrize("emptied", [False, True])
def test_a_capture_is_restored_though_the_node_that_took_it_has_a_bad_disk(emptied):
    async def scenario():
        cluster = await halted()
        disk = cluster.judge.disks[cluster.judge._ledgers[DAY][0].stored.whole.holders[0]]

        async def spoil_first(*arguments, readmit=Recovery._readmit):
            disk.blobs = {
                name: (b"?" + data[1:], end) for name, (data, end) in disk.blobs.items() if not emptied
            }
            await readmit(*arguments)

        with patch.object(Recovery, "_readmit", spoil_first):
            await restores_whole(cluster, {})

    simulate(scenario(), 0)


def test_a_backup_from_before_a_deletion_adds_nothing_to_the_day_that_was_sent_again():
    async def scenario():
        cluster = await started()
        backup = await cluster.ask(api.Backup())
        await cluster.publish(api.Publish, DAY)
        await cluster.ask(api.Delete(DAY))
        await asyncio.sleep(20)
        await cluster.send(LONGER)
        old = dict(cluster.stored.sealed)
        await asyncio.sleep(5)
        await cluster.lose_the_catalog(old)
        await restores_whole(cluster, backup)

    simulate(scenario(), 0)


def test_a_disk_that_missed_a_deletion_does_not_cost_the_day_that_was_sent_again():
    async def scenario():
        cluster = await started()
        await cluster.publish(api.Publish, DAY)
        await cluster.ask(api.Delete(DAY, captures_only=True))
        disk = cluster.judge.disks[cluster.judge.day(DAY).archive.ref.holders[0]]
        missed = dict(disk.blobs)
        await cluster.ask(api.Delete(DAY))
        await asyncio.sleep(20)
        await cluster.send(FILE)
        await cluster.lose_the_catalog({})
        disk.blobs |= {name: blob for name, blob in missed.items() if ".archive" in name}
        await restores_whole(cluster, {})

    simulate(scenario(), 0)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("counts", [[2, 9], [9, 4], [2, 9, 4]], ids=str)
def test_a_growing_file_across_midnight_is_restored_when_only_its_second_day_was_archived(counts, seed):
    async def scenario():
        files, days = [file_of(0, start_s=86400 - 5, packets=count) for count in counts], (DAY, "2027-01-05")
        files.append(file_of(1, start_s=86400, packets=3))  # Letting this go archives the second day.
        cluster = Restored(files, "abca", Settings(audit_every_s=1))
        await cluster.start_all()
        for file in files:
            await cluster.send(file)
        await cluster.publish(api.Publish, days[1])
        await cluster.ask(api.Delete(days[1], captures_only=True))
        await cluster.lose_the_catalog({})
        await restores_whole(cluster, {})
        await cluster.publish(api.Publish, days[1])
        assert not cluster.judge.broken

    simulate(scenario(), seed)


def test_drained_nodes_that_are_still_on_do_not_stand_in_for_absent_ones():
    async def scenario():
        cluster = Restored([FILE], "abc" * 3 + "a", Settings(audit_every_s=1))
        await cluster.start_all()
        await cluster.send(FILE)
        await asyncio.gather(*map(cluster.drain, cluster.members[3:6]))
        await asyncio.sleep(10)
        await cluster.lose_the_catalog({})
        await asyncio.sleep(5)
        for member in cluster.members[6:9]:
            cluster.host(member).kill(silent=False)
        await asyncio.sleep(10)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(cluster.restore({}), 30)

    simulate(scenario(), 0)
