"""A simulated cluster that loses its catalog while nodes are absent."""

import asyncio
import re

import pytest

from hypersum.errors import HypersumError
from hypersum.protocol import api


async def start(cluster, members, for_s=10):
    for member in members:
        cluster.start(member)
    await asyncio.sleep(for_s)


def lose_catalog(cluster, emptied=()):
    cluster.judge.on_loss()
    cluster.stored.sealed = {}
    for member in emptied:
        cluster.disks[member].empty()


async def refusal(cluster, call=None):
    with pytest.raises(HypersumError) as refused:
        await asyncio.wait_for(cluster.ask(call or api.Restore()), 200)
    return str(refused.value)


async def override(cluster):
    """Do as the refusal says, and return it."""
    said = await refusal(cluster)
    await cluster.ask(api.Restore(without=int(re.search(r"--without (\d+)", said)[1])))
    return said


def holding(cluster, part):
    return [m for m in cluster.members if any(part in blob for blob in cluster.disks[m].blobs)]
