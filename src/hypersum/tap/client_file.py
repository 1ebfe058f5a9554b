"""Runs a watcher, and starts it afresh whenever its client file is replaced."""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from hypersum.errors import Denied, HypersumError
from hypersum.tap import state
from hypersum.tap.sender import Sender
from hypersum.tap.watch import Watcher


def watch(
    client_file: Path, connect: Callable[[], Sender], start: Callable[[Sender], Watcher], greeting: str
) -> None:
    """Watch until the token is refused. `connect` reads the file, and raises if it isn't usable."""
    seen = _content(client_file)
    sender, before = connect(), None

    def is_replaced() -> bool:
        nonlocal seen, sender
        if (content := _content(client_file)) not in (b"", seen):
            seen = content
            try:
                sender = connect()
                return True
            except HypersumError as error:
                watcher.sender.on_note(f"{error}; the watcher goes on with the earlier client file")
        return False

    while True:
        watcher = start(sender)
        # The operator has moved this very watcher to another cluster, so it owes the old one nothing.
        if before and before.presence.watcher != watcher.presence.watcher:
            with suppress(OSError, HypersumError):
                state.withdraw(before.cluster, before.presence.watcher)
                before.poster.take_down()
        try:
            watcher.run(greeting, is_replaced)
        except Denied:
            if not is_replaced():
                raise
        before, greeting = watcher, f"{client_file} has been replaced, and the new one is in use"


def _content(path: Path) -> bytes:
    with suppress(OSError):
        return path.read_bytes()
    return b""
