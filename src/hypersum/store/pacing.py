"""Long loops in Python that let the event loop turn, since a writer that stands still is deposed.

A thread would do as much, but while it ran the loop would wait for the GIL after every system call.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Generator, Iterable, Iterator
from contextlib import contextmanager
from time import monotonic
from typing import TypeVar, cast

T = TypeVar("T")

STRIDE = 250  # Items to a turn, for those that take 10 to 100 microseconds each.
TURN_S = 0.001  # A call takes dozens of the loop's turns, and waits in each for all such loops.
STINT_S = 0.02


async def paced(
    items: Iterable[T], rest_s: Callable[[], float] = lambda: 0, stride: int = STRIDE
) -> AsyncIterator[T]:
    """Yield the items, and let other tasks run now and then. They mustn't change `items`."""
    until_s = monotonic() + TURN_S
    for count, item in enumerate(items, 1):
        yield item
        if count % stride == 0 or monotonic() > until_s:
            await asyncio.sleep(0 if count % stride else rest_s())
            until_s = monotonic() + TURN_S


class Turns:
    """Lets about so much begin in one turn of the loop, however many tasks share it."""

    def __init__(self, most: int) -> None:
        self._most, self._taken = most, 0

    async def take(self, count: int) -> None:
        while self._taken >= self._most:
            await asyncio.sleep(0)
        if not self._taken:
            asyncio.get_running_loop().call_soon(setattr, self, "_taken", 0)
        self._taken += count


class Baton:
    """A lock that all who wait for it may have in one turn of the loop, if none keeps it over an `await`.

    Once an `asyncio.Lock` has a queue, it passes only one task in each turn, and the queue may never end.
    """

    def __init__(self) -> None:
        self._free, self._waiting = asyncio.Event(), 0
        self._free.set()

    async def __aenter__(self) -> None:
        if self._waiting and self._free.is_set():
            await asyncio.sleep(0)  # Those have been woken, and come first.
        self._waiting += 1
        try:
            while not self._free.is_set():
                await self._free.wait()
        finally:
            self._waiting -= 1
        self._free.clear()

    async def __aexit__(self, *_: object) -> None:
        self._free.set()


class Stints:
    """Holds one kind of work to about half of the loop's time, however many tasks have some to do."""

    def __init__(self) -> None:
        self._may_work = asyncio.Event()
        self._may_work.set()
        self._rested_s = 0.0  # By then, the work so far has been matched by as much time without any.

    async def run(
        self, steps: Generator[None, None, T], is_wanted: Callable[[], bool], stint_s: float
    ) -> T | None:
        """Return what the steps do, with no `await` since it last `is_wanted`, or None if it no longer is."""
        while True:
            while not self._may_work.is_set():
                await self._may_work.wait()
            if not is_wanted():
                return None
            with self._working():
                until_s = monotonic() + stint_s
                try:
                    next(steps)
                    while monotonic() < until_s:
                        next(steps)
                except StopIteration as end:
                    return cast(T, end.value)

    @contextmanager
    def _working(self) -> Iterator[None]:
        began_s = monotonic()
        try:
            yield
        finally:
            now_s = monotonic()
            # A process that was paused meanwhile mustn't rest for as long again.
            rest_s = min(max(0, self._rested_s - began_s) + now_s - began_s, 10 * STINT_S)
            self._rested_s = now_s + rest_s
            if rest_s >= STINT_S:
                self._may_work.clear()
                asyncio.get_running_loop().call_later(rest_s, self._may_work.set)
