"""Results that the console's readers share."""

import threading
from collections import OrderedDict
from collections.abc import Callable, Hashable
from concurrent.futures import Future
from typing import Generic, TypeVar

T = TypeVar("T")


class Recent(Generic[T]):
    """The latest results. Callers who want one that is under way wait for it, and a failure isn't kept."""

    def __init__(self, size: int, keeps: Callable[[T], bool] = lambda _: True) -> None:
        self._size, self._keeps = size, keeps
        self._results: OrderedDict[Hashable, Future[T]] = OrderedDict()
        self._lock = threading.Lock()

    def get(self, key: Hashable, make: Callable[[], T]) -> T:
        mine: Future[T] = Future()
        with self._lock:
            result = self._results.setdefault(key, mine)
            self._results.move_to_end(key)
            if len(self._results) > self._size:
                self._results.popitem(last=False)
        if result is mine:
            try:
                mine.set_result(make())
            except Exception as error:
                mine.set_exception(error)
            if mine.exception() or not self._keeps(mine.result()):
                with self._lock:
                    self._results.pop(key, None)
        return result.result()
