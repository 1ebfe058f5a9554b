"""Send a worker its orders for the hour and for the day together, so that it fetches their new cells once."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable, Sequence
from dataclasses import dataclass, field

from hypersum.plan.task import Order, Result

Send = Callable[[str, Sequence[Order]], Awaitable[list[Result]]]


@dataclass(eq=False)
class _Batch:
    orders: list[Order] = field(default_factory=list)
    callers: int = 0
    reply: asyncio.Future[list[Result]] = field(init=False)


def _go_together(one: Order, other: Order) -> bool:
    """Neighbours do if each would otherwise ask every input's holder for a sliver."""
    if one.final and (len(one.inputs) > 1 or (one.kept and other.kept)):
        return one.lo <= other.hi and other.lo <= one.hi
    return one.lo < other.hi and other.lo < one.hi


class Batching:
    """A `Dispatch`. It joins the orders that come in one turn of the event loop, if they share new cells."""

    def __init__(self, send: Send) -> None:
        self._send = send
        self._open: dict[Hashable, list[_Batch]] = {}

    async def __call__(self, worker: str, order: Order) -> Result:
        # Equal coverage means the same sums, in whichever tiles.
        key = worker, order.final, frozenset(one.covers for one in order.inputs)
        batches = self._open.setdefault(key, [])
        if not (batch := next((b for b in batches if any(_go_together(order, o) for o in b.orders)), None)):
            batches.append(batch := _Batch())
            batch.reply = asyncio.ensure_future(self._send_soon(key, worker, batch))
        at = len(batch.orders)
        batch.orders.append(order)
        batch.callers += 1
        try:
            return (await asyncio.shield(batch.reply))[at]
        finally:
            batch.callers -= 1
            if not batch.callers:
                self._open.pop(key, None)
                batch.reply.cancel()

    async def _send_soon(self, key: Hashable, worker: str, batch: _Batch) -> list[Result]:
        self._open.pop(key, None)
        return await self._send(worker, batch.orders)
