"""Send copies of a blob to a group's slots, and replace a copy that fails or stalls by one on a spare."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from dataclasses import dataclass
from math import inf
from time import monotonic

import xxhash

from hypersum.errors import Unavailable
from hypersum.node.transport import Line, Peers
from hypersum.protocol.api import Member
from hypersum.protocol.placement import COPIES
from hypersum.store.blob_names import JOURNAL
from hypersum.store.payload import CHUNK_BYTES, trailer

STALL_S = 1.0
# The next two are for blobs that somebody waits for: those of a close, and the journal's at any time.
HURRIED_STALL_S = 0.25  # Of a small one. It takes one request, so another copy costs little.
LAST_COPY_S = 0.12  # Once all its other copies are made, which shows who is slow.
MAX_STALL_S = 6.0
FORGET_STALL_S = 15.0
TICK_S = 0.1
LAGGING_S = 0.5  # Twice what a tile's copy takes in a rebuild.
FORGET_LAG_S = 2.0

Shortcut = Callable[[Member], Awaitable[bool]]  # Makes the copy without sending it, if the target is here.


@dataclass(eq=False)
class _Attempt:
    target: Member
    blocked_s: float  # Since when it has waited for the target.
    slot: str = ""
    was_doubted: bool = False  # Its target had missed a heartbeat before it began.
    replaced: bool = False


class Copier:
    def __init__(self, peers: Peers, is_closing: Callable[[], bool] = lambda: False) -> None:
        self._peers, self._is_closing = peers, is_closing
        self._worst_wait_s = self._worst_at_s = 0.0
        self._lagged_s: dict[str, float] = {}  # When each node was last seen to take long over a copy.

    def lagging(self) -> set[str]:
        return {node for node, at_s in self._lagged_s.items() if monotonic() < at_s + FORGET_LAG_S}

    def _note_wait(self, attempt: _Attempt) -> None:
        now_s = monotonic()
        wait_s, attempt.blocked_s = now_s - attempt.blocked_s, now_s
        if wait_s >= self._worst_wait_s or now_s - self._worst_at_s > FORGET_STALL_S:
            self._worst_wait_s, self._worst_at_s = wait_s, now_s

    def _is_awaited(self, blob: str) -> bool:
        return blob.startswith(f"{JOURNAL}/") or self._is_closing()

    def _stall_s(self, blob: str, size: int) -> float:
        """Where long waits end by themselves the cluster is busy, and more copies would make it worse."""
        recent = monotonic() - self._worst_at_s < FORGET_STALL_S
        least_s = HURRIED_STALL_S if size <= CHUNK_BYTES and self._is_awaited(blob) else STALL_S
        return min(MAX_STALL_S, max(least_s, 2 * self._worst_wait_s * recent))

    async def _put(
        self, attempt: _Attempt, blob: str, data: bytes | memoryview, shortcut: Shortcut | None
    ) -> None:
        """Make one copy durable on a node."""

        async def body(line: Line) -> AsyncIterator[bytes | memoryview]:
            digest = xxhash.xxh3_128()
            for at in range(0, len(data), CHUNK_BYTES):
                digest.update(chunk := memoryview(data)[at : at + CHUNK_BYTES])
                yield chunk
                self._note_wait(attempt)
                line.heard()
            yield trailer(digest.digest())

        if not shortcut or not await shortcut(attempt.target):
            async with self._peers.line(attempt.target.endpoint) as line:
                # A stream takes three writes to the socket, which are most of what a small copy costs.
                whole = len(data) <= CHUNK_BYTES and b"".join((data, trailer(xxhash.xxh3_128_digest(data))))
                await self._peers.finish(line, "PUT", f"/peer/blobs/{blob}", whole or body(line))
        self._note_wait(attempt)

    async def spread(
        self,
        blob: str,
        data: bytes,
        slots: Mapping[str, Member],
        *,
        count: int,
        zone_limit: int,
        machine_limit: int = COPIES,
        shortcut: Shortcut | None = None,
    ) -> list[str]:
        """Make copies on `count` of the slots, which come best first, and return those in that order.

        Returns fewer if the slots run out.
        """
        done, running, unused = set[str](), dict[asyncio.Future[None], _Attempt](), dict(slots)
        lags_s, last_s = (began_s := monotonic()) + LAGGING_S, inf

        def expected() -> list[str]:
            return [*done, *(attempt.slot for attempt in running.values() if not attempt.replaced)]

        def fits(slot: str, others: list[str] | set[str]) -> bool:
            member = slots[slot]
            in_zone = sum(slots[other].zone == member.zone for other in others)
            on_machine = sum(slots[other].machine == member.machine for other in others)
            return in_zone < zone_limit and on_machine < machine_limit

        try:
            while len(done) < count:
                stalled_s = monotonic() - self._stall_s(blob, len(data))
                for attempt in running.values():
                    has_gone = self._peers.doubts(attempt.target.address) and not attempt.was_doubted
                    attempt.replaced |= has_gone or attempt.blocked_s < stalled_s
                    attempt.replaced |= len(running) == 1 and monotonic() >= last_s
                    if attempt.replaced or monotonic() > lags_s:
                        self._lagged_s[attempt.target.id] = monotonic()
                stalled = {attempt.target.machine for attempt in running.values() if attempt.replaced}
                for slot in sorted(unused, key=lambda slot: slots[slot].machine in stalled):
                    if len(expected()) < count and fits(slot, expected()):
                        target = unused.pop(slot)
                        attempt = _Attempt(target, monotonic(), slot, self._peers.doubts(target.address))
                        running[asyncio.ensure_future(self._put(attempt, blob, data, shortcut))] = attempt
                if not running:
                    break
                wait_s = min(TICK_S, left_s) if (left_s := last_s - monotonic()) > 0 else TICK_S
                await asyncio.wait(running, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
                for future in [future for future in running if future.done()]:
                    slot = running.pop(future).slot
                    if not isinstance(future.exception(), Unavailable):
                        future.result()
                        if len(done) < count and fits(slot, done):
                            done.add(slot)
                            if len(done) == count - 1 > 1 and self._is_awaited(blob):
                                last_s = began_s + max(LAST_COPY_S, 2 * (monotonic() - began_s))
        finally:
            for future in running:
                future.cancel()
        return [slot for slot in slots if slot in done]
