"""Lets a thread's additions stand still between two native calls, each of which takes a fraction of a second.

A low priority wouldn't do. The kernel may stop such a thread while it holds the GIL, and with it all others.
"""

import threading
from collections.abc import Callable
from time import sleep

POLL_S = 0.02


class _Thread(threading.local):
    def __init__(self) -> None:
        self.must_wait: Callable[[], bool] = bool


_thread = _Thread()


def pause_while(must_wait: Callable[[], bool]) -> None:
    """Set the rule of this thread."""
    _thread.must_wait = must_wait


def pause() -> None:
    while _thread.must_wait():
        sleep(POLL_S)
