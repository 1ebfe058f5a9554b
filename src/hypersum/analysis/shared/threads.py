"""Overlaps a reader's waits on the store, and stops the others when one fails or the reader gives up."""

import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from contextvars import ContextVar
from typing import TypeVar

from hypersum.errors import HypersumError

T = TypeVar("T")
R = TypeVar("R")

READERS = 8

# An event for the pool that this thread is of, and for each pool whose thread waits for that one.
_endings: ContextVar[tuple[threading.Event, ...]] = ContextVar("endings", default=())


def each(function: Callable[[T], R], items: Sequence[T], workers: int = READERS) -> list[R]:
    """Map over items that wait on the store, several at a time."""
    if min(len(items), workers) <= 1:
        return [function(item) for item in items]
    with helpers(workers) as pool:
        return list(pool.map(function, items))


@contextmanager
def helpers(count: int) -> Iterator[ThreadPoolExecutor]:
    """Yield threads whose work is called off when the block ends, as it does at Ctrl-C."""
    ended = threading.Event()
    pool = ThreadPoolExecutor(count, initializer=_endings.set, initargs=((*_endings.get(), ended),))
    try:
        yield pool
    finally:
        ended.set()
        pool.shutdown(cancel_futures=True)


def cancel_check() -> Callable[[], None]:
    """Return a function that raises, on any thread, once nobody waits for the calling thread's work."""
    endings = _endings.get()

    def check() -> None:
        if any(ended.is_set() for ended in endings):
            raise HypersumError("the question was abandoned")

    return check
