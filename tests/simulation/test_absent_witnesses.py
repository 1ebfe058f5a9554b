"""The nodes that happen to answer are never taken for the cluster, by an empty catalog or by a restore."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.errors import Busy, Unavailable
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.store.blob_names import JOURNAL
from tests.simulation.disks import Disk
from tests.simulation.loop import DAY, simulate
from tests.simulation.restores import Restored
from tests.support.simulation.old_catalogs import ask_at, image_of, stop
from tests.support.simulation.restores import FILES, is_whole, publish, restored, started
from tests.support.simulation.witnesses import holding, lose_catalog, override, refusal, start


def test_an_emptied_catalog_answers_nothing_however_late_the_workers_come():
    async def scenario():
        await publish(cluster := await started("abc" * 3), FILES[:2], DAY)
        await stop(cluster, cluster.members, 5)
        lose_catalog(cluster, control := cluster.members[:3])
        await start(cluster, control, 300)
        for call in api.ListDays(), api.Backup(), api.SignOff("north", DAY):
            with pytest.raises(Busy, match="the catalog is empty"):
                await ask_at(cluster, control[0], call)
        assert "no node that remembers" in await refusal(cluster)
        # A tap that is denied would stop for good.
        with pytest.raises(Unavailable, match="lost with the catalog"):
            cluster.host(control[0]).node.follower.token("a tap's")

    simulate(scenario(), 0)


def test_a_restore_without_any_of_the_journal_counts_the_absent_and_deletes_nothing():
    async def scenario():
        await publish(cluster := await started("abc" * 4), FILES, DAY)
        await stop(cluster, cluster.members, 5)
        lost = holding(cluster, JOURNAL)
        lose_catalog(cluster, lost)
        kept = {m: set(disk.blobs) - disk.unsynced for m, disk in cluster.disks.items() if m not in lost}
        await start(cluster, [member for member in cluster.members if member in kept or member.control])
        said = await override(cluster)
        assert f"{len(lost)} of the cluster's 12 nodes" in said and f"leaves {DAY} with no record" in said
        await asyncio.sleep(120)
        assert all(blobs <= cluster.disks[member].blobs.keys() for member, blobs in kept.items())
        assert sum(one.bytes for one in (await cluster.ask(api.GetStatus())).upkeep.unexplained)

    simulate(scenario(), 0)


def test_going_on_without_half_of_the_nodes_marks_the_days_and_new_disks_lift_nothing():
    async def scenario():
        await publish(cluster := await started("abc" * 4), FILES[:1])
        go_back, away = image_of(cluster, *cluster.members[:6]), cluster.members[6:]
        await publish(cluster, FILES[1:2])
        await stop(cluster, cluster.members, 5)
        go_back()
        await start(cluster, cluster.members[:6])
        [status] = await cluster.ask(api.Restore(without=6))
        assert status.doubtful
        for member in away:
            cluster.disks[member].empty()
        await start(cluster, away, 30)
        assert (await cluster.ask(api.GetDay(DAY))).doubtful

    simulate(scenario(), 0)


def test_a_doubt_that_has_ended_ends_in_an_archive_too():
    async def scenario():
        await publish(cluster := await started("abc" * 4), FILES[:1], DAY)
        await stop(cluster, cluster.members, 5)
        await start(cluster, cluster.members[:6])
        await cluster.ask(api.Restore(without=6))
        [archived] = await cluster.ask(api.ListVersions())
        await start(cluster, cluster.members[6:], 30)
        await stop(cluster, cluster.members, 5)
        await start(cluster, cluster.members)
        [held] = await cluster.ask(api.ListVersions())
        assert archived.version.doubtful and not held.version.after(archived.version, 0, held.marks).doubtful

    simulate(scenario(), 0)


@pytest.mark.parametrize(("zones", "alone"), [("abc", 2), ("abca", 2), ("aaabbc", 3)])
def test_a_restore_refuses_if_the_lost_disks_may_have_run_the_cluster_by_themselves(zones, alone):
    async def scenario():
        await publish(cluster := await started(zones), FILES[:1], DAY)
        await stop(cluster, cluster.members[alone:], 10)
        await cluster.publish(api.Rebuild, DAY) if alone == 2 else await cluster.ask(api.SetTap("new", True))
        await stop(cluster, cluster.members[:alone], 5)
        lose_catalog(cluster, cluster.members[:alone])
        await start(cluster, cluster.members)
        assert f"--without {alone}" in await refusal(cluster)

    simulate(scenario(), 0)


def test_a_node_that_knows_more_than_the_old_disks_of_a_restore_halts_the_cluster_again():
    async def scenario():
        await publish(cluster := await started("abcab"), FILES[:1])
        go_back = image_of(cluster, *(control := cluster.members[:3]))
        await publish(cluster, FILES[1:2])
        await asyncio.sleep(1)
        await stop(cluster, cluster.members, 5)
        go_back()
        lose_catalog(cluster)
        await start(cluster, control)
        await override(cluster)
        assert not (await cluster.ask(api.GetDay(DAY))).doubtful  # So the mark below is the second's.
        await start(cluster, cluster.members[3:])
        assert "gone backwards" in (await cluster.ask(api.GetStatus())).halted
        await override(cluster)
        status = await cluster.ask(api.GetDay(DAY))
        assert status.doubtful

    simulate(scenario(), 0)


def test_a_gap_in_the_journal_costs_no_matrix_that_was_published_after_it():
    async def scenario():
        await publish(cluster := await started("abcabc"), FILES[:2])
        before = set(cluster.judge.copies.data)
        await cluster.send(FILES[2])
        batches = [blob for blob in cluster.judge.copies.data.keys() - before if blob.startswith(JOURNAL)]
        await publish(cluster, FILES[3:5], DAY)
        await stop(cluster, cluster.members, 5)
        cluster.lose_everywhere(*batches)
        lose_catalog(cluster)
        await start(cluster, cluster.members)
        assert "has a gap" in await override(cluster)
        status = await cluster.ask(api.GetDay(DAY))
        assert (status.version, status.packets, len(await cluster.ask(api.ListReceipts(DAY)))) == (1, 25, 5)

    simulate(scenario(), 0)


def test_a_restore_gives_a_large_cluster_time_to_join():
    async def scenario():
        await publish(cluster := await started("abc" * 50), FILES[:1])
        late = [member for member in cluster.members[3:] if member not in holding(cluster, JOURNAL)][-10:]
        await stop(cluster, late, 0)
        await cluster.lose_the_catalog({})
        restoring = asyncio.ensure_future(cluster.ask(api.Restore()))
        await asyncio.sleep(10)  # Less than such a crowd may pause between two joins.
        await start(cluster, late, 0)
        assert not (await restoring)[0].doubtful

    simulate(scenario(), 0)


def test_nodes_that_have_run_all_along_are_not_taken_for_old_disks_after_a_short_rollback():
    async def scenario():
        await publish(cluster := await started("abc" * 3), FILES[:1])
        coordinator = cluster.host(await cluster.coordinator()).node.election.coordinator
        await coordinator.heartbeats.reach(coordinator.heartbeats.beats + 1)
        old = dict(cluster.stored.sealed)
        coordinator.heartbeats._beat = lambda: asyncio.sleep(60)
        for member in cluster.members[:3]:  # As for an upload that they acknowledge.
            await coordinator.term.commits.flush()
            await cluster.on(
                host := cluster.host(member), host.node.follower.remember(coordinator.term.witness)
            )
        await cluster.lose_the_catalog(old)
        await restored(cluster)
        await is_whole(cluster, 5)

    simulate(scenario(), 0)


def test_a_node_that_changed_its_zone_during_the_halt_has_the_new_one_after_the_restore():
    async def scenario():
        await publish(cluster := await started("abc" * 3), FILES[:1])
        await cluster.lose_the_catalog({})
        await stop(cluster, [old := cluster.members[5]], 1)
        cluster.members[5] = moved = replace(old, zone="a")
        cluster.disks[moved] = cluster.disks.pop(old)
        await start(cluster, [moved])
        await restored(cluster)
        await asyncio.sleep(5)
        listed = (await cluster.ask(api.GetStatus())).roster.members
        assert {member.id: member.zone for member in listed}["5"] == "a"

    simulate(scenario(), 0)


@pytest.mark.parametrize("field", [b'"witness":["', b'"format":'])
def test_a_flipped_bit_in_a_label_halts_nothing(field, monkeypatch):
    # A folder without a label is dated by its node's clock, so its first word mustn't lie in the future.
    monkeypatch.setattr("tests.simulation.disks._Word.date", b"1")

    async def scenario():
        await publish(cluster := await started("abcabc"), FILES[:1])
        await stop(cluster, [member := cluster.members[4]], 1)
        label = bytearray((disk := cluster.disks[member]).label)
        label[label.index(field) + len(field)] ^= 1
        disk.label, before = bytes(label), cluster.host(member).node.follower.me.disk
        await start(cluster, [member])
        status = await cluster.ask(api.GetStatus())
        assert not status.halted and member.id not in status.roster.down
        assert status.reports[member.id].disk != before

    simulate(scenario(), 0)


def test_a_lone_control_node_is_not_its_own_witness():
    async def scenario():
        cluster = Restored(FILES, "abca", Settings())
        cluster.members[1:3] = workers = [replace(member, control=False) for member in cluster.members[1:3]]
        cluster.disks |= {member: Disk(member.id, cluster.judge) for member in workers}
        cluster.config = replace(cluster.config, control=cluster.config.control[:1])
        await cluster.start_all()
        await stop(cluster, cluster.members, 5)
        await start(cluster, cluster.members[:1], 30)
        with pytest.raises(Busy, match="may be an old one"):
            await ask_at(cluster, cluster.members[0], api.ListDays())

    simulate(scenario(), 0)


def test_a_node_that_joins_during_the_halt_costs_none_whose_id_begins_like_its_own():
    async def scenario():
        cluster = Restored(FILES, "abc" * 14, Settings())
        spare = cluster.members.pop(4)
        await cluster.start_all()
        await publish(cluster, FILES[:1])
        await stop(cluster, [cluster.members.pop()], 0)
        await cluster.lose_the_catalog({})
        await start(cluster, [spare], 5)
        await restored(cluster)
        assert "41" in {member.id for member in (await cluster.ask(api.GetStatus())).roster.members}

    simulate(scenario(), 0)


def test_no_number_of_terms_makes_a_halted_catalog_deaf_to_the_nodes():
    async def scenario():
        await publish(cluster := await started(), FILES[:1], DAY)
        await cluster.lose_the_catalog({})
        await asyncio.sleep(60)  # Its commits pass the lost ones in number.
        with patch("hypersum.protocol.witness.KEPT_TERMS", 1):
            for _ in range(2):
                await cluster.crash(await cluster.coordinator(), 1)
                await asyncio.sleep(5)
        await restored(cluster)
        await is_whole(cluster, 5)

    simulate(scenario(), 0)


def test_the_journal_that_a_restore_went_on_without_is_kept_and_misleads_no_later_one():
    async def scenario():
        await publish(cluster := await started("abc" * 4), FILES[:2], DAY)
        await stop(cluster, cluster.members, 5)
        away = [member for member in holding(cluster, JOURNAL) if not member.control]
        lose_catalog(cluster, [member for member in holding(cluster, JOURNAL) if member.control])
        unread = {blob for m in away for blob in cluster.disks[m].blobs if blob.startswith(JOURNAL)}
        await start(cluster, [member for member in cluster.members if member not in away])
        await override(cluster)
        await start(cluster, away, 120)
        assert unread
        assert all(holding(cluster, blob) for blob in unread)
        await publish(cluster, FILES[2:3], DAY)
        await stop(cluster, cluster.members, 5)
        lose_catalog(cluster)
        await start(cluster, cluster.members)
        assert [day.receipts for day in await cluster.ask(api.Restore())] == [1]
        await cluster.ask(
            api.Discard(tuple(one.id for one in (await cluster.ask(api.GetStatus())).upkeep.unexplained))
        )
        await asyncio.sleep(120)
        assert not any(holding(cluster, blob) for blob in unread)

    simulate(scenario(), 0)


def test_a_restore_from_old_disks_alone_does_not_pass_their_day_for_whole():
    async def scenario():
        await publish(cluster := await started("abcab"), FILES[:1])
        go_back = image_of(cluster, *(control := cluster.members[:3]))
        await publish(cluster, FILES[1:2])
        await asyncio.sleep(1)
        await stop(cluster, cluster.members, 5)
        go_back()
        lose_catalog(cluster)
        await start(cluster, control)
        assert "node 3, 4 can't be heard" in await refusal(cluster)

    simulate(scenario(), 0)


@pytest.mark.parametrize("power_cut", [False, True])
def test_two_dead_nodes_cost_a_restore_no_mark_and_an_override_only_if_all_others_were_restarted(power_cut):
    async def scenario():
        await publish(cluster := await started("abcabc"), FILES[:2])
        await asyncio.sleep(1)
        await stop(cluster, [*(restarted := cluster.members[: 3 + power_cut]), *cluster.members[4:]], 5)
        lose_catalog(cluster)
        await start(cluster, restarted)
        await (override(cluster) if power_cut else cluster.ask(api.Restore()))
        status = await cluster.ask(api.GetDay(DAY))
        assert (status.receipts, status.doubtful) == (2, False)

    simulate(scenario(), 0)


def test_a_restore_of_a_site_that_lost_every_disk_ends_and_names_the_archive():
    async def scenario():
        await publish(cluster := await started("abc" * 2), FILES[:2], DAY)
        await stop(cluster, cluster.members, 5)
        lose_catalog(cluster, cluster.members)
        await start(cluster, cluster.members)
        assert "archive --from" in await refusal(cluster, api.Restore(without=6))

    simulate(scenario(), 0)
