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


def shielded(work: Awaitable[T]) -> asyncio.Future[T]:
    """Return a future for the work's outcome, which can be cancelled without cancelling the work.

    A failure that nobody waits for any more is dropped. From Python 3.14, `asyncio.shield` logs it as a bug.
    """

    def pass_on(_: object) -> None:
        if own.cancelled():
            outcome.cancel()
        elif (error := own.exception()) and not outcome.done():
            outcome.set_exception(error)
        elif not outcome.done():
            outcome.set_result(own.result())

    if (own := asyncio.ensure_future(work)).done():
        return own
    outcome: asyncio.Future[T] = own.get_loop().create_future()
    own.add_done_callback(pass_on)
    return outcome
