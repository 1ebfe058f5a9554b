"""An early copy of a growing file is lost. The longer file has the same bytes, so it heals the day."""

import asyncio
import gzip
from dataclasses import replace

import pytest

from hypersum.plan.stored import CAPTURES
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.simulation.captures import file_of, spliced
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster

OTHER = file_of(1, start_s=0, packets=5)


def growing(start_s=0):
    """The shortest ends inside a record, as a file that is read while it grows usually does."""
    short, middle, long = (file_of(0, start_s=start_s, packets=count) for count in (4, 7, 12))
    return replace(short, tail=long.packets[4].record[:9]), middle, long


async def after_losing(sent, unsent, **settings):
    cluster = Cluster([*sent, *unsent], "abcabc", Settings(audit_every_s=1, **settings))
    await cluster.start_all()
    for file in sent:
        await cluster.send(file)
    cluster.lose_everywhere("")
    return cluster


async def is_whole(cluster, days):
    async with asyncio.timeout(90):
        for kind in api.Publish, api.Rebuild:
            for day in days:
                await cluster.publish(kind, day)
        await cluster.all_copies_are_back()
    assert not cluster.judge.broken


@pytest.mark.parametrize("start_s", [0, 86400 - 2, 86400 - 9], ids=["noon", "all-cross", "longest-crosses"])
@pytest.mark.parametrize("lost", [[0], [0, 1], [0, 2], [0, 1, 2], [1, 0], [2, 0]], ids=str)
def test_the_longest_file_heals_all_its_lost_selves(lost, start_s):
    async def scenario():
        files = growing(start_s)
        cluster = await after_losing([files[at] for at in lost], files)
        async with asyncio.timeout(60):
            await cluster.send(files[-1], form=gzip.compress)
        await is_whole(cluster, files[-1].days)

    simulate(scenario(), 0)


def test_a_salvaged_day_is_healed_and_outlives_two_more_disks_and_its_captures():
    async def scenario():
        short, _, long = growing()
        cluster = await after_losing([short], [long, OTHER], keep_captures_s=100)
        await cluster.send(OTHER)
        await asyncio.sleep(5)
        assert (await cluster.ask(api.Salvage(DAY))).included == 1
        await cluster.send(long)
        for member in cluster.members[:2]:
            cluster.disks[member].swap({})
        await cluster.blackout(None, 1)
        await is_whole(cluster, [DAY])
        async with asyncio.timeout(200):
            while cluster.judge.day(DAY).expired < 3 or any(
                CAPTURES in name for disk in cluster.disks.values() for name in disk.blobs
            ):
                await asyncio.sleep(1)
        assert not cluster.judge.broken

    simulate(scenario(), 0)


def test_a_file_that_only_starts_alike_heals_nothing():
    async def scenario():
        short, _, long = growing()
        twin = spliced(short, 1, file_of(3, start_s=0, packets=13))
        cluster = await after_losing([short], [long, twin])
        await cluster.send(twin)
        await cluster.ask(api.Publish(DAY))
        await asyncio.sleep(30)
        status = await cluster.ask(api.GetDay(DAY))
        assert not status.version and short.name in status.waiting_for
        await cluster.send(long)
        await is_whole(cluster, [DAY])

    simulate(scenario(), 0)
