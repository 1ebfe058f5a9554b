"""A day is deleted, and files of it are sent again that cross into a day that is kept."""

import asyncio
from contextlib import nullcontext

import pytest

from hypersum.errors import NotFound
from hypersum.node.ingest import Ingest
from hypersum.plan.stored import CAPTURES
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.losses import LossJudge
from tests.simulation.whole_nodes import Cluster

NEXT_DAY = "2027-01-05"
GROWING = {count: file_of(0, start_s=86400 - 5, packets=count) for count in (2, 4, 7, 9)}


async def publishes(cluster, files):
    for file in files:
        await cluster.send(file)
    for name in DAY, NEXT_DAY:
        await cluster.publish(api.Publish, name)


async def deleting(day, files):
    cluster = Cluster(list(GROWING.values()), "abc", Settings(audit_every_s=1), judge=LossJudge)
    await cluster.start_all()
    await publishes(cluster, files)
    await cluster.ask(api.Delete(day))
    cluster.judge.acknowledged.clear()
    return cluster


@pytest.mark.parametrize(
    ("day", "before", "after"),
    [
        (DAY, [2, 9], [9]),
        (DAY, [2, 9], [4, 9]),
        (DAY, [9], [4, 9]),
        (NEXT_DAY, [7, 9], [9]),
        (NEXT_DAY, [9], [7]),
        (NEXT_DAY, [9, 7], [7]),
    ],
    ids=str,
)
def test_a_growing_file_counts_once_and_whole_in_a_day_that_was_deleted(day, before, after):
    async def scenario():
        cluster = await deleting(day, map(GROWING.get, before))
        async with asyncio.timeout(60):
            await publishes(cluster, map(GROWING.get, after))
        assert not cluster.judge.broken and not cluster.judge.tally["refusals"]

    simulate(scenario(), 0)


@pytest.mark.parametrize("next_is_published", [True, False])
def test_a_day_whose_receipts_are_lost_can_be_given_up_though_a_capture_crosses_midnight(next_is_published):
    async def scenario():
        files = [file_of(1, start_s=0, packets=5), GROWING[9]]
        cluster = Cluster(files, "abc", Settings(audit_every_s=1), judge=LossJudge)
        await cluster.start_all()
        await cluster.send(files[0])
        await cluster.publish(api.Publish, DAY)
        await cluster.ask(api.Delete(DAY, captures_only=True))  # Only its snapshot now lists the receipt.
        await cluster.send(files[1])
        if next_is_published:
            await cluster.publish(api.Publish, NEXT_DAY)
        cluster.lose_everywhere(DAY)
        await cluster.blackout(None, 1)
        await asyncio.sleep(15)
        async with asyncio.timeout(60):
            await cluster.ask(api.Delete(DAY, give_up=True))
            await cluster.all_copies_are_back()
            await cluster.publish(api.Rebuild, NEXT_DAY)
        assert not cluster.judge.broken and cluster.judge.day(NEXT_DAY).publication.packets == 4

    simulate(scenario(), 0)


@pytest.mark.parametrize("is_readable", [False, True])
def test_no_watcher_signs_off_a_day_that_was_deleted_without_its_receipts(is_readable):
    async def scenario():
        file = file_of(1, start_s=0, packets=5)
        cluster = Cluster([file], "abc", Settings(audit_every_s=1), judge=LossJudge)
        await cluster.start_all()
        await cluster.send(file)
        await cluster.publish(api.Publish, DAY)
        await cluster.ask(api.Delete(DAY, captures_only=True))
        if not is_readable:
            cluster.lose_everywhere(DAY)
        await cluster.blackout(None, 1)
        for deletions in 1, 2:  # A later deletion, which can count, doesn't hide the first.
            await cluster.ask(api.Delete(DAY))
            await cluster.send(file)
            with nullcontext() if is_readable else pytest.raises(NotFound, match="has been deleted"):
                await cluster.ask(api.SignOff(file.tap, DAY, resent=deletions))
            assert (file.tap in (await cluster.ask(api.GetDay(DAY))).signed_off) == is_readable
            await cluster.publish(api.Publish, DAY)
        await cluster.ask(api.SignOff(file.tap, DAY))  # As `send --done` does.
        assert file.tap in (await cluster.ask(api.GetDay(DAY))).signed_off

    simulate(scenario(), 0)


@pytest.mark.parametrize("day", [DAY, NEXT_DAY])
def test_a_file_that_never_grew_fills_its_deleted_day_again(day):
    async def scenario():
        cluster = await deleting(day, [GROWING[9]])
        await publishes(cluster, [GROWING[9]])
        assert not cluster.judge.broken

    simulate(scenario(), 0)


def test_a_resend_heals_a_growing_file_whose_next_day_was_deleted():
    async def scenario():
        files = [GROWING[7], GROWING[9]]
        cluster = await deleting(NEXT_DAY, files)
        cluster.lose_everywhere(CAPTURES, DAY)
        async with asyncio.timeout(60):
            for file in files:
                await cluster.send(file)
            await cluster.publish(api.Rebuild, DAY)
        assert not cluster.judge.broken

    simulate(scenario(), 0)


def test_an_early_copy_is_not_refused_because_its_longer_self_is_deleted_while_they_are_compared(monkeypatch):
    async def scenario():
        cluster, offer = Cluster(list(GROWING.values()), "abc", Settings(), judge=LossJudge), Ingest._offer

        async def delete_afterwards(ingest, call, *rest):
            if (verdict := await offer(ingest, call, *rest)).relatives:
                await cluster.ask(api.Delete(DAY))
                cluster.lose_everywhere(verdict.relatives[0].upload)
            return verdict

        await cluster.start_all()
        await cluster.send(GROWING[4])
        await cluster.publish(api.Publish, DAY)
        monkeypatch.setattr(Ingest, "_offer", delete_afterwards)
        assert (await cluster.send(GROWING[2])).new_packets == 2

    simulate(scenario(), 0)


def test_an_upload_counts_whole_if_its_shorter_self_is_deleted_between_its_two_offers(monkeypatch):
    async def scenario():
        cluster, offer = Cluster(list(GROWING.values()), "abc", Settings(), judge=LossJudge), Ingest._offer

        async def delete_first(ingest, call, *rest):
            if call.segment.comparisons and not cluster.judge.day(DAY).deleted:
                await cluster.ask(api.Delete(DAY))
                cluster.judge.acknowledged.clear()
            return await offer(ingest, call, *rest)

        await cluster.start_all()
        await cluster.send(GROWING[2])
        await cluster.publish(api.Publish, DAY)
        monkeypatch.setattr(Ingest, "_offer", delete_first)
        await cluster.send(GROWING[4])
        await cluster.publish(api.Publish, DAY)
        day = cluster.judge.day(DAY)
        assert day.deleted and day.publication.packets == 4 and not cluster.judge.broken

    simulate(scenario(), 0)
