"""Sends a tap's open files as they grow, and knows them again once they are closed, renamed or compressed.

A file is known by the identity of its first packets, never by its name. Whatever can't be shown to be just
what was appended is left to be sent whole, which counts nothing twice.
"""

import os
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import cache
from math import inf
from multiprocessing.pool import ThreadPool
from pathlib import Path

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest, xxh3_128

from hypersum.capture import names
from hypersum.capture.census import SHARED_START
from hypersum.capture.compression import Content
from hypersum.capture.files import uncompressed_name
from hypersum.client import tapfiles
from hypersum.client.bodies import Overwritten
from hypersum.client.chain import Append, Chain, Mark
from hypersum.client.sending import Sender
from hypersum.client.sent_log import SentLog
from hypersum.client.tapfiles import IDLE_S, RETRY_S, SETTLE_S, Stamp, day_at
from hypersum.client.transport import Untrusted
from hypersum.errors import ChainEnded, Denied, HypersumError, Refused, Unavailable
from hypersum.periods import DAY_S, start_s

APPEND_S = 3.0  # With a round every four seconds, this puts a packet in a snapshot within ten.
LATE_S = 1.0  # A writer with several queues may store a packet this long after a later one.
CHECK_BYTES = 2**27  # In one step, so that checking an hour's file holds up no append.


@dataclass(eq=False)
class _Track:
    path: Path
    tap: str
    chain: Chain
    due_s: float
    closed: bool = False
    read_s: float = 0  # All that the file held at this time is acknowledged.
    sent_s: float = 0
    pause_s: float = 0
    unanswered: Append | None = None  # Sent again as it is, so that the cluster finds it equal.


@dataclass
class _Check:
    """Whether a closed file's content is what was appended."""

    stamp: Stamp
    mark: Mark
    due_s: float
    digests: Iterator[bytes]


class Following:
    def __init__(self, sender: Sender, log: SentLog, clock: Callable[[], float], *, trusts_log: bool) -> None:
        self._sender, self._log, self._clock, self._trusts_log = sender, log, clock, trusts_log
        self._tracks: list[_Track] = []
        self._checks: dict[Path, _Check] = {}
        self._awaited: set[Path] = set()  # Copies of files whose last appends are still to be sent.
        self._declined: dict[Path, Stamp] = {}  # Closed files that are to be sent whole.
        self._retry_s: dict[Path, float] = {}  # Open files that can't be followed.
        self.is_busy = False  # The next step has something to do at once.

    @property
    def folders(self) -> set[Path]:
        return {track.path.parent for track in self._tracks}

    @property
    def due_s(self) -> float:
        """When the next append is to be sent."""
        return min((track.due_s for track in self._tracks), default=inf)

    def close(self) -> None:
        for track in list(self._tracks):
            self._drop(track)

    def has(self, path: Path) -> bool:
        """Whether this file needn't be sent whole, as far as is known."""
        return path in self._checks or path in self._awaited or bool(self._track_of(path))

    def speaks_for(self, path: Path, stamp: Stamp) -> bool:
        """Whether `holds` answers for this file."""
        if path in self._checks or ((track := self._track_of(path)) and track.chain.days):
            return True
        # A compressor takes minutes over an hour's file.
        mark = uncompressed_name(path) and self._declined.get(path) != stamp and self._mark_of(path, stamp)
        return bool(mark and mark.whole)

    def holds(self, tap: str, day: str) -> bool:
        """Whether a followed file may have packets of that tap and day that aren't acknowledged."""

        def is_past(track: _Track) -> bool:
            later = day < day_at(track.chain.latest_s) <= day_at(self._clock())
            return later and track.read_s >= start_s(day) + DAY_S + LATE_S

        begun = (t for t in self._tracks if t.tap == tap and t.chain.days and min(t.chain.days) <= day)
        return not all(map(is_past, begun))

    def _track_of(self, path: Path) -> _Track | None:
        return next((track for track in self._tracks if track.path == path), None)

    def _mark_of(self, path: Path, stamp: Stamp) -> Mark | None:
        start = self._log.has_marks() and tapfiles.start_of(path, stamp)
        return self._log.mark(self._sender.tap_of(path), start) if start else None

    def _drop(self, track: _Track) -> None:
        self._tracks.remove(track)
        track.chain.close()

    def step(self, unsent: Mapping[Path, tuple[Stamp, bool]]) -> list[Path]:
        """Given each file's stamp and whether it is closed, return those now known to be acknowledged."""
        self.is_busy = False
        self._checks = {p: c for p, c in self._checks.items() if unsent.get(p) == (c.stamp, True)}
        self._declined = {p: stamp for p, stamp in self._declined.items() if unsent.get(p) == (stamp, True)}
        self._retry_s = {p: at_s for p, at_s in self._retry_s.items() if p in unsent and at_s > self._clock()}
        for track in list(self._tracks):
            stamp, closed = unsent.get(track.path, (None, True))
            if not track.closed and (closed or not stamp or stamp.inode != track.chain.inode):
                track.closed, track.due_s = True, 0
            if track.closed and not track.chain.mark:
                self._drop(track)
        self._send([track for track in self._tracks if self._clock() >= track.due_s])
        self._awaited.clear()
        for path, (stamp, closed) in unsent.items():
            if not self.has(path) and path not in self._declined:
                with suppress(OSError):  # Sending it whole will report the cause.
                    (self._meet_closed if closed else self._meet_open)(path, stamp)
        return self._check()

    def _meet_open(self, path: Path, stamp: Stamp) -> None:
        # Over a network, the end of a file that another machine writes can read as zeros for a while.
        if path not in self._retry_s and tapfiles.is_local(path.stat().st_dev):
            # The file before it may be a day's last, whose sign-off mustn't queue behind this one's append.
            due_s = max(_next_turn_s(self._sender.tap_of(path), self._clock()), self._clock() + SETTLE_S)
            self._follow(path, self._mark_of(path, stamp), due_s)

    def _meet_closed(self, path: Path, stamp: Stamp) -> None:
        mark, tap = self._mark_of(path, stamp), self._sender.tap_of(path)
        begun = (t.chain.mark.parent.start for t in self._tracks if t.chain.mark and t.closed)
        if mark and mark.parent.start in begun:
            self._awaited.add(path)
        elif mark and mark.whole and (self._trusts_log or self._log.is_fresh(tap, mark.parent.start)):
            self._checks[path] = _Check(stamp, mark, self._clock() + SETTLE_S, _digests(path))
        else:
            self._declined[path] = stamp
            if mark and not mark.whole:
                self._follow(path, mark, 0)
                self.is_busy = True

    def _follow(self, path: Path, mark: Mark | None, due_s: float) -> None:
        self._tracks.append(track := _Track(path, self._sender.tap_of(path), Chain(path), due_s))
        if mark:
            track.chain.resume(mark)

    def _send(self, due: list[_Track]) -> None:
        if not due:
            return
        now_s, outage = self._clock(), None
        if len(due) == 1:
            failures = [self._append(due[0])]
        else:
            with ThreadPool(min(self._sender.jobs, len(due))) as pool:
                failures = pool.map(self._append, due)
        for track, failure in zip(due, failures, strict=True):
            if isinstance(failure, Unavailable | Untrusted | Denied):
                outage = outage if isinstance(outage, Denied) else failure
            elif failure:
                self._on_failure(track, failure)
            else:
                self._on_progress(track, now_s)
        if outage:
            raise outage

    def _append(self, track: _Track) -> HypersumError | OSError | None:
        chain, cluster, timeout_s = track.chain, self._sender.cluster, self._sender.timeout_s
        try:
            again = bool(track.unanswered)
            append = track.unanswered or chain.cut(closed=track.closed)
            if append and (again or self._is_worth_sending(track, append)):
                track.unanswered, name = append, names.name_of(track.path)
                say_once = cache(self._sender.on_note)
                ack = cluster.upload(
                    track.tap,
                    name,
                    append.body,
                    timeout_s=timeout_s,
                    on_retry=lambda error: say_once(f"{track.path}: trying again: {error}"),
                    parent=append.parent,
                )
                chain.advance(append, ack)
                track.unanswered = None
                chain.is_behind |= again
        except (HypersumError, OSError) as error:
            return error
        return None

    def _is_worth_sending(self, track: _Track, append: Append) -> bool:
        """A file that is too short to be continued costs a receipt each time, so those times grow apart."""
        position, now_s = append.records.position, self._clock()
        same_day = day_at(position.latest_s) == day_at(track.chain.latest_s)
        if position.packets < SHARED_START and same_day and now_s < track.sent_s + track.pause_s:
            return False
        track.sent_s, track.pause_s = now_s, min(2 * track.pause_s or APPEND_S, IDLE_S)
        return True

    def _on_progress(self, track: _Track, read_s: float) -> None:
        chain = track.chain
        mark = chain.finished() if track.closed and not chain.is_behind else chain.mark
        self._log.note_days(track.tap, chain.days)
        if mark:
            self._log.put_mark(track.tap, mark, fresh=bool(chain.ack))
        if chain.is_behind or track.closed:
            self.is_busy = True
        else:
            track.read_s = read_s
            track.due_s = min(_next_turn_s(track.tap, read_s), read_s + DAY_S - (read_s - LATE_S) % DAY_S)
        if mark and mark.whole:
            self._drop(track)
            self._declined.pop(track.path, None)
            if chain.ack or self._trusts_log:
                self._sender.on_file(replace(mark.ack, file=names.text_of(track.path)))

    def _on_failure(self, track: _Track, error: HypersumError | OSError) -> None:
        if isinstance(error, ChainEnded | Overwritten):
            cause = "it has been cut or overwritten" if isinstance(error, Overwritten) else error
            self._sender.on_note(f"{track.path}: following it afresh: {cause}")
            if mark := track.chain.mark:
                self._log.drop_mark(track.tap, mark.parent.start)
            track.chain.restart()
            track.unanswered, self.is_busy = None, True
            return
        if track.chain.days or not isinstance(error, Refused):  # Otherwise it may just be compressed.
            self._sender.on_note(f"{track.path}: it will be sent once it is closed: {error}")
        self._drop(track)
        self._retry_s[track.path] = self._clock() + RETRY_S
        if track.closed and (mark := track.chain.mark):
            self._log.drop_mark(track.tap, mark.parent.start)

    def _check(self) -> list[Path]:
        same = []
        for path, check in list(self._checks.items()):
            if self._clock() < check.due_s:
                continue
            try:
                digest = next(check.digests)
            except (HypersumError, OSError):
                digest = b"unreadable"
            self.is_busy = True
            if not digest:
                break
            del self._checks[path]
            if digest == check.mark.whole:
                same.append(path)
            else:
                self._declined[path] = check.stamp
        return same


def _next_turn_s(tap: str, now_s: float) -> float:
    """Each tap has its own moment. Those that rotate together would otherwise all send at once."""
    return now_s + APPEND_S - (now_s - xxh3_64_intdigest(os.fsencode(tap)) / 2**64 * APPEND_S) % APPEND_S


def _digests(path: Path) -> Iterator[bytes]:
    """Yield an empty value at each pause, and then the digest of a file's content."""
    digest, size = xxh3_128(), 0
    with path.open("rb") as file:
        for chunk in Content(file):
            digest.update(chunk)
            if (size := size + len(chunk)) >= CHECK_BYTES:
                size = 0
                yield b""
    yield digest.digest()
