"""Reads the pipes that `send` is given, so that no signal, failed upload or full disk discards their input.

A pipe is one upload, which is acknowledged only at its end. What has been read from it is nowhere else.
"""

import os
import select
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from io import FileIO
from pathlib import Path
from typing import BinaryIO, Self

from hypersum.client.upload.bodies import CHUNK_BYTES, Body
from hypersum.errors import DiskFull

WARN_S = 10.0
# The writer usually gets the same signal, writes out its buffer and ends. One that goes on is cut off.
GRACE_S = 3.0
LAST_BYTES = 2**26  # After that time, what is ready is still read, up to this much.
POLL_MS = 100
PREFIX = "hypersum-unsent-"


def _read(pipe: BinaryIO) -> bytes:
    return pipe.read(CHUNK_BYTES)


class Pipes:
    def __init__(self) -> None:
        self.has_begun = False  # One has been opened, so there may be something to lose.
        self.stopped_by = 0  # The number of the signal that asked for the end. Its handler sets this.
        self.cut_off: list[DiskFull] = []  # For each that was not read to its end, for lack of room.
        self._spools: list[_Spool] = []

    def halt(self) -> None:
        """Read no more, since the process is about to end. What has been read is then in its file."""
        for spool in self._spools:
            spool.halt()

    def body(self, path: Path, pipe: BinaryIO, on_note: Callable[[str], None]) -> Body:
        """Return what to upload for a pipe. If that fails, the bytes that were read are left in a file."""

        def say(text: str) -> None:
            with suppress(OSError):  # The signal may have ended the reader of these notes too.
                on_note(f"{path}: {text}")

        def while_there_is_room() -> Iterator[bytes]:
            for _ in self.chunks(pipe, say, spool.take_from):
                yield b""  # The spool has it already.
                if spool.failure:
                    cause = f"{spool.path.parent} took no more ({spool.failure.strerror})"
                    remedy = "give $TMPDIR more room, or use `send --watch`"
                    text = f"{path}: only its first {spool.size:,} bytes were read, since {cause}: {remedy}"
                    self.cut_off.append(DiskFull(text))
                    return

        self._spools.append(spool := _Spool(say))
        return Body(while_there_is_room, spool=lambda: spool)

    def chunks(
        self, pipe: BinaryIO, say: Callable[[str], None], read: Callable[[BinaryIO], bytes] = _read
    ) -> Iterator[bytes]:
        """Yield an unbuffered stream's bytes until it ends, or until soon after `stopped_by` is set."""
        self.has_begun = True
        waiting = select.poll()
        waiting.register(pipe, select.POLLIN)
        warn_s: float | None = time.monotonic() + WARN_S
        end_s, is_late, late_bytes = None, False, 0
        while True:
            chunk = read(pipe) if waiting.poll(0 if is_late else POLL_MS) else None
            if chunk == b"":
                return
            if chunk:
                yield chunk
            now_s = time.monotonic()
            if self.stopped_by and end_s is None:
                end_s, warn_s = now_s + GRACE_S, None
                say(
                    "stopping once what has been read is acknowledged. "
                    f"A second signal leaves it in {tempfile.gettempdir()}/{PREFIX}*"
                )
            if is_late := end_s is not None and now_s >= end_s:
                late_bytes += len(chunk or b"")
                if not chunk or late_bytes >= LAST_BYTES:
                    return
            if warn_s is not None and now_s >= warn_s:
                warn_s = None
                say(
                    "nothing of it is safe yet, since a pipe is acknowledged only when it ends. "
                    "For a capture that keeps running, write files to a folder and use `send --watch`"
                )


class _Spool:
    """What has been read, in a file that only an acknowledgement removes. So it outlasts a kill too."""

    def __init__(self, say: Callable[[str], None]) -> None:
        self._say, self._lock, self.size = say, threading.RLock(), 0
        self._is_halted = False
        self._unwritten = b""  # The end of the last chunk, if the file didn't take that.
        self.failure: OSError | None = None

    def __enter__(self) -> Self:
        descriptor, name = tempfile.mkstemp(prefix=PREFIX)
        self._file, self.path = FileIO(descriptor, "r+"), Path(name)
        return self

    def __exit__(self, failed: object, *_: object) -> None:
        with self._lock, self._file as file:
            if not (failed and (kept := file.tell())):
                self.path.unlink(missing_ok=True)
                return
            which = f"the first {kept:,} are" if self._unwritten else "are"
            read = f"the {self.size:,} bytes that were read"
            self._say(f"{read} are not acknowledged, and {which} kept in {self.path}")
            try:
                os.fsync(file.fileno())
            except OSError as error:
                self._say(f"{self.path} may be incomplete: {error.strerror}")

    def halt(self) -> None:
        self._is_halted = True
        if self._lock.acquire(timeout=GRACE_S):
            self._lock.release()

    def take_from(self, pipe: BinaryIO) -> bytes:
        """Read what is ready, unless it could no longer be kept."""
        with self._lock:
            if chunk := b"" if self._is_halted or self._file.closed else _read(pipe):
                self.extend([chunk])
        return chunk

    def extend(self, chunks: Iterable[bytes]) -> None:
        with self._lock:
            self.size += len(data := b"".join(chunks))
            self._unwritten += data
            try:
                while self._unwritten:
                    self._unwritten = self._unwritten[self._file.write(self._unwritten) :]
            except OSError as error:
                self.failure = error

    def read_into(self, offset: int, buffer: memoryview) -> None:
        with self._lock:
            read = os.preadv(self._file.fileno(), [buffer], offset)
            buffer[read:] = self._unwritten[offset + read - self._file.tell() :][: len(buffer) - read]
