"""How much of its time this machine has lately spent on anything at all, or lost to its host."""

import os
from math import exp
from pathlib import Path

MEAN_OF_S = 8.0


def _uptime_and_idle_s() -> tuple[float, float]:
    up_s, idle_s = map(float, Path("/proc/uptime").read_text().split())
    return up_s, idle_s / (os.cpu_count() or 1)


class Usage:
    def __init__(self) -> None:
        self.share, self._before = 0.0, _uptime_and_idle_s()

    def sample(self) -> None:
        try:
            before, self._before = self._before, _uptime_and_idle_s()
        except OSError:  # No descriptor is left just now.
            return
        passed_s, idle_s = (now - then for now, then in zip(self._before, before, strict=True))
        if passed_s > 0:
            self.share += (1 - exp(-passed_s / MEAN_OF_S)) * (
                min(1, max(0, 1 - idle_s / passed_s)) - self.share
            )
