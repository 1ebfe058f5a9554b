"""Fetch a whole blob from any node that has it, and ask another too if one falls far behind.

Repairs, rebuilds, rounds that count again and readers of captures all fetch through this.
"""

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Sequence
from contextlib import ExitStack, aclosing
from functools import partial
from statistics import median_low
from time import monotonic

from hypersum.errors import Corrupt, Unavailable
from hypersum.node.follower import Follower
from hypersum.node.receiving import read_blocks
from hypersum.node.transport import first_answer
from hypersum.plan.stored import Ref
from hypersum.protocol.api import Member
from hypersum.protocol.messages import Read
from hypersum.store.blobs import Blobs
from hypersum.store.drafts import Draft
from hypersum.store.passing import PassingCopies
from hypersum.store.payload import TRAILER_BYTES, trailer
from hypersum.store.room import Purpose

BEHIND_S, BEHIND_FACTOR = 0.7, 3  # A fetch is far behind after so long, and so many times the usual.
FIRST_BYTES_PER_S = 100e6  # The usual, until some have been timed.
CALL_BYTES = 2**20  # What asking for a blob counts as, besides its size.
TIMED = 15


class Fetcher:
    def __init__(self, blobs: Blobs, follower: Follower) -> None:
        self._blobs, self._follower = blobs, follower
        self.passing = PassingCopies(blobs)
        self._seconds_a_byte = deque([1 / FIRST_BYTES_PER_S], maxlen=TIMED)

    def patience_s(self, size: int) -> float:
        """It goes by the latest fetches, since more at once would only hinder a node that is busy itself."""
        return BEHIND_S + BEHIND_FACTOR * (size + CALL_BYTES) * median_low(self._seconds_a_byte)

    async def fetch(
        self,
        stack: ExitStack,
        blob: str,
        size: int,
        sources: Sequence[Member],
        purpose: Purpose,
        checksum: bytes | None = None,
    ) -> Draft:
        """Return a sound copy, which lasts as long as `stack`. One with a `checksum` is only to be read."""
        follower, peers = self._follower, self._follower.peers

        async def fetch_from(source: Member) -> Draft:
            if source.id in follower.down:
                raise Unavailable(f"node {source.id}, which may have {blob}, is down")
            with ExitStack() as attempt:
                draft = attempt.enter_context(
                    self.passing.draft(purpose, size) if checksum else self._blobs.draft(purpose)
                )
                began_s = monotonic()
                async with (
                    peers.line(source.endpoint, hasty=True) as line,
                    aclosing(peers.exchange(line, "GET", f"/peer/blobs/{blob}")) as chunks,
                ):
                    sound = await _write(draft, chunks)
                if not sound:  # Have it check its copy, which would otherwise go on passing for one.
                    await peers.call(source.endpoint, Read(Ref(blob, (), 0, 0), verified=True))
                    raise Unavailable(f"{blob} was damaged on its way from node {source.id}")
                if checksum is not None and (draft.checksum, draft.size) != (checksum, size):
                    raise Corrupt(f"{blob} on node {source.id} is not the blob that its record names")
                self._seconds_a_byte.append((monotonic() - began_s) / (draft.size + CALL_BYTES))
                stack.push(attempt.pop_all())
                return draft

        order = sorted(sources, key=lambda member: (member.id in follower.down, member.id in follower.quiet))
        return await first_answer((partial(fetch_from, source) for source in order), self.patience_s(size))


async def receive(draft: Draft, chunks: AsyncIterator[bytes]) -> None:
    """Write a payload that arrives with its trailer, or raise if the two don't match."""
    if not await _write(draft, chunks):
        raise Unavailable("a blob was cut or damaged on its way")


async def _write(draft: Draft, chunks: AsyncIterator[bytes]) -> bool:
    rest = await read_blocks(chunks, lambda b: asyncio.to_thread(draft.write_direct, b), held=TRAILER_BYTES)
    await asyncio.to_thread(draft.write, rest[:-TRAILER_BYTES])
    return rest[-TRAILER_BYTES:] == trailer(draft.checksum)
