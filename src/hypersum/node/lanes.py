"""Threads for adding that can wait. They are apart from the rounds', which thus never queue behind it."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from math import inf
from typing import TypeVar

from hypersum.matrix import pausing
from hypersum.node.standing_back import StandingBack

T = TypeVar("T")


class Lane:
    def __init__(self, cores: int, has_close: Callable[[], bool], has_round: Callable[[], bool]) -> None:
        """Its threads stand still for either, before each job and amid its additions.

        The coordinator limits the wait for closes. Rounds may never pause either, so they have a credit here.
        """
        self._has_close, self._has_round, self._for_rounds = has_close, has_round, StandingBack()
        self._threads = ThreadPoolExecutor(cores, "background", pausing.pause_while, (self._must_wait,))

    def _must_wait(self) -> bool:
        has_close = self._has_close()
        return self._for_rounds.holds(-inf, is_awaited=self._has_round() and not has_close) or has_close

    async def compute(self, function: Callable[[], T]) -> T:
        def in_turn() -> T:
            pausing.pause()
            return function()

        return await asyncio.wrap_future(self._threads.submit(in_turn))
