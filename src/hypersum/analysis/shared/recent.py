"""A cache of bounded size, for things that are named by a digest and so can't go stale."""

from collections import OrderedDict
from typing import Generic, TypeVar

from hypersum.forks import Lock

K = TypeVar("K")
V = TypeVar("V")

_ENTRY_BYTES = 250


class Recent(Generic[K, V]):
    """It drops what was used longest ago. Thread-safe."""

    def __init__(self, most_bytes: int) -> None:
        self._entries: OrderedDict[K, tuple[V, int]] = OrderedDict()
        self._room, self._lock = most_bytes, Lock()

    def get(self, key: K) -> V | None:
        with self._lock:
            if entry := self._entries.get(key):
                self._entries.move_to_end(key)
            return entry[0] if entry else None

    def put(self, key: K, value: V, size: int) -> None:
        with self._lock:
            if key not in self._entries:
                self._entries[key] = value, size + _ENTRY_BYTES
                self._room -= size + _ENTRY_BYTES
            while self._room < 0 and self._entries:
                self._room += self._entries.popitem(last=False)[1][1]
