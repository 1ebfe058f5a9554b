"""Overlaps a reader's waits on the store."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")
R = TypeVar("R")

READERS = 8


def each(function: Callable[[T], R], items: Sequence[T], workers: int = READERS) -> list[R]:
    """Map over items that wait on the store, several at a time."""
    if min(len(items), workers) <= 1:
        return [function(item) for item in items]
    with ThreadPoolExecutor(workers) as pool:
        return list(pool.map(function, items))
