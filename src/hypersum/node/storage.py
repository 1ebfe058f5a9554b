"""A node's disk as part of the cluster's blob store: its own blobs, and other nodes' copies."""

import asyncio
import random
import shutil
from collections.abc import AsyncIterator, Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import TypeVar

from hypersum.errors import Corrupt, DiskFull, NotFound, Unavailable
from hypersum.node.follower import Follower
from hypersum.node.sending import Chunks, Copier
from hypersum.node.transport import first_answer
from hypersum.plan import records
from hypersum.plan.manifest import Part
from hypersum.plan.receipt import Ref
from hypersum.protocol.api import Member
from hypersum.protocol.config import Settings
from hypersum.protocol.messages import Read
from hypersum.store.blobs import CHUNK_BYTES, TRAILER_BYTES, Blobs, Draft, trailer
from hypersum.work.site import all_of

T = TypeVar("T")
SLOW_READ_S = 0.7
WRITE_BYTES = 2**20
MAX_READ_BYTES = 2**28
MAX_OFFSET = 2**61
# Uploads stop this far short of full, which leaves room for the rounds that publish them.
RESERVE_SHARE, MAX_RESERVE_BYTES = 0.15, 2**32


class Storage:
    """The `Site` of a node."""

    def __init__(self, blobs: Blobs, follower: Follower, settings: Settings) -> None:
        self.blobs, self.follower, self.settings = blobs, follower, settings
        self.copier = Copier(follower.peers)
        self.cores = ThreadPoolExecutor(follower.me.cores, "compute")

    def room(self) -> tuple[int, bool]:
        """Return the free bytes, and whether they are too few to take uploads."""
        total, _, free = shutil.disk_usage(self.blobs.root)
        if quota := self.settings.disk_bytes:
            total, free = min(total, quota), max(0, min(free, quota - self.blobs.used_bytes))
        return free, free < min(total * RESERVE_SHARE, MAX_RESERVE_BYTES)

    def require_room(self) -> None:
        if self.room()[1]:
            raise DiskFull(
                f"node {self.follower.me.id} is full: add nodes, or free space with `hypersum delete`"
            )

    async def compute(self, function: Callable[[], T]) -> T:
        return await asyncio.wrap_future(self.cores.submit(function))

    def read_local(self, call: Read) -> bytes:
        if call.verified:
            self.blobs.verify(call.ref.blob)
        most_bytes = MAX_READ_BYTES if call.keys is None else MAX_OFFSET
        if not 0 <= call.ref.size <= most_bytes or not 0 <= call.ref.offset <= MAX_OFFSET:
            raise NotFound(f"{call.ref.blob} has no such stretch")
        if call.keys is None:
            return self.blobs.read(call.ref)
        try:
            return self.blobs.slice(call.ref, *call.keys)
        except Corrupt:
            # The request may be what is wrong, so only the blob's own checksum condemns it.
            self.blobs.verify(call.ref.blob)
            raise

    async def on_read(self, call: Read) -> bytes:
        return await asyncio.to_thread(self.read_local, call)

    def sources(self, ref: Ref) -> list[Member]:
        """Return where to read: here if possible, and else any holder, so that they share the readers."""
        me, down, quiet = self.follower.me.id, self.follower.down, self.follower.quiet
        members = self.follower.layout.candidates(ref, down)
        return sorted(
            members,
            key=lambda m: (m.id in down, m.id not in ref.holders, m.id in quiet, m.id != me, random.random()),
        )

    async def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        call, peers = Read(ref, (lo, hi)), self.follower.peers
        return await first_answer(
            (partial(peers.call, m.address, call) for m in self.sources(ref)), SLOW_READ_S
        )

    async def part(self, part: Part) -> bytes:
        async def read(member: Member) -> bytes:
            return records.checked(part, await self.follower.peers.call(member.address, Read(part.ref)))

        return await first_answer((partial(read, member) for member in self.sources(part.ref)), SLOW_READ_S)

    async def spread(self, copies: Sequence[tuple[str, Chunks]]) -> list[str | None]:
        layout, me = self.follower.layout, self.follower.me
        partners = layout.live_partners(me, self.follower.down)
        partners.sort(key=lambda member: member.id in self.follower.quiet)
        return await self.copier.spread(copies, partners, layout.allowance(me, len(copies)))

    async def save(self, blob: str, data: bytes, *, durable: bool) -> Ref:
        async def chunks() -> AsyncIterator[memoryview]:
            for at in range(0, len(data), CHUNK_BYTES):
                yield memoryview(data)[at : at + CHUNK_BYTES]

        async def put() -> list[str | None]:
            await asyncio.to_thread(self.blobs.put, blob, data, synced=durable)
            return [self.follower.me.id]

        layout = self.follower.layout
        copies = layout.copies if durable else 1
        own: list[str | None] = []
        me = self.follower.me
        # A drained node may still coordinate, but a copy on it would count for nothing.
        if not durable or layout.members.get(me.id, me).state == "in":
            with suppress(OSError):  # This disk is full or failing, which mustn't stop a publication.
                own, others = await all_of([put(), self.spread([(blob, chunks)] * (copies - 1))])
        if not own:
            partners = layout.live_partners(me, self.follower.down)
            allowance = layout.allowance(me, copies, keeps_one=False)
            others = await self.copier.spread([(blob, chunks)] * copies, partners, allowance)
        holders = tuple(holder for holder in own + others if holder)
        # These blobs can be computed again, so a tiny cluster needn't wait for a node that is down.
        live = sum(m.id not in self.follower.down and (bool(own) or m.id != me.id) for m in layout.ring)
        if len(holders) < max(1, min(copies, live)):
            raise Unavailable(f"only {len(holders)} of {copies} copies of {blob} could be stored")
        return Ref(blob, holders, 0, len(data))


async def receive(draft: Draft, chunks: AsyncIterator[bytes]) -> None:
    """Write a payload that arrives with its trailer, or raise if the two don't match."""
    held, size = list[bytes](), 0
    async for chunk in chunks:
        held.append(chunk)
        if (size := size + len(chunk)) > WRITE_BYTES:
            data = b"".join(held)
            held, size = [data[-TRAILER_BYTES:]], TRAILER_BYTES
            await asyncio.to_thread(draft.write, memoryview(data)[:-TRAILER_BYTES])
    data = b"".join(held)
    await asyncio.to_thread(draft.write, memoryview(data)[:-TRAILER_BYTES])
    if data[-TRAILER_BYTES:] != trailer(draft.checksum):
        raise Unavailable("a blob was cut or damaged on its way")
