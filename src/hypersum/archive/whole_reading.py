"""An archive as `verify` reads it: by whole blobs, as a take-back does, since those have checksums too."""

import threading
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Iterable
from typing import Any

from hypersum.archive.entries import Entry
from hypersum.archive.reading import Archive

KEPT_BYTES = 2**29  # Of the blobs that were read last, since one holds many tiles.


class WholeReading(Archive):
    def __init__(self, address: str) -> None:
        super().__init__(address)
        self._kept, self._kept_bytes, self._checked = OrderedDict[str, bytes](), 0, set[str]()
        self._lock, self._turns = threading.Lock(), defaultdict[str, threading.Lock](threading.Lock)

    def stretch(self, blob: str, offset: int, size: int) -> bytes:
        with self._lock:
            turn = self._turns[blob]
        with turn:
            if (data := self._kept.get(blob)) is None:
                self._keep(blob, data := self.blob(blob))
        return data[offset : offset + size]

    def _keep(self, blob: str, data: bytes) -> None:
        with self._lock:
            self._checked.add(blob)
            self._kept_bytes += len(data)
            while self._kept and self._kept_bytes > KEPT_BYTES:
                self._kept_bytes -= len(self._kept.popitem(last=False)[1])
            self._kept[blob] = data

    def read_the_rest(self, entry: Entry, each: Callable[..., Iterable[Any]]) -> None:
        list(each(lambda blob: len(self.blob(blob)), sorted(self.blobs_of(entry, each) - self._checked)))
