"""Encoding on several cores, in order, with a bound on the work in flight."""

import os
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import groupby
from typing import TypeVar

from hypersum.capture import threads
from hypersum.matrix.cells import Cells, concatenate

T = TypeVar("T")
R = TypeVar("R")

MAX_THREADS = 8  # Each holds one batch and its text, about 50 MB.
TEXT_WORDS = 1 << 16  # Key words in a batch of text, whose arrays then fit a core's cache.
GROUP_WORDS = 1 << 18  # And in a Parquet row group.


def on_all_cores(function: Callable[[T], R], items: Iterable[T], most: int = MAX_THREADS) -> Iterator[R]:
    """Like `map`, in order."""
    count = min(len(os.sched_getaffinity(0)), most)
    with ThreadPoolExecutor(count) as pool:
        yield from threads.in_order(pool, count + 2, function, items)


def batches(chunks: Iterable[Cells], key_words: int) -> Iterator[Cells]:
    """Cut the same cells into batches of `key_words`, wherever the store happened to cut them."""
    for section, group in groupby(chunks, lambda cells: cells.section):
        size = max(key_words // section.words, 1)
        held: list[Cells] = []
        room = size
        for cells in group:
            while len(cells) >= room:
                yield concatenate([*held, cells[:room]])
                held, cells, room = [], cells[room:], size
            held.append(cells)
            room -= len(cells)
        if room < size:
            yield concatenate(held)
