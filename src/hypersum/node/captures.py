"""Stored captures: read one from wherever it is, and fetch missing copies."""

import asyncio
import io
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, aclosing, asynccontextmanager, suppress
from functools import partial
from time import monotonic
from typing import BinaryIO, cast

from msgspec.structs import replace

from hypersum.capture.count import digest_prefix
from hypersum.errors import Corrupt, HypersumError, NotFound, Unavailable
from hypersum.node.storage import Storage, receive
from hypersum.plan.receipt import Ref, Stored
from hypersum.protocol import stripes
from hypersum.protocol.api import Member
from hypersum.protocol.messages import DigestPrefix, Read, Repair
from hypersum.protocol.placement import stripe_name, stripe_names
from hypersum.store.blobs import Draft, Payload
from hypersum.work.site import all_of

REPAIR_TURN_S = 10.0


class Captures:
    def __init__(self, storage: Storage) -> None:
        self._storage, self._blobs, self._follower = storage, storage.blobs, storage.follower

    async def _fetch(self, stack: AsyncExitStack, blob: str, sources: list[Member]) -> Draft:
        """Return a verified draft of a blob, which lasts as long as `stack`."""
        peers, failure = self._follower.peers, cast(HypersumError, NotFound(f"no node has {blob}"))
        for source in sources:
            async with AsyncExitStack() as attempt:
                draft = attempt.enter_context(self._blobs.draft())
                try:
                    async with (
                        peers.line(source.address) as line,
                        aclosing(peers.exchange(line, "GET", f"/peer/blobs/{blob}")) as chunks,
                    ):
                        await receive(draft, chunks)
                except Unavailable as error:
                    failure = error
                except (NotFound, Corrupt):
                    pass
                else:
                    stack.push_async_exit(attempt.pop_all())
                    return draft
        raise failure

    async def _assemble(
        self,
        stack: AsyncExitStack,
        stored: Stored,
        absent: frozenset[str] = frozenset(),
        *,
        from_stripes: bool = False,
    ) -> Draft:
        """Return a draft of the whole capture, from a whole copy or else from its stripes.

        NotFound means that every node that may have it has been asked, but for the `absent`.
        """
        whole, layout, down = stored.whole, self._follower.layout, self._follower.down
        everyone = replace(whole, holders=whole.holders + stored.stripe_holders)
        candidates, striped = layout.candidates(everyone, down), len(stored.stripe_holders) > 1
        sources = [member for member in candidates if member.id not in down]
        unreached = any(member.id in down and member.id not in absent for member in candidates)
        if not striped or not from_stripes:
            try:
                return await self._fetch(stack, whole.blob, sources)
            except (NotFound, Unavailable) as error:
                unreached |= isinstance(error, Unavailable)
        if not striped:
            raise (Unavailable if unreached else NotFound)(f"no copy of {whole.blob} answers")
        parts: list[Draft | None] = []
        draft = stack.enter_context(self._blobs.draft())
        async with AsyncExitStack() as scratch:
            for index, holder in enumerate(stored.stripe_holders):
                if index == len(stored.stripe_holders) - 1 and None not in parts:
                    parts.append(None)  # The parity isn't needed.
                    continue
                try:
                    likeliest = sorted(sources, key=lambda member: member.id != holder)
                    parts.append(await self._fetch(scratch, stripe_name(whole.blob, index), likeliest))
                except (NotFound, Unavailable) as error:
                    unreached |= isinstance(error, Unavailable)
                    if None in parts:
                        kind = Unavailable if unreached else NotFound
                        raise kind(f"too few stripes of {whole.blob} answer") from None
                    parts.append(None)
            await asyncio.to_thread(_join_stripes, parts, whole.size, draft)
        if draft.checksum != stored.checksum:
            raise Corrupt(f"{whole.blob} doesn't match its checksum after being rebuilt from stripes")
        return draft

    @asynccontextmanager
    async def open(
        self, stored: Stored, absent: frozenset[str] = frozenset(), *, from_stripes: bool = False
    ) -> AsyncIterator[Payload]:
        """Yield a verified capture, from this disk or fetched. `from_stripes` spares its busy holder."""
        async with AsyncExitStack() as stack:
            try:
                await asyncio.to_thread(self._blobs.verify, stored.whole.blob)
                payload = self._blobs.open(stored.whole.blob)
            except (NotFound, Corrupt):
                payload = (await self._assemble(stack, stored, absent, from_stripes=from_stripes)).open()
            with payload:
                yield payload

    async def require_copies(self, stored: Stored) -> None:
        """Raise unless every node that was given a copy or a stripe still has it."""
        whole, members = stored.whole.blob, self._follower.layout.members
        copies = [(whole, node) for node in stored.whole.holders]
        copies += zip(stripe_names(stored), stored.stripe_holders, strict=True)
        await all_of(
            self._follower.peers.call(members[node].address, Read(Ref(blob, (), 0, 0)))
            for blob, node in copies
        )

    async def on_digest_prefix(self, call: DigestPrefix) -> bytes | None:
        async with self.open(call.stored) as payload:
            return await self._storage.compute(partial(digest_prefix, as_stream(payload), call.size))

    async def on_repair(self, call: Repair) -> int:
        members, started_s, repaired, size = self._follower.layout.members, monotonic(), 0, 0
        wanted: list[tuple[str, tuple[str, ...] | Stored]] = [*call.blobs, *call.captures]
        for blob, origin in wanted:
            with suppress(Unavailable, NotFound, Corrupt):
                async with AsyncExitStack() as stack:
                    if not isinstance(origin, Stored):
                        draft = await self._fetch(stack, blob, [members[n] for n in origin if n in members])
                        size += draft.size
                    else:
                        draft = await self._assemble(stack, origin)
                        size += draft.size
                        if blob != origin.whole.blob:
                            whole, draft = draft, stack.enter_context(self._blobs.draft())
                            await asyncio.to_thread(_cut_stripe, whole, origin, blob, draft)
                    await asyncio.to_thread(draft.commit, blob)
                    repaired += 1
            await asyncio.sleep(started_s + size / self._storage.settings.repair_bytes_per_s - monotonic())
            if monotonic() - started_s > REPAIR_TURN_S:
                break
        return repaired


def as_stream(payload: Payload) -> BinaryIO:
    return io.BufferedReader(payload)


def _cut_stripe(whole: Draft, stored: Stored, blob: str, stripe: Draft) -> None:
    data_stripes = len(stored.stripe_holders) - 1
    index = stripe_names(stored).index(blob)
    row = 0
    while data := whole.read(*stripes.span(index, data_stripes, row)):
        stripe.write(stripes.unit_of(data))
        row += 1


def _join_stripes(parts: list[Draft | None], size: int, whole: Draft) -> None:
    row = 0
    while any(sizes := stripes.unit_sizes(size, len(parts) - 1, row)):
        units = [part.read(row * stripes.UNIT_BYTES, stripes.UNIT_BYTES) if part else b"" for part in parts]
        # The parity too, or a reader who claims a huge size could have the disk filled with zeros.
        if any(part and len(unit) != size for part, unit, size in zip(parts, units, sizes, strict=True)):
            raise Corrupt("a stripe is not as long as its capture's receipt says")
        for part, unit, unit_size in zip(parts[:-1], units, sizes, strict=False):
            whole.write(unit if part else stripes.parity(units, unit_size))
        row += 1
