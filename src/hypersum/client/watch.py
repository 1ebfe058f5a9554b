"""Follows folders that tcpdump rotates into: sends their files, open or closed, and signs days off.

A day is signed off when it has ended, no file may hold or yet get packets of it that aren't acknowledged,
and the tap has moved on: it has packets of a later day, or has long been quiet.
"""

import time
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from hypersum.capture.files import find_captures, uncompressed_name
from hypersum.client import tapfiles
from hypersum.client.following import Following
from hypersum.client.sending import Sender, Vanished
from hypersum.client.sent_log import SentLog
from hypersum.client.tapfiles import IDLE_S, RETRY_S, SETTLE_S, Stamp, day_at
from hypersum.client.transport import Untrusted
from hypersum.client.unfinished import Unfinished, survey
from hypersum.errors import HypersumError, NotFound, Refused, Unavailable
from hypersum.periods import DAY_S, start_s

SCAN_S = 0.5
BUSY_SCAN_S = 0.05
PEEK_S = 0.125
PAUSE_S = 5.0  # After an outage.


@dataclass
class _File:
    """What is known of one content of a path. It is dropped when the stamp changes."""

    stamp: Stamp
    seen_s: float
    state: Literal["new", "acknowledged", "refused"]
    closed: bool = False
    retry_s: float = 0


class Watcher:
    def __init__(
        self,
        sender: Sender,
        folders: Sequence[Path],
        *,
        remove_sent: bool = False,
        clock: Callable[[], float] = time.time,
    ) -> None:
        for folder in folders:
            if not folder.is_dir():
                raise HypersumError(f"{folder}: --watch needs a folder")
        self._sender, self._folders, self._remove_sent, self._clock = sender, folders, remove_sent, clock
        self._log = SentLog(sender.cluster.config.ca_certificate, sender.tap, folders, sender.on_note)
        # Nothing is removed on the log's word alone: the cluster acknowledges it again first.
        self._following = Following(sender, self._log, clock, trusts_log=not remove_sent)
        self._files: dict[Path, _File] = {}
        self._unfinished: list[Unfinished] = []
        self._changes: dict[Path, int] = {}
        self._notes: set[str] = set()
        self._changed_s, self._scan_cost_s = clock(), 0.0
        self._finished: set[tuple[str, str]] = set()

    def close(self) -> None:
        self._following.close()
        self._log.close()

    def run(self) -> None:
        with closing(self):
            while True:
                if failure := self.step():
                    self._sender.on_note(f"{failure}; will keep trying")
                    time.sleep(PAUSE_S)
                # A folder of many thousand files is scanned less often, rather than all the time.
                time.sleep(rest_s := min(max(BUSY_SCAN_S, 10 * self._scan_cost_s), 10 * SCAN_S))
                if not (self._following.is_busy or self._finished):
                    self._wait_for_rotation(min(self._following.due_s - self._clock(), SCAN_S - rest_s))

    def _wait_for_rotation(self, most_s: float) -> None:
        """A close waits for the slowest tap. So once a day has ended, a new file is noticed sooner."""
        until_s = time.monotonic() + most_s
        peek_s = PEEK_S if self._log.unsigned(before=day_at(self._clock() + SCAN_S)) else SCAN_S
        while (left_s := until_s - time.monotonic()) > 0:
            if tapfiles.changes_of(self._changes) != self._changes:
                return
            time.sleep(min(left_s, peek_s))

    def step(self) -> Exception | None:
        """Scan once, and do what is due. Return the cause, if some of it is left for a later step."""
        try:
            started_s = time.process_time()
            self._scan()
            self._scan_cost_s = time.process_time() - started_s
            self._follow()
            for path, file in self._files.items():
                self._remove(path, file)
            self._sign_off()
            self._send()
        except (Unavailable, Untrusted, NotFound, OSError) as error:  # Also a missing folder.
            return error
        return None

    def _scan(self) -> None:
        self._changes = tapfiles.changes_of(self._following.folders)
        captures, skipped = find_captures(self._folders)
        stamps, self._unfinished = survey(captures, dict(skipped), self._sender.tap_of)
        waiting = {item.path: item for item in self._unfinished}
        notes = {f"{path}: skipped: {reason}" for path, reason in skipped if path not in waiting}
        notes |= {f"sign-offs wait for {path}, which {item.reason}" for path, item in waiting.items()}
        for note in sorted(notes - self._notes):
            self._sender.on_note(note)
        self._notes = notes
        before, self._files = self._files, {}
        for path, stamp in stamps.items():
            known = before.get(path)
            self._files[path] = known if known and known.stamp == stamp else self._meet(path, stamp)
        if before.keys() - self._files.keys():
            self._log.keep_only(self._files)
        newest: dict[Path, int] = {}
        for path, file in self._files.items():
            newest[path.parent] = max(newest.get(path.parent, 0), file.stamp.modified_ns)
        for path, file in self._files.items():
            if not file.closed:
                file.closed = _is_closed(path, is_newest=file.stamp.modified_ns == newest[path.parent])

    def _meet(self, path: Path, stamp: Stamp) -> _File:
        self._changed_s = self._clock()
        sent = not self._remove_sent and self._log.was_sent(path, stamp)
        return _File(stamp, self._clock(), "acknowledged" if sent else "new")

    def _follow(self) -> None:
        unsent = {
            path: (file.stamp, file.closed) for path, file in self._files.items() if file.state == "new"
        }
        for path in self._following.step(unsent):
            self._files[path].state = "acknowledged"
            self._log.record(path, self._files[path].stamp, self._sender.tap_of(path), ())

    def _send(self) -> None:
        now_s = self._clock()
        # While gzip writes x.pcap.gz, sending x.pcap would move the same packets at several times the size.
        compressing = {uncompressed_name(path) for path, file in self._files.items() if file.state == "new"}
        due = [
            path
            for path, file in sorted(self._files.items(), key=lambda item: item[1].stamp.modified_ns)
            if file.state == "new"
            and now_s >= file.retry_s
            and not self._following.has(path)
            and now_s - file.seen_s >= (SETTLE_S if file.closed and path not in compressing else IDLE_S)
        ]
        originals = set(map(uncompressed_name, due))
        due = [path for path in due if path not in originals]
        for outcome in self._sender.upload(due) if due else ():
            file = self._files[outcome.path]
            if isinstance(outcome.result, Vanished):
                continue
            self._sender.on_file(outcome.result)
            if isinstance(outcome.result, Refused):
                file.state = "refused"
            elif isinstance(outcome.result, HypersumError):
                file.retry_s = self._clock() + RETRY_S
            elif outcome.stamp:
                self._log.record(outcome.path, outcome.stamp, outcome.tap, outcome.result.days)
                if outcome.stamp == file.stamp:
                    file.state = "acknowledged"
                    self._cover_original(outcome.path, file, outcome.tap)
                    self._remove(outcome.path, file)

    def _cover_original(self, path: Path, file: _File, tap: str) -> None:
        """zstd and lz4 keep their input. It is acknowledged too, if it has the very same bytes."""
        original = uncompressed_name(path)
        if not original or not (kept := self._files.get(original)) or kept.state != "new":
            return
        with suppress(OSError):
            same = tapfiles.is_compressed_copy(path, of=original)
            if same and (Stamp.of(path.stat()), Stamp.of(original.stat())) == (file.stamp, kept.stamp):
                self._log.record(original, kept.stamp, tap, ())
                kept.state = "acknowledged"
                self._remove(original, kept)

    def _remove(self, path: Path, file: _File) -> None:
        if (
            self._remove_sent
            and file.state == "acknowledged"
            and file.closed
            and self._clock() >= file.retry_s
            and not any(not f.closed and uncompressed_name(other) == path for other, f in self._files.items())
        ):
            try:
                tapfiles.remove_sent(path, file.stamp)
            except HypersumError as error:
                self._sender.on_file(error)
                file.retry_s = self._clock() + RETRY_S

    def _sign_off(self) -> None:
        today = day_at(self._clock())
        finished = {pair for pair in self._log.unsigned(before=today) if self._is_finished(*pair, today)}
        # Two scans must agree, since one can miss a file that gzip replaces just then.
        agreed, self._finished = finished & self._finished, finished
        for tap, day in sorted(agreed):
            self._sender.sign_off(tap, day)
            self._log.sign(tap, day)

    def _is_finished(self, tap: str, day: str, today: str) -> bool:
        unsent = [
            Unfinished(path, file.state, tap, file.stamp, abandoned=file.state == "refused" and file.closed)
            for path, file in self._files.items()
            if not (file.state == "acknowledged" and file.closed) and self._sender.tap_of(path) == tap
            if file.state != "new" or not self._following.speaks_for(path, file.stamp)
        ]
        if self._following.holds(tap, day):
            return False
        if any(item.holds(tap, day) for item in (*self._unfinished, *unsent)):
            return False
        seen_days = self._log.days(tap)
        seen_days += [
            tapfiles.first_day(item.path, item.stamp) or "" for item in unsent if not item.abandoned
        ]
        # A day that hasn't come yet is a wrong clock's, and proves nothing.
        if any(day < seen <= today for seen in seen_days):
            return True
        return self._clock() - max(self._changed_s, start_s(day) + DAY_S) >= IDLE_S


def _is_closed(path: Path, *, is_newest: bool) -> bool:
    try:
        writing = tapfiles.is_being_written(path)
    except OSError:
        return True  # Trying to send it will report the cause.
    # Without the kernel's word: tcpdump closes one file before it opens the next.
    return not is_newest if writing is None else not writing
