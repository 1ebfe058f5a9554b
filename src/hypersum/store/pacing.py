"""Long loops in Python that let the event loop turn, since a writer that stands still is deposed.

A thread would do as much, but while it ran the loop would wait for the GIL after every system call.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from contextlib import contextmanager
from time import monotonic
from typing import TypeVar

T = TypeVar("T")

STRIDE = 250  # Items to a turn, for those that take 10 to 100 microseconds each.
STINT_S = 0.02


async def paced(
    items: Iterable[T], rest_s: Callable[[], float] = lambda: 0, stride: int = STRIDE
) -> AsyncIterator[T]:
    """Yield the items, and let other tasks run now and then. They mustn't change `items`."""
    for count, item in enumerate(items, 1):
        yield item
        if count % stride == 0:
            await asyncio.sleep(rest_s())


class Stints:
    """Holds one kind of work to about half of the loop's time, however many tasks have some to do.

    Each must see that it `may_work`, with no `await` between that and its work.
    """

    def __init__(self) -> None:
        self.may_work = asyncio.Event()
        self.may_work.set()
        self._rested_s = 0.0  # By then, the work so far has been matched by as much time without any.

    @contextmanager
    def working(self) -> Iterator[None]:
        began_s = monotonic()
        try:
            yield
        finally:
            now_s = monotonic()
            # A process that was paused meanwhile mustn't rest for as long again.
            rest_s = min(max(0, self._rested_s - began_s) + now_s - began_s, 10 * STINT_S)
            self._rested_s = now_s + rest_s
            if rest_s >= STINT_S:
                self.may_work.clear()
                asyncio.get_running_loop().call_later(rest_s, self.may_work.set)
