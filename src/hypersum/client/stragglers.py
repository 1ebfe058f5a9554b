"""Tells which of an upload's jobs have taken far longer than its others did, on a node that still answers."""

from collections import defaultdict, deque
from collections.abc import Hashable, Mapping
from typing import Generic, TypeVar

J = TypeVar("J", bound=Hashable)

SLACK_S = 1.3  # Above the silence of a stopped node, which holds up the count before its own too.
FACTOR = 2.5
SAMPLES, LEAST_SAMPLES = 8, 2


class Stragglers(Generic[J]):
    def __init__(self) -> None:
        self._watched: dict[J, tuple[type, float]] = {}  # Each one's kind, and when it began.
        self._took_s: dict[type, deque[float]] = defaultdict(lambda: deque(maxlen=SAMPLES))

    def watch(self, kinds: Mapping[J, type], now_s: float) -> None:
        """These are the jobs that now wait for nothing but their node."""
        self._watched = {job: self._watched.get(job, (kind, now_s)) for job, kind in kinds.items()}

    def late(self, now_s: float) -> list[J]:
        return [
            job for job, (kind, began_s) in self._watched.items() if now_s - began_s > self._limit_s(kind)
        ]

    def _limit_s(self, kind: type) -> float:
        took_s = sorted(self._took_s[kind])
        return SLACK_S + FACTOR * took_s[len(took_s) // 2] if len(took_s) >= LEAST_SAMPLES else float("inf")

    def end(self, job: J, now_s: float) -> None:
        """One that is overtaken counts too, so that the limit rises when everything slows down."""
        if watched := self.drop(job):
            self._took_s[watched[0]].append(now_s - watched[1])

    def drop(self, job: J) -> tuple[type, float] | None:
        return self._watched.pop(job, None)
