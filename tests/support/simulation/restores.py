"""A simulated cluster to restore, and the check that it is whole."""

import asyncio

from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY
from tests.simulation.restores import Restored

NEXT_DAY = "2027-01-05"
FILES = [file_of(stream, start_s=0, packets=5) for stream in range(1, 9)]
GROWING = {count: file_of(0, start_s=86400 - 5, packets=count) for count in (2, 4, 7, 9, 12)}


async def started(zones="abca", files=(), **settings):
    files, settings = [*FILES, *GROWING.values(), *files], Settings(audit_every_s=1, **settings)
    cluster = Restored(files, zones, settings, piece_bytes=1024)
    await cluster.start_all()
    return cluster


async def publish(cluster, files, *days):
    for file in files:
        await cluster.send(file)
    for day in days:
        await cluster.publish(api.Publish, day)


async def restored(cluster, backup=None):
    async with asyncio.timeout(90):
        assert cluster.judge.restoring
        await cluster.restore(backup)
    assert not cluster.judge.broken
    return cluster.judge


async def is_whole(cluster, packets, kind=api.Publish):
    async with asyncio.timeout(60):
        await cluster.publish(kind, DAY)
    assert (cluster.judge.day(DAY).publication.packets, cluster.judge.broken) == (packets, [])
