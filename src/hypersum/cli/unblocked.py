"""Output that fails when its reader has stopped, and so can't stop a watcher from sending."""

import errno
import select
import sys
from collections.abc import Iterator
from contextlib import contextmanager, redirect_stderr, redirect_stdout, suppress
from typing import Any, TextIO, cast

PATIENCE_S = 5.0  # For a slow reader. Once that has run out, nothing waits until it reads again.


class _Unblocked:
    """The descriptor stays blocking, since other processes may share it. A pipe with room takes a line."""

    def __init__(self, stream: TextIO) -> None:
        self._stream, self._is_blocked = stream, False

    def write(self, text: str) -> int:
        with suppress(OSError, ValueError):  # It has no descriptor, or writing will say what is wrong.
            self._is_blocked = not select.select([], [self._stream], [], PATIENCE_S * (not self._is_blocked))[
                1
            ]
        if self._is_blocked:
            raise BlockingIOError(errno.EAGAIN, "nothing reads it")
        return self._stream.write(text)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)


@contextmanager
def unblocked_output() -> Iterator[None]:
    out, err = (cast(TextIO, _Unblocked(stream)) for stream in (sys.stdout, sys.stderr))
    with redirect_stdout(out), redirect_stderr(err):
        yield
