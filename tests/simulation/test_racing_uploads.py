"""Two uploads of the same packets, of which one is held up before its commit."""

import asyncio
from dataclasses import replace

import pytest

from hypersum.node.ingest import Ingest
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster

FILE = file_of(0, start_s=0, packets=5)


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.parametrize("gap_s", [0, 3])
@pytest.mark.parametrize("doomed", [0, 1], ids=["earlier-is-doomed", "later-is-doomed"])
def test_a_late_commit_of_lost_copies_does_not_undo_a_sound_upload(monkeypatch, doomed, gap_s, fails_over):
    """One loses every copy, and commits after the other was acknowledged."""
    store = Ingest.upload

    async def scenario():
        cluster, begun = Cluster([FILE], "abcabc", Settings()), []
        stored, wiped, healed = asyncio.Event(), asyncio.Event(), asyncio.Event()

        async def wait_until_wiped(*arguments):
            begun.append(asyncio.current_task())
            if len(begun) - 1 == 1 - doomed:
                await wiped.wait()
            return await store(*arguments)

        async def hold_the_doomed(*arguments, offer=Ingest._offer, **options):
            if not stored.is_set():
                stored.set()
                await healed.wait()
            return await offer(*arguments, **options)

        with monkeypatch.context() as patches:
            patches.setattr(Ingest, "upload", wait_until_wiped)
            patches.setattr(Ingest, "_offer", hold_the_doomed)
            await cluster.start_all()
            # Neither tap tries again after a failure, since a further send would heal anything.
            tries = [asyncio.ensure_future(cluster.send_once(FILE))]
            await asyncio.sleep(gap_s)
            tries.append(asyncio.ensure_future(cluster.send_once(FILE)))
            await stored.wait()
            cluster.lose_everywhere("")
            wiped.set()
            await asyncio.wait(tries, return_when=asyncio.FIRST_COMPLETED)
            if not cluster.judge.acknowledged:
                await cluster.send(FILE)
            if fails_over:
                await cluster.pause(await cluster.coordinator(), 5)
            healed.set()
            await asyncio.wait(tries)
        async with asyncio.timeout(60):
            await cluster.publish(api.Rebuild, DAY)
            await cluster.all_copies_are_back()
        assert not cluster.judge.broken

    for seed in range(4):  # Which id sorts first is a matter of chance.
        simulate(scenario(), seed)


@pytest.mark.parametrize("packets", [10, 3000], ids=["in its sample", "beyond it"])
def test_a_file_is_not_refused_for_one_whose_receipt_may_yet_be_lost(packets):
    """The refusal says that the other has been counted, so its sender may throw this one away."""
    first = file_of(0, start_s=0, packets=packets, cells=5)
    copy = replace(first, packets=first.packets[3:8])

    async def scenario():
        cluster = Cluster([first, copy], "abcabc", Settings())
        await cluster.start_all()
        await asyncio.sleep(6)
        stall = asyncio.ensure_future(cluster.stall_catalog(None, 1))
        sent = asyncio.ensure_future(cluster.send(first))
        await asyncio.sleep(0.4)
        assert "is a copy" in str(await cluster.send(copy))
        assert stall.done()
        await sent
        assert not cluster.judge.broken

    simulate(scenario(), 0)
