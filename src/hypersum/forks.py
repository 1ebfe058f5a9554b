"""A forked child must not share its parent's connections, nor wait for a lock that a lost thread held."""

import os
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, Generic, TypeVar
from weakref import WeakKeyDictionary, finalize

T = TypeVar("T")

ENDING_S = 5.0  # The longest wait for a thread's end, in case its number has gone to another.

_own, _ending = threading.local(), set[int]()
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
        self._lock = threading.RLock()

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


class _Mark:
    """It lives as long as Python runs in its thread."""


def await_this_thread() -> None:
    """Have forks wait while this thread ends.

    OpenSSL tidies up for a thread under a lock, after Python has let go of it.
    """
    if not hasattr(_own, "mark"):
        _own.mark = _Mark()
        finalize(_own.mark, _note_ending, threading.get_native_id())


def _note_ending(thread: int) -> None:
    _ending.add(thread)
    _forget_ended()


def _forget_ended() -> None:
    _ending.difference_update([own for own in _ending.copy() if not Path(f"/proc/self/task/{own}").exists()])


def _await_endings() -> None:
    deadline_s = time.monotonic() + ENDING_S
    _forget_ended()
    while _ending and time.monotonic() < deadline_s:
        time.sleep(0.001)
        _forget_ended()
    _ending.clear()


def _start_again() -> None:
    for owner, start in list(_starts.items()):
        start(owner)


os.register_at_fork(before=_await_endings, after_in_child=_start_again)
