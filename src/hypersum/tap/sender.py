"""Uploads files to a cluster, several at once. One that is refused doesn't stop the others."""

import os
import re
import stat
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext, suppress
from dataclasses import dataclass, field, replace
from functools import cache
from io import FileIO
from pathlib import Path
from typing import BinaryIO, TypeVar

import msgspec

from hypersum.capture import names
from hypersum.client.cluster import UPLOAD_PATIENCE_S, Cluster
from hypersum.client.net.transport import Untrusted
from hypersum.client.upload.bodies import Body, FileSource
from hypersum.client.upload.bundles import bundled, is_tiny
from hypersum.client.upload.driver import Unfit, lack_of_room
from hypersum.errors import Denied, DiskFull, HypersumError, OtherTap, Refused, Unavailable
from hypersum.plan.receipt import Ack, Parent
from hypersum.protocol import api
from hypersum.protocol.cutting import is_small
from hypersum.tap.disk.facts import Stamp
from hypersum.tap.disk.writers import State
from hypersum.tap.pipes import Pipes
from hypersum.tap.workers import each

T = TypeVar("T")
JOBS = 8
# Large files whose pieces are on their way. Later ones wait, so that their places are chosen when they are
# needed. With eight at once, some nodes had queues of 40 shards while others idled (journal/backlog.md).
LARGE_AT_ONCE = 2
STDIN = Path("-")


class Vanished(HypersumError):
    """A file was removed between being listed and being opened."""


@dataclass(frozen=True)
class Outcome:
    path: Path
    tap: str
    stamp: Stamp | None  # Of a regular file, from before it was read.
    result: Ack | HypersumError
    was_open: bool = False  # Then its stamp doesn't show that all of it was sent.


def _names_a_descriptor(path: Path) -> bool:
    """/dev/stdin and its like are no files to remove or to look at again."""
    whole = os.path.abspath(path)  # noqa: PTH100 (links aren't followed)
    return path == STDIN or bool(re.fullmatch(r"/(proc/.*/|dev/)(fd/\d+|stdin)", whole))


def require_tap_name(tap: str | None) -> None:
    try:
        msgspec.json.decode(msgspec.json.encode(tap), type=api.Name | None)
    except (msgspec.ValidationError, UnicodeError):
        raise HypersumError(f"{tap!r} can't name a tap: use 1 to 255 characters, and no /") from None


@dataclass
class Sender:
    cluster: Cluster
    tap: str | None = None  # By default, each file's folder.
    jobs: int = JOBS
    timeout_s: float = UPLOAD_PATIENCE_S
    on_file: Callable[[Ack | HypersumError], None] = lambda _: None
    on_note: Callable[[str], None] = lambda _: None
    on_bytes: Callable[[int], None] = lambda _: None  # Negative when an upload starts again.
    skips_unfit: bool = False  # A file for which no room is made fails at once, and holds up no other.
    separate: bool = False  # Files that share packets with others are counted all the same.
    before_ending: Callable[[], object] = lambda: None  # The cluster records no file until it has returned.
    pipes: Pipes = field(default_factory=Pipes)
    # If the token is for another tap than such a one, that refuses only its files and sign-offs.
    may_be_foreign: Callable[[str], bool] = lambda _: False
    # Gives what is to be sent of a regular file.
    source_of: Callable[[BinaryIO], AbstractContextManager[FileSource]] = lambda f: nullcontext(FileSource(f))

    def __post_init__(self) -> None:
        require_tap_name(self.tap)
        self._has_doubted_tap = False
        self.answers = 0  # It grows whenever the cluster has taken the token.
        self._unfit: dict[Path, tuple[object, api.AskForRoom, str]] = {}

    def heedless(self, on_failure: Callable[[OSError], None]) -> "Sender":
        """Return one that goes on when its reports' disk is full or their reader has gone."""

        def guarded(report: Callable[[T], None]) -> Callable[[T], None]:
            def try_to_report(value: T) -> None:
                try:
                    report(value)
                except OSError as error:
                    on_failure(error)

            return try_to_report

        return replace(self, on_file=guarded(self.on_file), on_note=guarded(self.on_note))

    def tap_of(self, path: Path) -> str:
        return self.tap or names.tap_of(path)

    @contextmanager
    def as_tap(self, tap: str) -> Iterator[Cluster]:
        """Every request in a tap's name is made within this, so that Denied always means a useless token."""
        try:
            yield self.cluster
            self.answers += 1
        except OtherTap as error:
            if self.may_be_foreign(tap):
                raise Refused(str(error)) from error
            raise

    def upload(self, paths: Sequence[Path]) -> Iterator[Outcome]:
        """Yield each file's outcome as it comes. Files that are given up unsent have none.

        Raises Unavailable, Untrusted or Denied at the end, once, if files were given up for that reason.
        """
        files = (path for path in paths if not _names_a_descriptor(path))
        if not (self.tap or self._has_doubted_tap) and (doubt := names.unlikely_tap(files)):
            self._has_doubted_tap = True
            self.on_note(doubt)
        outages: list[Unavailable | Untrusted] = []
        denials: dict[str, Denied] = {}
        large = threading.Semaphore(max(LARGE_AT_ONCE, len(os.sched_getaffinity(0)) // 2))

        def unless_given_up(tap: str, work: Callable[[], T]) -> T | None:
            try:
                return None if outages or tap in denials else work()
            except (Unavailable, Untrusted) as error:
                outages.append(error)
            except Denied as error:
                denials[tap] = error
            return None

        def alone(path: Path) -> list[Outcome]:
            tap = self.tap_of(path)
            with ExitStack() as turn:
                with suppress(OSError):  # Opening it will say why.
                    if not is_small(path.stat().st_size):
                        turn.enter_context(large)
                return unless_given_up(tap, lambda: [self._upload(path, tap, turn.close)]) or []

        def together(bundle: list[Path]) -> list[Outcome]:
            if len(bundle) == 1:
                return alone(bundle[0])
            tap = self.tap_of(bundle[0])
            done = unless_given_up(tap, lambda: self._upload_tiny(bundle, tap)) or {}
            left.extend(path for path in bundle if path not in done)
            return list(done.values())

        unsent, left = len(paths), list[Path]()
        for outcomes in each(together, bundled(paths, self.tap_of), self.jobs):
            unsent -= len(outcomes)
            yield from outcomes
        for outcomes in each(alone, left, self.jobs):
            unsent -= len(outcomes)
            yield from outcomes
        for error in (*denials.values(), *outages):
            raise type(error)(f"{unsent:,} of {len(paths):,} files not acknowledged: {error}")

    def sign_off(self, call: api.SignOff, *, waits: bool = True) -> None:
        with self.as_tap(call.tap) as cluster:
            hosts = cluster.sign_off(call, self.timeout_s if waits else 0)
        if hosts:
            self.on_note(
                f"{call.tap} has sent all of {call.day} from here, and its sign-off waits for its watchers "
                f"on {', '.join(hosts)}: `hypersum tap list` shows them"
            )
        else:
            self.on_note(f"{call.tap} has signed off {call.day}")

    def _upload_tiny(self, paths: Sequence[Path], tap: str) -> dict[Path, Outcome]:
        """Return the outcomes of those that are acknowledged."""
        read, done = dict[Path, tuple[Stamp, bytes]](), {}
        for path in paths:
            with suppress(OSError, HypersumError), path.open("rb") as file:
                if is_tiny((state := State.of(file.fileno())).status) and not state.is_open:
                    data, stamp = file.read(state.size), Stamp.of(state.status)
                    if stamp == Stamp.of(os.fstat(file.fileno())):
                        read[path] = stamp, data
        files = [(names.name_of(path), data) for path, (_, data) in read.items()]
        self.before_ending()
        try:
            with self.as_tap(tap) as cluster:
                acks = cluster.upload_tiny(tap, files, self.timeout_s)
        except (Unavailable, Untrusted, Denied):
            raise
        except HypersumError:
            return {}
        for (path, (stamp, data)), ack in zip(read.items(), acks, strict=True):
            if ack:
                self.on_bytes(len(data))
                ack = msgspec.structs.replace(ack, file=names.text_of(path))
                done[path] = Outcome(path, tap, None if _names_a_descriptor(path) else stamp, ack)
        return done

    def upload_body(
        self,
        path: Path,
        tap: str,
        body: FileSource | Body | bytes,
        version: object,
        *,
        parent: Parent | None = None,
        growing: bool = False,
        on_sent: Callable[[int], None] = lambda _: None,
    ) -> Ack:
        """Send a file or an append to it. With `skips_unfit`, it raises Unfit at once."""
        say_once = cache(self.on_note)

        def on_retry(error: HypersumError) -> None:
            if self.skips_unfit and isinstance(error, Unfit):
                raise error
            say_once(f"{path}: trying again: {error}")

        try:
            with self.as_tap(tap) as cluster:
                # Its parts would fill the disks again, so it only asks until the answer changes.
                if (known := self._unfit.pop(path, None)) and known[0] == version:
                    answer = cluster.call(known[1])
                    if answer == known[2] or answer not in ("", api.MAKING_ROOM, api.UNCOMPARED):
                        raise lack_of_room(known[1], answer)
                name = "stdin" if path == STDIN else names.name_of(path)
                return cluster.upload(
                    tap,
                    name,
                    body,
                    timeout_s=self.timeout_s,
                    on_sent=on_sent,
                    on_retry=on_retry,
                    parent=parent,
                    separate=self.separate,
                    growing=growing,
                    before_ending=self.before_ending,
                )
        except Unfit as error:
            self._unfit[path] = version, error.request, error.answer
            raise

    def _upload(self, path: Path, tap: str, on_all_sent: Callable[[], None]) -> Outcome:
        counted, stamp, was_open = 0, None, False

        def on_sent(total: int) -> None:
            nonlocal counted
            self.on_bytes(total - counted)
            counted = total
            if stamp and total >= stamp.size:
                on_all_sent()

        try:
            with ExitStack() as stack:
                # Unbuffered, since Python can't exit while a thread waits in a buffered read.
                file = stack.enter_context(FileIO(0, closefd=False) if path == STDIN else FileIO(path))
                if stat.S_ISREG(os.fstat(file.fileno()).st_mode) and file.tell() == 0:
                    body: FileSource | Body = (source := stack.enter_context(self.source_of(file)))
                    stamp = None if _names_a_descriptor(path) else Stamp.of(source.status)
                    was_open = source.state.is_open
                else:
                    body = self.pipes.body(path, file, self.on_note)
                ack = self.upload_body(path, tap, body, stamp, on_sent=on_sent)
            return Outcome(path, tap, stamp, msgspec.structs.replace(ack, file=names.text_of(path)), was_open)
        except Unfit as error:
            if not self.skips_unfit:
                raise
            return Outcome(path, tap, stamp, DiskFull(f"{path}: {error}"))
        except (Unavailable, Untrusted, Denied):
            raise
        except HypersumError as error:
            cause = str(error).removeprefix(f"{tap}/").removeprefix(f"{path.name}: ")
            return Outcome(path, tap, stamp, type(error)(f"{path}: {cause}"))
        except OSError as error:
            kind = Vanished if isinstance(error, FileNotFoundError) else HypersumError
            return Outcome(path, tap, stamp, kind(f"{path}: {error.strerror}"))
