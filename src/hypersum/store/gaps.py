"""How long to bear a silence before doing its work again elsewhere. See journal/overload.md.

A busy peer looks like a paused one. With any fixed limit, enough load has all work done twice, which is more
load. So the limit follows the silences that have lately ended by themselves.
"""

from math import exp

FACTOR = 2.0


class Gaps:
    def __init__(self, forget_s: float = 20.0) -> None:
        self._forget_s, self._longest_s, self._at_s = forget_s, 0.0, 0.0

    def note(self, gap_s: float, now_s: float) -> None:
        if FACTOR * gap_s > self.patience_s(now_s):
            self._longest_s, self._at_s = gap_s, now_s

    def patience_s(self, now_s: float) -> float:
        return FACTOR * self._longest_s * exp(min(0, self._at_s - now_s) / self._forget_s)
