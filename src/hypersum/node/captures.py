"""Read stored captures. Every byte is verified, whether it is on this disk, fetched, or made from parity."""

import asyncio
import io
from collections.abc import AsyncIterator, Sequence
from contextlib import AsyncExitStack, ExitStack, asynccontextmanager, suppress
from functools import partial
from typing import BinaryIO, cast

from hypersum.capture.loaded import LoadedPiece
from hypersum.errors import Corrupt, HypersumError, NotFound, Unavailable
from hypersum.node.storage import Storage
from hypersum.node.transport import first_answer, first_answers
from hypersum.plan.stored import Stored, Stripe
from hypersum.protocol import stripes
from hypersum.protocol.uploads import MAX_SHARD_BYTES
from hypersum.store.drafts import Draft
from hypersum.store.payload import CHUNK_BYTES, DIRECT_BYTES, Payload, trailer, whole_of
from hypersum.store.room import Purpose


class Captures:
    def __init__(self, storage: Storage) -> None:
        self._fetcher, self._blobs, self._follower = storage.fetcher, storage.blobs, storage.follower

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

    async def _local(self, stack: ExitStack, stripe: Stripe, index: int, verified: bool) -> Payload | None:
        ref, checksum = stripe.ref(index), _checksum(stripe, index)
        with suppress(NotFound, Corrupt):
            if not verified:
                with suppress(OSError):  # The check below finds out what that means.
                    return stack.enter_context(await asyncio.to_thread(self._blobs.open, ref.blob))
            return stack.enter_context(await asyncio.to_thread(self.open_local, ref.blob, checksum, ref.size))
        return None

    async def _copy(self, stack: ExitStack, stripe: Stripe, index: int, purpose: Purpose) -> Payload:
        """Return a shard as another node has it. NotFound means that all who might have been asked."""
        ref, follower, checksum = stripe.ref(index), self._follower, _checksum(stripe, index)
        sources = [member for member in follower.layout.candidates(ref, ()) if member.id != follower.me.id]
        with suppress(NotFound, Corrupt):
            if sources:
                draft = await self._fetcher.fetch(stack, ref.blob, ref.size, sources, purpose, checksum)
                return stack.enter_context(draft.open())
        raise NotFound(f"no node has {ref.blob}")

    def _is_away(self, stripe: Stripe, index: int) -> bool:
        member = self._follower.layout.member("".join(stripe.holders[index : index + 1]))
        return member is None or member.id in self._follower.down or member.id in self._follower.quiet

    async def _decoded(self, stack: ExitStack, stripe: Stripe, index: int, purpose: Purpose) -> Payload:
        """Make a shard from the first four others to come."""

        async def get(other: int) -> tuple[int, Payload]:
            own = await self._local(scratch, stripe, other, verified=True)
            return other, own or await self._copy(scratch, stripe, other, purpose)

        others = sorted(set(range(len(stripe.holders))) - {index}, key=partial(self._is_away, stripe))
        patience_s = self._fetcher.patience_s(max(stripe.sizes))
        with ExitStack() as scratch:
            attempts = (partial(get, other) for other in others)
            try:
                known = dict(await first_answers(attempts, len(stripe.sizes), patience_s))
            except (NotFound, Unavailable) as error:
                raise type(error)(f"too few shards of {stripe.blob} can be had: {error}") from error
            # Or a reader who claims a huge size could have the disk filled with zeros.
            size = min(stripes.shard_size(stripe.sizes, index), max(part.size for part in known.values()))
            draft = stack.enter_context(self._fetcher.passing.draft(purpose, size))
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
        ways = [self._copy, self._decoded] if len(stripe.sizes) > 1 else [self._copy]
        if self._is_away(stripe, index):  # To decode is quicker than to find that nobody has a copy.
            ways.reverse()
        with ExitStack() as stack:
            attempts = (partial(way, stack, stripe, index, purpose) for way in ways)
            patience_s = self._fetcher.patience_s(max(stripe.sizes))
            own = await self._local(stack, stripe, index, verified)
            yield own or await first_answer(attempts, patience_s)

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
    for offset in range(0, size, step := 4 * CHUNK_BYTES):
        chunks = (payload.direct(offset, step) for payload in known.values())
        draft.write(memoryview(stripes.combine(factors, chunks, min(step, size - offset))))
