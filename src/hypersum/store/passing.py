"""Copies that are needed only for a moment, such as the shards from which another is worked out.

They lie on the disk if it has room, and otherwise in memory. So a full disk keeps no capture from being read.
"""

import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from hypersum.errors import DiskFull
from hypersum.store.blobs import Blobs
from hypersum.store.drafts import Draft
from hypersum.store.memory_files import memory_file
from hypersum.store.room import Claim, Claims, Purpose

SHARD_BYTES = 2**25  # The largest that `hypersum send` makes.
MEMORY_BYTES = 6 * SHARD_BYTES  # For each process. To decode a shard takes five.


class _InMemory(Draft):
    def __init__(self, blobs: Blobs, claim: Claim, size: int) -> None:
        super().__init__(blobs, claim, size)
        self._opened = os.fdopen(memory_file("draft"), "r+b")
        self.path = Path(f"/proc/self/fd/{self._opened.fileno()}")


class PassingCopies:
    def __init__(self, blobs: Blobs) -> None:
        self._blobs, self._memory = blobs, Claims()

    @contextmanager
    def draft(self, purpose: Purpose, size: int) -> Iterator[Draft]:
        """It can't be committed. A reader gets no memory, since it could keep that for long."""
        size = min(size, SHARD_BYTES)  # It may be a reader's word. A draft claims more as it grows.
        with ExitStack() as stack:
            try:
                draft = stack.enter_context(self._blobs.draft(purpose, size, cached_bytes=size))
            except DiskFull:
                if purpose == "read" or self._memory.held_bytes + size > MEMORY_BYTES:
                    raise
                draft = _InMemory(self._blobs, Claim(self._memory, purpose, size), size)
                stack.callback(draft.close)
            yield draft
