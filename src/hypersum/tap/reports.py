"""A watcher's report to its cluster, whose reply says which of the tap's days are in the home archive."""

import socket
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from contextlib import suppress
from functools import cache, partial
from math import inf
from time import monotonic

from hypersum.client.net.threads import meanwhile
from hypersum.errors import HypersumError, Unavailable
from hypersum.protocol import api
from hypersum.tap import state
from hypersum.tap.disk.facts import digest_of
from hypersum.tap.file import State
from hypersum.tap.spool import Spool

REPORT_S = 30.0
AGAIN_S = 3.0  # After a failure. The cluster waits only for ledgers that it has heard of.


class Reports:
    """They go from another thread, so that they hold up no file. One that fails is simply made again."""

    def __init__(self, driver: Spool, watcher: str) -> None:
        self._driver, self._watcher = driver, watcher
        self._taps, self._begun_s = dict[str, bool](), -inf
        self._running: Future[bool] | None = None

    def make(self) -> None:
        """Begin a report for each tap, if that is due."""
        has_failed = (
            self._running
            and self._running.done()
            and not self._running.exception()
            and not self._running.result()
        )
        is_due = monotonic() >= self._begun_s + (AGAIN_S if has_failed else REPORT_S)
        taps = {tap: self._has_lost(tap) for tap in self._driver.books}
        is_due |= self._taps != taps
        if is_due and (not self._running or self._running.done()):
            self._taps, self._begun_s = taps, monotonic()
            calls = [self._driver.check_in(book, self._of(book.tap)) for book in self._driver.books.values()]
            self._running = meanwhile(partial(_make_all, calls))

    def _of(self, tap: str) -> api.Watcher:
        unsent = self._driver.books[tap].busy.values()
        size = sum(max(0, one.stamp.size - (one.appended.size if one.appended else 0)) for one in unsent)
        gave_way_s, is_full = self._driver.gave_way_s[tap], self._driver.is_full(tap)
        return api.Watcher(
            self._watcher,
            socket.gethostname(),
            _release(),
            size,
            gave_way_s,
            is_full=is_full,
            signer=self._signer(tap),
            unposted=len(self._driver.poster.unposted),
        )

    def _signer(self, tap: str) -> api.Signer:
        """A ledger is for the folders of all its watchers."""
        names, succeeded = {*self._driver.presence.claim.names}, set[str]()
        with suppress(OSError):
            for cluster, _, claim in state.claims():
                if cluster == self._driver.cluster and tap in claim.taps:
                    (succeeded if claim.is_succeeded else names).update(claim.names)
        folders = sorted(names) if len(names) <= api.MOST_FOLDERS else [digest_of(sorted(names))]
        host, has_lost = socket.gethostname(), self._has_lost(tap)
        others = (
            tuple(sorted(some)[: api.MOST_FOLDERS]) for some in (self._driver.inner_names(tap), succeeded)
        )
        return api.Signer(state.signer_id(), host, tuple(folders), has_lost, state.own_name(), *others)

    def _has_lost(self, tap: str) -> bool:
        book = self._driver.books[tap]
        return any(book.holds_an_unsigned_day(one) for one in book.away.values() if one.state is State.LOST)


@cache
def _release() -> str:
    from importlib.metadata import version

    return version("hypersum")


def _make_all(calls: Iterable[Callable[[], None]]) -> bool:
    """Return False if the cluster was out of reach."""
    for call in calls:
        try:
            call()
        except Unavailable:
            return False
        except HypersumError:
            pass  # Sending says what is wrong.
    return True
