"""Sends a tap's open files as they grow, and knows them again once they are closed, renamed or compressed.

A file is known by the identity of its first packets, never by its name. Whatever can't be shown to be just
what was appended is left to be sent whole, which counts nothing twice. `confirming.py` checks that.
"""

import os
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from math import inf
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from hypersum.capture import names
from hypersum.capture.census import SHARED_START
from hypersum.client.net.transport import Untrusted
from hypersum.client.upload.driver import Unfit
from hypersum.errors import (
    ChainEnded,
    CopiedAppend,
    Corrupt,
    Denied,
    DiskFull,
    HypersumError,
    PartlyCounted,
    Refused,
    Unavailable,
)
from hypersum.periods import DAY_S
from hypersum.plan.receipt import Ack
from hypersum.protocol.uploads import BUNDLE_BYTES, BUNDLE_FILES, BUNDLED_APPEND_BYTES, Bundled
from hypersum.tap.book import MARKS, Book
from hypersum.tap.confirming import Confirming, Waiter
from hypersum.tap.day_end import MovingOn
from hypersum.tap.days import note_days
from hypersum.tap.disk.facts import IDLE_S, LATE_S, RETRY_S, SETTLE_S, Stamp, Unfinished, day_at
from hypersum.tap.disk.listing import uncompressed_name
from hypersum.tap.disk.writers import Descriptors, Overwritten, Past, is_local
from hypersum.tap.file import UNSENT, Appended, File, Mark, State
from hypersum.tap.sender import Sender
from hypersum.tap.workers import each

if TYPE_CHECKING:  # It brings the decoders, which an idle watcher has no use for.
    from hypersum.tap.appends import Append, Chain
_Failure = HypersumError | OSError | None
APPEND_S = 3.0  # With a round every four seconds, this puts a packet in a snapshot within ten.


@dataclass(eq=False)
class _Track:
    path: Path
    tap: str
    watcher: str
    chain: "Chain"
    due_s: float
    closed: bool = False
    is_nameless: bool = False  # It is still being written, but is no longer in the folder.
    has_waited: bool = False
    is_stale: bool = False  # Its last reading is from before an outage.
    read_s: float = 0  # All that the file held at the first such time of a day is acknowledged.
    sent_s: float = 0
    pause_s: float = 0
    doubted_s: float = 0  # When it first waited for more packets, to tell its strays.
    ended_at: int = -1  # The most packets after which the cluster has ended its chain.
    stuck_s: float = 0  # The pause before its latest fresh start.
    unanswered: "Append | None" = None  # Sent again as it is, so that the cluster finds it equal.
    new_days: tuple[str, ...] = ()  # Of the latest append, until they are noted.
    appended: tuple[int, Appended] | None = None  # After the time of its first packet.

    def on_ack(self, append: "Append", ack: Ack) -> None:
        self.chain.advance(append, ack)
        self.unanswered, self.new_days = None, ack.days


class Following:
    """Carries out the decision's `Append`s. It keeps each file open, whatever becomes of its name."""

    def __init__(
        self,
        sender: Sender,
        book_of: Callable[[str], Book],
        moving: MovingOn,
        clock: Callable[[], float],
        wait_for: Waiter,
    ) -> None:
        self._sender, self._book_of, self._moving = sender, book_of, moving
        self._clock, self._wait_for = clock, wait_for
        self._tracks: list[_Track] = []
        self._spares: list[_Track] = []  # Of closed files that go whole, in case they leave before that.
        self.confirming = Confirming(sender, book_of, wait_for)
        self._awaited: set[Path] = set()  # Copies of files whose last appends are still to be sent.
        self._declined: dict[Path, Stamp] = {}  # Closed files that are to be sent whole.
        self._retry_s: dict[Path, float] = {}  # Open files that can't be followed.
        self.is_busy = False  # The next step has something to do at once.

    @property
    def due_s(self) -> float:
        """When the next append is to be sent."""
        return min((track.due_s for track in self._tracks), default=inf)

    def has_lost_a_writer(self, most: int) -> bool:
        """Whether one of the latest files has been closed since the last step. No folder shows that."""
        with suppress(OSError):  # The next step meets that too.
            return any(not one.closed and one.chain.has_writer() is False for one in self._tracks[-most:])
        return False

    def close(self) -> None:
        for track in (*self._tracks, *self._spares):
            self._drop(track)

    def release(self, path: Path, stamp: Stamp) -> None:
        """Call this once a closed file has been acknowledged or refused."""
        for track in [track for track in self._spares if _is_its_file(track, path, stamp)]:
            self._drop(track)

    def unfinished(self) -> Iterator[Unfinished]:
        """Yield the open files that have left their folder, and have yet to show of which days they are."""
        for track in self._tracks:
            if track.is_nameless and not track.chain.days:
                yield Unfinished(track.path, "has left the folder, but is still open", track.tap)

    def hurry(self) -> None:
        """Make everything due, since the clock has been set back."""
        self._retry_s.clear()
        for track in self._tracks:
            track.due_s = track.sent_s = track.read_s = track.doubted_s = 0
            track.appended = None

    def _mark_of(self, file: File) -> Mark | None:
        return self._book_of(self._sender.tap_of(file.path)).tables[MARKS].get(file.sight.start)

    def _paths(self) -> set[Path]:
        """Return the files that needn't be sent whole, as far as is known."""
        return {
            *self.confirming.paths,
            *self._awaited,
            *(track.path for track in self._tracks if not track.is_nameless),
        }

    def _drop(self, track: _Track) -> None:
        (self._spares if track in self._spares else self._tracks).remove(track)
        track.chain.close()

    def step(self, wanted: Iterable[File], unsent: Mapping[Path, File]) -> Iterator[tuple[File, Mark]]:
        """Go on with the followed files, and begin with the others that are `wanted`, of all the `unsent`.

        Yield each file at the moment when the cluster has confirmed that it holds all its packets.
        """
        try:
            yield from self._step(wanted, unsent)
        finally:
            self._note_states(unsent)

    def _note_states(self, unsent: Mapping[Path, File]) -> None:
        paths, tracks = self._paths(), {track.path: track for track in self._tracks if not track.is_nameless}
        for path in (path for path, file in unsent.items() if path in paths or file.state is State.FOLLOWING):
            book = self._book_of(self._sender.tap_of(path))
            if (file := book.here.get(path)) and file.state in UNSENT:
                # The name may be another capture's by now.
                first_us, appended = (path in tracks and tracks[path].appended) or (0, None)
                state = State.FOLLOWING if path in paths else State.SEEN
                book.update(file.to(state, appended=appended if first_us == file.sight.first_us else None))

    def _step(self, wanted: Iterable[File], unsent: Mapping[Path, File]) -> Iterator[tuple[File, Mark]]:
        self.is_busy = False
        closed_files = {path: file.stamp for path, file in unsent.items() if not file.is_open}
        self.confirming.keep_only(closed_files)
        self._declined = {p: stamp for p, stamp in self._declined.items() if closed_files.get(p) == stamp}
        self._retry_s = {p: at_s for p, at_s in self._retry_s.items() if p in unsent and at_s > self._clock()}
        for track in list(self._tracks):
            if not track.closed and not self._is_still_open(track, unsent):
                track.closed, track.due_s = True, 0
            # One with a new name is followed afresh under that. One that is closed and short goes whole.
            is_over = not track.chain.mark if track.closed else track.is_nameless
            if is_over and _is_among(track, unsent):
                if track.closed and track.chain.ack:  # In an outage, the others would pile up.
                    self._tracks.remove(track)
                    self._spares.append(track)
                else:
                    self._drop(track)
        for track in [track for track in self._spares if not _is_among(track, unsent)]:
            self._spares.remove(track)
            self._tracks.append(track)
        self._send([track for track in self._tracks if self._clock() >= track.due_s])
        self._awaited.clear()
        paths = self._paths()
        for file in (file for file in wanted if file.path not in paths and file.path not in self._declined):
            with suppress(OSError):  # Sending it whole will report the cause.
                self._meet_open(file) if file.is_open else self._meet_closed(file)
        self.is_busy |= bool(self.confirming.paths)
        for file, mark in self.confirming.step():
            if mark:
                yield file, mark
            else:
                self._declined[file.path] = file.stamp

    def _is_still_open(self, track: _Track, unsent: Mapping[Path, File]) -> bool:
        inode, file, is_open = track.chain.inode, unsent.get(track.path), False
        with suppress(OSError):  # Its disk has failed, and reading it will say so.
            if not track.is_nameless and file and file.stamp.inode == inode:
                return file.is_open or bool(track.chain.has_writer())  # It may have been opened again.
            is_open = bool(track.chain.has_writer())
            gone = replace(track.chain.look(), watcher=track.watcher, is_open=True, begun=(0, self._clock()))
            self._book_of(track.tap).see_away(gone, self._clock())  # No scan may have seen its packets.
        if is_open and not track.is_nameless:
            track.is_nameless = True
            if all(file.stamp.inode != inode for file in unsent.values()):
                self._sender.on_note(
                    f"{track.path}: it has left the folder, but is followed until it is closed"
                )
        return is_open

    def _meet_open(self, file: File) -> None:
        # Over a network, the end of a file that another machine writes can read as zeros for a while.
        with file.path.open("rb", buffering=0) as opened:
            may_follow = file.path not in self._retry_s and is_local(opened.fileno())
        if may_follow:
            # The file before it may be a day's last, whose sign-off mustn't queue behind this one's append.
            turn_s = _next_turn_s(self._sender.tap_of(file.path), self._clock())
            self._follow(file, max(turn_s, self._clock() + SETTLE_S), file.past)

    def _meet_closed(self, file: File) -> None:
        mark = self._mark_of(file)
        begun = (t.chain.mark.parent.start for t in self._tracks if t.chain.mark and t.closed)
        if mark and mark.parent.start in begun:
            self._awaited.add(file.path)
        elif mark and mark.content:
            self.confirming.begin(file, mark)
        else:
            self._declined[file.path] = file.stamp
            if mark:
                self._follow(file, 0, Past.REUSED)
                self.is_busy = True

    def _follow(self, file: File, due_s: float, past: Past) -> None:
        from hypersum.tap.appends import Chain

        tap = self._sender.tap_of(file.path)
        self._tracks.append(track := _Track(file.path, tap, file.watcher, Chain(file.path, past), due_s))
        if mark := self._mark_of(file):
            try:
                track.chain.resume(mark)
            except Corrupt as error:
                self._sender.on_note(f"{file.path}: sending it afresh: {error}")
                self._book_of(tap).put_mark(mark.parent.start, None)

    def _send(self, due: list[_Track]) -> None:
        if not due:
            return
        now_s, outage = self._clock(), None
        for track, failure in self._wait_for(partial(self._append_all, due)).items():
            if isinstance(failure, Unfit):
                self._sender.on_note(f"{track.path}: {failure}; will keep trying")
                track.due_s = self._clock() + RETRY_S
            elif isinstance(failure, Unavailable | Untrusted | Denied):
                outage = outage if isinstance(outage, Denied) else failure
            elif failure:
                self._on_failure(track, failure)
            else:
                self._on_progress(track, now_s)
        if outage:
            raise outage

    def _append_all(self, due: list[_Track]) -> dict[_Track, _Failure]:
        """A large append leaves as soon as it is cut. Small ones go together, and alone if that fails."""

        def in_parallel(work: Callable[[_Track], None], tracks: Sequence[_Track]) -> dict[_Track, _Failure]:
            return dict(each(lambda track: (track, _failure_of(partial(work, track))), tracks, jobs))

        def send_together(bundle: list[_Track]) -> dict[_Track, _Failure]:
            failure = _failure_of(partial(self._send_together, bundle))
            return {track: failure for track in bundle if track.unanswered}

        def unsent() -> list[_Track]:
            return [track for track in due if track.unanswered and not failures[track]]

        jobs = self._sender.jobs
        failures = in_parallel(partial(self._cut, Descriptors()), due)
        for some in each(send_together, [one for one in _bundles(unsent()) if len(one) > 1], jobs):
            failures |= some
        return failures | in_parallel(self._send_alone, unsent())

    def _cut(self, descriptors: Descriptors, track: _Track) -> None:
        chain, cores = track.chain, len(os.sched_getaffinity(0)) / len(self._tracks)
        track.is_stale = bool(track.unanswered)
        append = track.unanswered or chain.cut(closed=track.closed, cores=cores, descriptors=descriptors)
        if append and (track.is_stale or self._is_worth_sending(track, append)):
            track.unanswered = append
            chain.cut_ahead(append, cores=cores)
            if len(append.body) >= BUNDLED_APPEND_BYTES:
                self._send_alone(track)

    def _send_alone(self, track: _Track) -> None:
        if append := track.unanswered:
            version = append.records.position.identity
            ack = self._sender.upload_body(
                track.path, track.tap, append.body, version, parent=append.parent, growing=append.growing
            )
            track.on_ack(append, ack)

    def _send_together(self, tracks: Sequence[_Track]) -> None:
        sender, sent = self._sender, [(track, track.unanswered) for track in tracks if track.unanswered]
        appends = [
            Bundled(names.name_of(track.path), one.body, one.parent, one.growing) for track, one in sent
        ]
        sender.before_ending()
        with sender.as_tap(tap := tracks[0].tap) as cluster, suppress(DiskFull):  # Alone, each asks for room.
            acks = cluster.upload_appends(tap, appends, sender.timeout_s, separate=sender.separate)
            for (track, append), ack in zip(sent, acks, strict=True):
                if ack:
                    track.on_ack(append, ack)

    def _is_worth_sending(self, track: _Track, append: "Append") -> bool:
        """A file that is too short to be continued costs a receipt each time, so those times grow apart."""
        position, now_s = append.records.position, self._clock()
        same_day = day_at(position.latest_s) == day_at(track.chain.latest_s)
        # A sign-off rests on the first reading after the day's late packets, so that one leaves none unsent.
        is_first = day_at(track.read_s - LATE_S) != day_at(now_s - LATE_S)
        if position.packets < SHARED_START and not track.closed:
            if not (is_first and track.chain.days) and append.may_have_strays():
                track.doubted_s = track.doubted_s or now_s
                if now_s < track.doubted_s + IDLE_S:
                    return False
            if same_day and not is_first and now_s < track.sent_s + track.pause_s:
                return False
        track.sent_s, track.pause_s = now_s, min(2 * track.pause_s or APPEND_S, IDLE_S)
        return True

    def _on_progress(self, track: _Track, read_s: float) -> None:
        chain, read, book = track.chain, track.chain.reading, self._book_of(track.tap)
        track.closed = bool(read and read.closed)
        if not read and not track.has_waited and (file := book.here.get(track.path)) and file.sight.head:
            track.has_waited = True
            self._sender.on_note(
                f"{track.path}: it waits to grow or be closed, since it may be written in place"
            )
        mark = chain.finished() or chain.mark
        # An append vouches for its earlier days too.
        if read and (ack := chain.mark.ack if chain.mark else chain.ack):
            note_days(book, read.file, ack, anew=track.new_days, is_whole=False)
            self._moving.note_end(
                track.tap, ack.head, chain.latest_s, read.file.stamp.modified_s, self._clock()
            )
        track.new_days = ()
        if mark:
            self._book_of(track.tap).put_mark(mark.parent.start, mark)
        if track.is_stale or track.closed or (read and read.is_behind):
            self.is_busy = True
        else:
            track.read_s = read_s
            track.due_s = min(_next_turn_s(track.tap, read_s), read_s + DAY_S - (read_s - LATE_S) % DAY_S)
        track.appended = None
        if read and chain.days and not track.closed:
            size = chain.mark.offset if chain.mark else read.size
            appended = Appended(min(chain.days), chain.latest_s, track.read_s, read.cut_short, size)
            track.appended = read.file.sight.first_us, appended
        if read and read.content:
            self._drop(track)
            self._declined.pop(track.path, None)
            if ack := mark.ack if mark else chain.ack:
                if not read.is_guessed:
                    begun = min((one.begun for one in book.alike(read.file)), default=(0, self._clock()))
                    book.prove(
                        replace(read.file, watcher=track.watcher, begun=begun, span=read.file.span_with(ack))
                    )
                self._sender.on_file(replace(ack, file=names.text_of(track.path)))

    def _on_failure(self, track: _Track, error: HypersumError | OSError) -> None:
        if isinstance(error, CopiedAppend) and not track.closed:  # It goes again, with what follows it.
            track.stuck_s = min(2 * track.stuck_s or APPEND_S, IDLE_S)
            track.unanswered, track.due_s = None, self._clock() + track.stuck_s
            return
        track.appended = None
        if isinstance(error, ChainEnded | Overwritten):
            cause = "it has been cut or overwritten" if isinstance(error, Overwritten) else error
            self._sender.on_note(f"{track.path}: following it afresh: {cause}")
            if mark := track.chain.mark:
                self._book_of(track.tap).put_mark(mark.parent.start, None)
            # A chain that gets no further than the last one may never do so. Closing the file ends the wait.
            reached = mark.parent.packets if mark else 0
            is_stuck = isinstance(error, ChainEnded) and reached <= track.ended_at
            track.stuck_s = min(2 * track.stuck_s or APPEND_S, IDLE_S) if is_stuck else 0
            track.ended_at = max(reached, track.ended_at) if isinstance(error, ChainEnded) else -1
            track.chain.restart()
            track.unanswered, track.due_s, self.is_busy = None, self._clock() + track.stuck_s, True
            return
        is_stored = isinstance(error, PartlyCounted)  # Each new try would store its beginning once more.
        # Otherwise it may just be compressed.
        if not isinstance(error, CopiedAppend) and (
            track.chain.days or is_stored or not isinstance(error, Refused)
        ):
            self._sender.on_note(f"{track.path}: it will be sent once it is closed: {error}")
        self._drop(track)
        self._retry_s[track.path] = inf if is_stored else self._clock() + RETRY_S
        if track.closed and (mark := track.chain.mark):
            self._book_of(track.tap).put_mark(mark.parent.start, None)


def _failure_of(work: Callable[[], None]) -> _Failure:
    try:
        work()
    except (HypersumError, OSError) as error:
        return error
    return None


def _bundles(tracks: Iterable[_Track]) -> list[list[_Track]]:
    """Put each tap's together, as far as their appends fit in one request."""
    bundles, size = list[list[_Track]](), 0
    for track in sorted(tracks, key=lambda track: track.tap):
        size += (own := len(track.unanswered.body) if track.unanswered else 0)
        last = bundles[-1] if bundles else None
        if not last or last[0].tap != track.tap or len(last) == BUNDLE_FILES or size > BUNDLE_BYTES:
            bundles.append([])
            size = own
        bundles[-1].append(track)
    return bundles


def _is_its_file(track: _Track, path: Path, stamp: Stamp) -> bool:
    return stamp.inode == track.chain.inode or (track.closed and uncompressed_name(path) == track.path)


def _is_among(track: _Track, unsent: Mapping[Path, File]) -> bool:
    return any(_is_its_file(track, path, file.stamp) for path, file in unsent.items())


def _next_turn_s(tap: str, now_s: float) -> float:
    """Each tap has its own moment. Those that rotate together would otherwise all send at once."""
    return now_s + APPEND_S - (now_s - xxh3_64_intdigest(os.fsencode(tap)) / 2**64 * APPEND_S) % APPEND_S
