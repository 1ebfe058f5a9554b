"""On a node, the table and the indexes stop amid their work for a close and for the links' rounds."""

import asyncio
import threading
from types import SimpleNamespace

import pytest

from hypersum.matrix import pausing
from hypersum.matrix.add import add_apart
from hypersum.matrix.keys import FIRST, LAST
from hypersum.node import standing_back
from hypersum.node.giving_way import BetweenRounds, GivingWay
from hypersum.node.storage import Storage
from hypersum.protocol.config import Settings
from hypersum.store.blobs import Blobs
from tests.support.cluster.readers import random_tile


def storage_in(folder):
    follower = SimpleNamespace(me=SimpleNamespace(cores=1), peers=None, heartbeat=None)
    follower.table_waits = follower.stands_back = False
    return Storage(Blobs(folder), follower, Settings())


@pytest.mark.parametrize("cause", ["close", "round"])
@pytest.mark.parametrize("work", ["table", "index"])
def test_work_that_has_begun_stops_and_holds_up_no_round(tmp_path, monkeypatch, work, cause):
    begun, go_on, paused, computing, computed = (threading.Event() for _ in range(5))
    monkeypatch.setattr(pausing, "sleep", lambda _: paused.set() or threading.Event().wait(0.001))
    tile, sums = random_tile(1000), []

    def add():
        begun.set()
        assert go_on.wait(60)
        sums.append(add_apart([tile, tile], (FIRST, LAST)))

    async def until(event):
        assert await asyncio.to_thread(event.wait, 60)

    async def scenario():
        follower = (storage := storage_in(tmp_path)).follower
        site = GivingWay(storage, storage) if work == "table" else BetweenRounds(storage)
        adding = asyncio.create_task(site.compute(add))
        await until(begun)
        round_ = asyncio.create_task(storage.compute(lambda: computing.set() or computed.wait(60)))
        try:
            await until(computing)
            if cause == "close":
                follower.table_waits = follower.stands_back = True
                computed.set()
                await round_
            go_on.set()
            await until(paused)
            assert not sums
        finally:
            follower.table_waits = follower.stands_back = False
            computed.set()
        await asyncio.gather(adding, round_)
        assert sums == [add_apart([tile, tile], (FIRST, LAST))]

    asyncio.run(scenario())


@pytest.mark.parametrize("work", ["table", "index"])
def test_rounds_that_never_pause_leave_it_half_of_the_time(tmp_path, monkeypatch, work):
    clock, computed, jobs, job_s = SimpleNamespace(now_s=0), threading.Event(), 200, 0.5

    def spend(seconds):
        clock.now_s += seconds
        assert clock.now_s < 2.1 * jobs * job_s + standing_back.MOST_S

    monkeypatch.setattr(standing_back, "monotonic", lambda: clock.now_s)
    monkeypatch.setattr(pausing, "sleep", spend)

    async def scenario():
        storage = storage_in(tmp_path)
        site = GivingWay(storage, storage) if work == "table" else BetweenRounds(storage)
        round_ = asyncio.create_task(storage.compute(computed.wait))
        await asyncio.sleep(0)
        try:
            for _ in range(jobs):
                await site.compute(lambda: spend(job_s))
        finally:
            computed.set()
            await round_
        assert clock.now_s > 2 * jobs * job_s

    asyncio.run(scenario())
