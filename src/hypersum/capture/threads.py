"""Spread a pipeline of iterators over threads, without changing what it yields or in what order."""

from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from itertools import islice, repeat
from typing import TypeVar

T = TypeVar("T")
U = TypeVar("U")


def in_order(pool: Executor, depth: int, work: Callable[[T], U], items: Iterable[T]) -> Iterator[U]:
    """Like `map`, with at most `depth` items taken whose results have not been yielded."""
    pending: deque[Future[U]] = deque()
    for item in items:
        pending.append(pool.submit(work, item))
        if len(pending) >= depth:  # Yielding finished results sooner would leave the pool idle meanwhile.
            yield pending.popleft().result()
    while pending:
        yield pending.popleft().result()


def ahead(items: Iterator[T], depth: int) -> Generator[T, None, None]:
    """Run `items` up to `depth` ahead, in a thread of its own. Closing the result ends the thread."""
    thread = ThreadPoolExecutor(1)
    try:
        for taken in in_order(thread, depth, lambda _: list(islice(items, 1)), repeat(None)):
            if not taken:
                return
            yield taken[0]
    finally:
        thread.shutdown(cancel_futures=True)
