"""Sends files to a cluster, several at once.

One refused file doesn't stop the others. A file is removed only after its acknowledgement, and a
tap signs a day off only when every one of its files was acknowledged, and none that may hold
packets of that day is still being written or copied.
"""

import os
import re
import stat
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import wait
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext, suppress
from dataclasses import dataclass, field, replace
from functools import cache, partial
from io import FileIO
from pathlib import Path
from typing import BinaryIO, TypeVar

import msgspec

from hypersum.capture import names
from hypersum.capture.files import find_captures, place_of, reason_to_skip
from hypersum.capture.writers import STILL_S, State
from hypersum.client.cluster import UPLOAD_PATIENCE_S, Cluster
from hypersum.client.net.threads import meanwhile
from hypersum.client.net.transport import Untrusted
from hypersum.client.send.pipes import Pipes
from hypersum.client.send.reports import heedless
from hypersum.client.send.workers import each
from hypersum.client.spool import files as tapfiles
from hypersum.client.spool.files import Stamp
from hypersum.client.spool.unfinished import Unfinished, skipped_captures, survey
from hypersum.client.upload.bodies import Body, FileSource
from hypersum.client.upload.bundles import bundled, is_tiny
from hypersum.client.upload.driver import Unfit, lack_of_room
from hypersum.errors import Denied, DiskFull, HypersumError, OtherTap, Refused, Unavailable
from hypersum.plan.receipt import Ack, Parent
from hypersum.protocol import api
from hypersum.protocol.cutting import is_small

T = TypeVar("T")
JOBS = 8
# Large files whose pieces are on their way. Later ones wait, so that their places are chosen when they are
# needed. With eight at once, some nodes had queues of 40 shards while others idled (journal/backlog.md).
LARGE_AT_ONCE = 2
LOOKS = 4  # For a folder to be found twice in a row with nothing left to send.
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
        self._unfit: dict[Path, tuple[object, api.AskForRoom, str]] = {}

    def tap_of(self, path: Path) -> str:
        return self.tap or names.tap_of(path)

    @contextmanager
    def as_tap(self, tap: str) -> Iterator[Cluster]:
        """Every request in a tap's name is made within this, so that Denied always means a useless token."""
        try:
            yield self.cluster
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
            cluster.sign_off(call, self.timeout_s if waits else 0)
        self.on_note(f"{call.tap} has signed off {call.day}")

    def set_aside_if_holed(self, outcome: Outcome) -> None:
        if outcome.stamp and (note := tapfiles.set_aside_if_holed(outcome.path, outcome.stamp)):
            self.on_note(note)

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


@dataclass
class SendResult:
    acks: list[Ack] = field(default_factory=list)
    failures: list[HypersumError] = field(default_factory=list)


def send(
    sender: Sender,
    paths: Sequence[Path],
    *,
    done: Sequence[str] = (),
    remove_sent: bool = False,
    on_start: Callable[[Sequence[Path]], None] = lambda _: None,
) -> SendResult:
    """Send the captures in `paths`, then sign the days `done` off for each tap that has sent all of them."""
    if STDIN in paths and not sender.tap:
        raise HypersumError("standard input has no folder to name its tap: give --tap NAME")
    lost = list[OSError]()
    on_file, on_note = heedless(sender.on_file, lost.append), heedless(sender.on_note, lost.append)
    sender = replace(sender, on_file=on_file, on_note=on_note)
    captures, skipped = find_captures(paths)
    for path, reason in skipped:
        sender.on_note(f"{path}: skipped: {reason}")
    if not captures and not (done and sender.tap):
        raise HypersumError(
            "no captures to send" + (": to sign off all the same, give --tap" if done else "")
        )
    on_start(captures)
    named = set(paths).intersection(captures) - {STDIN} if done else set()
    # A day that is deleted after this stamp can't be signed off. So no file may be recorded before it.
    stamp = meanwhile(partial(sender.cluster.call, api.GetStamp(), busy_s=sender.timeout_s)) if done else None
    sender = replace(sender, before_ending=partial(wait, [stamp])) if stamp else sender
    batch = _Batch(sender, remove_sent, {path.parent for path in named if path.is_file()})
    batch.send(captures)
    for error in sender.pipes.cut_off:
        batch.fail(error)
    if stamp and (sender.pipes.stopped_by or sender.pipes.cut_off):
        sender.on_note("nothing is signed off, since the input was stopped before its end")
    elif stamp:
        batch.sign_off(paths, sorted(set(done)), stamp.result())
    if lost:
        raise lost[0]
    return batch.result


class _Batch:
    """The files of one `send`."""

    def __init__(self, sender: Sender, remove_sent: bool, folders: set[Path]) -> None:
        """The `folders` are those of files that were named one by one."""
        self._sender, self._remove_sent, self._folders = sender, remove_sent, folders
        self._outcomes: dict[Path, Outcome] = {}
        self._beside_at_first = survey(self._beside(), (), sender.tap_of)[0]
        self.result = SendResult()

    def send(self, captures: Sequence[Path]) -> None:
        for outcome in self._sender.upload(captures):
            self._outcomes[outcome.path] = outcome
            if isinstance(outcome.result, HypersumError):
                self.fail(outcome.result)
                if self._remove_sent and isinstance(outcome.result, Refused):
                    self._sender.set_aside_if_holed(outcome)
                continue
            self._sender.on_file(outcome.result)
            self.result.acks.append(outcome.result)
            if self._remove_sent and outcome.stamp:
                self._remove(outcome.path, outcome.stamp, was_open=outcome.was_open)

    def _remove(self, path: Path, stamp: Stamp, *, was_open: bool) -> None:
        from hypersum.client.spool.removed_files import SentByHand  # It brings SQLite and the decoders.

        by_hand = SentByHand(self._sender.cluster.config.ca_certificate)
        tell = partial(by_hand.tell, self._sender.tap_of(path))
        if not was_open:
            tell(path, stamp)
        try:
            if was_open or not tapfiles.remove_sent(path, stamp, on_holed=tell):
                self._sender.on_note(f"{path}: not removed: it is open, or has changed since it was sent")
        except HypersumError as error:
            self.fail(error)

    def fail(self, error: HypersumError) -> None:
        self._sender.on_file(error)
        self.result.failures.append(error)

    def sign_off(self, paths: Sequence[Path], days: Sequence[str], stamp: api.Stamp) -> None:
        def holding(items: list[Unfinished]) -> list[Unfinished]:
            now_s = time.time()
            return [item for item in items if any(item.holds(item.tap or "", day, now_s) for day in days)]

        # A file may be closed, or renamed into place, while others are sent. One listing can even miss it.
        before: list[Unfinished] | None = None
        for look in range(1, LOOKS + 1):
            unsent, unfinished = map(holding, self._look_again(paths))
            found = [*unfinished, *unsent]
            agree = before is not None and [item.path for item in found] == [item.path for item in before]
            if look == LOOKS or (agree and not unsent):
                break
            self.send([item.path for item in unsent])
            before = found
        found += () if agree else before or ()
        outcomes, now_s = self._outcomes.values(), time.time()
        failed_taps = {outcome.tap for outcome in outcomes if isinstance(outcome.result, HypersumError)}
        taps = {outcome.tap for outcome in outcomes}
        waiting_taps = {item.tap for item in found if item.tap}
        for tap in [self._sender.tap] if self._sender.tap else sorted(taps | waiting_taps):
            for day in days:
                refusal = f"{tap} has not signed off {day}, since"
                if tap in failed_taps:
                    self._sender.on_note(f"{refusal} not all of its files were acknowledged")
                elif item := next((item for item in found if item.holds(tap, day, now_s)), None):
                    self.fail(HypersumError(f"{refusal} {item.path} {item.reason}; then send again"))
                elif path := next((one.path for one in outcomes if _may_add_to(one, tap, day)), None):
                    reason = "is still being written: let it be closed"
                    self.fail(HypersumError(f"{refusal} {path} {reason}; then send again"))
                elif self._sender.tap or tap in taps:
                    self._sender.sign_off(api.SignOff(tap, day, since=stamp.commit, stamp=stamp))
        known = taps | waiting_taps
        for folder in () if self._sender.tap else _without_captures(paths, outcomes):
            if (tap := names.tap_in(folder)) not in known:
                text = (
                    f"{folder} has no captures, so this signs nothing off for it: give --tap {tap} for that"
                )
                # An earlier run may have removed its files, and left its sign-off to this one.
                self.fail(HypersumError(text)) if self._remove_sent else self._sender.on_note(text)

    def _look_again(self, paths: Sequence[Path]) -> tuple[list[Unfinished], list[Unfinished]]:
        """Return the closed files that are new or changed, and what else is unfinished."""
        captures, skipped = find_captures(path for path in paths if path != STDIN and path.exists())
        stamps, unfinished = survey(captures, dict(skipped), self._sender.tap_of)
        unfinished += self._unfinished_beside({*captures, *dict(skipped)})
        unsent, looked_s = [], time.time()
        for path, stamp in stamps.items():
            outcome, tap = self._outcomes.get(path), self._sender.tap_of(path)
            if outcome and (isinstance(outcome.result, HypersumError) or not outcome.stamp):
                continue
            cut_short = bool(outcome and isinstance(outcome.result, Ack) and outcome.result.cut_short)
            if _may_grow(path, stamp, looked_s, cut_short=cut_short):
                unfinished.append(Unfinished(path, "is still being written: let it be closed", tap, stamp))
            elif not outcome or outcome.stamp != stamp or outcome.was_open:
                unsent.append(Unfinished(path, "has only just arrived: let the copying end", tap, stamp))
        return unsent, unfinished

    def _beside(self) -> Iterator[Path]:
        for folder in sorted(self._folders):
            with suppress(OSError):
                yield from sorted(folder.iterdir())

    def _unfinished_beside(self, seen: set[Path]) -> Iterator[Unfinished]:
        """The shell's *.pcap leaves out what is still being copied, and what has got its name since."""
        tap_of = self._sender.tap_of
        others = [path for path in self._beside() if path not in seen]
        others = [path for path in others if path.name.startswith(".") or not os.path.isdir(path)]  # noqa: PTH112
        skipped = dict.fromkeys(filter(reason_to_skip, others))
        yield from skipped_captures(skipped, tap_of, deep=False)
        stamps, unfinished = survey((path for path in others if path not in skipped), (), tap_of)
        yield from unfinished
        for path, stamp in stamps.items():
            if stamp != self._beside_at_first.get(path):
                yield Unfinished(path, "has arrived beside the files that were named", tap_of(path), stamp)
                continue
            with suppress(OSError):
                if tapfiles.is_being_written(path):
                    yield Unfinished(path, "is still being written: let it be closed", tap_of(path), stamp)


def _without_captures(paths: Sequence[Path], outcomes: Iterable[Outcome]) -> Iterator[Path]:
    """Yield the folders that would name a tap: they have no others in them, and lie in no tap's."""
    taps_folders = set(map(place_of, {outcome.path.parent for outcome in outcomes}))
    for path in paths:
        for name, folders, _ in os.walk(path, followlinks=True):
            folder = Path(name)
            above = {place_of(one) for one in (folder, *folder.parents) if one.is_relative_to(path)}
            folders[:] = sorted(
                one
                for one in folders
                if not one.startswith(".") and one != "lost+found" and place_of(folder / one) not in above
            )
            if place_of(folder) in taps_folders:
                folders.clear()
            elif not folders:
                yield folder


def _may_add_to(outcome: Outcome, tap: str, day: str) -> bool:
    """Whether it was open, and came as standard input or the like, which can't be looked at again."""
    days = outcome.result.days if isinstance(outcome.result, Ack) else ()
    return outcome.was_open and not outcome.stamp and outcome.tap == tap and min(days, default="") <= day


def _may_grow(path: Path, stamp: Stamp, looked_s: float, *, cut_short: bool) -> bool:
    try:
        if (writing := tapfiles.is_being_written(path)) is None:
            # A writer's buffer nearly always ends inside a record, and a busy writer soon writes again.
            changed_s = min(stamp.modified_ns / 1e9, looked_s)  # A file server's clock may be ahead.
            if cut_short and looked_s - changed_s < tapfiles.IDLE_S:
                return True
            time.sleep(max(0, changed_s + STILL_S - time.time()))
        return writing or Stamp.of(path.stat()) != stamp
    except OSError:
        return True  # It has just been replaced, by a file that this look has missed.
