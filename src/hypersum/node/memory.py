"""Gives freed memory back to the system before a process outgrows its core's gibibyte.

Freed buffers are kept for reuse, and the holes that they leave only add up. After a day's backlog
they were two thirds of a node. Filling them again costs page faults, so a small process keeps them.
"""

import asyncio
import mmap
from contextlib import suppress
from pathlib import Path

from hypersum.native import _loops

ROOMY_BYTES = 704 << 20  # A scan or a task may take 300 MiB more before the next look.
GROWTH_BYTES = 64 << 20  # A process that really uses more than that isn't trimmed again until it has grown.
LOOK_S = 0.5


def resident_bytes() -> int:
    return int(Path("/proc/self/statm").read_text().split()[1]) * mmap.PAGESIZE


async def give_back() -> None:
    left = 0
    while True:
        await asyncio.sleep(LOOK_S)
        with suppress(OSError):  # No descriptor is left just now.
            if (size := resident_bytes()) > max(ROOMY_BYTES, left + GROWTH_BYTES):
                _loops.release_freed_memory()  # Any thread that allocates would wait for it anyway.
                left = resident_bytes()
            else:
                left = min(left, size)
