"""Output that fails when its reader has stopped, and so can't stop a watcher from sending."""

import errno
import os
import select
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import Future, wait
from contextlib import contextmanager, redirect_stderr, redirect_stdout
from typing import Any, TextIO, cast

PATIENCE_S = 5.0  # For a slow reader. Once that has run out, nothing waits until it reads again.


class _Unblocked:
    """The descriptor stays blocking, since other processes may share it. So a thread waits in the write."""

    def __init__(self, stream: TextIO) -> None:
        self._stream, self._lock, self._begun = stream, threading.Lock(), ""
        self._writing: Future[None] | None = None

    def write(self, text: str) -> int:
        try:
            descriptor = self._stream.fileno()
        except (OSError, ValueError):  # It has none, or writing will say what is wrong.
            return self._stream.write(text)
        with self._lock:
            lines, newline, self._begun = (self._begun + text).rpartition("\n")
            if not newline:  # A line is written or dropped whole.
                return len(text)
            data = (lines + newline).encode(self._stream.encoding, self._stream.errors or "strict")
            if not self._writing or self._writing.done():
                self._writing = writing = Future[None]()
                threading.Thread(target=_write, args=(descriptor, data, writing), daemon=True).start()
                if wait([writing], PATIENCE_S).done:
                    writing.result()
                    return len(text)
        raise BlockingIOError(errno.EAGAIN, "nothing reads it")

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)


def _write(descriptor: int, data: bytes, outcome: Future[None]) -> None:
    """It goes round the stream's buffer, whose lock would keep the program from ending."""
    try:
        while data:
            try:
                data = data[os.write(descriptor, data) :]
            except BlockingIOError:
                select.select([], [descriptor], [])
    except OSError as error:
        outcome.set_exception(error)
    else:
        outcome.set_result(None)


@contextmanager
def unblocked_output() -> Iterator[None]:
    out, err = (cast(TextIO, _Unblocked(stream)) for stream in (sys.stdout, sys.stderr))
    with redirect_stdout(out), redirect_stderr(err):
        yield
