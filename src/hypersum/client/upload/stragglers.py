"""Tells which of an upload's jobs have taken far longer than its others did, on a node that still answers."""

from collections import defaultdict, deque
from collections.abc import Callable, Hashable, Mapping
from math import inf
from typing import Generic, TypeVar

J = TypeVar("J", bound=Hashable)

FACTOR = 2.5
SAMPLES = 8
Kind = tuple[type, float]  # The jobs that it compares with, and how many of those it is worth.


class Stragglers(Generic[J]):
    def __init__(self) -> None:
        self._watched: dict[J, tuple[Kind, float]] = {}  # With when each began.
        self._took_s: dict[type, deque[float]] = defaultdict(lambda: deque(maxlen=SAMPLES))

    def watch(self, kinds: Mapping[J, Kind], now_s: float) -> None:
        """These are the jobs that now wait for nothing but their node."""
        self._watched = {job: self._watched.get(job, (kind, now_s)) for job, kind in kinds.items()}

    def restart(self, has_got_further: Callable[[J], bool], now_s: float) -> None:
        """To give such a job to another node would throw away most of it."""
        for job in filter(has_got_further, list(self._watched)):
            self._watched[job] = self._watched[job][0], now_s

    def late(self, now_s: float, slack_s: float) -> list[J]:
        usual_s = {like: sorted(took)[len(took) // 2] for like, took in self._took_s.items() if len(took) > 1}
        # No later piece is counted before a file's first, so those compare with the shards.
        other_s = max(usual_s.values(), default=inf)
        return [
            job
            for job, ((like, worth), at_s) in self._watched.items()
            if now_s - at_s > slack_s + FACTOR * worth * usual_s.get(like, other_s)
        ]

    def end(self, job: J, now_s: float) -> None:
        """One that is overtaken counts too, so that the limit rises when everything slows down."""
        if watched := self.drop(job):
            (like, worth), at_s = watched
            self._took_s[like].append((now_s - at_s) / worth)

    def drop(self, job: J) -> tuple[Kind, float] | None:
        return self._watched.pop(job, None)
