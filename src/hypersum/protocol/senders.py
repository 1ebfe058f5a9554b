"""How a sign-off tells the coordinator which uploads its own sender has finished with.

A sender has a random id, and numbers its uploads. A *mark* is both together. Each lease has its upload's
mark, and a sign-off has the lowest that may still be under way. So neither can end another sender's upload.
"""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Annotated

from msgspec import Meta

Mark = Annotated[str, Meta(max_length=32)]
ID_DIGITS = 16


def is_over(upload: str, sign_off: str) -> bool:
    """Whether the upload with one mark was over when its sender made the sign-off with the other."""
    return upload[:ID_DIGITS] == sign_off[:ID_DIGITS] and upload < sign_off


class Marks:
    """Those of one sender. Any thread may use it."""

    def __init__(self) -> None:
        self._id, self._count = "", 0
        self._under_way, self._lock = dict[str, str](), threading.Lock()  # The tap of each.

    def _next(self) -> str:
        self._id = self._id or os.urandom(5).hex()
        return f"{self._id}{os.getpid():06x}{self._count:012x}"  # A forked child is another sender.

    @contextmanager
    def upload(self, tap: str) -> Iterator[str]:
        """Yield the mark of an upload that lasts until the block ends."""
        with self._lock:
            self._under_way[mark := self._next()] = tap
            self._count += 1
        try:
            yield mark
        finally:
            with self._lock:
                del self._under_way[mark]

    def sign_off(self, tap: str) -> str:
        """Return the mark for a sign-off that is made now."""
        with self._lock:
            return min((mark for mark, own in self._under_way.items() if own == tap), default=self._next())
