"""Read stored captures. Every byte is verified, whether it is on this disk, fetched, or made from parity."""

import asyncio
import io
from collections.abc import AsyncGenerator, AsyncIterator, Sequence
from contextlib import AsyncExitStack, aclosing, asynccontextmanager, suppress
from functools import partial
from typing import BinaryIO, cast

from hypersum.capture.loaded import LoadedPiece
from hypersum.errors import Corrupt, DiskFull, HypersumError, NotFound, Unavailable
from hypersum.node.storage import Storage, receive
from hypersum.plan.stored import Stored, Stripe
from hypersum.protocol import stripes
from hypersum.protocol.api import Member
from hypersum.protocol.uploads import MAX_SHARD_BYTES
from hypersum.store.blobs import Draft
from hypersum.store.payload import CHUNK_BYTES, DIRECT_BYTES, Payload, trailer, whole_of
from hypersum.store.room import Purpose
from hypersum.work.site import all_of


class Captures:
    def __init__(self, storage: Storage) -> None:
        self._storage, self._blobs, self._follower = storage, storage.blobs, storage.follower

    def open_local(self, blob: str, checksum: bytes, size: int) -> Payload:
        """This blocks."""
        self._blobs.verify(blob)
        payload = self._blobs.open(blob)
        if (payload.recorded_trailer(), payload.size) != (trailer(checksum), size):
            payload.close()
            raise Corrupt(f"{blob} is not the blob that its record names")
        return payload

    def evict(self, blob: str, size: int) -> None:
        """On a virtual machine, writing shards to fresh pages cost more than decompressing them."""
        if size >= DIRECT_BYTES:
            asyncio.get_running_loop().run_in_executor(None, self._blobs.evict, blob)

    async def chunks_from(self, source: Member, blob: str) -> AsyncGenerator[bytes, None]:
        """Yield another node's blob, and then its trailer."""
        peers = self._follower.peers
        async with (
            peers.line(source.endpoint, hasty=True) as line,
            aclosing(peers.exchange(line, "GET", f"/peer/blobs/{blob}")) as chunks,
        ):
            async for chunk in chunks:
                yield chunk

    async def _copy(
        self, stack: AsyncExitStack, stripe: Stripe, index: int, purpose: Purpose, verified: bool = True
    ) -> Payload:
        """Return a shard as some node has it. NotFound means that all who might have been asked."""
        ref, checksum = stripe.ref(index), _checksum(stripe, index)
        with suppress(NotFound, Corrupt):
            if not verified:
                with suppress(OSError):  # The check below finds out what that means.
                    return stack.enter_context(await asyncio.to_thread(self._blobs.open, ref.blob))
            return stack.enter_context(await asyncio.to_thread(self.open_local, ref.blob, checksum, ref.size))
        failure: HypersumError = NotFound(f"no node has {ref.blob}")
        me, down = self._follower.me.id, self._follower.down
        sources = [member for member in self._follower.layout.candidates(ref, down) if member.id != me]
        for source in sorted(sources, key=lambda member: member.id in self._follower.quiet):
            async with AsyncExitStack() as attempt:
                draft = attempt.enter_context(self._blobs.draft(purpose, cached_bytes=ref.size))
                try:
                    if source.id in down:
                        raise Unavailable(f"node {source.id}, which may have {ref.blob}, is down")
                    async with aclosing(self.chunks_from(source, ref.blob)) as chunks:
                        await receive(draft, chunks)
                except DiskFull:
                    raise
                except Unavailable as error:
                    failure = error
                except (NotFound, Corrupt):
                    continue
                else:
                    if (draft.checksum, draft.size) == (checksum, ref.size):
                        stack.push_async_exit(attempt.pop_all())
                        return stack.enter_context(draft.open())
        raise failure

    def _is_away(self, stripe: Stripe, index: int) -> bool:
        member = self._follower.layout.member("".join(stripe.holders[index : index + 1]))
        return member is None or member.id in self._follower.down or member.id in self._follower.quiet

    async def _decoded(
        self, stack: AsyncExitStack, stripe: Stripe, index: int, purpose: Purpose, absent: bool
    ) -> Payload:
        """Make a shard from four others. `absent` says that its own node didn't answer."""
        known: dict[int, Payload] = {}
        others = iter(sorted(set(range(len(stripe.holders))) - {index}, key=partial(self._is_away, stripe)))

        async def fetch_one() -> None:
            nonlocal absent
            for other in others:
                try:
                    known[other] = await self._copy(scratch, stripe, other, purpose)
                    return
                except DiskFull:
                    raise
                except (NotFound, Unavailable) as error:
                    absent |= isinstance(error, Unavailable)

        draft = stack.enter_context(self._blobs.draft(purpose, cached_bytes=max(stripe.sizes)))
        async with AsyncExitStack() as scratch:
            await all_of(fetch_one() for _ in stripe.sizes)
            if len(known) < len(stripe.sizes):
                raise (Unavailable if absent else NotFound)(f"too few shards of {stripe.blob} answer")
            # Or a reader who claims a huge size could have the disk filled with zeros.
            size = min(stripes.shard_size(stripe.sizes, index), max(part.size for part in known.values()))
            await asyncio.to_thread(_combine, known, index, size, draft)
        if draft.checksum != stripe.checksums[index]:
            raise Corrupt(f"{stripe.shard(index)} doesn't match its checksum after being made from parity")
        return stack.enter_context(draft.open())

    @asynccontextmanager
    async def open_shard(
        self, stripe: Stripe, index: int, *, verified: bool = True, purpose: Purpose = "round"
    ) -> AsyncIterator[Payload]:
        """Raises NotFound if it is gone for good, and Unavailable if it may yet come back.

        Unless it is `verified`, the caller must check its checksum. `purpose` is that of any copy made here.
        """
        shape = len(stripe.sizes), len(stripe.holders), len(stripe.checksums)
        if shape != (stripes.DATA_SHARDS, stripes.SHARDS, stripes.SHARDS) and not (
            shape[0] == 1 and all(shape)
        ):
            raise HypersumError(f"{stripe.blob[:80]} is not described as a receipt would")
        async with AsyncExitStack() as stack:
            payload = None
            if len(stripe.sizes) > 1 and self._is_away(stripe, index):
                with suppress(NotFound, Unavailable):  # Quicker than finding that nobody has a copy.
                    payload = await self._decoded(stack, stripe, index, purpose, absent=True)
            try:
                payload = payload or await self._copy(stack, stripe, index, purpose, verified)
            except (NotFound, Unavailable) as error:
                if len(stripe.sizes) == 1 or isinstance(error, DiskFull):
                    raise
                payload = await self._decoded(stack, stripe, index, purpose, isinstance(error, Unavailable))
            yield payload

    async def rebuild_shard(self, stripe: Stripe, index: int) -> bytes:
        """Return a shard's bytes, from any copy of it or else from the rest of its stripe."""
        async with self.open_shard(stripe, index) as payload:
            return await asyncio.to_thread(payload.at, 0, payload.size)

    @asynccontextmanager
    async def open(
        self, stored: Stored, offset: int, size: int, *, lazily: bool = False
    ) -> AsyncIterator[BinaryIO]:
        """Yield a run of a file, for any thread but the event loop's. It holds one shard at a time."""
        run = _Run(self, list(stored.spans(offset, size)))
        try:
            if not lazily:
                await run.advance()
            yield io.BufferedReader(run)
        finally:
            await run.abandon()

    @asynccontextmanager
    async def load(self, stored: Stored, offset: int, size: int) -> AsyncIterator[BinaryIO]:
        """The same for a caller that reads it all, and has room for a whole piece."""
        data, spans = None, list(stored.spans(offset, size))
        if len(spans) == 1 and size <= MAX_SHARD_BYTES and size == spans[0][0].sizes[spans[0][1]]:
            [(stripe, index, *_)] = spans
            async with self.open_shard(stripe, index, verified=False) as payload:
                data = await asyncio.to_thread(whole_of, payload, _checksum(stripe, index), size)
        if data is not None:
            yield cast(BinaryIO, LoadedPiece(lambda: data))
        else:
            async with self.open(stored, offset, size) as stream:
                yield stream


def _checksum(stripe: Stripe, index: int) -> bytes:
    return stripe.checksums[index if len(stripe.sizes) > 1 else 0]


class _Run(io.RawIOBase):
    def __init__(self, captures: Captures, parts: Sequence[tuple[Stripe, int, int, int]]) -> None:
        self._captures, self._parts, self._loop = captures, list(reversed(parts)), asyncio.get_running_loop()
        self._stack, self._turn = AsyncExitStack(), asyncio.Lock()
        self._payload: Payload | None = None
        self._offset = self._left = 0

    async def advance(self) -> None:
        async with self._turn:
            await self._stack.aclose()
            if self._parts:
                stripe, index, self._offset, self._left = self._parts.pop()
                self._payload = await self._stack.enter_async_context(
                    self._captures.open_shard(stripe, index)
                )

    async def abandon(self) -> None:
        self._parts = []
        await self.advance()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: memoryview) -> int:  # type: ignore[override]
        if not self._left and self._parts:
            asyncio.run_coroutine_threadsafe(self.advance(), self._loop).result()
        if not self._left or not self._payload:
            return 0
        count = self._payload.read_at(self._offset, memoryview(buffer)[: self._left])
        if len(buffer) and not count:
            raise Corrupt("a shard is shorter than its record says")
        self._offset, self._left = self._offset + count, self._left - count
        return count


def _combine(known: dict[int, Payload], wanted: int, size: int, draft: Draft) -> None:
    factors = stripes.factors(wanted, tuple(known))
    draft.write(b"")
    for offset in range(0, size, CHUNK_BYTES):
        chunks = (payload.at(offset, CHUNK_BYTES) for payload in known.values())
        draft.write(memoryview(stripes.combine(factors, chunks, min(CHUNK_BYTES, size - offset))))
