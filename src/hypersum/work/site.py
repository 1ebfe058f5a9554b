"""What counting and adding need from the place where they run."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import Protocol, TypeVar

from hypersum.plan.manifest import Part
from hypersum.plan.stored import Ref

T = TypeVar("T")


class Site(Protocol):
    async def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        """Return the blocks of a tile that may hold keys in [lo, hi), from any copy."""

    async def part(self, part: Part) -> bytes:
        """Return a verified record, from any copy."""

    async def save(self, blob: str, data: bytes, *, durable: bool) -> Ref:
        """Store a blob. One that isn't durable has a single copy, and no fsync."""

    async def compute(self, function: Callable[[], T]) -> T:
        """Run heavy work off the event loop."""


async def all_of(awaitables: Iterable[Awaitable[T]]) -> list[T]:
    """Like `asyncio.gather`, but the first failure cancels the rest."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
        # A failed one would keep its error in a cycle, and with it all that the callers' frames hold.
        task = tasks = None  # type: ignore[assignment]
