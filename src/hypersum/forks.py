"""A forked child must not share its parent's connections, nor wait for a lock that a lost thread held."""

import os
import sys
import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from traceback import walk_stack
from types import SimpleNamespace
from typing import Any, Generic, NoReturn, TypeVar
from weakref import WeakKeyDictionary, finalize

from hypersum.errors import HypersumError
from hypersum.paths import exists

T = TypeVar("T")

ENDING_S = 5.0  # The longest wait for a thread's end, in case its number has gone to another.

_own = threading.local()
_ended: deque[int] = deque(maxlen=256)  # The latest threads to leave Python. Earlier ones are long gone.
_public_modules = {"hypersum"}
_fork = SimpleNamespace(is_during_a_call=False, is_unsafe=False)  # The coming fork, and this process.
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


class Public:
    """A class of the Python interface. Its objects can't be used in a child that was forked during a call.

    Such a child inherits the locks that the calling thread held inside SQLite, OpenSSL or an import, and
    would wait for them for ever. Nothing is checked until a fork, so ordinary calls pay nothing.
    """

    def __init_subclass__(cls, **options: Any) -> None:
        super().__init_subclass__(**options)
        _public_modules.add(cls.__module__)


def refuse_if_forked_in_a_call() -> None:
    if _fork.is_unsafe:
        _refuse()


def _refuse(*_: object) -> NoReturn:
    raise HypersumError(
        "this process was forked while another thread was in a call of hypersum, so it could hang: "
        "fork between calls, or use multiprocessing's `spawn` or `forkserver`"
    )


def _is_another_thread_in_a_call() -> bool:
    return any(
        frame.f_globals.get("__name__") in _public_modules
        for thread, innermost in sys._current_frames().items()
        if thread != threading.get_ident()
        for frame, _ in walk_stack(innermost)
    )


class _Mark:
    """It lives as long as Python runs in its thread."""


def await_this_thread() -> None:
    """Have forks wait while this thread ends.

    OpenSSL tidies up for a thread under a lock, after Python has let go of it and `join` has returned.
    """
    if not hasattr(_own, "mark"):
        _own.mark = _Mark()
        finalize(_own.mark, _ended.append, threading.get_native_id())


def _before_fork() -> None:
    deadline_s = time.monotonic() + ENDING_S
    with suppress(IndexError):
        while True:
            task = Path(f"/proc/self/task/{_ended.pop()}")
            while exists(task) and time.monotonic() < deadline_s:
                time.sleep(0.001)
    _fork.is_during_a_call = _is_another_thread_in_a_call()


def _in_child() -> None:
    for owner, start in list(_starts.items()):
        start(owner)
    if _fork.is_during_a_call:
        _fork.is_unsafe = True
        Public.__getattribute__ = _refuse  # type: ignore[method-assign]


os.register_at_fork(before=_before_fork, after_in_child=_in_child)
