"""Send a new leaf's slices to the workers that will gather them, while its upload still runs.

It is best effort, and changes no answer. A slice is used only by a task whose plan names that very leaf,
and one that is missing is fetched. journal/pushing-slices.md says what it gains.
"""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from math import inf
from time import monotonic
from typing import TypeVar

from hypersum.errors import Corrupt, HypersumError
from hypersum.matrix.tile import slice_tile
from hypersum.node.slices import Slices
from hypersum.node.storage import Storage
from hypersum.periods import day_of
from hypersum.plan.bands import GATHERERS, Shape, origin_of, seat_of, shares_of
from hypersum.plan.stored import CAPTURES, LeafEntry, Ref
from hypersum.protocol.api import Member
from hypersum.protocol.messages import HasBlobs, PushSlice, Read, ReadPushed
from hypersum.store.blob_names import folder_of
from hypersum.work.site import all_of

T = TypeVar("T")

MIN_LEAF_BYTES = 2**17  # Smaller ones come a few to a round, and are gathered by fewer workers.
MAX_PUSHING = 4  # Leaves. A node with more under way is too busy to gain by it.
PUSH_S = 3.0
HELD_BYTES = 2**25  # Eight times a close's share for each of 120 nodes.
HELD_S = 60.0
GREET_S = 30.0  # Idle connections last for 300, but some networks let a link doze much sooner.


class Pushing:
    """The `Site` of a node's tasks: its storage, and the slices that it was sent."""

    def __init__(self, storage: Storage, shape: Shape) -> None:
        self._storage, self._follower, self._shape = storage, storage.follower, shape
        self._pushing: set[asyncio.Task[None]] = set()
        self._held: dict[Ref, tuple[float, PushSlice]] = {}  # The oldest first.
        self._starts: dict[str, tuple[bytes, ...]] = {}
        self.slices, self.part = Slices(storage), storage.part
        self._held_bytes, self._greeted_s = 0, -inf

    def push(self, leaves: Sequence[LeafEntry]) -> None:
        """Return at once. Each push ends within PUSH_S. A backlog's rounds would come too late for any."""
        for leaf in () if (beat := self._follower.heartbeat) and beat.strained else leaves:
            if len(self._pushing) < MAX_PUSHING and (targets := self._targets(leaf)):
                self._pushing.add(task := asyncio.create_task(self._push(leaf.ref, targets)))
                task.add_done_callback(self._pushing.remove)

    def _targets(self, leaf: LeafEntry) -> list[tuple[bytes, bytes, Member]]:
        """Return who gathers each slice, if the day's next round has the bands of its last."""
        follower, ring = self._follower, self._follower.layout.ring
        position = next((at for at, member in enumerate(ring) if member.id == follower.me.id), None)
        if position is None or not _is_pushed(leaf.ref):
            return []
        origin, absent = origin_of(position, len(ring)), {follower.me.id, *follower.down, *follower.quiet}
        shares = self._shares(day_of(leaf.epoch_hour))
        seats = [(lo, hi, seat_of(origin, team, GATHERERS)) for lo, hi, team in shares]
        return [seat for seat in seats if seat[2].id not in absent]

    def _shares(self, day: str) -> list[tuple[bytes, bytes, Sequence[Member]]]:
        heartbeat, ring = self._follower.heartbeat, self._follower.layout.ring
        # A new coordinator names none until its first round.
        self._starts = dict(heartbeat.bands if heartbeat else ()) or self._starts
        starts = self._starts.get(day)
        return shares_of(starts, ring, self._shape.fan_in) if starts and ring else []

    async def _push(self, ref: Ref, targets: Sequence[tuple[bytes, bytes, Member]]) -> None:
        def cut() -> list[PushSlice]:
            return [
                PushSlice(ref, lo, hi, self._storage.read_local(Read(ref, (lo, hi)))) for lo, hi, _ in targets
            ]

        async def send(member: Member, call: PushSlice) -> None:
            with suppress(HypersumError):
                await self._follower.peers.call(member.endpoint, call)

        with suppress(HypersumError, OSError):  # With TimeoutError.
            async with asyncio.timeout(PUSH_S):
                await all_of(map(send, (member for *_, member in targets), await asyncio.to_thread(cut)))

    async def on_push_slice(self, call: PushSlice) -> None:
        if call.ref not in self._held:
            self._held[call.ref] = monotonic(), call
            self._held_bytes += len(call.data)
        self.forget_old()

    async def _greet_team(self) -> None:
        """Open, during a close's uploads, the connections that its round will use. Small rounds use few."""
        follower, peers = self._follower, dict[str, Member]()
        days = dict(follower.heartbeat.bands) if follower.heartbeat else ()
        for *_, team in (share for day in days for share in self._shares(day)):
            if follower.me.id in (ids := [member.id for member in team]):
                peers |= {one.id: one for one in (team if follower.me.id == ids[0] else team[-GATHERERS:])}
        for member in peers.values():
            with suppress(HypersumError, TimeoutError):
                async with asyncio.timeout(PUSH_S):
                    await follower.peers.call(member.endpoint, HasBlobs(()))

    def greet_if_due(self) -> None:
        if self._follower.stands_back and monotonic() > self._greeted_s + GREET_S:
            self._greeted_s, self._greeting = monotonic(), asyncio.create_task(self._greet_team())

    def forget_old(self) -> None:
        for ref, (came_s, call) in list(self._held.items()):
            if self._held_bytes <= HELD_BYTES and monotonic() - came_s < HELD_S:
                break
            self._held_bytes -= len(call.data)
            del self._held[ref]

    async def on_read_pushed(self, call: ReadPushed) -> bytes | None:
        _, held = self._held.get(call.ref, (0, None))
        if held and held.lo <= call.lo and call.hi <= held.hi:
            data = memoryview(held.data)
            with suppress(Corrupt):
                return slice_tile(lambda at, size: data[at : at + size], len(data), call.lo, call.hi)
        return None

    async def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        # A call to itself, since only one of the node's processes holds them.
        me, peers = self._follower.me, self._follower.peers
        pushed = await peers.call(me.address, ReadPushed(ref, lo, hi)) if _is_pushed(ref) else None
        return pushed or await self.slices.read(ref, lo, hi)

    async def save(self, blob: str, data: bytes, *, durable: bool) -> Ref:
        return await self._storage.save(blob, data, durable=durable)

    async def compute(self, function: Callable[[], T]) -> T:
        return await self._storage.compute(function)


def _is_pushed(ref: Ref) -> bool:
    return ref.size >= MIN_LEAF_BYTES and folder_of(ref.blob) == CAPTURES
