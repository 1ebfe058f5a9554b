"""How much work each node has been given and hasn't yet done. Time goes in steps, and work in shards."""

from collections import defaultdict, deque
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from math import inf

from hypersum.protocol.api import NodeReport

LAPSE_STEPS = 50  # A shard that is this late has probably gone elsewhere.
SATURATED_SHARE = 0.7  # Of the nodes.
SATURATED_FOR_S = 2.0  # After it was last seen.


@dataclass
class _Queue:
    owed: deque[tuple[int, float]] = field(default_factory=deque)  # Each shard's step and work.
    report: NodeReport | None = None  # The last that was taken into account.
    step: int = 0
    overdue: float = 0
    total: float = 0


class Loads:
    def __init__(self) -> None:
        self._planned: dict[int, dict[str, float]] = {}  # By the step that it is due in, and by node.
        self._coming: dict[int, dict[str, float]] = {}  # The same, for the shards that are owed.
        self._queues = defaultdict[str, _Queue](_Queue)

    def add(self, node: str, step: int, work: float, *, is_shard: bool = False) -> None:
        """A shard of a stripe is owed until its node reports one more."""
        for due, share in (step - 1, 0.5), (step, 1), (step + 1, 0.5):
            planned = self._planned.setdefault(due, {})
            planned[node] = planned.get(node, 0) + share * work
        if is_shard:
            queue, coming = self._queues[node], self._coming.setdefault(step, {})
            queue.owed.append((step, work))
            queue.total, coming[node] = queue.total + work, coming.get(node, 0) + work

    def forget_before(self, step: int) -> None:
        self._planned = {due: work for due, work in self._planned.items() if due >= step - 1}
        self._coming = {due: work for due, work in self._coming.items() if due >= step}

    def planned(self, step: int) -> Mapping[str, float]:
        return self._planned.get(step, {})

    def overdue(self, node: str, report: NodeReport, step: int) -> float:
        """Return the work that should have been done by now. In a backlog that is nearly all of it.

        A node's uploads don't show it, since a sender's later shards wait for its earlier ones.
        """
        queue = self._queues[node]
        if not queue.owed:
            queue.report, queue.step, queue.overdue = report, step, 0
        elif queue.report is not report or queue.step != step:
            owed, done = queue.owed, max(0, report.shards - (queue.report or report).shards)
            lapsed = step - (LAPSE_STEPS if report.uploads else LAPSE_STEPS // 5)
            while owed and (done > 0 or owed[0][0] < lapsed):
                queue.total -= owed.popleft()[1]
                done -= 1
            queue.report, queue.step = report, step
            coming = sum(work.get(node, 0) for due, work in self._coming.items() if due >= step)
            queue.overdue = max(0, queue.total - coming)
        return queue.overdue


class Saturation:
    """Whether senders queue at most nodes, so that no core has time to spare."""

    def __init__(self) -> None:
        self._began_s = self._seen_s = -inf

    def note(self, waiting: Collection[int], now_s: float) -> None:
        """Given how many senders wait at each node."""
        if sum(map(bool, waiting)) > SATURATED_SHARE * len(waiting):
            if now_s > self._seen_s + SATURATED_FOR_S:
                self._began_s = now_s
            self._seen_s = now_s

    def has_lasted(self, least_s: float, now_s: float, since_s: float = -inf) -> bool:
        began_s = max(self._began_s, since_s)
        return now_s <= self._seen_s + SATURATED_FOR_S and self._seen_s >= began_s + least_s
