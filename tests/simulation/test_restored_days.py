"""Growing files, relays, midnights and deleted days count once, however often the catalog is restored."""

import asyncio
import random
from contextlib import closing
from dataclasses import replace
from unittest.mock import patch

import pytest

from hypersum.control.restore import survey
from hypersum.control.restore.found_journal import FoundJournal
from hypersum.errors import Busy, HypersumError, Unavailable
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.store.journal import Journal
from tests.simulation.captures import File, file_of
from tests.simulation.live import Followed
from tests.simulation.loop import DAY, simulate
from tests.support.simulation.restores import FILES, GROWING, NEXT_DAY, is_whole, publish, restored, started

SHORT, LONG = (file_of(20, start_s=0, packets=count) for count in (9, 12))


def packets(judge):
    return [judge.day(day).packets for day in (DAY, NEXT_DAY)]


async def published(cluster):
    async with asyncio.timeout(60):
        await publish(cluster, [], DAY, NEXT_DAY)
    assert not cluster.judge.broken
    return [cluster.judge.day(day).publication.packets for day in (DAY, NEXT_DAY)]


def unjournalled():
    return patch.object(Journal, "_batch", side_effect=Unavailable("too few nodes are up"))


@pytest.mark.parametrize("backup", ["none", "older", "current"])
@pytest.mark.parametrize("relayed", [None, SHORT, LONG], ids=["control", "short", "long"])
def test_a_growing_file_that_another_tap_sent_again_counts_once_after_a_restore(relayed, backup):
    async def scenario():
        cluster = await started(files=[SHORT, LONG])
        saved = {"none": {}, "older": await cluster.ask(api.Backup())}
        await publish(cluster, [SHORT, LONG], DAY)
        if relayed:
            assert (await cluster.send_once(replace(relayed, tap="other"))).duplicate
        await asyncio.sleep(30)
        saved["current"] = await cluster.ask(api.Backup())
        await cluster.lose_the_catalog({})
        await restored(cluster, saved[backup])
        await is_whole(cluster, 12)

    for seed in range(5):
        simulate(scenario(), seed)


@pytest.mark.parametrize("days", [(), (DAY, NEXT_DAY)], ids=["unpublished", "published"])
@pytest.mark.parametrize("before", [(9,), (9, 12)], ids=str)
def test_a_restore_that_read_only_an_early_copy_is_run_again_with_a_backup(before, days):
    async def scenario():
        cluster, read = await started(), FoundJournal.catch_up
        await publish(cluster, map(GROWING.get, before), *days)
        backup, earlier = await cluster.ask(api.Backup()), set(cluster.judge.copies.data)
        await cluster.send(GROWING[4])

        def only_the_last_batches(journal, refs):
            return read(journal, [ref for ref in refs if ref.blob not in earlier])

        await cluster.lose_the_catalog({})
        with (
            patch.object(FoundJournal, "catch_up", only_the_last_batches),
            pytest.raises(HypersumError, match="has a gap"),
        ):
            await cluster.ask(api.Restore())
        await restored(cluster, backup)
        assert await published(cluster) == [5, before[-1] - 5]

    for seed in range(5):
        simulate(scenario(), seed)


@pytest.mark.parametrize("first", ["no backup", "older backup", "same backup"])
@pytest.mark.parametrize("between", [(), (DAY, NEXT_DAY)], ids=["unpublished", "published"])
def test_two_restores_count_a_growing_file_across_midnight_once(first, between):
    async def scenario():
        cluster = await started()
        backups = {"no backup": {}, "older backup": await cluster.ask(api.Backup())}
        await publish(cluster, [GROWING[9], GROWING[12]])
        backups["same backup"] = await cluster.ask(api.Backup())
        await cluster.lose_the_catalog({})
        assert packets(await restored(cluster, backups[first])) == [5, 7]
        await publish(cluster, [], *between)
        await asyncio.sleep(30)
        await cluster.lose_the_catalog({})
        await restored(cluster, backups["same backup"])
        assert await published(cluster) == [5, 7]

    for seed in range(10):
        simulate(scenario(), seed)


def test_restores_that_fail_write_nothing_and_the_next_one_counts_a_growing_file_once():
    async def scenario():
        await publish(cluster := await started(), [GROWING[9], GROWING[12]])
        backup = await cluster.ask(api.Backup())
        await cluster.lose_the_catalog({})
        written = set(cluster.judge.copies.data)
        with patch.object(survey, "merge", side_effect=Busy("a node didn't answer")):
            for _ in range(5):
                with pytest.raises(HypersumError, match="didn't answer"):
                    await cluster.ask(api.Restore())
        assert cluster.judge.copies.data.keys() == written
        await restored(cluster, backup)
        assert await published(cluster) == [5, 7]

    for seed in range(10):
        simulate(scenario(), seed)


@pytest.mark.parametrize("counts", [[2, 9], [9, 4], [2, 9, 4]], ids=str)
def test_a_growing_file_across_midnight_is_restored_when_only_its_second_day_has_let_it_go(counts):
    async def scenario():
        cluster = await started(files=[other := file_of(21, start_s=86400, packets=3)])
        await publish(cluster, [*map(GROWING.get, counts), other], NEXT_DAY)
        await cluster.ask(api.Delete(NEXT_DAY, captures_only=True))
        await cluster.lose_the_catalog({})
        await restored(cluster)
        assert await published(cluster) == [5, 7]
        await is_whole(cluster, 5, api.Rebuild)

    for seed in range(3):
        simulate(scenario(), seed)


def test_a_backup_from_before_a_deletion_adds_nothing_to_the_day_that_was_sent_again():
    async def scenario():
        await publish(cluster := await started(files=[SHORT, LONG]), [SHORT, FILES[0]])
        backup = await cluster.ask(api.Backup())
        await publish(cluster, [], DAY)
        await cluster.ask(api.Delete(DAY))
        await asyncio.sleep(20)
        await cluster.send(LONG)
        old = dict(cluster.stored.sealed)
        await asyncio.sleep(5)
        await cluster.lose_the_catalog(old)
        await restored(cluster, backup)
        await is_whole(cluster, 12)

    simulate(scenario(), 0)


def test_disks_that_missed_a_deletion_do_not_cost_the_day_that_was_sent_again():
    async def scenario():
        await publish(cluster := await started(), FILES[:2], DAY)
        await cluster.ask(api.Delete(DAY, captures_only=True))
        missed = {disk: dict(disk.blobs) for disk in cluster.disks.values()}
        await cluster.ask(api.Delete(DAY))
        await asyncio.sleep(20)
        await cluster.send(FILES[0])
        await cluster.lose_the_catalog({})
        for disk, blobs in missed.items():
            disk.blobs |= blobs
        await restored(cluster)
        await is_whole(cluster, 5, api.Rebuild)

    simulate(scenario(), 0)


def test_an_early_copy_gives_a_deleted_day_just_its_own_packets():
    async def scenario():
        await publish(cluster := await started(), [GROWING[9], GROWING[7]], DAY, NEXT_DAY)
        await cluster.ask(api.Delete(NEXT_DAY))
        assert (await cluster.send_once(GROWING[7])).new_packets == 2
        assert await published(cluster) == [5, 2]

    simulate(scenario(), 0)


@pytest.mark.parametrize(("day", "left"), [(DAY, [0, 4]), (NEXT_DAY, [5, 0])])
def test_a_capture_across_midnight_does_not_bring_back_the_day_that_was_deleted(day, left):
    async def scenario():
        await publish(cluster := await started(), [GROWING[7], GROWING[9]], DAY, NEXT_DAY)
        backup = await cluster.ask(api.Backup())
        await cluster.ask(api.Delete(day))
        await cluster.lose_the_catalog({})
        judge = await restored(cluster, backup)
        assert packets(judge) == left and judge.day(day).last_version == 1

    simulate(scenario(), 0)


@pytest.mark.parametrize("day", [DAY, NEXT_DAY])
def test_a_capture_across_midnight_that_filled_a_deleted_day_is_restored_with_its_relatives(day):
    async def scenario():
        await publish(cluster := await started(), [GROWING[9]], DAY, NEXT_DAY)
        await cluster.ask(api.Delete(DAY, captures_only=True))
        await cluster.ask(api.Delete(day))
        await publish(cluster, map(GROWING.get, (9, 4, 12)))
        await cluster.lose_the_catalog({})
        await restored(cluster)
        assert await published(cluster) == [5, 7]

    for seed in range(3):
        simulate(scenario(), seed)


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.parametrize(("day", "early"), [(DAY, 4), (DAY, 9), (NEXT_DAY, 9)])
def test_an_early_copy_is_restored_with_the_unacknowledged_longer_file_that_it_rests_on(
    day, early, fails_over
):
    async def scenario():
        await publish(cluster := await started(), [GROWING[12]], DAY, NEXT_DAY)
        await cluster.ask(api.Delete(day))
        with unjournalled():
            assert await cluster.send_once(GROWING[12]) is None
            if fails_over:
                await cluster.crash(await cluster.coordinator(), 5)
        await cluster.send(GROWING[early])
        await cluster.lose_the_catalog({})
        assert packets(await restored(cluster)) == [5, 7]

    for seed in range(5):
        simulate(scenario(), seed)


def test_a_publication_is_restored_with_a_capture_whose_upload_was_cut_short():
    async def scenario():
        await publish(cluster := await started(), FILES[:1], DAY)
        await cluster.ask(api.Delete(DAY))
        with unjournalled():
            assert await cluster.send_once(GROWING[9]) is None
        await publish(cluster, [], DAY, NEXT_DAY)
        await cluster.lose_the_catalog({})
        judge = await restored(cluster)
        assert packets(judge) == [5, 4] and judge.day(NEXT_DAY).published == 1

    simulate(scenario(), 0)


def test_a_day_takes_no_file_and_loses_no_blob_until_its_deletion_is_on_the_nodes():
    async def scenario():
        await publish(cluster := await started(), FILES[:1], DAY)
        with unjournalled():
            with pytest.raises(Unavailable):
                await cluster.ask_once(api.Delete(DAY))
            await asyncio.sleep(20)
            assert cluster.judge.day(DAY).deleted and any(".manifest" in b for b in cluster.judge.held())
            assert await cluster.send_once(FILES[1]) is None
        await asyncio.sleep(20)
        cluster.lose_everywhere("journal/")  # It is written again.
        await asyncio.sleep(30)
        await cluster.lose_the_catalog({})
        judge = await restored(cluster)
        assert judge.day(DAY).deleted and FILES[0].name not in [r.name for r in judge.receipts(DAY)]

    simulate(scenario(), 0)


@pytest.mark.parametrize("tap", ["tap0", "other"])
def test_a_re_send_is_acknowledged_while_other_files_of_its_day_are_sent_again(tap):
    async def scenario():
        files, write = [file_of(stream, start_s=0, packets=3) for stream in range(30, 50)], Journal._batch
        await publish(cluster := await started("abcabc", files), files)

        async def slowly(*arguments):
            await asyncio.sleep(1)
            return await write(*arguments)

        async def resend():
            while True:
                await cluster.send(random.choice(files[1:]), random.random())

        with patch.object(Journal, "_batch", slowly):
            others = [asyncio.ensure_future(resend()) for _ in range(4)]
            await asyncio.sleep(2)
            ack = await cluster.send_once(replace(files[0], tap=tap))
            for task in others:
                task.cancel()
        assert ack.duplicate

    for seed in range(3):
        simulate(scenario(), seed)


@pytest.mark.parametrize("tap", ["tap1", "other"])
def test_a_re_send_is_acknowledged_though_the_day_before_has_lost_its_receipts(tap):
    async def scenario():
        cluster = await started(files=[file := file_of(22, start_s=86500, packets=4)])
        await publish(cluster, [GROWING[9], replace(GROWING[9], tap="other"), file], DAY)
        await cluster.ask(api.Delete(DAY, captures_only=True))
        await cluster.crash(await cluster.coordinator(), 0, lambda: cluster.lose_everywhere(DAY))
        await asyncio.sleep(10)
        assert (await asyncio.wait_for(cluster.send(replace(file, tap=tap)), 60)).duplicate

    simulate(scenario(), 0)


@pytest.mark.parametrize("expired", [False, True])
def test_an_old_catalog_with_appends_that_were_compacted_since_leaves_no_doubt(tmp_path, expired):
    async def scenario():
        file = file_of(23, start_s=0, packets=130, cells=5)
        cluster = Followed([file], tmp_path, [file], "abca", Settings(audit_every_s=1))
        await cluster.start_all()
        with closing((tap := cluster.taps[0]).chain):
            for packets in 100, 110, 120, 130:
                tap.path.write_bytes((prefix := File("live", file.packets[:packets])).data)
                append = tap.chain.cut(closed=True)
                tap.chain.advance(append, await cluster.append("live", file.name, append, prefix))
        old = dict(cluster.stored.sealed)
        await asyncio.sleep(60)
        assert not cluster.judge.receipts(DAY)[0].name
        await publish(cluster, [], DAY)
        if expired:
            await cluster.ask(api.Delete(DAY, captures_only=True))
        await asyncio.sleep(20)
        await cluster.lose_the_catalog(old)
        await restored(cluster)
        await is_whole(cluster, 130)
        assert not (await cluster.ask(api.GetDay(DAY))).doubtful

    simulate(scenario(), 0)
