"""Waiting for an event, or for work, while that is of use."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress
from typing import Any, TypeVar

from hypersum.errors import Unavailable

T = TypeVar("T")
LOOK_S = 0.25
PART_S = 0.1  # Of a wait. However long a stall lasts, it uses up only one.


async def wait_at_most(event: asyncio.Event, seconds: float) -> None:
    """Python 3.11's `wait_for` would lose a cancellation that comes together with the event."""
    with suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            await event.wait()


async def unless(is_in_vain: Callable[[], bool], reason: str, work: Awaitable[T]) -> T:
    """Return the work's result, or cancel it and raise `Unavailable` once it is in vain."""
    task = asyncio.ensure_future(work)
    try:
        while not (await asyncio.wait([task], timeout=LOOK_S))[0]:
            if is_in_vain():
                raise Unavailable(reason)
        return task.result()
    finally:
        task.cancel()


async def wait_awake(tasks: Collection[asyncio.Future[Any]], seconds: float) -> None:
    """Wait for all the tasks, but only for so long. Time in which this process stands still hardly counts."""
    for _ in range(parts := math.ceil(seconds / PART_S)):
        if waiting := [task for task in tasks if not task.done()]:
            await asyncio.wait(waiting, timeout=seconds / parts)
