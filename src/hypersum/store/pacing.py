"""Long loops in Python that let the event loop turn, since a writer that stands still is deposed.

A thread would do as much, but while it ran the loop would wait for the GIL after every system call.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterable
from typing import TypeVar

T = TypeVar("T")

STRIDE = 250  # Items to a turn, for those that take 10 to 100 microseconds each.


async def paced(
    items: Iterable[T], rest_s: Callable[[], float] = lambda: 0, stride: int = STRIDE
) -> AsyncIterator[T]:
    """Yield the items, and let other tasks run now and then. They mustn't change `items`."""
    for count, item in enumerate(items, 1):
        yield item
        if count % stride == 0:
            await asyncio.sleep(rest_s())
