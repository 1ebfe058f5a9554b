"""Which nodes are slow: a probe takes them far longer than it takes the median node (`node/probes.py`).

Part of `State`, with no I/O. A slow node is only asked last, so a wrong verdict costs time and never a copy.
"""

from collections.abc import Iterator, Mapping, Set
from heapq import nlargest
from logging import INFO, WARNING
from math import ceil, inf
from statistics import median
from typing import NamedTuple

from hypersum.control.state.events import Effect, Log
from hypersum.protocol.api import Resource

FACTOR = 4  # Others would only wait for such a node.
MOST_SHARE = 0.1  # Of the nodes that are up. The rest must have time for their work.
CONFIRM_S = 2.0  # By then every node has probed again, so a load that has hit them all has raised the median.
NAMED_S = 15.0  # A shorter spell needs no operator.
PROBING_S = 10.0  # By then a node's probes have shown a slow link.


class _Lag(NamedTuple):
    resource: Resource
    factor: float  # Times the median.
    since_s: float


def _bearable_s(lag: _Lag) -> float:
    """Return how long a coordinator may be so slow. Every answer waits for it, so the worse, the shorter."""
    return max(CONFIRM_S, NAMED_S * FACTOR / lag.factor)


class Slowness:
    def __init__(self) -> None:
        self.slow: dict[str, Resource] = {}
        self.named: dict[str, Resource] = {}  # Those that `health` names.
        self.costly: set[str] = set()  # Too slow to coordinate: see `_bearable_s`.
        self.usual_s: dict[Resource, float] = {}  # The medians.
        self.inherited: Set[str] = frozenset()  # Slow in the last term, so one report confirms it.
        self._presumed_s: dict[str, float] = {}  # Until when each is slow, whatever its probes say.
        self._times_s: dict[str, Mapping[Resource, float]] = {}
        self._judged_without: Set[str] | None = None  # The nodes then down. None if a time has changed since.
        self._is_busy = False
        self._behind: dict[str, _Lag] = {}  # The furthest comes first.

    def presume_slow_link(self, node: str, steady_s: float) -> None:
        """For the last coordinator, if it was replaced for that."""
        self.slow[node], self._presumed_s[node] = "link", steady_s + PROBING_S

    def on_report(self, node: str, times_s: Mapping[Resource, float]) -> None:
        if times_s != self._times_s.get(node):
            self._times_s[node], self._judged_without = times_s, None

    def on_beat_end(self, down: Set[str], steady_s: float, *, is_busy: bool = False) -> Iterator[Effect]:
        """The cluster `is_busy` while it has more work than its machines can do at once."""
        if down != self._judged_without or is_busy != self._is_busy:
            self._is_busy = is_busy
            self._judge(down, steady_s)
        slow, self.named = (self._behind_since(steady_s - for_s) for for_s in (CONFIRM_S, NAMED_S))
        slow |= {n: "link" for n, until_s in self._presumed_s.items() if steady_s < until_s and n not in slow}
        for node in sorted(self.slow.keys() - slow.keys() - down):
            yield Log(INFO, f"node {node} is no longer slow")
        for node in sorted(slow.keys() - self.slow.keys()):
            yield Log(WARNING, f"node {node} has a slow {slow[node]}, so work goes round it")
        self.slow = slow
        self.costly = {n for n, lag in self._behind.items() if lag.since_s + _bearable_s(lag) <= steady_s}

    def _behind_since(self, at_s: float) -> dict[str, Resource]:
        return {node: lag.resource for node, lag in self._behind.items() if lag.since_s <= at_s}

    def _judge(self, down: Set[str], steady_s: float) -> None:
        up = {node: times_s for node, times_s in self._times_s.items() if node not in down}
        behind: dict[str, tuple[float, Resource]] = {}
        most = ceil(MOST_SHARE * len(up))
        # A slow CPU delays the other probes too, and a slow disk may delay the link's. So the last is named.
        resources: tuple[Resource, ...] = "link", "disk", "cpu"
        for resource in resources:
            if known_s := {node: times_s[resource] for node, times_s in up.items() if times_s.get(resource)}:
                usual_s = self.usual_s[resource] = median(known_s.values())
                if self._is_busy and resource == "cpu":
                    # Whatever shares a core then spreads the times widely, and a node must stand out of that.
                    usual_s = max(usual_s, nlargest(most + 1, known_s.values())[-1])
                behind |= {n: (s / usual_s, resource) for n, s in known_s.items() if s > FACTOR * usual_s}
        worst = sorted(behind, key=behind.__getitem__, reverse=True)[:most]
        since_s = {node: lag.since_s for node, lag in self._behind.items()}
        since_s |= dict.fromkeys(self.inherited, -inf)
        self.inherited -= up.keys()
        self._behind = {n: _Lag(behind[n][1], behind[n][0], since_s.get(n, steady_s)) for n in worst}
        self._judged_without = frozenset(down)
