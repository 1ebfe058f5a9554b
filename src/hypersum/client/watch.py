"""Follows folders that tcpdump rotates into: sends each file once it is closed, and signs days off.

A day is signed off when it has ended, no file that may hold its packets is open, unsent or
refused, and the tap has moved on: it has packets of a later day, or has long been quiet.
"""

import time
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from hypersum.capture.files import find_captures
from hypersum.client import tapfiles
from hypersum.client.sending import Sender, Vanished
from hypersum.client.sent_log import SentLog
from hypersum.client.tapfiles import Stamp
from hypersum.client.transport import Untrusted
from hypersum.errors import HypersumError, NotFound, Refused, Unavailable
from hypersum.periods import DAY_S, day_of, start_s

SCAN_S = 0.5
SETTLE_S = 1.0  # A closed file must stay unchanged this long, in which `tcpdump -z` starts on it.
# tcpdump rotates only when a packet comes, so a quiet tap's file can stay open for days. After this
# long it is sent as it is, and again if it grows.
IDLE_S = 300.0
PAUSE_S = 5.0  # After an outage.
RETRY_S = 60.0  # For a file that couldn't be read or removed.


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
        self._files: dict[Path, _File] = {}
        self._skipped: set[Path] = set()
        self._changed_s = clock()
        self._finished: set[tuple[str, str]] = set()

    def run(self) -> None:
        with closing(self._log):
            while True:
                started_s = time.process_time()
                if failure := self.step():
                    self._sender.on_note(f"{failure}; will keep trying")
                    time.sleep(PAUSE_S)
                # A folder of many thousand files is scanned less often, rather than all the time.
                time.sleep(min(max(SCAN_S, 10 * (time.process_time() - started_s)), 10 * SCAN_S))

    def step(self) -> Exception | None:
        """Scan once, and do what is due. Return the cause, if some of it is left for a later step."""
        try:
            self._scan()
            for path, file in self._files.items():
                self._remove(path, file)
            self._sign_off()
            self._send()
        except (Unavailable, Untrusted, NotFound, FileNotFoundError) as error:  # Also a missing folder.
            return error
        return None

    def _scan(self) -> None:
        captures, skipped = find_captures(self._folders)
        for path, reason in skipped:
            if path not in self._skipped:
                self._sender.on_note(f"{path}: skipped: {reason}")
        self._skipped = {path for path, _ in skipped}
        before, self._files = self._files, {}
        for path in captures:
            with suppress(FileNotFoundError):
                stamp = Stamp.of(path.stat())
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
        # Nothing is removed on the log's word alone: the cluster acknowledges it again first.
        sent = not self._remove_sent and self._log.was_sent(path, stamp)
        return _File(stamp, self._clock(), "acknowledged" if sent else "new")

    def _send(self) -> None:
        now_s = self._clock()
        # While gzip writes x.pcap.gz, sending x.pcap would move the same packets at several times the size.
        compressing = {path.with_suffix("") for path, file in self._files.items() if not file.closed}
        due = [
            path
            for path, file in sorted(self._files.items(), key=lambda item: item[1].stamp.modified_ns)
            if file.state == "new"
            and now_s >= file.retry_s
            and now_s - file.seen_s >= (SETTLE_S if file.closed and path not in compressing else IDLE_S)
        ]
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
                    self._remove(outcome.path, file)

    def _remove(self, path: Path, file: _File) -> None:
        if (
            self._remove_sent
            and file.state == "acknowledged"
            and file.closed
            and self._clock() >= file.retry_s
        ):
            try:
                tapfiles.remove_sent(path, file.stamp)
            except HypersumError as error:
                self._sender.on_file(error)
                file.retry_s = self._clock() + RETRY_S

    def _sign_off(self) -> None:
        today = _day_at(self._clock())
        finished = {pair for pair in self._log.unsigned(before=today) if self._is_finished(*pair, today)}
        # Two scans must agree, since one can miss a file that gzip replaces just then.
        agreed, self._finished = finished & self._finished, finished
        for tap, day in sorted(agreed):
            self._sender.sign_off(tap, day)
            self._log.sign(tap, day)

    def _is_finished(self, tap: str, day: str, today: str) -> bool:
        seen_days = self._log.days(tap)
        for path, file in self._files.items():
            if (file.state == "acknowledged" and file.closed) or self._sender.tap_of(path) != tap:
                continue
            if file.state == "refused" and file.closed and _day_at(file.stamp.modified_ns / 1e9) < day:
                continue
            first_day = tapfiles.first_day(path, file.stamp)
            if first_day is None or first_day <= day:
                return False
            seen_days.append(first_day)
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


def _day_at(time_s: float) -> str:
    return day_of(int(time_s // 3600))
