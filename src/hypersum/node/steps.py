"""Tells the caller of a long request that its work gets further, and not only that the node is alive.

A stored file may need many offers and readings, and its sender gives up if it gets no further.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass

from hypersum.protocol.uploads import PAD, STEP


@dataclass
class _Steps:
    untold: int = 0

    def pad(self) -> bytes:
        count, self.untold = self.untold, 0
        return STEP * count or PAD


_of_request = ContextVar[_Steps]("steps")


@contextmanager
def counted() -> Iterator[Callable[[], bytes]]:
    """Yield what gives a reply's next padding. It tells of the steps of the tasks that begin within."""
    token = _of_request.set(steps := _Steps())
    try:
        yield steps.pad
    finally:
        _of_request.reset(token)


def note() -> None:
    _of_request.get(_Steps()).untold += 1
