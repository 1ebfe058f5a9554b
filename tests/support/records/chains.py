"""A capture that is sent as a chain of appends."""

from contextlib import asynccontextmanager

from tests.support.records.world import World

PACKETS = ((0, "a"),) * 1000


@asynccontextmanager
async def chain_of(*ends):
    world = World(0)
    world.taps, world.meddles = "a", 0
    await world.take_over()
    for end in ends:
        await world.upload(PACKETS[:end], world.acknowledged[-1][1] if world.acknowledged else None)
    await world.round(0)
    yield world
    for task in world.tasks:
        task.cancel()
