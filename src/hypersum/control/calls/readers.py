"""Keeps the readers of the coordinator, however many, from holding up its heartbeats, commits and uploads.

A reader's call starts only a few to each turn of the event loop. One whose answer is a list works it out
in short steps, which have half of the loop's time between them all. See journal/readers-and-uploads.md.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Generator, Hashable, Iterable
from typing import TypeVar, cast

from hypersum.errors import Busy
from hypersum.store.pacing import STINT_S, Stints

T = TypeVar("T")
R = TypeVar("R")
Steps = Generator[None, None, T]

CALLS_A_TURN = 16
QUEUE_S = 0.75  # After 1.25 s of silence a client asks another node too, which would lengthen the queue.
# A page's size is counted in taps' names. At 20 bytes each it is 5 MB, which is encoded in one step.
PAGE_NAMES, NAMES_A_DAY = 250_000, 20


class Readers:
    """The queues of one coordinator's readers."""

    def __init__(self) -> None:
        self._starting, self._stints = asyncio.Semaphore(CALLS_A_TURN), Stints()
        self._queues = defaultdict[Hashable, asyncio.Lock](asyncio.Lock)

    async def start(self) -> None:
        """Return when a call may start."""
        async with self._starting:
            await asyncio.sleep(0)

    async def run(self, kind: Hashable, steps: Steps[T]) -> T:
        """Return what the steps do. Each kind has its own queue, so a crowd delays mostly itself."""
        try:
            async with asyncio.timeout(QUEUE_S):
                await self._queues[kind].acquire()
        except TimeoutError:
            raise Busy("many readers are asking the coordinator the same: ask again in a moment") from None
        try:
            return cast(T, await self._stints.run(steps, lambda: True, STINT_S))
        finally:
            self._queues[kind].release()


def one_step(work: Callable[[], T]) -> Steps[T]:
    """Return the steps of work that can't be divided."""
    yield
    return work()


def each(items: Iterable[T], describe: Callable[[T], R | None]) -> Steps[list[R]]:
    """Describe an item in each step, and leave out those that have no description."""
    found = []
    for item in items:
        if (one := describe(item)) is not None:
            found.append(one)
        yield
    return found


def page(days: Iterable[T], describe: Callable[[T], R], names: Callable[[R], int]) -> Steps[list[R]]:
    """Describe the first days, one in each step, until a page is full. `names` counts a description's."""
    found, size = [], 0
    for day in days:
        if size >= PAGE_NAMES:
            break
        found.append(one := describe(day))
        size += NAMES_A_DAY + names(one)
        yield
    return found
