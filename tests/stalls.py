"""For tests that depend on real time, on a machine that may stand still for seconds."""

import os
import threading
import time
from contextlib import contextmanager

TICK_S = 0.02
STALL_S = 1.0


@contextmanager
def _turns(work):
    """Yield a growing list of the seconds that each turn of a thread took, with the rest before it."""
    taken_s, ended = [], threading.Event()

    def turn(last_s):
        while not ended.wait(TICK_S):
            work()
            taken_s.append(time.monotonic() - last_s)
            last_s += taken_s[-1]

    (thread := threading.Thread(target=turn, args=[time.monotonic()])).start()
    try:
        yield taken_s
    finally:
        ended.set()
        thread.join()


@contextmanager
def waking_clock():
    """Yield a clock that stands still whenever this process does."""
    began_s = time.monotonic()
    with _turns(lambda: None) as taken_s:
        yield lambda: began_s + TICK_S * len(taken_s)


@contextmanager
def stall_meter(folder):
    """Yield a function that says for how many seconds the machine, or the folder's disk, has stood still."""

    def sync():
        os.pwrite(file.fileno(), b".", 0)
        os.fsync(file.fileno())

    def stalled_s():
        seen = len(taken_s)
        while len(taken_s) == seen:  # A stall may be under way.
            time.sleep(TICK_S)
        return sum(seconds for seconds in taken_s if seconds > STALL_S)

    with (folder / "stall-meter").open("wb") as file, _turns(sync) as taken_s:
        yield stalled_s
