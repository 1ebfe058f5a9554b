"""Time as a table's step counts it, which leaves out the time that the step stands still."""

import asyncio
from collections.abc import Callable


class Stopwatch:
    """Read it several times a second, since only then does it ask whether it is stopped."""

    def __init__(self, is_stopped: Callable[[], bool] = bool) -> None:
        self._is_stopped, self._clock = is_stopped, asyncio.get_running_loop().time
        self._read_s, self._stopped_s = self._clock(), 0.0

    def __call__(self) -> float:
        passed_s, self._read_s = (now_s := self._clock()) - self._read_s, now_s
        self._stopped_s += passed_s * self._is_stopped()
        return now_s - self._stopped_s
