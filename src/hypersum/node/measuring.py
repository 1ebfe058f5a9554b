"""A node's parts in a pass over bytes and services: driving one for the coordinator, and standing still."""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from hypersum.node.own_sums import OwnSums
from hypersum.node.storage import Storage
from hypersum.node.transport import first_answer
from hypersum.plan import records
from hypersum.plan.bands import Band, Worker
from hypersum.plan.snapshot import BandResult
from hypersum.plan.stored import Ref
from hypersum.protocol.messages import Lead, Measure
from hypersum.store.waiting import unless
from hypersum.work.measuring import TRIES, Pass, Step
from hypersum.work.pieces import Pieces
from hypersum.work.site import Site

T = TypeVar("T")


class GivingWay:
    """The `Site` of a pass. Work that has begun stops before it next computes or stores anything."""

    def __init__(self, storage: Storage, site: Site) -> None:
        self._give_way, self._site = storage.give_way, site
        self.slice, self.part = site.slice, site.part

    async def save(self, blob: str, data: bytes, *, durable: bool) -> Ref:
        await self._give_way()
        return await self._site.save(blob, data, durable=durable)

    async def compute(self, function: Callable[[], T]) -> T:
        await self._give_way()
        return await self._site.compute(function)


async def on_measure(storage: Storage, pieces: Pieces, call: Measure) -> bytes:
    follower, term_id, turn = storage.follower, storage.follower.term_id, asyncio.Lock()

    def workers() -> list[Worker]:
        unable = follower.down | follower.slow - {follower.me.id}
        return [replace(one, cores=0) if one.id in unable else one for one in call.workers]

    async def lead(band: Band) -> BandResult:
        async with turn:  # One band to a turn of the loop, so that heartbeats are answered.
            await asyncio.sleep(0)
            await storage.give_way()
        team = sorted((one.id for one in band.team[:TRIES]), key=follower.asked_last.__contains__)
        ask = partial(follower.peers.call, call=Lead(records.pack(band)))
        leads = (partial(ask, member.endpoint) for member in map(follower.layout.members.get, team) if member)
        return records.unpack(await first_answer(leads, patience_s=None), BandResult)

    sums = OwnSums(follower, (step := records.decode(call.step, Step)).day, step.shape)
    pass_ = Pass(GivingWay(storage, storage), pieces, step, workers, lead, sums.fewer)
    return records.encode(
        await unless(lambda: follower.term_id != term_id, "the term has ended", pass_.run())
    )
