"""Send a new leaf's slices to the workers that will gather them, while its upload still runs.

It is best effort, and changes no answer. A slice is used only by a task whose plan names that very leaf,
and one that is missing is fetched. journal/pushing-slices.md says what it gains.
A gatherer passes them on to its twin, and holds their sum in the same way: see `work/ahead.py`.
"""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from time import monotonic
from typing import Any, TypeVar

from msgspec.structs import replace

from hypersum.errors import Corrupt, HypersumError, NotFound, Refused
from hypersum.matrix.keys import FIRST, LAST
from hypersum.matrix.tile import slice_tile
from hypersum.node.detours import or_round_about
from hypersum.node.slices import Holders, Slices
from hypersum.node.storage import Storage
from hypersum.node.transport import first_answer
from hypersum.periods import day_of
from hypersum.plan.bands import GATHERERS, Shape, origin_of, seat_of, shares_of, twin_of
from hypersum.plan.stored import CAPTURES, LeafEntry, Ref
from hypersum.plan.task import HELD, Order, Result, ranges_of
from hypersum.protocol.api import Member
from hypersum.protocol.messages import AwaitReader, PushSlice, Read, ReadPushed
from hypersum.store.blob_names import folder_of
from hypersum.work.site import Site, all_of, shielded

T = TypeVar("T")
MIN_LEAF_BYTES = 2**17  # Unless it is one of a larger file's. Smaller ones come a few to a round.
MAX_PUSHING = 4  # Leaves. A node with more under way is too busy to gain by it.
PUSH_S = 3.0
PASSED_BYTES = 2**18  # A larger slice is a burst's, which helpers gather. Its twin has no room for it.
HELD_BYTES = 3 * 2**24  # A gatherer's share of a scanner that has half of a close's packets is about half.
HELD_S = 60.0
LATE_S = 0.05  # A push that is on its way may take so much longer. Then the holder is asked too.
WAIT_S = 1.5  # For what a node is expected to hold soon.
SPARE_S = 10.0  # For somebody to ask a twin.
GATHERER_S = 0.25  # For another node to hand over what it was sent.

Share = tuple[bytes, bytes, Sequence[Member]]
Target = tuple[bytes, bytes, Member | None, Member]  # The keys, the twin and the gatherer.
Slice = tuple[Ref, bytes, bytes]
Found = dict[Slice, bytes]


class Pushing:
    """Both ends of the pushes."""

    def __init__(self, storage: Storage, shape: Shape) -> None:
        self._storage, self._follower, self._shape = storage, storage.follower, shape
        self._pushing: set[asyncio.Task[None]] = set()
        self._passing, self._passing_turn = set[asyncio.Task[None]](), asyncio.Lock()
        self._held: dict[Ref, tuple[float, PushSlice]] = {}  # The oldest first.
        self._wanted, self._is_wanted = Counter[Ref](), asyncio.Event()  # By how many readers.
        self._starts: dict[str, tuple[bytes, ...]] = {}
        self._slices, self._held_bytes, self._came = Slices(storage), 0, asyncio.Event()

    def push(self, leaves: Sequence[LeafEntry], is_cut: bool = False) -> None:
        """Return at once. Each push ends within PUSH_S. A backlog's rounds would come too late for any."""
        for leaf in () if (beat := self._follower.heartbeat) and beat.strained else leaves:
            is_wanted = len(self._pushing) < MAX_PUSHING and (is_cut or leaf.ref.size >= MIN_LEAF_BYTES)
            if is_wanted and (targets := self.targets(day_of(leaf.epoch_hour))):
                self._pushing.add(task := asyncio.create_task(self._push(leaf.ref, targets)))
                task.add_done_callback(self._pushing.remove)

    def answers(self, node: str) -> bool:
        """A slow node does. To take slices from it costs far less than to call all their holders."""
        return node not in self._follower.down and (
            node not in self._follower.quiet or node in self._follower.slow
        )

    def targets(self, day: str) -> list[Target]:
        """Return who gathers each slice of this node's leaves, if the day's next round keeps its bands."""
        me, ring = self._follower.me.id, self._follower.layout.ring
        if (position := next((at for at, member in enumerate(ring) if member.id == me), None)) is None:
            return []
        origin = origin_of(position, len(ring))
        seats = ((lo, hi, team, seat_of(origin, team, GATHERERS)) for lo, hi, team in self.shares(day))
        return [(lo, hi, twin_of(seat, team), seat) for lo, hi, team, seat in seats]

    @property
    def days(self) -> Mapping[str, tuple[bytes, ...]]:
        """Where the bands of the last rounds began. A new coordinator names none until its first round."""
        heartbeat = self._follower.heartbeat
        self._starts = dict(heartbeat.bands if heartbeat else ()) or self._starts
        return self._starts

    def shares(self, day: str) -> list[Share]:
        starts, ring = self.days.get(day), self._follower.layout.ring
        return shares_of(starts, ring, self._shape.fan_in) if starts and ring else []

    async def _push(self, ref: Ref, targets: Sequence[Target]) -> None:
        def cut() -> list[PushSlice]:
            leaf = self._storage.read_local(Read(ref))
            return [
                PushSlice(ref, lo, hi, _slice_of(leaf, lo, hi), twin.id if twin else "")
                for lo, hi, twin, _ in targets
            ]

        async def send(target: Target, call: PushSlice) -> None:
            *_, twin, gatherer = target
            for member, own in (gatherer, call), (twin, replace(call, twin="")):
                with suppress(HypersumError):
                    if member and self.answers(member.id):
                        return await self._follower.peers.call(member.endpoint, own)

        with suppress(HypersumError, OSError):  # With TimeoutError.
            async with asyncio.timeout(PUSH_S):
                await all_of(map(send, targets, await asyncio.to_thread(cut)))

    async def on_push_slice(self, call: PushSlice) -> None:
        if call.ref not in self._held:
            self._held[call.ref] = monotonic(), call
            self._held_bytes += len(call.data)
            self._came.set()
            self._came.clear()
            if (twin := self._follower.layout.members.get(call.twin)) and len(call.data) <= PASSED_BYTES:
                self._passing.add(task := asyncio.create_task(self._pass_on(replace(call, twin=""), twin)))
                task.add_done_callback(self._passing.remove)
        self.forget_old()

    async def _pass_on(self, call: PushSlice, twin: Member) -> None:
        """One at a time, since each more would open a connection."""
        with suppress(HypersumError, TimeoutError):
            async with asyncio.timeout(PUSH_S), self._passing_turn:
                if self.answers(twin.id):
                    await self._follower.peers.call(twin.endpoint, call)

    def forget_old(self) -> None:
        while self._held:
            came_s, call = next(iter(self._held.values()))
            if self._held_bytes <= HELD_BYTES and monotonic() - came_s < HELD_S:
                break
            self._held_bytes -= len(call.data)
            del self._held[call.ref]

    async def on_read_pushed(self, call: ReadPushed) -> list[bytes | None]:
        def read(ref: Ref, lo: bytes, hi: bytes) -> bytes | None:
            _, held = self._held.get(ref, (0, None))
            with suppress(Corrupt):
                return _slice_of(held.data, lo, hi) if held and held.lo <= lo and hi <= held.hi else None
            return None

        if call.waits and (missing := Counter(ref for ref, *_ in call.slices if ref not in self._held)):
            await self._until_held(missing)
        return [read(*one) for one in call.slices]

    async def _until_held(self, refs: Counter[Ref]) -> None:
        self._wanted += refs
        self._is_wanted.set()
        self._is_wanted.clear()
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(WAIT_S):
                    while any(ref not in self._held for ref in refs):
                        await self._came.wait()
        finally:
            self._wanted -= refs

    async def on_await_reader(self, call: AwaitReader) -> bool:
        with suppress(TimeoutError):
            async with asyncio.timeout(SPARE_S):
                while self._wanted.keys().isdisjoint(call.refs):
                    await self._is_wanted.wait()
                return True
        return False

    def _spares(self, orders: Sequence[Order]) -> tuple[Ref, ...]:
        return tuple(one.held for one in orders if one.held and one.held.holders[0] != self._follower.me.id)

    async def until_wanted(self, orders: Sequence[Order]) -> None:
        """A twin makes a partial only if somebody asks it for that, since it has work of its own."""
        me, refs = self._follower.me, self._spares(orders)
        if refs and not await self._follower.peers.call(me.address, AwaitReader(refs)):
            raise Refused(f"nobody has asked node {me.id} for {refs[0].blob}")

    async def _ask(
        self, node: str, slices: Sequence[Slice], *, waits: bool = False, patience_s: float = GATHERER_S
    ) -> Found:
        """It calls even itself, since only one of a node's processes holds them."""
        me, call = self._follower.me, ReadPushed(tuple(slices), waits)
        is_own, member = node == me.id, self._follower.layout.members.get(node)
        with suppress(HypersumError, TimeoutError):
            if member and (is_own or self.answers(node)):
                async with asyncio.timeout(None if is_own else patience_s):
                    found = await self._follower.peers.call(me.address if is_own else member.endpoint, call)
                return {one: data for one, data in zip(slices, found, strict=True) if data}
        return {}

    async def hold(self, orders: Sequence[Order], results: Sequence[Result]) -> list[Result]:
        """Keep the partials that are to be held, and return the results with only their marks."""

        async def hold(order: Order, result: Result) -> Result:
            if not order.held or result.lost:
                return result
            call = PushSlice(order.held, FIRST, LAST, result.data)
            await self._follower.peers.call(self._follower.me.address, call)
            return Result(marks=result.marks)

        return [await hold(*pair) for pair in zip(orders, results, strict=True)]

    async def _ask_holder(self, node: str, slices: Sequence[Slice], *, is_last: bool = True) -> Found:
        """Unless it `is_last`, a twin is quicker to ask than a way round a bad link is to find."""
        if not (member := self._follower.layout.members.get(node)):
            raise NotFound(f"node {self._follower.me.id} hasn't heard of node {node}")
        follower, call = self._follower, ReadPushed(tuple(slices), waits=True)
        direct = follower.peers.call(member.endpoint, call)
        found = await (or_round_about(follower, member, call, direct) if is_last else direct)
        if not all(found):
            raise NotFound(f"node {node} doesn't hold {slices[0][0].blob}")
        return dict(zip(slices, filter(None, found), strict=True))

    async def _or_twin(
        self, first: asyncio.Future[Found], overdue: asyncio.Future[None], twin: str, slices: Sequence[Slice]
    ) -> Found:
        """The call that loses goes on, since to cancel it would close its connection."""
        either: list[asyncio.Future[Any]] = [first, overdue]
        await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
        if first.done() and not first.exception():
            return first.result()
        return await first_answer(
            [partial(shielded, first), lambda: shielded(self._ask_holder(twin, slices))], 0
        )

    async def fetch(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        return await self._slices.read(ref, lo, hi)

    async def _await_or_fetch(self, one: Slice) -> bytes:
        """The round may have begun before an upload's last pushes have come."""
        late = asyncio.ensure_future(self._ask(self._follower.me.id, [one], waits=True))
        running: list[asyncio.Future[Found] | asyncio.Future[bytes]] = [late]
        try:
            await asyncio.wait(running, timeout=LATE_S)
            if late.done() and late.result():
                return late.result()[one]
            running.append(fetching := asyncio.ensure_future(self.fetch(*one)))
            await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
            return (late.result().get(one) if late.done() else None) or await fetching
        finally:
            for future in running:
                future.cancel()

    @contextmanager
    def site_for(self, orders: Sequence[Order]) -> Iterator[Site]:
        """Yield the `Site` of these tasks. It takes their slices in one call from where they were pushed."""
        me, pushed, held = self._follower.me.id, *_slices_by_node(orders)
        asked, is_here = dict[Slice, asyncio.Future[Found]](), set[str]()
        patience_s = PUSH_S if any(order.is_burst for order in orders) else GATHERER_S

        async def take(node: str, own: Sequence[Slice]) -> Found:
            """A gatherer's twin has them too."""
            if (found := await self._ask(me, own)) and (node == me or 2 * len(found) >= len(own)):
                is_here.add(node)
            elif self._spares(orders):
                raise Refused(f"node {me} has too few of the slices of node {node}")
            elif node != me and any(ref.size >= MIN_LEAF_BYTES for ref, *_ in own):
                found |= await self._ask(node, own, patience_s=patience_s)
            return found

        for node, own in pushed.items():
            asked |= dict.fromkeys(own, _started(take(node, own)))
        firsts = {
            holders: _started(self._ask_holder(holders[0], own, is_last=not holders[1:]))
            for holders, own in held.items()
        }
        overdue = _started(_until_overdue(firsts.values()))
        for holders, first in firsts.items():
            own = held[holders]
            asked |= dict.fromkeys(
                own, _started(self._or_twin(first, overdue, holders[1], own)) if holders[1:] else first
            )

        async def read(*one: *Slice) -> bytes:
            found = await shielded(asked[one]) if one in asked else {}
            if one in found:
                return found[one]
            if HELD in (ref := one[0]).blob:
                raise NotFound(f"node {ref.holders[0]} doesn't hold {ref.blob}")
            is_expected = any(one in pushed[node] for node in is_here)
            return await (self._await_or_fetch(one) if is_expected else self.fetch(*one))

        try:
            yield _Reading(self._storage, read)
        finally:
            overdue.cancel()
            for future in asked.values():
                future.cancel()


def _started(work: Awaitable[T]) -> asyncio.Future[T]:
    (future := asyncio.ensure_future(work)).add_done_callback(
        lambda done: done.cancelled() or done.exception()
    )
    return future  # Nobody need await it.


async def _until_overdue(calls: Collection[asyncio.Future[Found]]) -> None:
    """Wait for half of them, and then half as long again. So a crowded team asks no more twins."""
    began_s, waiting = monotonic(), set(calls)
    while 2 * len(waiting) > len(calls):
        _, waiting = await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
    await asyncio.sleep(max(LATE_S, (monotonic() - began_s) / 2))


def _slices_by_node(orders: Sequence[Order]) -> tuple[dict[str, list[Slice]], dict[Holders, list[Slice]]]:
    """Return the slices of leaves that may have been pushed, and those of partials that are held."""
    pushed, held = defaultdict[str, list[Slice]](list), defaultdict[Holders, list[Slice]](list)
    for order in orders:
        ranges = ranges_of(orders if order.final else [order]) if order.inputs else []
        for one in order.inputs:
            if one.is_held:
                held[one.ref.holders] += [
                    (one.ref, lo, hi) for lo, hi in ranges if one.lo < hi and lo < one.hi
                ]
            elif one.pushed_to and folder_of(one.ref.blob) == CAPTURES:
                pushed[one.pushed_to].append((one.ref, order.lo, order.hi))
    return pushed, held


class _Reading:
    """A node's storage, with another way to read slices."""

    def __init__(self, storage: Storage, read: Callable[[Ref, bytes, bytes], Awaitable[bytes]]) -> None:
        self._read, self.part, self.save, self.compute = read, storage.part, storage.save, storage.compute

    async def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        return await self._read(ref, lo, hi)


def _slice_of(tile: bytes, lo: bytes, hi: bytes) -> bytes:
    data = memoryview(tile)
    return slice_tile(lambda at, size: data[at : at + size], len(data), lo, hi)
