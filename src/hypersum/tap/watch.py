"""Follows folders that tcpdump rotates into: sends their files, open or closed, and signs days off.

A day is signed off when it has ended, no known file may hold or yet get packets of it that aren't
acknowledged, each file that a deletion of the day took has been sent again, and each of the tap's writers has
moved on. That only decides when the day is published: the cluster tells readers what no file covers.
Only a refused token ends a watcher. Any other trouble is reported, and sending goes on.
"""

import os
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import wait
from contextlib import closing, suppress
from dataclasses import dataclass, replace
from functools import cache, partial
from itertools import chain
from math import inf
from pathlib import Path
from queue import Empty, SimpleQueue
from typing import TypeVar

from hypersum.capture.names import tap_in
from hypersum.client.net.threads import meanwhile
from hypersum.client.net.transport import Untrusted
from hypersum.errors import Busy, Denied, HypersumError, NotFound, Refused, Unavailable
from hypersum.periods import DAY_S, start_s
from hypersum.plan.receipt import Ack
from hypersum.tap.compressed import Compressing
from hypersum.tap.day_end import MovingOn
from hypersum.tap.disk import files as tapfiles
from hypersum.tap.disk.files import AHEAD_S, ANY_TAP, IDLE_S, RETRY_S, SETTLE_S, Stamp, day_at
from hypersum.tap.disk.listing import find_captures, uncompressed_name
from hypersum.tap.disk.openings import forms_of
from hypersum.tap.disk.unfinished import VANISHED, Unfinished, survey
from hypersum.tap.disk.writers import Past, is_written_from
from hypersum.tap.follow import Following, Unsent
from hypersum.tap.notes import SentLog
from hypersum.tap.notes_file import NotesFile
from hypersum.tap.removal import Removal
from hypersum.tap.removed_files import SentByHand
from hypersum.tap.reopening import Reopening
from hypersum.tap.reports import heedless
from hypersum.tap.rotations import Rotations
from hypersum.tap.sender import Outcome, Sender, Vanished
from hypersum.tap.unsent_files import Owed, Sight
from hypersum.tap.watched import WatchedFile
from hypersum.tap.workers import in_background

T = TypeVar("T")
SCAN_S = 0.5
BUSY_SCAN_S = 0.05
PEEK_S = 0.125
PAUSE_S = 5.0  # After an outage.
UNDER_WAY_S = 0.25  # Between tries of a sign-off, while another upload of its tap holds that up.
DENIED_S = 30.0  # A refusal of the token must last this long, since a node may not have heard of it yet.
COVERED_S = 60  # A writer whose file ends so near midnight may have rotated there.


@dataclass
class _Refusal:
    """Of a sign-off."""

    first_s: float
    retry_s: float = 0
    is_reported: bool = False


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
        on_note = heedless(sender.on_note, lambda _: None)
        on_file = heedless(sender.on_file, lambda error: on_note(f"its output is being lost: {error}"))
        sender = replace(sender, on_file=on_file, on_note=on_note, source_of=Compressing())
        own_taps = {sender.tap or tap_in(folder) for folder in folders}
        sender.may_be_foreign = lambda tap: tap not in own_taps
        self._sender, self._folders, self._remove_sent, self._clock = sender, folders, remove_sent, clock
        self._log = SentLog(NotesFile(sender.cluster.config, sender.tap, folders), day_at(clock()), on_note)
        self._moving, self._owed = MovingOn(clock()), Owed(self._log)
        self._by_hand = SentByHand(sender.cluster.config.ca_certificate)
        self._following = Following(sender, self._log, self._moving, self._owed, clock, self._wait_for)
        self._reopening = Reopening(self._log)
        self._removal = Removal(sender, self._log, self._owed, self._following, self._reopening, clock)
        self._rotations = Rotations(self._log)
        self._files: dict[Path, WatchedFile] = {}
        self._unfinished: list[Unfinished] = []
        self._changes: dict[Path, int] = {}
        self._notes: set[str] = set()
        self._note_once = cache(sender.on_note)
        self._rest_s = 0.0
        self._finished: set[tuple[str, str]] = set()
        self._refusals: dict[tuple[str, str], _Refusal] = {}
        self._scans, self._stepped_s, self._ticked_s = 0, clock(), time.monotonic()
        self._denied_s: float | None = None
        # While closed files are being sent: each one's outcome, what a scan knew of it, and the time.
        self._outcomes: SimpleQueue[tuple[Outcome, WatchedFile, float] | Exception | None] | None = None
        self._closed = threading.Event()

    def close(self) -> None:
        self._closed.set()
        self._following.close()
        self._log.close()

    def run(self, greeting: str) -> None:
        self._sender.on_note(greeting)
        with closing(self):
            while True:
                if failure := self.step():
                    self._sender.on_note(f"{failure}; will keep trying")
                    self._wait_for(partial(time.sleep, PAUSE_S))
                if self._outcomes:
                    continue  # The step has rested, while it waited for those.
                least_s = 0 if self._following.is_busy and not self._finished else BUSY_SCAN_S
                time.sleep(rest_s := max(least_s, self._rest_s))
                if not (self._following.is_busy or self._finished):
                    self._wait_for_rotation(min(self._following.due_s - self._clock(), SCAN_S - rest_s))

    def _wait_for(self, work: Callable[[], T]) -> T:
        """A ring buffer turns in an outage too, so scans go on. They only note what is owed."""
        outcome = meanwhile(work)
        while not wait([outcome], max(SCAN_S, self._rest_s)).done:
            with suppress(HypersumError, OSError):  # The next step reports it.
                self._scan()
        return outcome.result()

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
        self._mind_clock()
        denied_s, self._denied_s = self._denied_s, None
        try:
            started_s = time.thread_time()
            self._scan()
            # A folder of many thousand files is scanned less often, rather than all the time.
            self._rest_s = 10 * min(time.thread_time() - started_s, SCAN_S)
            scanned = {path: (file.stamp, file.closed) for path, file in self._files.items()}
            self._follow()
            self._remove()
            if not self._outcomes:
                self._sign_off()
                self._start_sending(scanned)
            self._take_outcomes()
            self._log.catch_up()
        except Denied as error:
            self._denied_s = self._clock() if denied_s is None else min(denied_s, self._clock())
            if self._clock() - self._denied_s >= DENIED_S:
                raise
            return error
        except (HypersumError, OSError) as error:
            return error
        return None

    def _mind_clock(self) -> None:
        """What waits for a time must not wait for a clock that was set back to reach it again."""
        now_s, ticked_s = self._clock(), time.monotonic()
        # It may have been set back and have caught up again, while this process was held up.
        due_s = self._stepped_s + max(0, ticked_s - self._ticked_s - AHEAD_S)
        if now_s < max(due_s, self._moving.noted_s):
            self._following.hurry()
            self._moving.restart(now_s)
            self._refusals.clear()
            for file in self._files.values():
                file.seen_s, file.retry_s, file.confirmed_s = now_s, 0, -inf
        self._stepped_s, self._ticked_s = now_s, ticked_s

    def _scan(self) -> None:
        self._changes = tapfiles.changes_of(self._following.folders)
        present = list(filter(os.path.isdir, self._folders))
        captures, skipped = find_captures(present)
        stamps, self._unfinished = survey(captures, dict(skipped), self._sender.tap_of)
        missing = (folder for folder in self._folders if folder not in present)
        self._unfinished += (Unfinished(folder, "is missing or can't be read", None) for folder in missing)
        waiting = {item.path: item for item in self._unfinished}
        notes = {f"{path}: skipped: {reason}" for path, reason in skipped if path not in waiting}
        notes |= {
            f"sign-offs wait for {path}, which {item.reason}"
            for path, item in waiting.items()
            if item.reason != VANISHED
        }
        for note in sorted(notes - self._notes):
            self._sender.on_note(note)
        self._notes = notes
        before, self._files = self._files, {}
        inodes = {file.stamp.inode: file for file in before.values()}
        arriving = {(item.tap or ANY_TAP, item.path.parent) for item in self._unfinished if item.stamp}
        met, begun_at = [], {file.sight.beginning: file.begun_at for file in before.values()}
        for path, stamp in stamps.items():
            if not (file := before.get(path)) or file.stamp != stamp:
                file = self._meet(path, stamp, inodes.get(stamp.inode))
                if path in before:
                    self._reopening.note(before[path], file, self._clock())
                forms = ((*file.sight.key, head) for head in forms_of(file.sight.head))
                file.begun_at = next((begun_at[one] for one in forms if one in begun_at), self._scans)
                arriving.add((self._sender.tap_of(path), path.parent))
                met += [file] * (file.state == "new")
            self._files[path] = file
        self._scans += 1
        self._note_disks(arriving)
        if before.keys() - self._files.keys():
            self._log.keep_only(self._files)
        asked = {path: file for path, file in self._files.items() if not file.closed}
        self._ask_writers(list(asked))
        self._note_debts(met, asked.values())

    def _note_debts(self, met: Iterable[WatchedFile], changed: Iterable[WatchedFile]) -> None:
        now_s = self._clock()
        for sight, length in self._by_hand.news():
            self._owed.settle_removed(sight, length)
        for file in met:
            self._rotations.note(file.sight, None, now_s)
        self._owed.look([file.sight for file in self._files.values()], now_s)
        for file in sorted(changed, key=lambda file: file.sight.codec):  # A compressor's input comes first.
            if file.state == "new":
                self._owed.note(file.sight, now_s, is_open=not file.closed)
        self._log.sync()

    def _note_disks(self, arriving: Iterable[tuple[str, Path]]) -> None:
        for tap, folder in arriving:
            for disk in tapfiles.disks_of(folder):
                self._log.note_disk(tap, disk, day_at(self._clock()))

    def _is_a_disk_missing(self, tap: str, day: str) -> bool:
        missing = [disk.point for disk in self._log.disks(tap, since=day) if not disk.is_there(self._folders)]
        for point in missing:
            self._note_once(
                f"the sign-off of {day} waits for {point} to be mounted again: "
                f"if it had no more of that day, run `hypersum send --tap {tap} --done {day}`"
            )
        return bool(missing)

    def _ask_writers(self, paths: Sequence[Path]) -> None:
        newest: dict[Path, int] = {}
        for path, file in self._files.items():
            newest[path.parent] = max(newest.get(path.parent, 0), file.stamp.modified_ns)
        for path in paths:
            file = self._files[path]
            try:
                writing = tapfiles.is_being_written(path)
                file.was_seen_closed |= writing is False and Stamp.of(path.stat()) == file.stamp
            except OSError as error:
                if not (file.is_unreadable or isinstance(error, FileNotFoundError)):
                    self._sender.on_note(f"sign-offs wait for {path}, which can't be read: {error.strerror}")
                file.closed, file.is_unreadable = False, True
                continue
            # Without the kernel's word: tcpdump closes one file before it opens the next.
            closed = file.stamp.modified_ns < newest[path.parent] if writing is None else not writing
            if closed and file.retry_s == inf:
                file.retry_s = 0
            file.is_guessed = writing is None
            file.closed, file.past = closed, Past.REUSED if closed else file.past

    def _meet(self, path: Path, stamp: Stamp, earlier: WatchedFile | None) -> WatchedFile:
        """`earlier` is what the last scan found in the same inode."""
        # Nothing is removed on the log's word alone: the cluster acknowledges it again first.
        sent = not self._remove_sent and self._log.was_sent(path, stamp)
        past = Past.EMPTIED if self._scans else Past.UNKNOWN
        if earlier and stamp.size >= earlier.stamp.size:
            past = earlier.past
        sight = (self._owed.recall if sent else Sight.of)(self._sender.tap_of(path), path, stamp)
        return WatchedFile(stamp, self._clock(), "acknowledged" if sent else "new", past, sight)

    def _follow(self) -> None:
        unsent = {
            path: Unsent(file.stamp, file.closed, file.past)
            for path, file in self._files.items()
            if file.state == "new"
        }
        for path, stamp, mark in self._following.step(unsent):
            if (file := self._files.get(path)) and file.stamp == stamp:
                file.mark = mark
                self._acknowledge(path, file, mark.ack, self._clock())

    def _acknowledge(self, path: Path, file: WatchedFile, ack: Ack, at_s: float) -> None:
        file.state, file.ack, file.confirmed_s = "acknowledged", ack, at_s
        self._rotations.note(file.sight, ack, file.confirmed_s)
        self._moving.note_arrival(self._sender.tap_of(path), path, ack.receipt, file.seen_s)
        self._owed.settle(file.sight, cut_short=ack.cut_short)
        self._log.record(path, file.stamp)
        self._following.release(path, file.stamp)

    def _start_sending(self, scanned: dict[Path, tuple[Stamp, bool]]) -> None:
        """Send those that are still as they were `scanned`. A later one may be a followed file's copy."""
        now_s = self._clock()
        # While gzip writes x.pcap.gz, sending x.pcap would move the same packets at several times the size.
        compressing = {uncompressed_name(path) for path, file in self._files.items() if file.state == "new"}
        due = [
            path
            for path, file in sorted(self._files.items(), key=lambda item: item[1].stamp.modified_ns)
            if file.state == "new"
            and now_s >= file.retry_s
            and scanned.get(path) == (file.stamp, file.closed)
            and not self._following.has(path)
            and now_s - file.seen_s >= (SETTLE_S if file.closed and path not in compressing else IDLE_S)
        ]
        originals = set(map(uncompressed_name, due))
        if files := {path: self._files[path] for path in due if path not in originals}:
            outcomes = ((one, files[one.path], self._clock()) for one in self._sender.upload(list(files)))
            self._outcomes = in_background(outcomes, self._closed)

    def _take_outcomes(self) -> None:
        """Wait for the closed files that are being sent, but only until an append or a scan is due."""
        began_s = self._clock()
        due_in_s = 0 if self._following.is_busy else min(self._following.due_s - began_s, SCAN_S)
        while self._outcomes and abs(self._clock() - began_s) < max(BUSY_SCAN_S, self._rest_s, due_in_s):
            try:
                sent = self._outcomes.get(timeout=BUSY_SCAN_S)
            except Empty:
                continue
            if not isinstance(sent, tuple):
                self._outcomes = None
                if sent:
                    raise sent
                self._remove()
            elif not isinstance(result := sent[0].result, Vanished):
                self._on_outcome(*sent)
                self._sender.on_file(result)

    def _on_outcome(self, outcome: Outcome, file: WatchedFile, at_s: float) -> None:
        if isinstance(outcome.result, Refused):
            file.state = "refused"
            self._owed.note_refusal(file.sight)
            self._following.release(outcome.path, file.stamp)
            if self._remove_sent:
                self._sender.set_aside_if_holed(outcome)
        elif isinstance(outcome.result, HypersumError):
            file.retry_s = self._clock() + RETRY_S
        elif outcome.stamp:
            anew = bool(outcome.result.new_packets) or not self._log.was_sent(outcome.path, outcome.stamp)
            days = outcome.result.days * anew
            is_as_seen = outcome.stamp == file.stamp
            first_us, seen = (file.sight.span(outcome.result)[0], file.sight.head) if is_as_seen else (0, "")
            self._log.note_days(
                outcome.tap,
                first_us,
                outcome.result,
                anew=days,
                is_whole=True,
                seen=seen,
                is_steady=is_as_seen and file.sight.is_steady,
            )
            self._note_reached(outcome.tap, outcome.path, outcome.stamp, outcome.result)
            if outcome.was_open:
                file.closed, file.retry_s = False, inf  # Until it changes, or is closed.
            elif outcome.stamp == file.stamp:
                original = self._original_of(outcome.path, file)
                self._acknowledge(outcome.path, file, outcome.result, at_s)
                if original:
                    self._acknowledge(original, self._files[original], outcome.result, at_s)

    def _note_reached(self, tap: str, path: Path, stamp: Stamp, ack: Ack) -> None:
        """Only a file of several days has to be read for its end, and only if that may be news."""
        days, today = ack.days, day_at(now_s := self._clock())
        if any(self._moving.reached(tap) < day <= today for day in days):
            last_s = start_s(days[0]) if len(days) == 1 else tapfiles.last_time_s(path, stamp)
            if last_s is not None:
                self._moving.note_end(tap, ack.head, last_s, stamp.modified_ns / 1e9, now_s)

    def _original_of(self, path: Path, file: WatchedFile) -> Path | None:
        """zstd and lz4 keep their input. It is acknowledged too, if it has the very same bytes."""
        original = uncompressed_name(path)
        if not original or not (kept := self._files.get(original)) or kept.state != "new":
            return None
        with suppress(OSError):
            same = not tapfiles.is_being_written(original) and tapfiles.is_compressed_copy(path, of=original)
            if same and (Stamp.of(path.stat()), Stamp.of(original.stat())) == (file.stamp, kept.stamp):
                return original
        return None

    def _remove(self) -> None:
        if self._remove_sent:
            self._removal.remove_due(self._files)

    def _sign_off(self) -> None:
        today = day_at(self._clock())
        finished = {pair for pair in self._log.unsigned(before=today) if self._is_finished(*pair)}
        # Two scans must agree, since one can miss a file that gzip replaces just then.
        agreed, self._finished = finished & self._finished, finished
        self._finished -= (waiting := {p for p, one in self._refusals.items() if self._clock() < one.retry_s})
        if agreed := agreed - waiting:
            self._ask_writers(list(self._files))  # One may have been opened again, and not yet written.
        for tap, day in (pair for pair in sorted(agreed) if self._is_finished(*pair)):
            try:
                self._wait_for(partial(self._sender.sign_off, self._log.sign_off(tap, day), waits=False))
            except Busy as error:
                self._on_refusal(tap, day, f"the sign-off of {day} waits: {error}", UNDER_WAY_S, PAUSE_S)
                continue
            except (Unavailable, Untrusted, Denied):
                raise
            except NotFound as error:  # Only more packets can change that.
                self._sender.on_note(
                    f"{tap} doesn't sign off {day}, since {error}. "
                    f"If the day has all of its files, run `hypersum send --tap {tap} --done {day}`"
                )
            except HypersumError as error:
                self._on_refusal(tap, day, str(error), RETRY_S, 0)
                continue
            self._log.sign(tap, day)
            self._refusals.pop((tap, day), None)

    def _on_refusal(self, tap: str, day: str, cause: str, pause_s: float, silent_s: float) -> None:
        refusal = self._refusals.setdefault((tap, day), _Refusal(now_s := self._clock()))
        refusal.retry_s = now_s + pause_s
        if not refusal.is_reported and now_s >= refusal.first_s + silent_s:
            refusal.is_reported = True
            self._sender.on_note(f"{cause}; will keep trying")

    def _is_being_compressed_into(self, path: Path, file: WatchedFile) -> bool:
        """Whether it is the copy that a compressor is making of an acknowledged file, which takes minutes."""
        original = uncompressed_name(path)
        if file.closed or not original or not (source := self._files.get(original)):
            return False
        start = source.state == "acknowledged" and source.closed and tapfiles.start_of(original, source.stamp)
        # One that comes from elsewhere may be the finished file, of which the source is an early copy.
        return (
            bool(start) and start == tapfiles.start_of(path, file.stamp) and is_written_from(path, original)
        )

    def _name_if_idle(self, path: Path, day: str) -> None:
        """Its writer may have packets in a buffer for as long as it likes, so only an operator can tell."""
        file = self._files.get(path)
        if not file or file.closed or file.is_named or self._clock() - file.seen_s < IDLE_S:
            return
        reason = "is open but idle: let it be closed"
        if file.is_guessed:
            reason = (
                "may be open, since its folder has no newer file: "
                "if its writer has stopped, move it out of the folder once it has been sent"
            )
        file.is_named = True
        self._sender.on_note(f"the sign-off of {day} waits for {path}, which {reason}")

    def _is_finished(self, tap: str, day: str) -> bool:
        end_s = start_s(day) + DAY_S
        files = {
            path: file
            for path, file in self._files.items()
            if not (file.state == "acknowledged" and file.closed) and self._sender.tap_of(path) == tap
        }
        unsent = [
            Unfinished(path, file.state, tap, file.stamp, abandoned=file.state == "refused" and file.closed)
            for path, file in files.items()
            if not self._following.speaks_for(path, day) and not self._is_being_compressed_into(path, file)
        ]
        holding = chain(
            self._following.holding(tap, day),
            (item.path for item in (*self._unfinished, *unsent) if item.holds(tap, day, self._clock())),
            # A later day's packet that was written before that day is a stray, and more may be in a buffer.
            (
                path
                for path, file in files.items()
                if not file.closed and file.stamp.modified_ns < end_s * 10**9
            ),
        )
        if held := next(holding, None):
            self._name_if_idle(held, day)
            return False
        if self._is_a_disk_missing(tap, day):
            return False
        unread = ["its notes could not be read"] * self._log.may_lack_holds(day)
        if lost := next(chain(self._owed.lost(tap, day), unread), None):
            self._note_once(
                f"{tap} doesn't sign off {day}, since {lost}: "
                f"bring back what is missing, or run `hypersum send --tap {tap} --done {day}`"
            )
            return False
        # The unsent files hold no packet of the day, so they needn't be acknowledged to show that it is over.
        reached = (item.day_reached(self._clock()) for item in unsent)
        has_reached = any(later and day < later for later in chain([self._moving.reached(tap)], reached))
        is_quiet = self._moving.is_quiet(tap, day, (file.seen_s for file in files.values()), self._clock())
        if not (has_reached or is_quiet):
            return False
        open_keys = {file.sight.beginning for file in files.values() if not file.closed}
        for writer in self._rotations.awaited(tap, end_s, open_keys, self._clock()):
            if not (is_quiet and (self._clock() >= writer.overdue_s or writer.last_s >= end_s - COVERED_S)):
                self._note_once(f"the sign-off of {day} waits for the next file of each of {tap}'s writers")
                return False
        return True
