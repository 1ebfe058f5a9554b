"""How many lost machines the data outlasts, as stated and as found on the disks."""

import asyncio
from itertools import combinations

from hypersum.protocol import api
from hypersum.protocol.config import Control
from hypersum.protocol.messages import FoundCatalog
from tests.placement.disks import promised, sound_copies, until


async def found(site, shape, *, named=True):
    """Return each machine's nodes. The first three nodes of different machines, if any, are control nodes."""
    places = sorted((n, m, zone) for m, zones in enumerate(shape.split()) for n, zone in enumerate(zones))
    machines = [[] for _ in shape.split()]
    for at, (_, m, zone) in enumerate(places):
        machines[m].append(site.machine(zone, control=at < 3, runs_on=f"m{m}" * named))
    site.controls = tuple(Control(node.id, node.address) for node in site.machines[:3])
    await site.start(*site.machines)
    await site.ask(FoundCatalog())
    await asyncio.sleep(5)
    return machines


async def on_disks(site, machines):
    """Return how many machines can be lost, by trying every loss of one and of two."""
    things = await promised(site)
    copies = sound_copies(site.running)

    def is_outlasted(count):
        losses = [set().union(*some) for some in combinations([*machines, []], count)]
        return all(sum(bool(copies[b] - lost) for b in blobs) >= n for blobs, n in things for lost in losses)

    return is_outlasted(1) + is_outlasted(2)


async def stated(site):
    upkeep = (await site.ask(api.GetStatus())).upkeep
    return None if upkeep.unchecked else upkeep.machines_survived


async def until_both_are(site, machines, expected):
    async def wrong():
        both = await stated(site), await on_disks(site, machines)
        return both != (expected, expected) and [both]

    await until(wrong, 200)
