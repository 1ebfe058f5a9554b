"""A restore of two histories, when a matrix is all that is left of some captures, or work on it is owed."""

import asyncio
from contextlib import suppress
from math import inf
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.control.upkeep import expiry
from hypersum.errors import HypersumError, Stale, Unavailable
from hypersum.plan.day import Share
from hypersum.protocol import api
from hypersum.store import layout
from hypersum.store.blob_names import owner_of
from tests.simulation.captures import File
from tests.simulation.loop import DAY, simulate
from tests.support.simulation.expiry import no_rounds, publish_and_expire
from tests.support.simulation.links import coordinators
from tests.support.simulation.lost_data import lose
from tests.support.simulation.restores import FILES, publish, restored, started
from tests.support.simulation.side_histories import LONG, forked, packets
from tests.support.simulation.witnesses import holding, override


@pytest.mark.parametrize("true_files", [0, 1])
def test_captures_that_only_the_side_historys_matrix_has_stay_counted(true_files):
    async def scenario():
        cluster, fork = await forked()
        await fork.true_history(FILES[:1])
        await (publish(cluster, FILES[1:2], DAY) if true_files else cluster.ask(api.SetTap("new", True)))
        await fork.side_history()
        assert not holding(cluster, (await publish_and_expire(cluster, FILES[2:3]))[-1])
        await fork.restore()
        assert await packets(cluster) == 10 + 5 * true_files
        assert (await cluster.ask(api.GetDay(DAY))).version > 1 + true_files

    simulate(scenario(), 0)


def test_a_capture_that_neither_matrix_can_take_from_the_other_is_named_and_marks_its_day():
    async def scenario():
        cluster, fork = await forked()
        await fork.true_history(FILES[:1])
        await publish_and_expire(cluster, FILES[1:2])
        await fork.side_history()
        await publish_and_expire(cluster, FILES[2:3])
        await fork.halt()
        with pytest.raises(HypersumError, match=f"{FILES[2].name}.* has expired"):
            await cluster.ask(api.Restore(without=5))
        await override(cluster)
        assert await packets(cluster) == 10
        status = await cluster.ask(api.GetDay(DAY))
        assert status.version > 2 and status.doubtful
        await cluster.send(FILES[2])
        assert await packets(cluster) == 15

    simulate(scenario(), 0)


def test_an_expired_capture_that_adds_nothing_holds_no_restore_up():
    async def scenario():
        cluster, fork = await forked([LONG, early := File(LONG.tap, LONG.packets[:100])])
        await fork.true_history()
        await publish_and_expire(cluster, [LONG])
        await fork.side_history()
        await publish_and_expire(cluster, [early])
        await fork.restore()
        assert await packets(cluster) == 300
        assert not (await cluster.ask(api.GetDay(DAY))).doubtful

    simulate(scenario(), 0)


def test_a_lost_capture_of_the_side_history_does_not_keep_a_matrix_from_its_new_number():
    async def scenario():
        cluster, fork = await forked()
        await fork.true_history()
        await publish(cluster, FILES[:2], DAY)
        await fork.side_history()
        await cluster.send(FILES[2])
        await packets(cluster)
        [listed] = await cluster.ask(api.ListReceipts(DAY))
        await fork.halt()
        cluster.lose_everywhere(listed.record.segment.upload)
        await cluster.ask(api.Restore(without=5))
        await asyncio.sleep(60)
        status = await cluster.ask(api.GetDay(DAY))
        assert (status.version, status.included_packets, status.requested) == (3, 10, True)

    simulate(scenario(), 0)


@pytest.mark.parametrize("asker", ["true", "side"])
def test_a_rebuild_that_was_owed_is_made_after_the_restore(asker):
    async def scenario():
        cluster, fork = await forked()
        await publish(cluster, FILES[:1], DAY)
        await fork.true_history()
        if asker == "true":
            with no_rounds():
                goal = await cluster.ask(api.Rebuild(DAY))
                await fork.side_history()
            await cluster.send(FILES[1])
            await packets(cluster)
            await fork.halt()
        else:
            await publish(cluster, FILES[1:2], DAY)
            await fork.side_history()
            with no_rounds():
                goal = await cluster.ask(api.Rebuild(DAY))
                await fork.halt()
        await cluster.ask(api.Restore(without=5))
        await asyncio.sleep(60)
        assert goal.is_reached(await cluster.ask(api.GetDay(DAY)))

    simulate(scenario(), 0)


def test_a_day_that_has_lost_its_tiles_can_be_deleted_though_it_is_owed_a_new_number():
    async def scenario():
        cluster, fork = await forked()
        await fork.true_history()
        await publish_and_expire(cluster, FILES[:2])
        await fork.side_history()
        await cluster.send(FILES[0])
        await packets(cluster)
        with no_rounds():
            await fork.restore()
            await lose(cluster, ".tile")
        await asyncio.sleep(30)
        assert (await cluster.ask(api.GetDay(DAY))).requested
        await cluster.ask(api.Delete(DAY))
        assert not await cluster.ask(api.ListDays())

    simulate(scenario(), 0)


def test_a_delete_of_captures_that_is_repeated_after_a_restore_spares_later_ones():
    async def scenario():
        await publish(cluster := await started(), FILES[:1], DAY)
        await asyncio.sleep(5)
        call = api.Delete(DAY, captures_only=True).stamped(await cluster.ask(api.GetStamp()))
        await cluster.ask(call)  # It waits for the audit, and then its reply is lost.
        await cluster.lose_the_catalog({})
        await restored(cluster)
        await publish(cluster, FILES[1:2], DAY)
        await asyncio.sleep(5)
        with pytest.raises(HypersumError, match="restored since"):
            await cluster.ask_once(call.stamped(await cluster.ask(api.GetStamp())))
        assert [bool(one.stored) for one in await cluster.ask(api.ListReceipts(DAY))] == [False, True]

    simulate(scenario(), 0)


def test_a_delete_that_has_waited_for_a_restore_deletes_a_day_that_was_deleted_once_before():
    async def scenario():
        await publish(cluster := await started(), FILES[:1], DAY)
        await asyncio.sleep(60)  # So that the deletion's commit is above any of the emptied catalog's.
        await cluster.ask(api.Delete(DAY))
        await publish(cluster, FILES[1:2], DAY)
        await cluster.lose_the_catalog({})

        async def delete(call):  # As `Cluster.call` does, with every try's stamp made from the first.
            while True:
                with suppress(Unavailable, Stale):
                    call = call.stamped(await cluster.ask_once(api.GetStamp()))
                    return await cluster.ask_once(call)
                await asyncio.sleep(0.5)

        deleting = asyncio.ensure_future(delete(api.Delete(DAY)))
        await asyncio.sleep(5)
        await restored(cluster)
        assert (await deleting).captures == 1
        assert not await cluster.ask(api.ListDays())

    simulate(scenario(), 0)


def past_their_time():
    """Captures expire as soon as an audit allows it."""
    expired = expiry.expired
    return patch.object(expiry, "expired", lambda days, _, *rest, now_s: expired(days, inf, *rest, now_s=inf))


@pytest.mark.parametrize("loses_tiles", [False, True])
def test_captures_that_only_an_old_catalog_has_let_expire_stay_in_a_matrix(loses_tiles):
    async def owner_of_matrix(cluster):
        return owner_of((await cluster.ask(api.FindManifest(DAY))).ref.blob)

    async def scenario():
        cluster, fork = await forked()
        await fork.true_history(FILES[:1])
        first = await owner_of_matrix(cluster)
        await publish(cluster, FILES[1:2], DAY)
        second = await owner_of_matrix(cluster)
        index = cluster.host(fork.old[0]).node.election.coordinator.index
        index.put(replace(day := index.day(DAY), snapshots=day.snapshots[-1:]))  # As in time.
        await cluster.ask(api.SetTap("new", True))
        await fork.side_history()
        with past_their_time():
            await asyncio.sleep(60)
            assert not (await cluster.ask(api.ListReceipts(DAY)))[0].stored
            if loses_tiles:
                cluster.lose_everywhere(second)
            await fork.restore()
            await asyncio.sleep(60)
        if loses_tiles:
            assert holding(cluster, first)
        else:
            assert await packets(cluster) == 10
            assert [usage.lost for usage in (await cluster.ask(api.GetStatus())).usage] == [()]

    simulate(scenario(), 0)


@pytest.mark.parametrize("expirer", ["nobody", "true", "side"])
def test_a_rebuild_that_the_old_catalog_has_finished_is_not_undone(expirer):
    async def scenario():
        cluster, fork = await forked()
        await fork.true_history(FILES[:1])
        await (
            publish_and_expire(cluster, FILES[1:2])
            if expirer == "true"
            else publish(cluster, FILES[1:2], DAY)
        )
        await fork.side_history()
        goal = await cluster.ask(api.Rebuild(DAY))
        await asyncio.sleep(10)
        assert goal.is_reached(await cluster.ask(api.GetDay(DAY)))
        if expirer == "side":
            await publish_and_expire(cluster, [])
        await fork.restore()
        await cluster.send(FILES[2])
        assert await packets(cluster) == 15
        status = await cluster.ask(api.GetDay(DAY))
        assert "no longer kept" in goal.obstacle(status) if expirer == "true" else goal.is_reached(status)

    simulate(scenario(), 0)


def test_a_rebuild_from_before_they_parted_is_not_made_again():
    async def scenario():
        cluster, fork = await forked()
        await fork.true_history(FILES[:1], api.Rebuild(DAY))
        await cluster.ask(api.SetTap("new", True))
        await fork.side_history()
        await cluster.send(FILES[1])
        await fork.restore()
        assert await packets(cluster) == 10
        assert (await cluster.ask(api.GetDay(DAY))).rebuilt == 2

    simulate(scenario(), 0)


@pytest.mark.parametrize("changer", ["true", "side"])
def test_shares_that_a_snapshot_with_too_few_copies_has_changed_outlast_a_restore(changer):
    def change(cluster):
        """As a weak round would, though to the same values."""
        [index] = (c.index for c in coordinators(cluster).values())
        day, [*_, last] = index.day(DAY), index.loaded(DAY).receipts
        runs = layout.share_runs(DAY, day.newest, [(day.receipts, Share(last.first, last.hours, last.rules))])
        index.commits.stage(runs)
        index.put(replace(day, shares=tuple(runs)))

    async def scenario():
        cluster, fork = await forked()
        await fork.true_history()
        for history, file in zip(("true", "side"), FILES, strict=False):
            await publish(cluster, [file], DAY)
            if history == changer:
                change(cluster)
                await cluster.ask(api.SetTap("new", True))
            await (fork.side_history() if history == "true" else fork.restore())
        assert await packets(cluster) == 10

    simulate(scenario(), 0)
