"""Ends a wait of the main thread when a signal reaches another, since only the main one runs its handler.

Any thread may get one that was sent while the process was stopped, as by `kill` after Ctrl-Z.
"""

import os
import signal
import threading
import time

NUDGE = signal.SIGWINCH  # It is ignored by default, so a late one harms nothing.
AGAIN_S = 0.1  # The first may come just before a wait, as the signal did.


def wake_at_signals() -> None:
    """Call this on the main thread. An event loop that handles signals takes the job over."""

    def nudge() -> None:
        while numbers := os.read(reading, 4096):
            for pause_s in (0, AGAIN_S) if set(numbers) != {NUDGE} else ():
                time.sleep(pause_s)
                signal.pthread_kill(main, NUDGE)

    (reading, writing), main = os.pipe(), threading.get_ident()
    os.set_blocking(writing, False)
    signal.signal(NUDGE, lambda *_: None)
    signal.set_wakeup_fd(writing, warn_on_full_buffer=False)
    os.register_at_fork(after_in_child=lambda: signal.set_wakeup_fd(-1))
    threading.Thread(target=nudge, name="signals", daemon=True).start()
