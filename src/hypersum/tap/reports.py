"""A watcher's report to its cluster, whose reply says which of the tap's days are in the home archive."""

import socket
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from contextlib import suppress
from functools import cache, partial
from math import inf
from time import monotonic

from hypersum.client.net.threads import meanwhile
from hypersum.errors import HypersumError
from hypersum.protocol import api
from hypersum.tap.spool import Spool

REPORT_S = 30.0


class Reports:
    """They go from another thread, so that they hold up no file. One that fails is simply made again."""

    def __init__(self, driver: Spool, watcher: str) -> None:
        self._driver, self._watcher = driver, watcher
        self._taps, self._begun_s = frozenset[str](), -inf
        self._running: Future[None] | None = None

    def make(self) -> None:
        """Begin a report for each tap, if that is due."""
        is_due = monotonic() >= self._begun_s + REPORT_S or self._taps != self._driver.books.keys()
        if is_due and (not self._running or self._running.done()):
            self._taps, self._begun_s = frozenset(self._driver.books), monotonic()
            calls = [self._driver.check_in(book, self._of(book.tap)) for book in self._driver.books.values()]
            self._running = meanwhile(partial(_make_all, calls))

    def _of(self, tap: str) -> api.Watcher:
        unsent = self._driver.books[tap].busy.values()
        size = sum(max(0, one.stamp.size - (one.appended.size if one.appended else 0)) for one in unsent)
        gave_way_s, is_full = self._driver.gave_way_s[tap], self._driver.is_full(tap)
        return api.Watcher(self._watcher, socket.gethostname(), _release(), size, gave_way_s, is_full=is_full)


@cache
def _release() -> str:
    from importlib.metadata import version

    return version("hypersum")


def _make_all(calls: Iterable[Callable[[], None]]) -> None:
    for call in calls:
        with suppress(HypersumError):  # Sending says what is wrong.
            call()
