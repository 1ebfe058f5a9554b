"""Checks that a simulated cluster's day is readable and sound."""

import asyncio

from hypersum.protocol import api
from tests.simulation.loop import DAY
from tests.support.simulation.side_histories import packets


def is_readable(cluster):
    held = {name for disk in cluster.disks.values() for name in disk.blobs}
    return cluster.judge.blobs_of(cluster.judge.day(DAY).newest) <= held


async def is_sound(cluster, expected):
    assert await packets(cluster) == expected
    await asyncio.sleep(60)
    status = await cluster.ask(api.GetStatus())
    assert not any(usage.lost for usage in status.usage) and not status.days[0].doubtful
