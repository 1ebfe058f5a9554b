"""Threads for adding that can wait. They are apart from the rounds', which thus never queue behind it."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from hypersum.matrix import pausing

T = TypeVar("T")


class Lane:
    def __init__(self, cores: int, must_wait: Callable[[], bool]) -> None:
        """Its threads ask `must_wait` before each job, and amid its additions."""
        self._threads = ThreadPoolExecutor(cores, "background", pausing.pause_while, (must_wait,))

    async def compute(self, function: Callable[[], T]) -> T:
        def in_turn() -> T:
            pausing.pause()
            return function()

        return await asyncio.wrap_future(self._threads.submit(in_turn))
