"""The time that most machines agree on, so that no one clock can delete data or end a day. No I/O."""

from collections.abc import Collection
from statistics import median_high, median_low

from hypersum.periods import AGREE_S

FOLLOW_S = 2.0  # Reports take varying times to come, and following that would make time run backwards.


class Clock:
    """Each node's clock is kept as its offset from the coordinator's steady clock, which never steps."""

    def __init__(self, wall_s: float, steady_s: float) -> None:
        self.agreed = False  # Whether, at some time in this term, most voters have told the same time.
        self.doubt_s = 0.0  # Until then, half of those heard may say that it is so much later than `now_s`.
        self._offset_s = wall_s - steady_s
        self._offsets_s: dict[str, float] = {}
        self._apart: set[str] = set()  # The nodes whose time is worth following.

    def now_s(self, steady_s: float) -> float:
        return steady_s + self._offset_s

    def heard(self, node: str, wall_s: float, steady_s: float) -> None:
        self._offsets_s[node] = offset_s = wall_s - steady_s
        (self._apart.add if abs(offset_s - self._offset_s) > FOLLOW_S else self._apart.discard)(node)

    def settle(self, voters: Collection[Collection[str]]) -> None:
        """Take the time of most voters. Without such a majority, time runs on from the last one.

        A voter is a machine's nodes, since they all read one clock.
        """
        if self.agreed and 4 * len(self._apart) <= len(voters):
            return  # It would take half of a majority to move the time.
        heard_s = ([self._offsets_s[node] for node in nodes if node in self._offsets_s] for nodes in voters)
        if not (offsets_s := [median_low(own_s) for own_s in heard_s if own_s]):
            return
        middle_s = median_low(offsets_s)
        majority = 2 * sum(abs(offset_s - middle_s) <= AGREE_S for offset_s in offsets_s) > len(voters)
        if majority or not self.agreed:
            if abs(middle_s - self._offset_s) > FOLLOW_S:
                self._offset_s = middle_s
                self._apart = {n for n, at_s in self._offsets_s.items() if abs(at_s - middle_s) > FOLLOW_S}
            self.agreed = majority
            self.doubt_s = 0 if majority else median_high(offsets_s) - middle_s

    def errors_s(self, nodes: Collection[str]) -> dict[str, float]:
        """Return how far ahead each wrong clock is."""
        errors_s = {node: at_s - self._offset_s for node, at_s in self._offsets_s.items() if node in nodes}
        return {node: error_s for node, error_s in errors_s.items() if abs(error_s) > AGREE_S}
