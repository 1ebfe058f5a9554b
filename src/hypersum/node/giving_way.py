"""How the adding of a table, and the making of indexes, give way to the links' rounds and to a close."""

import asyncio
from collections.abc import Callable
from typing import TypeVar

from hypersum.node.precedence import POLL_S
from hypersum.node.storage import Storage
from hypersum.plan.stored import Ref
from hypersum.work.site import Site

T = TypeVar("T")


class GivingWay:
    """The `Site` of a table's step. Work that has begun stops amid its adding, or before it next stores."""

    def __init__(self, storage: Storage, site: Site) -> None:
        self._storage, self._site = storage, site
        self.slice, self.part = site.slice, site.part

    async def save(self, blob: str, data: bytes, *, durable: bool) -> Ref:
        await self._storage.give_way()
        return await self._site.save(blob, data, durable=durable)

    async def compute(self, function: Callable[[], T]) -> T:
        await self._storage.give_way()
        await self._storage.after_walks()
        return await self._storage.table_lane.compute(function)


class BetweenRounds:
    """The `Site` on which a node makes its indexes."""

    def __init__(self, storage: Storage) -> None:
        self._storage = storage
        self.slice, self.part, self.save = storage.slice, storage.part, storage.save

    async def compute(self, function: Callable[[], T]) -> T:
        await self._storage.after_walks()
        return await self._storage.index_lane.compute(function)

    async def give_way(self) -> None:
        """A backlog's steps write most tiles again, so their indexes would be made in vain."""
        follower = self._storage.follower
        while follower.stands_back or ((beat := follower.heartbeat) and (beat.closing or beat.strained)):
            await asyncio.sleep(5 * POLL_S)
        await self._storage.precedence.after_round()
