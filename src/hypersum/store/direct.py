"""Move bulk bytes between memory and the disk without the page cache.

A capture is written once and seldom read. On a virtual machine, filling fresh pages of the cache with it cost
3.5 ns a byte, which is more than counting it. Direct I/O costs 0.1 (journal/backlog.md).

It is a request, and nothing says whether it was met. ZFS up to 2.2 takes it and still reads from its own
cache, which no process can empty (journal/outside-assumptions.md).
"""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import numpy as np

ALIGNMENT = 4096  # Of the memory, the offset and the size.


def aligned(size: int) -> memoryview:
    """Return room for at least `size` bytes, in whole blocks. The allocator reuses it."""
    size += -size % ALIGNMENT
    memory = np.empty(size + ALIGNMENT, np.uint8)
    return memory.data[-memory.ctypes.data % ALIGNMENT :][:size]


@contextmanager
def bypassing_cache(descriptor: int) -> Iterator[None]:
    flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
    with suppress(OSError):  # It is only a hint, which some file systems don't take.
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags | os.O_DIRECT)
    try:
        yield
    finally:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags)
