"""Send copies of a blob to other nodes, and replace a copy that fails or stalls by one elsewhere."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import dataclass
from time import monotonic

import xxhash

from hypersum.errors import Unavailable
from hypersum.node.transport import Line, Peers
from hypersum.protocol.api import Member
from hypersum.store.blobs import trailer

STALL_S = 1.0
MAX_STALL_S = 6.0
FORGET_STALL_S = 15.0
TICK_S = 0.2

Chunks = Callable[[], AsyncIterator[bytes | memoryview]]


@dataclass(eq=False)
class _Attempt:
    copy: int
    target: Member
    blocked_s: float | None  # Since when it has waited for the target, and not for its own source.
    replaced: bool = False


class Copier:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._worst_wait_s = self._worst_at_s = 0.0

    def _note_wait(self, attempt: _Attempt) -> None:
        now_s = monotonic()
        wait_s = now_s - (attempt.blocked_s or now_s)
        if wait_s >= self._worst_wait_s or now_s - self._worst_at_s > FORGET_STALL_S:
            self._worst_wait_s, self._worst_at_s = wait_s, now_s
        attempt.blocked_s = None

    def _stall_s(self) -> float:
        """Where long waits end by themselves the cluster is busy, and more copies would make it worse."""
        recent = monotonic() - self._worst_at_s < FORGET_STALL_S
        return min(MAX_STALL_S, max(STALL_S, 2 * self._worst_wait_s * recent))

    async def _put(self, attempt: _Attempt, blob: str, chunks: Chunks) -> None:
        async def body(line: Line) -> AsyncIterator[bytes | memoryview]:
            digest = xxhash.xxh3_128()
            self._note_wait(attempt)
            line.heard_s = float("inf")
            async for chunk in chunks():
                digest.update(chunk)
                attempt.blocked_s = line.heard_s = monotonic()
                yield chunk
                self._note_wait(attempt)
                line.heard_s = float("inf")
            attempt.blocked_s = line.heard_s = monotonic()
            yield trailer(digest.digest())

        async with self._peers.line(attempt.target.address) as line:
            await self._peers.finish(line, "PUT", f"/peer/blobs/{blob}", body(line))
        self._note_wait(attempt)

    async def spread(
        self,
        copies: Sequence[tuple[str, Chunks]],
        partners: Sequence[Member],
        allowance: Counter[str],
    ) -> list[str | None]:
        """Make each (blob, chunks) durable on a different partner, and each zone take only its allowance.

        Returns who has each, or None if the partners ran out.
        """
        holders: list[str | None] = [None] * len(copies)
        unused, running = list(partners), dict[asyncio.Future[None], _Attempt]()

        def start(copy: int) -> bool:
            # A zone that has an attempt at this very copy can take another, since only one will count.
            own = {attempt.target.zone for attempt in running.values() if attempt.copy == copy}
            taken = Counter(zone for other, zone in zones() if other != copy)
            for target in unused:
                if target.zone in own or taken[target.zone] < allowance[target.zone]:
                    unused.remove(target)
                    attempt = _Attempt(copy, target, monotonic())
                    running[asyncio.ensure_future(self._put(attempt, *copies[copy]))] = attempt
                    return True
            return False

        def zones() -> set[tuple[int, str]]:
            return finished | {(attempt.copy, attempt.target.zone) for attempt in running.values()}

        finished: set[tuple[int, str]] = set()
        try:
            while None in holders:
                for copy, holder in enumerate(holders):
                    if holder is None and not any(attempt.copy == copy for attempt in running.values()):
                        start(copy)
                stalled_s = monotonic() - self._stall_s()
                for attempt in list(running.values()):
                    if not attempt.replaced and attempt.blocked_s and attempt.blocked_s < stalled_s:
                        attempt.replaced = start(attempt.copy)
                if not running:
                    break
                await asyncio.wait(running, timeout=TICK_S, return_when=asyncio.FIRST_COMPLETED)
                for future in [future for future in running if future.done()]:
                    attempt = running.pop(future)
                    if not isinstance(future.exception(), Unavailable) and holders[attempt.copy] is None:
                        future.result()
                        holders[attempt.copy] = attempt.target.id
                        finished.add((attempt.copy, attempt.target.zone))
                for future in [future for future, attempt in running.items() if holders[attempt.copy]]:
                    del running[future]
                    future.cancel()
        finally:
            for future in running:
                future.cancel()
        return holders
