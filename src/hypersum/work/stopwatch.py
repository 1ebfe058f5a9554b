"""Time as a round or a table's step counts it, which leaves out the time that the step stands still.

It also leaves out this process's own stalls. Replies lie unread meanwhile, and every attempt would seem slow.
"""

import asyncio
from collections.abc import Callable

LONGEST_S = 0.2  # That can pass between two readings.


class Stopwatch:
    """Read it several times a second, since only then does it ask whether it is stopped."""

    def __init__(self, is_stopped: Callable[[], bool] = bool) -> None:
        self._is_stopped, self._clock = is_stopped, asyncio.get_running_loop().time
        self._read_s, self._stopped_s = self._clock(), 0.0

    def __call__(self) -> float:
        passed_s, self._read_s = (now_s := self._clock()) - self._read_s, now_s
        self._stopped_s += passed_s if self._is_stopped() else max(0, passed_s - LONGEST_S)
        return now_s - self._stopped_s
