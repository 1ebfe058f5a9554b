"""A catalog that is larger than a part, or than one read, is restored whole. The limits are scaled down."""

import asyncio
from unittest.mock import patch

import pytest

from hypersum.control.upkeep import expiry
from hypersum.errors import Unavailable
from hypersum.node import storage
from hypersum.protocol import api
from hypersum.store import journal, layout, parts
from hypersum.work import lists
from hypersum.work.pages import read_manifest
from tests.simulation import restores
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.support.simulation.old_catalogs import stop
from tests.support.simulation.restores import FILES, NEXT_DAY, is_whole, publish, restored, started
from tests.support.simulation.witnesses import holding, lose_catalog, override, refusal, start

NEXT_FILES = [file_of(stream, start_s=86400, packets=5) for stream in range(30, 38)]


@pytest.fixture
def small_parts(monkeypatch):
    monkeypatch.setattr(parts, "PART_BYTES", 2000)
    monkeypatch.setattr(journal, "MAX_BATCHES", 4)


@pytest.fixture
def short_reads(monkeypatch):
    """Only long reads of the journal and of lists are refused, since no tile is so large."""
    usual = storage.Storage.read_local

    def read_local(self, call):
        is_limited = call.ref.blob.startswith("journal/") or ".receipts-" in call.ref.blob
        with patch.object(storage, "MAX_READ_BYTES", 1000 if is_limited else storage.MAX_READ_BYTES):
            return usual(self, call)

    monkeypatch.setattr(storage.Storage, "read_local", read_local)
    monkeypatch.setattr(storage, "STRETCH_BYTES", 1000)


def blobs(cluster, part):
    return {
        blob: data
        for disk in cluster.disks.values()
        for blob, (data, _) in disk.blobs.items()
        if part in blob
    }


async def coordinator_of(cluster):
    return cluster.host(await cluster.coordinator()).node.election.coordinator


async def with_checkpoint():
    """Return a stopped cluster with two days, whose journal has no batches."""
    cluster = await started(files=NEXT_FILES)
    await publish(cluster, [*FILES, *NEXT_FILES], DAY)
    await asyncio.sleep(60)
    (await coordinator_of(cluster)).journal.condense()
    await asyncio.sleep(60)
    await stop(cluster, cluster.members, 5)
    return cluster


@pytest.mark.parametrize("seed", range(12))
def test_seeded_restores_keep_every_promise_with_checkpoints_in_parts(seed, small_parts):
    with patch.object(journal, "_encode_part", wraps=journal._encode_part) as encoded:
        simulate(restores.run(), seed)
    assert encoded.call_count


def test_a_checkpoint_of_one_blob_that_is_longer_than_a_read_is_restored(short_reads):
    async def scenario():
        cluster = await with_checkpoint()
        assert max(map(len, blobs(cluster, ".checkpoint").values())) > 3000
        lose_catalog(cluster)
        await start(cluster, cluster.members)
        days = await cluster.ask(api.Restore())
        assert [(day.day, day.packets, day.doubtful) for day in days] == [
            (DAY, 40, False),
            (NEXT_DAY, 40, False),
        ]
        await is_whole(cluster, 40)

    simulate(scenario(), 0)


def test_a_lost_part_is_a_gap_whose_days_are_named_and_costs_only_those(small_parts):
    async def scenario():
        cluster = await with_checkpoint()

        def receipts_days(data):
            keys = journal.decode_part(data).puts
            return {key.split("/")[1] for key in keys if key.startswith(layout.RECEIPTS)}

        lost = [
            name for name, data in blobs(cluster, journal.PART).items() if receipts_days(data) == {NEXT_DAY}
        ]
        for disk in cluster.disks.values():
            disk.blobs.pop(lost[0], None)
        lose_catalog(cluster)
        cluster.judge.require = lambda *_: None  # An acknowledged receipt is gone.
        await start(cluster, cluster.members)
        assert f"drops receipts of {NEXT_DAY}, whose" in await override(cluster)
        first, second = [await cluster.ask(api.GetDay(day)) for day in (DAY, NEXT_DAY)]
        assert (first.packets, first.version, first.doubtful) == (40, 1, True)
        assert 0 < second.packets < 40 and second.doubtful

    simulate(scenario(), 0)


def test_a_blob_that_the_nodes_have_and_cannot_give_is_named():
    async def scenario():
        cluster, usual = await with_checkpoint(), storage.Storage.read_local
        [checkpoint] = blobs(cluster, ".checkpoint")

        def read_local(self, call):
            if call.ref.blob == checkpoint:
                raise Unavailable("its disk doesn't answer")
            return usual(self, call)

        lose_catalog(cluster)
        await start(cluster, cluster.members)
        with patch.object(storage.Storage, "read_local", read_local):
            said = await refusal(cluster)
        assert checkpoint in said and "its disk doesn't answer" in said and holding(cluster, checkpoint)
        await restored(cluster)
        await is_whole(cluster, 40)

    simulate(scenario(), 0)


def test_the_oldest_days_receipts_leave_a_catalog_that_has_too_many_and_are_still_counted(
    monkeypatch, short_reads
):
    def kept(entries):
        return {key: value for key, value in entries.items() if key.startswith(layout.RECEIPTS)}

    async def scenario():
        cluster = await started(files=NEXT_FILES)
        await publish(cluster, [*FILES, *NEXT_FILES])
        size = sum(map(len, kept(await cluster.ask(api.Backup())).values()))
        monkeypatch.setattr(expiry, "SPARE_RECEIPT_BYTES", size * 3 // 4)
        (await coordinator_of(cluster)).journal.condense()
        await asyncio.sleep(60)
        wanted = [layout.receipt_key(NEXT_DAY, number) for number in range(1, 9)]
        assert sorted(kept(await cluster.ask(api.Backup()))) == wanted
        await cluster.lose_the_catalog({})
        await restored(cluster)
        assert all([(await cluster.send_once(file)).duplicate for file in FILES])
        await is_whole(cluster, 40, api.Rebuild)

    simulate(scenario(), 0)


def test_a_list_of_large_receipts_is_cut_by_its_bytes(monkeypatch):
    async def scenario():
        await publish(cluster := await started(), FILES, DAY)
        root = cluster.judge.day(DAY).publication.manifest
        return [
            run.count
            for run in (await read_manifest((await coordinator_of(cluster)).term.storage, root)).lists
        ]

    assert max(simulate(scenario(), 0)) > 1
    monkeypatch.setattr(lists, "LIST_BYTES", 1)
    assert simulate(scenario(), 0) == [1] * len(FILES)
