"""Both ends of the calls that have each node add up its own leaves. `plan/own_sums.py` says why."""

import asyncio
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import suppress

from hypersum.capture.census import Kind
from hypersum.errors import Unavailable
from hypersum.node.follower import Follower
from hypersum.node.relay import ask_each
from hypersum.plan.bands import Shape
from hypersum.plan.own_sums import Group, are_many, groups_to_sum, order_of, sum_of
from hypersum.plan.stored import LeafEntry, Ref
from hypersum.plan.task import Order, Result
from hypersum.protocol.messages import Add, AddOwn
from hypersum.store.pacing import paced
from hypersum.work.band import TICK_S
from hypersum.work.site import all_of
from hypersum.work.stopwatch import Stopwatch

PATIENCE_S = 4.0  # A node's share of a full day takes about one. Then a slow one stops, and holds nobody up.
TABLE_PATIENCE_S = 12.0  # Its leaves are three times as large.
LEAVES_A_TURN = 5000


async def on_add_own(follower: Follower, call: AddOwn) -> list[Result]:
    results = [Result()] * len(call.orders)

    async def work(orders: Iterator[tuple[int, Order]]) -> None:
        for at, order in orders:  # A call to itself, so that any of the node's processes may answer.
            [results[at]] = await follower.peers.call(follower.me.address, Add((order,), kind=call.kind))

    waiting = enumerate(call.orders)
    clock = Stopwatch(lambda: call.kind is Kind.TABLE and follower.table_waits)
    until_s = clock() + (TABLE_PATIENCE_S if call.kind is Kind.TABLE else PATIENCE_S)
    working = asyncio.ensure_future(all_of(work(waiting) for _ in range(follower.me.cores)))  # noqa: RUF006
    with suppress(Unavailable):
        try:
            while clock() < until_s:
                if (await asyncio.wait([working], timeout=TICK_S))[0]:
                    await working
                    break
        finally:
            working.cancel()
    return list(results)


class OwnSums:
    """Those of one round, which a later try of it uses again."""

    def __init__(self, follower: Follower, day: str, shape: Shape) -> None:
        self._follower, self._day, self._shape = follower, day, shape
        self._sums: dict[Group, LeafEntry] = {}
        self.groups: dict[Ref, Group] = {}  # What each sum is of.

    async def add(self, group: Group, round_id: str) -> LeafEntry | None:
        """Return the sum of leaves that may lie anywhere, unless the first one's node fails to make it."""
        node, call = group[0].ref.holders[0], Add((order_of(group, self._day, round_id, self._shape),))
        results = (await ask_each(self._follower, {node: call})).get(node)
        return sum_of(group, results[0]) if results else None

    async def fewer(self, leaves: Sequence[LeafEntry], round_id: str) -> list[LeafEntry]:
        """Return leaves with the same sum."""
        follower, shares = self._follower, defaultdict[str, list[Group]](list)
        if not are_many(leaves, nodes := len(follower.layout.ring)):
            return list(leaves)
        groups = await asyncio.to_thread(groups_to_sum, leaves, nodes, self._shape)
        async for group in paced(groups):
            if group not in self._sums and (node := group[0].ref.holders[0]) not in follower.quiet:
                shares[node].append(group)
        calls = {
            node: AddOwn(
                tuple(order_of(group, self._day, round_id, self._shape) for group in own), leaves[0].kind
            )
            async for node, own in paced(shares.items(), stride=10)
        }
        async for node, results in paced((await ask_each(follower, calls)).items(), stride=10):
            pairs = zip(shares[node], map(sum_of, shares[node], results), strict=True)
            self._sums |= {group: total for group, total in pairs if total}
        done = [(group, total) async for group in paced(groups) if (total := self._sums.get(group))]
        self.groups = {total.ref: group for group, total in done}
        summed = {id(leaf) async for group, _ in paced(done) for leaf in group}
        rest = [leaf async for leaf in paced(leaves, stride=LEAVES_A_TURN) if id(leaf) not in summed]
        return [*rest, *(total for _, total in done)]
