"""A queue in which no reader can keep another waiting, however much it asks for."""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import count

from hypersum.protocol.jobs import TOKEN_DIGITS

LOOK_S = 0.2  # How often one that waits checks that its reader is still there.
REMEMBERED = 4096  # Tokens and queries.


class Turns:
    """The next turn goes to the token that had one longest ago, and there to the query that did."""

    def __init__(self, at_once: int) -> None:
        self._free, self._lock, self._clock = at_once, threading.Lock(), count(1)
        self._waiting: dict[threading.Event, str] = {}  # Each one's query, in order of arrival.
        self._served: dict[str, int] = {}

    @contextmanager
    def taken(self, query: str, check: Callable[[], None]) -> Iterator[None]:
        """Wait for a turn, unless `check` raises meanwhile."""
        with self._lock:
            self._waiting[granted := threading.Event()] = query
            self._grant()
        try:
            while not granted.wait(LOOK_S):
                check()
            check()
            yield
        finally:
            with self._lock:
                self._free += self._waiting.pop(granted, None) is None
                self._grant()

    def _grant(self) -> None:
        def last_served(waiter: threading.Event) -> tuple[int, int]:
            query = self._waiting[waiter]
            return self._served.get(query[:TOKEN_DIGITS], 0), self._served.get(query, 0)

        if len(self._served) > REMEMBERED:
            self._served.clear()
        while self._free and self._waiting:
            query = self._waiting.pop(waiter := min(self._waiting, key=last_served))
            self._served[query] = self._served[query[:TOKEN_DIGITS]] = next(self._clock)
            self._free -= 1
            waiter.set()
