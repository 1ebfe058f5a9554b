"""A day's table loses its quiet minutes when its captures' time is up, whole or not at all."""

import asyncio
from unittest.mock import patch

import pytest

from hypersum.errors import Unavailable
from hypersum.plan import day as days
from hypersum.plan import thinning
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.work import thinning as tasks
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster
from tests.support.rounds.stored_table import busy_only, table_in
from tests.support.simulation.tables import failing_steps

BUSY = 10
FILES = [file_of(number, start_s=3600 * number, packets=150) for number in range(3)]


@pytest.fixture(autouse=True)
def few_packets_are_busy(monkeypatch):
    for module in thinning, days:
        monkeypatch.setattr(module, "BUSY_PACKETS", BUSY)


async def until(condition):
    async with asyncio.timeout(300):
        while not condition():
            await asyncio.sleep(0.05)


def stored(cluster):
    return table_in(cluster.judge.day(DAY).newest.table.root, cluster.judge._read)


def blobs(cluster):
    return {blob for disk in cluster.disks.values() for blob in disk.blobs}


async def with_table(keep_captures_s=30):
    settings = Settings(audit_every_s=2, keep_captures_s=keep_captures_s, keep_snapshots_s=20, tile_cells=40)
    await (cluster := Cluster(FILES, "abcab", settings)).start_all()
    for file in FILES[:2]:
        await cluster.send(file)
    await cluster.publish(api.Publish, DAY)
    await until(lambda: cluster.judge.day(DAY).newest.is_whole)
    return cluster


def test_the_table_is_thinned_before_the_captures_go_and_the_old_one_stays_for_its_readers():
    async def scenario():
        cluster = await with_table()
        (rows, minutes), before = stored(cluster), (day := lambda: cluster.judge.day(DAY))().newest

        async def slowly(site, task, perform=tasks.perform):
            await asyncio.sleep(5)
            return await perform(site, task)

        with patch.object(tasks, "perform", slowly):
            await until(lambda: day().newest.table.without or day().expired)
        assert not day().expired and day().newest.version == before.version
        assert stored(cluster) == (rows, busy_only(minutes, BUSY)) and stored(cluster)[1] != minutes
        assert any(key.dst for key in stored(cluster)[1])
        await until(lambda: day().expired)
        assert table_in(before.table.root, cluster.judge._read) == (rows, minutes)
        await until(lambda: before.table.root.ref.blob not in blobs(cluster))
        assert stored(cluster) == (rows, busy_only(minutes, BUSY))

        await cluster.send(FILES[2])
        await until(lambda: day().newest.cutoff == 3 and day().newest.is_whole)
        assert day().newest.table.without == ("quiet minutes",) and not cluster.judge.broken

    simulate(scenario(), 0)


def test_a_thinning_that_fails_changes_nothing_and_holds_no_capture_for_long():
    async def scenario():
        cluster = await with_table()
        before = stored(cluster)
        with patch.object(tasks, "perform", side_effect=Unavailable("its tiles can't be read")):
            await until(lambda: cluster.judge.day(DAY).expired)
            assert stored(cluster) == before and not cluster.judge.day(DAY).newest.table.without
        await until(lambda: cluster.judge.day(DAY).newest.table.without)
        assert stored(cluster) == (before[0], busy_only(before[1], BUSY)) and not cluster.judge.broken

    simulate(scenario(), 0)


@pytest.mark.parametrize("seed", range(5))
def test_any_node_may_crash_in_the_middle(seed):
    async def scenario():
        cluster, begun, perform = await with_table(), [], tasks.perform
        rows, minutes = stored(cluster)

        def noted(site, task):
            begun.append(task)
            return perform(site, task)

        with patch.object(tasks, "perform", noted):
            await until(lambda: begun)
            await cluster.crash(cluster.members[seed], 8)
            await until(
                lambda: cluster.judge.day(DAY).newest.table.without and cluster.judge.day(DAY).expired
            )
        assert stored(cluster) == (rows, busy_only(minutes, BUSY)) and not cluster.judge.broken

    simulate(scenario(), seed)


def test_the_tables_leaves_go_only_once_it_has_them():
    async def scenario():
        def leaves(kind):
            return {blob for blob in blobs(cluster) if f".{kind}-" in blob}

        cluster = await with_table(keep_captures_s=10**6)
        await until(lambda: not leaves("table"))
        with failing_steps():
            await cluster.send(FILES[2])
            await asyncio.sleep(40)
            assert len(leaves("table")) == 1
        await until(lambda: not leaves("table"))
        assert len(leaves("leaves")) == 3 and cluster.judge.day(DAY).newest.is_whole

    simulate(scenario(), 0)
