"""Captures are lost while a tap's files grow together. A batch's one blob has an append of each."""

import asyncio
from contextlib import suppress

from hypersum.errors import Unavailable
from hypersum.protocol import api
from tests.simulation.loop import DAY
from tests.support.simulation.lost_data import failing_rounds, lose
from tests.support.simulation.threads import THREADS, with_threads


async def named_lost(cluster, wanted):
    """Wait until these are the files that `health` would name."""
    async with asyncio.timeout(60):
        while True:
            [usage] = (await cluster.ask(api.GetStatus())).usage
            if (usage.lost_count, {one.split()[0] for one in usage.lost}) == (len(wanted), wanted):
                return
            await asyncio.sleep(1)


def test_each_of_its_files_is_named_until_that_one_is_sent_again(tmp_path):
    async def scenario(threads, cluster):
        for packets in 100, 110:
            threads.grow(packets)
            await threads.insist()
        await cluster.publish(api.Publish, DAY)
        batch = cluster.judge.receipts(DAY)[THREADS:]
        cluster.lose_everywhere(f"{batch[0].segment.owner}.piece")
        lost = {receipt.segment.origin for receipt in batch}
        assert len(lost) == THREADS
        for tap in cluster.taps:
            await named_lost(cluster, lost)
            await cluster.send(tap.file)
            lost.remove(f"east/{tap.file.name}")
        await named_lost(cluster, lost)

    with_threads(scenario, tmp_path)


def test_a_salvage_ends_though_appends_keep_coming(tmp_path):
    async def scenario(threads, cluster):
        with failing_rounds():
            threads.grow(100)
            await threads.insist()
            first = cluster.taps[0]
            [lost] = (one for one in cluster.judge.receipts(DAY) if one.name == first.file.name)
            await lose(cluster, lost.segment.upload)
        call, found = api.Salvage(DAY, receipts=THREADS), None
        for packets in range(101, 130):
            threads.grow(packets)
            del threads.cuts[first]
            await threads.insist()  # So at each asking, the newest snapshot lacks some receipts.
            with suppress(Unavailable):
                found = await cluster.ask_once(call)
                break
            await asyncio.sleep(2)
        assert found and [one.receipt for one in found.left_out] == [lost.id]
        assert (await cluster.ask(api.GetDay(DAY))).included_packets >= 100 * (THREADS - 1)
        assert not cluster.judge.broken

    with_threads(scenario, tmp_path)
