"""A forked child must not share its parent's connections, nor wait for a lock that a lost thread held."""

import concurrent.futures.thread  # noqa: F401
import os
import threading
from collections.abc import Callable
from typing import Any, Generic, TypeVar
from weakref import WeakKeyDictionary

T = TypeVar("T")

# Python and other libraries have locks of their own, which a child can't free. So a fork waits for these.
# Whoever holds one may take a later one, and never an earlier.
LIBRARIES = threading.RLock()  # For a late import, and for a library that imports as it goes.
COMPUTING = threading.RLock()  # For one scan's cells.
BRIEF = threading.RLock()  # For SQLite, OpenSSL, and for starting a process.
_AWAITED = LIBRARIES, COMPUTING, BRIEF

_starts: WeakKeyDictionary[Any, Callable[[Any], None]] = WeakKeyDictionary()


def per_process(owner: T, start: Callable[[T], None]) -> None:
    """Call `start(owner)` now, and again in each forked child, for as long as the owner lives."""
    start(owner)
    _starts[owner] = start


class Lock:
    """It is free in a forked child, so whatever it guards must make sense at any moment."""

    def __init__(self) -> None:
        per_process(self, Lock._start)

    def _start(self) -> None:
        self._lock = threading.Lock()

    def __enter__(self) -> None:
        self._lock.acquire()

    def __exit__(self, *_: object) -> None:
        self._lock.release()


class cached(Generic[T]):
    """`functools.cached_property` as it is from Python 3.12. In 3.11 all instances share a lock."""

    def __init__(self, make: Callable[[Any], T]) -> None:
        self._make = make

    def __get__(self, owner: object, _: type | None = None) -> T:
        if owner is None:
            return self  # type: ignore[return-value]
        value: T = vars(owner).setdefault(self._make.__name__, self._make(owner))
        return value


def _start_again() -> None:
    for owner, start in list(_starts.items()):
        start(owner)


# The last to register goes first. So the locks of thread pools and of `logging`, which are imported above,
# are still free for those whom a fork waits for.
for _lock in reversed(_AWAITED):
    os.register_at_fork(before=_lock.acquire, after_in_parent=_lock.release, after_in_child=_lock.release)
os.register_at_fork(after_in_child=_start_again)
