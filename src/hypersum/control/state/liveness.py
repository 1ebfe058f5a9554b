"""Which nodes answer their heartbeats, and what they last reported. Part of `State`, with no I/O.

Being found down costs a node only its share of new work. Nothing is ever deleted because of it.
"""

from collections import Counter
from collections.abc import Collection, Iterator
from itertools import islice
from logging import INFO, WARNING
from math import inf

from hypersum.control.state.events import Effect, Log, Recheck
from hypersum.control.state.silences import Silences
from hypersum.protocol.api import Member, NodeReport

DOWN_MISSES, DOWN_S = 2, 2.5  # Both must be passed, so that one slow relay condemns nobody.
STRAINED_NODES, STRAINED_S = 3, 12.0  # If so many have been late within this time, any may be silent as long.


def _condition(report: NodeReport) -> tuple[object, ...]:
    return report.boot, report.damaged, report.failing


class Liveness:
    def __init__(self, steady_s: float, down: set[str], silences: Silences) -> None:
        self.reports: dict[str, NodeReport] = {}
        self.down = down | silences.longer_than(DOWN_S)
        self.quiet: set[str] = set()  # Missed the last heartbeat, so they are asked last and not waited for.
        self.full: set[str] = set()  # They take no uploads, for lack of room or a disk that fails.
        self.misses: Counter[str] = Counter()
        self.heard_s: dict[str, float] = {}
        self._late_s: dict[str, float] = {}  # When each last answered late, in that order.
        self._unanswered: Counter[str] = Counter()  # Heartbeats since each answered any, even late.
        self._unasked_s: dict[str, float] = {}
        self._started_s = self._beat_ended_s = steady_s
        self._silences = silences

    def silence_s(self, node: str, steady_s: float) -> float:
        """Return for how long this term hasn't heard the node."""
        return steady_s - self.heard_s.get(node, self._started_s)

    def on_report(self, node: str, report: NodeReport, steady_s: float) -> Iterator[Effect]:
        before, self.reports[node] = self.reports.get(node), report
        if not before or _condition(before) != _condition(report):
            yield Recheck([node])
        (self.full.add if report.full or report.failing else self.full.discard)(node)
        if not report.is_stuck:
            yield from self.on_heard(node, steady_s)
            return
        # It is taken for paused, and not for failing, which would cost a slow disk its slots at once.
        yield from self.on_unfit(node, "its disk hangs" if report.hung else "it can call no other")

    def on_unfit(self, node: str, cause: str) -> Iterator[Effect]:
        self.misses[node] += 1
        self.quiet.add(node)
        if node not in self.down:
            self.down.add(node)
            yield from (Log(WARNING, f"node {node} is down, since {cause}"), Recheck([node]))

    def on_heard(self, node: str, steady_s: float) -> Iterator[Effect]:
        self.heard_s[node], self.misses[node], self._unanswered[node] = steady_s, 0, 0
        self.quiet.discard(node)
        self._silences.end(node)
        if node in self.down:
            self.down.remove(node)
            yield from (Log(INFO, f"node {node} is up"), Recheck([node]))

    def on_all_heard(self, nodes: Collection[str], steady_s: float) -> Iterator[Effect]:
        self.heard_s.update(dict.fromkeys(nodes, steady_s))
        for node in sorted(self.quiet.intersection(nodes) | self.down.intersection(nodes)):
            yield from self.on_heard(node, steady_s)

    def on_late(self, node: str, steady_s: float) -> None:
        self._late_s.pop(node, None)
        self._late_s[node], self._unanswered[node] = steady_s, 0
        self.misses[node] += 1
        self.quiet.add(node)
        if node not in self.down:
            self._silences.end(node)

    def _may_be_busy(self, node: str, steady_s: float) -> bool:
        """Whether it or several others have lately answered late, or most have fallen silent together."""
        latest_s = list(islice(reversed(self._late_s.values()), STRAINED_NODES))
        return (
            self.heard_s.get(node, self._started_s) < self._late_s.get(node, -inf) + STRAINED_S
            or (len(latest_s) == STRAINED_NODES and steady_s < latest_s[-1] + STRAINED_S)
            or len(self.quiet) - len(self.down) > max(STRAINED_NODES, len(self.reports) / 2)
        )

    def on_unasked(self, nodes: Collection[str], steady_s: float) -> None:
        self._unasked_s.update(dict.fromkeys(nodes, steady_s))

    def on_miss(self, node: str, steady_s: float, patience_s: float) -> Iterator[Effect]:
        self.misses[node] += 1
        self._unanswered[node] += 1
        self.quiet.add(node)
        since_s = max(self._late_s.get(node, -inf), self._unasked_s.get(node, -inf))
        silence_s = min(self.silence_s(node, steady_s), steady_s - since_s)
        patience_s = max(DOWN_S, patience_s, STRAINED_S * self._may_be_busy(node, steady_s))
        overdue = self._unanswered[node] >= DOWN_MISSES and silence_s > patience_s
        if overdue and node not in self.down:
            self.down.add(node)
            yield from (Log(WARNING, f"node {node} is down"), Recheck([node]))

    def on_beat_end(self, members: Collection[Member], steady_s: float) -> None:
        """Count this heartbeat against the nodes that missed it, if at least half in service answered."""
        began_s, self._beat_ended_s = self._beat_ended_s, steady_s
        if not (self.down or self.quiet):
            return

        def has_answered(node: str) -> bool:
            last_s = max(self.heard_s.get(node, -inf), self._late_s.get(node, -inf))
            return node not in self.down and last_s > began_s

        serving = [member.id for member in members if member.state == "in"]
        if 2 * sum(map(has_answered, serving)) >= len(serving):
            missed = (m.id for m in members if not m.drained and (m.id in self.down or m.id in self.quiet))
            self._silences.count({node for node in missed if not has_answered(node)}, steady_s - began_s)
