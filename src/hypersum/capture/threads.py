"""Spread a pipeline of iterators over threads, without changing what it yields or in what order."""

from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from concurrent.futures import CancelledError, Executor, Future, ThreadPoolExecutor
from itertools import count, islice, pairwise, repeat
from queue import SimpleQueue
from typing import Any, TypeVar

T = TypeVar("T")
U = TypeVar("U")
_Turns = list["SimpleQueue[bool]"]  # For each step, whether the item before has got through it.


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


def relay(
    threads: int, start: Callable[[int], Any], steps: Sequence[Callable[[Any], Any]]
) -> Generator[Any, None, None]:
    """Yield what `steps` make of `start(0)`, `start(1)` and so on, until the result is closed.

    Each step sees the items one at a time and in order, as it would in a thread of its own. But here
    an item stays in one thread, and so in one core's cache, and only the turn to take a step moves.
    """

    def run(item: tuple[int, tuple[_Turns, _Turns]]) -> Any:
        number, (turns, next_turns) = item
        try:
            value = start(number)
            for step, turn, next_turn in zip(steps, turns, next_turns, strict=True):
                if not turn.get():
                    raise CancelledError  # An earlier item has failed, and the caller sees that first.
                value = step(value)
                next_turn.put(True)
            return value
        finally:
            for next_turn in next_turns:
                next_turn.put(False)

    def all_turns() -> Iterator[_Turns]:
        for number in count():
            turns: _Turns = [SimpleQueue() for _ in steps]
            for turn in () if number else turns:
                turn.put(True)
            yield turns

    # No item is cancelled, since a later one might have started, and would wait for it for ever.
    with ThreadPoolExecutor(threads) as pool:
        yield from in_order(pool, 2 * threads, run, enumerate(pairwise(all_turns())))
