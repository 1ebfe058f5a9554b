"""Reads the pipes that `send` is given, so that neither a signal nor a failed upload discards their input.

A pipe is one upload, which is acknowledged only at its end. What has been read from it is nowhere else.
"""

import os
import select
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import BinaryIO

from hypersum.client.upload.bodies import CHUNK_BYTES, Body, Source, shard_chunks

WARN_S = 10.0
# The writer usually gets the same signal, writes out its buffer and ends. One that goes on is cut off.
GRACE_S = 3.0
LAST_BYTES = 2**26  # After that time, what is ready is still read, up to this much.
POLL_MS = 100


class Pipes:
    def __init__(self) -> None:
        self.has_begun = False  # One has been opened, so there may be something to lose.
        self.stopped_by = 0  # The number of the signal that asked for the end. Its handler sets this.

    def body(self, pipe: BinaryIO, on_note: Callable[[str], None]) -> Body:
        """Return what to upload for a pipe. If that fails, the bytes that were read are left in a file."""

        def say(text: str) -> None:
            with suppress(OSError):  # The signal may have ended the reader of these notes too.
                on_note(text)

        return Body(lambda: self.chunks(pipe, say), on_failure=lambda read: _keep(read, say))

    def chunks(self, pipe: BinaryIO, say: Callable[[str], None]) -> Iterator[bytes]:
        """Yield an unbuffered stream's bytes until it ends, or until soon after `stopped_by` is set."""
        self.has_begun = True
        waiting = select.poll()
        waiting.register(pipe, select.POLLIN)
        warn_s: float | None = time.monotonic() + WARN_S
        end_s, late_bytes = None, 0
        while True:
            chunk = pipe.read(CHUNK_BYTES) if waiting.poll(POLL_MS) else None
            if chunk == b"":
                return
            if chunk:
                yield chunk
            now_s = time.monotonic()
            if self.stopped_by and end_s is None:
                end_s, warn_s = now_s + GRACE_S, None
                say("stopping once what has been read is acknowledged. A second signal discards it")
            if end_s is not None and now_s >= end_s:
                late_bytes += len(chunk or b"")
                if not chunk or late_bytes >= LAST_BYTES:
                    return
            if warn_s is not None and now_s >= warn_s:
                warn_s = None
                say(
                    "nothing of it is safe yet, since a pipe is acknowledged only when it ends. "
                    "For a capture that keeps running, write files to a folder and use `send --watch`"
                )


def _keep(read: Source, say: Callable[[str], None]) -> None:
    """Save what was read in the folder for temporary files, and say where."""
    if not (size := read.size):
        return
    try:
        descriptor, name = tempfile.mkstemp(prefix="hypersum-unsent-")
        say(f"the {size:,} bytes that were read are not acknowledged, and are kept in {name}")
        with os.fdopen(descriptor, "wb") as file:
            file.writelines(shard_chunks(read, 0, [size], 0))
            file.flush()
            os.fsync(descriptor)
    except OSError as error:
        say(f"not all that was read could be kept: {error.strerror}")
