"""A capture that is lost before the table has it costs its day's table only if the operator says so."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.capture.census import ONLY_TABLE
from hypersum.client.health import judge
from hypersum.errors import InvariantError
from hypersum.matrix.add import add_tiles
from hypersum.plan.bands import Shape
from hypersum.plan.manifest import Measured, Table
from hypersum.plan.receipt import VOID
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.store.blob_names import owner_of
from hypersum.work.round import Round
from hypersum.work.table import Step
from tests.simulation.captures import File, file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster
from tests.support.capture.columns import summed
from tests.support.rounds.stored_table import table_in
from tests.support.simulation.days import is_readable
from tests.support.simulation.tables import failing_steps, published, recounts


async def index_of(cluster):
    return cluster.host(await cluster.coordinator()).node.election.coordinator.index


def test_a_day_that_is_healed_gets_its_bytes_before_its_captures_expire():
    async def scenario():
        with failing_steps():
            cluster = await published(keep_captures_s=0)
            cluster.lose_everywhere(cluster.judge.receipts(DAY)[0].segment.upload)
        await asyncio.sleep(100)
        await cluster.send(cluster.files[0])
        await asyncio.sleep(10)
        assert cluster.judge.day(DAY).newest.is_whole

    simulate(scenario(), 0)


def test_a_loss_that_an_earlier_release_stored_is_forgotten_while_the_captures_are_kept():
    async def scenario():
        with failing_steps():
            day = (index := await index_of(cluster := await published())).day(DAY)
            lost = Measured(lacks="east/1 was lost before they were counted")
            index.put(replace(day, snapshots=(replace(day.newest, measured=lost, table=None),)))
        await asyncio.sleep(10)
        assert cluster.judge.day(DAY).newest.is_whole

    simulate(scenario(), 0)


def test_the_captures_can_be_deleted_once_the_machines_with_one_have_died():
    async def scenario():
        files = [file_of(number, start_s=60 * number, packets=5) for number in range(12)]
        cluster = Cluster(files, "a" * 9, Settings(audit_every_s=2, data_stripes=1))
        await cluster.start_all()
        with failing_steps():
            await asyncio.gather(*map(cluster.send, files))
            await cluster.publish(api.Publish, DAY)
            blobs = [one.segment.stored.stripes[0].shard(0) for one in cluster.judge.receipts(DAY)]
            dead, blob = next(
                (m, b) for m in cluster.members[3:] for b in blobs if b in cluster.disks[m].blobs
            )
            cluster.host(dead).kill(silent=False)
            cluster.lose_everywhere(blob)
        async with asyncio.timeout(150):
            while not await cluster.ask(api.Drain(dead.id)):
                await asyncio.sleep(1)
            await cluster.ask(api.Delete(DAY, captures_only=True))
        assert cluster.judge.day(DAY).expired == len(files) and not cluster.judge.day(DAY).owes_table
        await asyncio.sleep(15)
        status = await cluster.ask(api.GetStatus())
        assert not status.usage[0].lost and not status.days[0].measuring_waits_for

    simulate(scenario(), 0)


@pytest.mark.parametrize("publishes", [False, True])
def test_a_longer_copy_stands_in_for_a_lost_one(publishes):
    async def scenario():
        longer = file_of(1, start_s=0, packets=200)
        shorter = File("shorter", longer.packets[:120])
        cluster = Cluster([shorter, longer], "abca", Settings(audit_every_s=2))
        await cluster.start_all()
        with failing_steps():
            for file in cluster.files:
                await cluster.send(file)
            await (cluster.publish(api.Publish, DAY) if publishes else asyncio.sleep(10))
            cluster.lose_everywhere(cluster.judge.receipts(DAY)[0].segment.upload)
        await asyncio.sleep(80)
        assert cluster.judge.day(DAY).newest.is_whole and not cluster.judge.broken

    simulate(scenario(), 0)


def test_bytes_that_never_add_up_can_be_given_up_if_they_cannot_start_afresh():
    async def scenario():
        first, late = file_of(1, start_s=0, packets=20), file_of(2, start_s=7200, packets=20)
        cluster = Cluster([first, late], "abca", Settings(audit_every_s=2, keep_captures_s=0))
        sources = Step._sources

        async def twice(*given):
            return 2 * await sources(*given)

        await cluster.start_all()
        await cluster.send(first)
        await cluster.publish(api.Publish, DAY)
        await asyncio.sleep(30)
        with patch.object(Step, "_sources", twice):
            await cluster.send(late)
            await asyncio.sleep(30)
            assert f"delete {DAY} --captures" in (await cluster.ask(api.GetDay(DAY))).measuring_waits_for
            await asyncio.wait_for(cluster.ask(api.Delete(DAY, captures_only=True)), 60)
        assert cluster.judge.day(DAY).expired == 2 and cluster.judge.day(DAY).newest.table.lacks

    simulate(scenario(), 0)


@pytest.mark.parametrize("part", ["tile", "manifest"])
@pytest.mark.parametrize("has_late_file", [False, True])
def test_a_lost_blob_of_bytes_costs_no_packets(has_late_file, part):
    """A late file's capture and the version before give them again. Otherwise they can be given up."""

    async def scenario():
        first, late = file_of(1, start_s=0, packets=20), file_of(2, start_s=7200, packets=20)
        cluster = Cluster([first, late], "abca", Settings(audit_every_s=2))
        await cluster.start_all()
        await cluster.send(first)
        await cluster.publish(api.Publish, DAY)
        await cluster.ask(api.Delete(DAY, captures_only=True))
        await (cluster.send(late) if has_late_file else asyncio.sleep(0))
        await asyncio.sleep(20)
        owner = cluster.judge.day(DAY).newest.table.root.ref.blob.partition(".")[0]
        cluster.lose_everywhere(f"{owner}.{part}")
        await cluster.crash(cluster.members[3], 1)  # So that every copy is counted.
        await asyncio.sleep(40)
        if not has_late_file:
            (reason,) = (r for r in judge(await cluster.ask(api.GetStatus()), [], 0) if r.kind == "lost-data")
            assert f"delete {DAY} --captures" in reason.message
            for dry_run in True, False:
                await cluster.ask(api.Delete(DAY, captures_only=True, dry_run=dry_run))
            await asyncio.sleep(15)
        assert not (await cluster.ask(api.GetStatus())).usage[0].lost and is_readable(cluster)
        assert cluster.judge.day(DAY).newest.is_whole == has_late_file

    simulate(scenario(), 0)


def test_a_table_is_made_again_when_another_tap_gets_the_credit_for_a_lost_capture():
    async def scenario():
        first, longer = file_of(2, start_s=7200, packets=20), file_of(1, start_s=0, packets=200)
        files = [first, File("shorter", longer.packets[:120]), longer]
        cluster = Cluster(files, "abca", Settings(audit_every_s=2))
        await cluster.start_all()
        await cluster.send(first)
        await cluster.publish(api.Publish, DAY)
        for file in files[1:]:
            await cluster.send(file)
        await cluster.publish(api.Publish, DAY)
        await asyncio.sleep(5)
        before = packets_by_tap(cluster)
        cluster.lose_everywhere(cluster.judge.receipts(DAY)[1].segment.upload)
        cluster.lose_everywhere(owner_of(cluster.judge.day(DAY).newest.manifest.ref.blob) + ".tile")
        await cluster.crash(cluster.members[3], 1)  # So that every copy is counted.
        await asyncio.sleep(80)
        assert before == {"tap2": 20, "shorter": 120, "tap1": 80}
        assert packets_by_tap(cluster) == {"tap2": 20, "tap1": 200}

    simulate(scenario(), 0)


def test_a_table_that_no_longer_fits_goes_on_from_the_version_that_has_the_expired_captures():
    async def scenario():
        files = [file_of(number, start_s=7200 * number, packets=20) for number in range(3)]
        cluster = Cluster(files, "abca", Settings(audit_every_s=2))
        await cluster.start_all()
        await cluster.send(files[0])
        await cluster.publish(api.Publish, DAY)
        await cluster.ask(api.Delete(DAY, captures_only=True))
        await cluster.send(files[1])
        await asyncio.sleep(10)
        misfit = cluster.judge.day(DAY).newest.table.root.ref.blob.partition(".")[0]

        def check(day, manifest, receipts):
            if any(misfit in part.ref.blob for part in manifest.parts()):
                raise InvariantError("it doesn't fit")

        # As when a round has changed what a receipt adds.
        cluster.host(await cluster.coordinator()).node.election.coordinator.index.reshared[DAY] += 1
        with patch("hypersum.plan.table.check", check), recounts() as counted:
            await cluster.send(files[2])
            await asyncio.sleep(15)
        assert packets_by_tap(cluster) == {file.tap: 20 for file in files} and len(counted) == 2

    simulate(scenario(), 0)


def packets_by_tap(cluster):
    newest = cluster.judge.day(DAY).newest
    assert newest.is_whole
    rows, _ = table_in(newest.table.root, cluster.judge._read)
    return {tap: sums.packets for tap, sums in summed((row.tap, sums) for row, sums in rows.items()).items()}


def test_rows_that_do_not_add_up_are_never_kept_and_their_captures_are_read_again(caplog):
    async def scenario():
        with patch("hypersum.work.adding.add_tiles", stamping_wrongly), recounts() as counted:
            cluster = await published()
            await asyncio.sleep(10)
        assert "the table's tiles have" in caplog.text and counted == [ONLY_TABLE]
        assert packets_by_tap(cluster) == {"tap1": 20}

    def stamping_wrongly(*given, taps, **named):
        wrong.append(any(taps) and not any(wrong))
        return add_tiles(*given, taps=[tap + wrong[-1] for tap in taps], **named)

    wrong = []
    simulate(scenario(), 0)


def test_a_day_with_more_taps_than_a_table_can_number_keeps_its_links_and_lets_its_captures_go():
    async def scenario():
        cluster = await published(keep_captures_s=0)
        await asyncio.sleep(30)
        assert (day := cluster.judge.day(DAY)).expired == 1 and "taps" in day.newest.table.lacks
        assert is_readable(cluster)

    with patch("hypersum.work.table.MAX_TAP", 0):
        simulate(scenario(), 0)


def test_a_table_does_not_go_on_from_an_earlier_releases_bytes_inside_a_compacted_capture():
    async def scenario():
        with failing_steps():
            (receipt,) = (cluster := await published()).judge.receipts(DAY)
        storage = cluster.host(await cluster.coordinator()).node.storage
        round_, base = Round(storage, day=DAY, round_id="1-0", shape=Shape()), Table(after=1, cutoff=1)
        step = Step(round_, None, base, [VOID, replace(receipt, compacts_from=1)], None, None, None)
        assert (table := await step.run()).lacks and replace(table, lacks="") == base

    simulate(scenario(), 0)
