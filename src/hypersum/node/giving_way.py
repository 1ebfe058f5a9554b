"""How the adding of a table stands still for a close."""

from collections.abc import Callable
from typing import TypeVar

from hypersum.node.storage import Storage
from hypersum.plan.stored import Ref
from hypersum.work.site import Site

T = TypeVar("T")


class GivingWay:
    """The `Site` of a table's step. Work that has begun stops before it next computes or stores anything."""

    def __init__(self, storage: Storage, site: Site) -> None:
        self._give_way, self._site = storage.give_way, site
        self.slice, self.part = site.slice, site.part

    async def save(self, blob: str, data: bytes, *, durable: bool) -> Ref:
        await self._give_way()
        return await self._site.save(blob, data, durable=durable)

    async def compute(self, function: Callable[[], T]) -> T:
        await self._give_way()
        return await self._site.compute(function)
