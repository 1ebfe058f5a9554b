"""Tells which of an upload's jobs have taken far longer than its others did, on a node that still answers."""

from collections import defaultdict, deque
from collections.abc import Hashable, Mapping
from math import inf
from typing import Generic, TypeVar

J = TypeVar("J", bound=Hashable)

FACTOR = 2.5
SAMPLES = 8


class Stragglers(Generic[J]):
    def __init__(self) -> None:
        self._watched: dict[J, tuple[type, float]] = {}  # Each one's kind, and when it began.
        self._took_s: dict[type, deque[float]] = defaultdict(lambda: deque(maxlen=SAMPLES))

    def watch(self, kinds: Mapping[J, type], now_s: float) -> None:
        """These are the jobs that now wait for nothing but their node."""
        self._watched = {job: self._watched.get(job, (kind, now_s)) for job, kind in kinds.items()}

    def late(self, now_s: float, slack_s: float) -> list[J]:
        limits_s = {
            kind: slack_s + FACTOR * sorted(t)[len(t) // 2] for kind, t in self._took_s.items() if len(t) > 1
        }
        return [job for job, (kind, at_s) in self._watched.items() if now_s - at_s > limits_s.get(kind, inf)]

    def end(self, job: J, now_s: float) -> None:
        """One that is overtaken counts too, so that the limit rises when everything slows down."""
        if watched := self.drop(job):
            self._took_s[watched[0]].append(now_s - watched[1])

    def drop(self, job: J) -> tuple[type, float] | None:
        return self._watched.pop(job, None)
