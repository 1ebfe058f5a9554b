"""The calls that threads have under way on a disk. None can be cancelled, and any may never return."""

import threading
from collections import defaultdict
from collections.abc import Callable
from time import monotonic

HUNG_S = 10.0


class Calls:
    """Enter it around each call, which must be of bounded size."""

    def __init__(self) -> None:
        self._began_s = defaultdict[int, list[float]](list)  # By thread, innermost last.

    def __enter__(self) -> None:
        self._began_s[threading.get_ident()].append(monotonic())

    def __exit__(self, *_: object) -> None:
        self._began_s[threading.get_ident()].pop()

    def note_progress(self) -> None:
        """Count the next step of a long loop as a call of its own."""
        self._began_s[threading.get_ident()][-1] = monotonic()

    @property
    def are_hung(self) -> bool:
        since_s = monotonic() - HUNG_S
        return any(at_s < since_s for stack in list(self._began_s.values()) for at_s in stack[-1:])


class InUse:
    """Keeps a file open while any thread has entered it, and makes nobody wait for that.

    A request that is cancelled closes its files, but its threads go on. If the descriptor were closed under
    one of them, its next call would reach whichever file or socket had taken the number.
    """

    def __init__(self, calls: Calls, release: Callable[[], None]) -> None:
        self._calls, self._lock, self._users = calls, threading.Lock(), 0
        self._release: Callable[[], None] | None = release
        self._closed = False

    def __enter__(self) -> None:
        with self._lock:
            if self._closed:
                raise ValueError("the file has been closed")
            self._users += 1
        self._calls.__enter__()

    def __exit__(self, *_: object) -> None:
        self._calls.__exit__()
        with self._lock:
            self._users -= 1
        if self._closed:
            self.close()

    def close(self) -> None:
        with self._lock:
            self._closed = True
            if self._users or not (release := self._release):
                return
            self._release = None
        with self._calls:
            release()
