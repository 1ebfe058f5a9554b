"""Sends files to a cluster, several at once.

One refused file doesn't stop the others. A file is removed only after its acknowledgement, and a
tap signs a day off only when every one of its files was acknowledged.
"""

import os
import stat
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import cache
from io import FileIO
from multiprocessing.pool import ThreadPool
from pathlib import Path

import msgspec

from hypersum.capture import names
from hypersum.capture.files import find_captures
from hypersum.client import tapfiles
from hypersum.client.bodies import file_body, stream_body
from hypersum.client.cluster import UPLOAD_PATIENCE_S, Cluster
from hypersum.client.tapfiles import Stamp
from hypersum.client.transport import Untrusted
from hypersum.errors import Denied, HypersumError, Unavailable
from hypersum.plan.receipt import Ack
from hypersum.protocol import api

JOBS = 8
STDIN = Path("-")


class Vanished(HypersumError):
    """A file was removed between being listed and being opened."""


@dataclass(frozen=True)
class Outcome:
    path: Path
    tap: str
    stamp: Stamp | None  # Of a regular file, from before it was read.
    result: Ack | HypersumError


@dataclass
class Sender:
    cluster: Cluster
    tap: str | None = None  # By default, each file's folder.
    jobs: int = JOBS
    timeout_s: float = UPLOAD_PATIENCE_S
    on_file: Callable[[Ack | HypersumError], None] = lambda _: None
    on_note: Callable[[str], None] = lambda _: None
    on_bytes: Callable[[int], None] = lambda _: None  # Negative when an upload starts again.

    def __post_init__(self) -> None:
        try:
            msgspec.convert(self.tap, api.Name | None)
        except (msgspec.ValidationError, UnicodeError):
            raise HypersumError(f"{self.tap!r} can't name a tap: use 1 to 255 characters, and no /") from None

    def tap_of(self, path: Path) -> str:
        return self.tap or names.tap_of(path)

    def upload(self, paths: Sequence[Path]) -> Iterator[Outcome]:
        """Yield each file's outcome as it comes. Files that are given up unsent have none.

        Raises Unavailable, Untrusted or Denied at the end, once, if files were given up for that reason.
        """
        outages: list[Unavailable | Untrusted] = []
        denials: dict[str, Denied] = {}

        def attempt(path: Path) -> Outcome | None:
            tap = self.tap_of(path)
            try:
                return None if outages or tap in denials else self._upload(path, tap)
            except (Unavailable, Untrusted) as error:
                outages.append(error)
            except Denied as error:
                denials[tap] = error
            return None

        unsent = 0
        with ThreadPool(self.jobs) as pool:  # Its threads are daemons, so Ctrl-C acts at once.
            for outcome in pool.imap_unordered(attempt, paths):
                if outcome:
                    yield outcome
                else:
                    unsent += 1
        for error in (*denials.values(), *outages):
            raise type(error)(f"{unsent:,} of {len(paths):,} files not acknowledged: {error}")

    def sign_off(self, tap: str, day: str) -> None:
        self.cluster.call(api.SignOff(tap, day), busy_s=self.timeout_s)
        self.on_note(f"{tap} has signed off {day}")

    def _upload(self, path: Path, tap: str) -> Outcome:
        counted, stamp, say_once = 0, None, cache(self.on_note)

        def on_sent(total: int) -> None:
            nonlocal counted
            self.on_bytes(total - counted)
            counted = total

        try:
            with ExitStack() as stack:
                # Unbuffered, since Python can't exit while a thread waits in a buffered read.
                file = stack.enter_context(FileIO(0, closefd=False) if path == STDIN else FileIO(path))
                status = os.fstat(file.fileno())
                if stat.S_ISREG(status.st_mode) and file.tell() == 0:
                    stamp, body = None if path == STDIN else Stamp.of(status), file_body(file)
                else:
                    body = stack.enter_context(stream_body(file))
                ack = self.cluster.upload(
                    tap,
                    "stdin" if path == STDIN else names.name_of(path),
                    body,
                    timeout_s=self.timeout_s,
                    on_sent=on_sent,
                    on_retry=lambda error: say_once(f"{path}: trying again: {error}"),
                )
            return Outcome(path, tap, stamp, msgspec.structs.replace(ack, file=names.text_of(path)))
        except (Unavailable, Untrusted, Denied):
            raise
        except HypersumError as error:
            cause = str(error).removeprefix(f"{tap}/").removeprefix(f"{path.name}: ")
            return Outcome(path, tap, stamp, type(error)(f"{path}: {cause}"))
        except OSError as error:
            kind = Vanished if isinstance(error, FileNotFoundError) else HypersumError
            return Outcome(path, tap, stamp, kind(f"{path}: {error.strerror}"))


@dataclass
class SendResult:
    acks: list[Ack] = field(default_factory=list)
    failures: list[HypersumError] = field(default_factory=list)


def send(
    sender: Sender,
    paths: Sequence[Path],
    *,
    done: str | None = None,
    remove_sent: bool = False,
    on_start: Callable[[Sequence[Path]], None] = lambda _: None,
) -> SendResult:
    """Send the captures in `paths`, then sign the day `done` off for each tap that had no failure."""
    if STDIN in paths and not sender.tap:
        raise HypersumError("standard input has no folder to name its tap: give --tap NAME")
    captures, skipped = find_captures(paths)
    for path, reason in skipped:
        sender.on_note(f"{path}: skipped: {reason}")
    taps = {sender.tap} if sender.tap else set(map(sender.tap_of, captures))
    if not captures and not (done and sender.tap):
        raise HypersumError(
            "no captures to send" + (": to sign off all the same, give --tap" if done else "")
        )
    on_start(captures)
    result, failed_taps = SendResult(), set()
    for outcome in sender.upload(captures):
        sender.on_file(outcome.result)
        if isinstance(outcome.result, HypersumError):
            result.failures.append(outcome.result)
            failed_taps.add(outcome.tap)
            continue
        result.acks.append(outcome.result)
        try:
            if remove_sent and outcome.stamp and not tapfiles.remove_sent(outcome.path, outcome.stamp):
                sender.on_note(f"{outcome.path}: not removed: it is open, or has changed since it was sent")
        except HypersumError as error:
            sender.on_file(error)
            result.failures.append(error)
    if done:
        for tap in sorted(taps - failed_taps):
            sender.sign_off(tap, done)
        for tap in sorted(failed_taps):
            sender.on_note(f"{tap} has not signed off {done}, since not all of its files were acknowledged")
    return result
