"""Appends, when they or the upload that is to replace them are lost."""

import asyncio
from contextlib import closing
from unittest.mock import patch

import pytest

from hypersum.control.rounds.compactor import Compactor
from hypersum.control.rounds.runner import are_in_place
from hypersum.errors import HypersumError, Unavailable
from hypersum.node.captures import Captures
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.simulation.captures import File, file_of, truth
from tests.simulation.judge import now_s
from tests.simulation.live import Followed
from tests.simulation.loop import DAY, simulate
from tests.support.simulation.lost_data import failing_rounds, lose


async def send_in_four_parts(cluster, file):
    await cluster.start_all()
    with closing((tap := cluster.taps[0]).chain):
        for packets in 100, 110, 120, 130:
            tap.path.write_bytes((prefix := File("live", file.packets[:packets])).data)
            append = tap.chain.cut(closed=True)
            tap.chain.advance(append, await cluster.append("live", file.name, append, prefix))


def test_appends_stay_if_their_compaction_is_lost_before_it_is_listed(tmp_path):
    async def scenario():
        file, store, lost = file_of(23, start_s=0, packets=130, cells=5), Compactor._store, []
        cluster = Followed([file], tmp_path, [file], "abca", Settings(audit_every_s=1, keep_snapshots_s=0))

        async def store_and_lose_the_first(*arguments):
            segment = (found := await store(*arguments)).receipt.segment
            if not lost:
                lost.append(segment.upload)
                cluster.lose_everywhere(segment.upload)
            return found

        await send_in_four_parts(cluster, file)
        with patch.object(Compactor, "_store", store_and_lose_the_first):
            await asyncio.sleep(90)
        assert lost and not cluster.judge.receipts(DAY)[0].name, "a second compaction was listed"
        await asyncio.wait_for(cluster.publish(api.Rebuild, DAY), 60)

    simulate(scenario(), 0)


@pytest.mark.parametrize("has_answered", [False, True])
def test_a_compaction_is_not_listed_if_a_holder_restarts_without_its_shard(tmp_path, has_answered):
    """A slow holder leaves another time to restart, after that one has said that it has its shard."""

    async def scenario():
        file, lost = file_of(23, start_s=0, packets=130, cells=5), []
        cluster = Followed([file], tmp_path, [file], "abcabc", Settings(keep_snapshots_s=0))

        async def put_back_a_disk(term, blob):
            others = (pair for pair in cluster.disks.items() if pair[0].id != term.follower.me.id)
            member, disk = next(pair for pair in others if pair[1].has_sound(blob))
            lost.append(blob)
            await cluster.crash(member, 0.1, lambda: disk.lose(blob))
            await asyncio.sleep(8)  # The audit that follows a restart ends.

        async def ask_slowly(term, stripes):
            answer = has_answered and await are_in_place(term, stripes)
            if not lost:
                await put_back_a_disk(term, stripes[0].shard(0))
            return answer or await are_in_place(term, stripes)

        await send_in_four_parts(cluster, file)
        with patch("hypersum.control.rounds.runner.are_in_place", ask_slowly):
            await asyncio.sleep(120)
        (joined,) = (receipt for receipt in cluster.judge.receipts(DAY) if receipt.name)
        assert lost and joined.stored.stripes[0].shard(0) not in lost, "a second compaction was listed"

    simulate(scenario(), 0)


def judged_as(packets):
    """The judge would take an append for all of its file up to there."""
    return patch("tests.simulation.judge.truth", lambda _, day: truth([File("", packets)], day))


@pytest.mark.parametrize("resent", [105, 115, 130, 150])
def test_a_salvage_adds_the_appends_after_a_lost_one_and_the_file_still_fills_the_gap(tmp_path, resent):
    async def scenario():
        file = file_of(23, start_s=0, packets=150, cells=5)
        copies = [File("live", file.packets[:count]) for count in (resent, max(resent, 130))]
        cluster = Followed([file], tmp_path, [file, *copies], "abca", Settings(audit_every_s=1))
        with failing_rounds():
            await send_in_four_parts(cluster, file)
            await lose(cluster, cluster.judge.receipts(DAY)[1].segment.upload)
        with judged_as(file.packets[:100] + file.packets[110:130]):
            assert [one.packets for one in (await cluster.ask(api.Salvage(DAY))).left_out] == [10]
        assert (await cluster.ask(api.GetDay(DAY))).included_packets == 120
        for copy in copies:
            await cluster.send(copy)
            await asyncio.sleep(10)
        await asyncio.wait_for(cluster.publish(api.Publish, DAY), 60)
        assert (cluster.judge.day(DAY).publication.packets, cluster.judge.broken) == (max(resent, 130), [])

    simulate(scenario(), 0)


def test_a_salvage_leaves_the_sound_appends_out_again_if_the_whole_file_comes_and_is_lost(tmp_path):
    async def scenario():
        file = file_of(23, start_s=0, packets=150, cells=5)
        cluster = Followed([file], tmp_path, [file], "abca", Settings(audit_every_s=1))
        with failing_rounds():
            await send_in_four_parts(cluster, file)
            await lose(cluster, cluster.judge.receipts(DAY)[1].segment.upload)
        with judged_as(file.packets[:100] + file.packets[110:130]):
            await cluster.ask(api.Salvage(DAY))
        with failing_rounds():
            await cluster.send(file)
            cluster.lose_everywhere(cluster.judge.receipts(DAY)[-1].segment.upload)
            await asyncio.sleep(10)
        assert not cluster.judge.broken
        cluster.judge._may_lose_coverage = lambda _: True
        left_out = (await asyncio.wait_for(cluster.ask(api.Salvage(DAY)), 60)).left_out
        assert [one.lost for one in left_out] == [True, False, False, True]
        assert (await cluster.ask(api.GetDay(DAY))).included_packets == 100
        assert not cluster.judge.broken

    simulate(scenario(), 0)


async def with_lost_append(tmp_path, index, copied):
    """Return a cluster that has lost an append and the last of its other files, and a copy that is unsent."""
    file, other = file_of(23, start_s=0, packets=130, cells=5), file_of(1, start_s=0, packets=7)
    copy = File("live", file.packets[:copied])
    cluster = Followed([file, other], tmp_path, [file, copy, other], "abca", Settings(audit_every_s=1))
    with failing_rounds():
        await send_in_four_parts(cluster, file)
        await cluster.send(other)
        for at in index, -1:
            cluster.lose_everywhere(cluster.judge.receipts(DAY)[at].segment.upload)
        await until_lost(cluster, 2)
    return cluster, file, copy, other


async def until_lost(cluster, count):
    async with asyncio.timeout(60):
        while sum(usage.lost_count for usage in (await cluster.ask(api.GetStatus())).usage) != count:
            await asyncio.sleep(1)


@pytest.mark.parametrize("copied", [110, 115, 120, 125])
@pytest.mark.parametrize("salvaged_before", [False, True])
def test_a_salvage_adds_the_appends_after_a_gap_that_a_copy_has_filled(tmp_path, copied, salvaged_before):
    async def scenario():
        cluster, file, copy, other = await with_lost_append(tmp_path, 1, copied)
        if salvaged_before:
            with judged_as(file.packets[:100] + file.packets[110:]):
                await cluster.ask(api.Salvage(DAY))
        await cluster.send(copy)
        left_out = (await asyncio.wait_for(cluster.ask(api.Salvage(DAY)), 60)).left_out
        assert [one.file for one in left_out] == [other.name]
        assert (await cluster.ask(api.GetDay(DAY))).included_packets == 130
        await cluster.send(other)
        await asyncio.wait_for(cluster.publish(api.Publish, DAY), 60)
        assert (cluster.judge.day(DAY).publication.packets, cluster.judge.broken) == (137, [])

    simulate(scenario(), 0)


def test_a_salvage_that_keeps_failing_ends_once_nobody_asks_for_it(tmp_path):
    async def scenario():
        cluster, _, copy, other = await with_lost_append(tmp_path, 1, 130)
        with failing_rounds():
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(cluster.ask(api.Salvage(DAY)), 10)
            await asyncio.sleep(60)
        await asyncio.sleep(60)
        assert not cluster.judge.day(DAY).newest
        for file in copy, other:
            await cluster.send(file)
        await asyncio.wait_for(cluster.publish(api.Publish, DAY), 60)
        assert (cluster.judge.day(DAY).publication.packets, cluster.judge.broken) == (137, [])

    simulate(scenario(), 0)


def test_a_file_is_not_taken_for_its_lost_last_append(tmp_path):
    """The two have one id. While the file can't be read, it may be neither left out nor given up."""

    async def scenario():
        cluster, _, whole, other = await with_lost_append(tmp_path, 3, 130)
        with failing_rounds():
            await cluster.send(whole)
            await until_lost(cluster, 1)
            await cluster.send(other)
            cluster.lose_everywhere(".leaves-")
        with patch.object(Captures, "open_shard", side_effect=Unavailable("no holder answers")):
            await cluster.ask(api.Publish(DAY))
            await asyncio.sleep(30)
            for call in api.Salvage(DAY), api.Delete(DAY, give_up=True):
                with pytest.raises(HypersumError, match="known to be lost"):
                    await asyncio.wait_for(cluster.ask(call), 30)
        await asyncio.wait_for(cluster.publish(api.Publish, DAY), 90)
        await until_lost(cluster, 0)
        assert (cluster.judge.day(DAY).publication.packets, cluster.judge.broken) == (137, [])

    simulate(scenario(), 0)


def test_the_judge_follows_an_append_into_the_receipt_that_has_replaced_it(tmp_path):
    async def scenario():
        file = file_of(23, start_s=0, packets=130, cells=5)
        cluster = Followed([file], tmp_path, [file], "abca", Settings(audit_every_s=1))
        with patch.object(judge := cluster.judge, "on_ack", wraps=judge.on_ack) as acks:
            await send_in_four_parts(cluster, file)
        await asyncio.sleep(60)
        (joined,) = (receipt for receipt in judge.receipts(DAY) if receipt.name)
        blob = joined.stored.stripes[0].shard(0)
        prefix, ack, _, days, first = acks.call_args.args
        judge.on_ack(prefix, ack, now_s(), days, first)
        assert not judge.broken
        next(disk for disk in cluster.disks.values() if disk.has_sound(blob)).rot()
        judge.on_ack(prefix, ack, now_s() + 1, days, first)
        assert "wouldn't survive" in judge.broken[0]

    simulate(scenario(), 0)
