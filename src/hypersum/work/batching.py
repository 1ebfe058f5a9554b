"""Send a worker its orders together, so that it gets and stores the new cells of all its tiles once.

Partials of the same keys, as of several hours, go together too. Their leaves have the same holders.
"""

import asyncio
from collections.abc import Awaitable, Callable, Hashable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from hypersum.matrix.tile import assemble, stored_blocks
from hypersum.plan.task import Input, Order, Result, ranges_of

Send = Callable[[str, Sequence[Order]], Awaitable[list[Result]]]
KEPT_EACH = 4  # With fewer orders that only add to tiles, another core's call and blob aren't worth it.


@dataclass(eq=False)
class _Turn:
    """A worker's orders that came in one turn of the event loop, and share their inputs or holders."""

    orders: list[Order] = field(default_factory=list)
    calls: dict[int, tuple[asyncio.Future[list[Result]], int]] = field(default_factory=dict)  # By order.


class Batching:
    """A `Dispatch`. It makes a call for each core, and for each run of neighbouring tiles to write."""

    def __init__(self, send: Send, cores_of: Callable[[str], int] = lambda _: 1) -> None:
        self._send, self._cores_of = send, cores_of
        self._open: dict[Hashable, _Turn] = {}

    async def __call__(self, worker: str, order: Order) -> Result:
        shared = frozenset(one.covers for one in order.inputs) if order.final else (order.lo, order.hi)
        turn = self._open.setdefault(key := (worker, shared, order.held and order.held.holders), _Turn())
        at = len(turn.orders)
        turn.orders.append(order)
        await asyncio.sleep(0)
        if self._open.get(key) is turn:
            del self._open[key]
            for batch in (_batches if order.final else _shares)(turn.orders, self._cores_of(worker)):
                call = asyncio.ensure_future(self._send(worker, _packed([turn.orders[n] for n in batch])))
                turn.calls |= {number: (call, place) for place, number in enumerate(batch)}
        reply, place = turn.calls[at]
        return (await reply)[place]  # A band's attempts are only cancelled all together.


def _batches(orders: Sequence[Order], cores: int) -> Iterator[list[int]]:
    """Writing a tile takes long, so such an order joins only its neighbours, unless it fetches nothing."""
    runs, hi, inputs = list[list[int]](), b"", dict[Hashable, Input]()
    for at, order in sorted(enumerate(orders), key=lambda pair: pair[1].lo):
        own = _by_place(order)
        # A lone input is an hour's new tiles, of which each order reads its own.
        touches = order.lo < hi or (order.lo == hi and len(own) > 1)
        agrees = all(inputs.get(place, one).ref == one.ref for place, one in own.items())
        if not (runs and agrees and (touches or order.kept or all(one.data for one in order.inputs))):
            runs.append([])
            hi, inputs = b"", {}
        runs[-1].append(at)
        hi = max(hi, order.hi)
        inputs |= own
    for run in runs:
        count = max(1, min(cores, sum(1 if orders[at].kept else KEPT_EACH for at in run) // KEPT_EACH))
        yield from (run[len(run) * n // count : len(run) * (n + 1) // count] for n in range(count))


def _shares(orders: Sequence[Order], cores: int) -> Iterator[list[int]]:
    return (list(range(first, len(orders), cores)) for first in range(min(cores, len(orders))))


def _by_place(order: Order) -> Mapping[Hashable, Input]:
    return {(one.covers, one.lo): one for one in order.inputs}


def _packed(orders: Sequence[Order]) -> list[Order]:
    """Give the first order the inputs of all. A carried one keeps only the blocks that they need."""
    if len(orders) > 1 and not orders[0].final:
        return [_packed([order])[0] for order in orders]

    def narrowed(one: Input) -> Input:
        blocks = {stored[0].first: stored for lo, hi in ranges for stored in stored_blocks(one.data, lo, hi)}
        return replace(one, data=assemble(list(blocks.values())))

    ranges = ranges_of(orders)
    inputs = {(one.ref, one.covers): one for order in orders for one in order.inputs}.values()
    first = replace(orders[0], inputs=tuple(narrowed(one) if one.data else one for one in inputs))
    return [first, *(replace(order, inputs=()) for order in orders[1:])]
