"""Keeps a process within its core's gibibyte. journal/backlog-memory.md adds up the parts.

Freed buffers are kept for reuse, and the holes that they leave only add up. After a day's backlog
they were two thirds of a node. Filling them again costs page faults, so a small process keeps them.
"""

import asyncio
import ctypes
import mmap
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from weakref import WeakSet

from aiohttp.base_protocol import BaseProtocol

from hypersum.native import _loops

LENT_BYTES = 256 << 20
ROOMY_BYTES = 640 << 20  # A scan or a task may take 300 MiB more before the next look.
GROWTH_BYTES = 64 << 20  # A process that really uses more than that isn't trimmed again until it has grown.
LOOK_S = 0.25

connections = WeakSet[BaseProtocol]()  # This process's, in both directions.


class Loans:
    """Memory for work that can be left undone: preparing a piece early, and making a sender's parity."""

    def __init__(self) -> None:
        self._lent_bytes = 0

    @contextmanager
    def of(self, size: int) -> Iterator[bool]:
        """Yield whether the block may take so many bytes. Nothing ever waits for them."""
        is_lent = self._lent_bytes + size <= LENT_BYTES
        self._lent_bytes += size * is_lent
        try:
            yield is_lent
        finally:
            self._lent_bytes -= size * is_lent


def resident_bytes() -> int:
    return int(Path("/proc/self/statm").read_text().split()[1]) * mmap.PAGESIZE


def release_read_buffers() -> None:
    """uvloop reads each connection into 256 KiB of its own, which are empty between two turns of the loop."""
    madvise = ctypes.PyDLL(None).madvise  # It keeps the GIL, which it might wait for hundreds of times.
    for link in [one.transport for one in connections]:
        if link and not link.is_closing() and (tls := link.get_extra_info("uvloop.sslproto")):
            start = ctypes.addressof(ctypes.c_char.from_buffer(buffer := tls.get_buffer(0)))
            first, end = -(-start // mmap.PAGESIZE), (start + len(buffer)) // mmap.PAGESIZE
            size = ctypes.c_size_t((end - first) * mmap.PAGESIZE)
            madvise(ctypes.c_void_p(first * mmap.PAGESIZE), size, mmap.MADV_DONTNEED)


async def give_back() -> None:
    left = 0
    while True:
        await asyncio.sleep(LOOK_S)
        with suppress(OSError):  # No descriptor is left just now.
            if (size := resident_bytes()) > max(ROOMY_BYTES, left + GROWTH_BYTES):
                _loops.release_freed_memory()  # Any thread that allocates would wait for it anyway.
                release_read_buffers()
                left = resident_bytes()
            else:
                left = min(left, size)
