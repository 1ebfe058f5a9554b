"""Logs where an event loop is once it has worked for a second without a turn, which may cost a term.

It goes by the loop's own CPU time, so a paused process or a busy machine logs nothing.
"""

import asyncio
import logging
import sys
import threading
import time
import traceback
from contextlib import suppress

log = logging.getLogger(__name__)

LONG_S = 1.0
LOOK_S = 0.5


async def tell_of_long_steps() -> None:
    loop, thread = asyncio.get_running_loop(), threading.get_ident()
    clock, turned, ended = time.pthread_getcpuclockid(thread), threading.Event(), threading.Event()

    def watch() -> None:
        began_s: float | None = None
        while not ended.wait(LOOK_S):
            if turned.is_set():
                turned.clear()
                began_s = time.clock_gettime(clock)
                with suppress(RuntimeError):  # The loop has just been closed.
                    loop.call_soon_threadsafe(turned.set)
            elif began_s is not None and time.clock_gettime(clock) - began_s > LONG_S:
                stack, began_s = "".join(traceback.format_stack(sys._current_frames()[thread])), None
                log.warning("one step has taken over %g s", LONG_S, extra={"fields": {"stack": stack}})

    turned.set()
    threading.Thread(target=watch, name="long-steps", daemon=True).start()
    try:
        await loop.create_future()
    finally:
        ended.set()
