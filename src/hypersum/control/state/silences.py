"""How long each silent node has been so, added up across terms. Part of `State`, with no I/O.

The count runs only while a coordinator hears most nodes. So neither a time without a coordinator, nor one in
which it was cut off itself, is held against a node, and no two machines' clocks are compared.
The catalog has one running total, and the total at which each node fell silent. A heartbeat therefore
rewrites one number however many nodes are silent, and nothing while none is.
"""

from collections.abc import Container, Iterator, Mapping, Set

from hypersum.control.state.events import Effect, Stage
from hypersum.control.state.tables import under

TOTAL, SINCE = "state/silence-total", "state/silence-since"
LONGEST_BEAT_S = 20.0  # If a heartbeat took longer, the coordinator stood still and heard nobody.


class Silences:
    def __init__(self, entries: Mapping[str, bytes], members: Container[str]) -> None:
        (self._total_s,) = under(entries, TOTAL, float) or [0.0]
        (self._saved,) = under(entries, SINCE, dict[str, float]) or [{}]
        self._since_s = {node: at_s for node, at_s in self._saved.items() if node in members}

    def seconds(self, node: str) -> float:
        return self._total_s - self._since_s.get(node, self._total_s)

    def longer_than(self, seconds: float) -> set[str]:
        return {node for node in self._since_s if self.seconds(node) > seconds}

    def end(self, node: str) -> None:
        self._since_s.pop(node, None)

    def count(self, silent: Set[str], beat_s: float) -> None:
        """Add a heartbeat that most nodes answered, and these didn't."""
        self._since_s = {node: self._since_s.get(node, self._total_s) for node in sorted(silent)}
        self._total_s += min(beat_s, LONGEST_BEAT_S)

    def save(self, give_up_s: float) -> Iterator[Effect]:
        """The total is written only while it can still change some node's fate."""
        if self._since_s != self._saved:
            self._saved = dict(self._since_s)
            yield Stage({SINCE: self._saved, TOTAL: self._total_s})
        elif self._since_s and self._total_s - max(self._since_s.values()) <= give_up_s + LONGEST_BEAT_S:
            yield Stage({TOTAL: self._total_s})
