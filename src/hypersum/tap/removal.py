"""Which files `send --watch --remove-sent` removes, and when.

A file goes only after its writer has begun another. That no process has it open is not enough: a file server
opens a file for each write, and its writer may be silent for any time in between.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from math import inf
from pathlib import Path

from hypersum.errors import HypersumError
from hypersum.periods import DAY_S
from hypersum.plan.receipt import Parent
from hypersum.tap.disk import files as tapfiles
from hypersum.tap.disk.files import LATE_S, RETRY_S, SETTLE_S, Stamp
from hypersum.tap.disk.listing import uncompressed_name
from hypersum.tap.follow import Following
from hypersum.tap.notes import SentLog
from hypersum.tap.reopening import Reopening
from hypersum.tap.rotations import Span, captures_of, may_be_latest
from hypersum.tap.sender import Sender
from hypersum.tap.unsent_files import Beginning, Owed, Sight
from hypersum.tap.watched import WatchedFile

CONFIRMED_S = 3.0  # How long the cluster's word allows a file's removal.
CLOSING_S = 3.0  # The kernel may keep a packet from its writer for a second or two.
MOVED_S = DAY_S  # After this long, a writer may be taken to have moved to another folder.


def latest_files(files: Mapping[Path, WatchedFile], now_s: float) -> set[Path]:
    """Return the files that may be their writers' latest.

    A file in another of the tap's folders may be the writer's next, as with a folder for each date, or a new
    writer's first. So it counts as the next only for a file that has been still for `MOVED_S`.
    """
    in_taps = _latest_by(files.values(), lambda file: file.sight.key[0])
    in_folders = _latest_by(files.values(), lambda file: file.sight.path.parent)
    return in_taps | {path for path in in_folders if now_s - files[path].stamp.modified_ns / 1e9 < MOVED_S}


def _latest_by(files: Iterable[WatchedFile], group_of: Callable[[WatchedFile], object]) -> set[Path]:
    """Return the files that may be their writers' latest, if no writer moves from one group to another."""
    groups = defaultdict[object, list[WatchedFile]](list)
    for file in files:
        groups[group_of(file)].append(file)
    return {file.sight.path for group in groups.values() for file in _latest_in(group)}


def _latest_in(files: Sequence[WatchedFile]) -> Iterator[WatchedFile]:
    """A capture is known by its first packet, so a compressed or renamed copy is no new beginning."""
    copies, empty = defaultdict[Beginning, list[WatchedFile]](list), list[WatchedFile]()
    captures = captures_of(file.sight.beginning for file in files)
    for file in files:
        (copies[captures[file.sight.beginning]] if file.sight.head else empty).append(file)
    spans = {_span_of(same, head): same for (_, _, head), same in copies.items()}
    latest = may_be_latest(spans)
    # Until a closed file has been acknowledged its end is unknown, and with it how many writers there are.
    unknown_s = min((span.first_s for span, same in spans.items() if all(map(_is_next, same))), default=inf)
    for span, same in spans.items():
        if span in latest or unknown_s + LATE_S < span.last_s:
            yield from same
    # After a clock was set back, the current capture has earlier times than others. Unless one is known to be
    # open, it is the one that came last.
    if copies and all(span.last_s < inf for span in spans):
        yield from max(copies.values(), key=lambda same: (same[0].begun_at, same[0].stamp.modified_ns))
    # A file without a packet has only its own time, which is its closing if a packet made its writer rotate.
    begun_s = max((span.first_s + CLOSING_S for span in spans), default=-inf)
    newest_s = max((file.stamp.modified_ns / 1e9 for file in empty), default=-inf)
    yield from (file for file in empty if file.stamp.modified_ns / 1e9 > max(begun_s, newest_s - CLOSING_S))


def _span_of(copies: Sequence[WatchedFile], head: str) -> Span:
    best = max(copies, key=lambda file: file.ack.packets if file.ack else 0)
    last_s = max((file.sight.span(file.ack)[1] for file in copies if file.closed), default=inf)
    return Span(best.sight.span(best.ack)[0], last_s, head)


def _is_next(file: WatchedFile) -> bool:
    """Return whether it is about to be sent. One that has failed must not keep the spool from emptying."""
    return file.closed and file.state == "new" and not file.retry_s


class Removal:
    def __init__(
        self,
        sender: Sender,
        log: SentLog,
        owed: Owed,
        following: Following,
        reopening: Reopening,
        clock: Callable[[], float],
    ) -> None:
        self._sender, self._log, self._owed, self._following = sender, log, owed, following
        self._reopening, self._clock = reopening, clock

    def remove_due(self, files: dict[Path, WatchedFile]) -> None:
        """Remove what may go, from its folder and from `files`."""
        now_s = self._clock()
        due = [
            path
            for path, file in files.items()
            if file.state == "acknowledged"
            and file.closed
            and now_s >= max(file.retry_s, file.seen_s + SETTLE_S)
        ]
        if not due:
            return
        latest = latest_files(files, now_s) | self._reopening.may_grow(files.values(), now_s)
        being_compressed = {uncompressed_name(path) for path, file in files.items() if not file.closed}
        self._log.sync()
        for path in due:
            file = files[path]
            if path in latest:
                file.was_latest = True
            elif path not in being_compressed and self._remove(path, file):
                del files[path]
                self._log.forget(path)
                # A copy that is spooled later is there to be sent again, as after a loss.
                if file.mark and not any(uncompressed_name(other) == path for other in files):
                    self._log.drop_mark(self._sender.tap_of(path), file.mark.parent.start)

    def _remove(self, path: Path, file: WatchedFile) -> bool:
        """Return whether it is gone."""
        confirmed = self._clock() - file.confirmed_s <= CONFIRMED_S
        if not confirmed and (parent := _as_parent(path, file)):
            confirmed = self._following.is_held(path, parent)
        was_latest, file.was_latest = file.was_latest, False
        if was_latest and not confirmed and not file.is_guessed:
            file.state = "new"  # It is too short to be asked about, or its day has been deleted meanwhile.
            return False
        try:
            if tapfiles.remove_sent(path, file.stamp, confirmed=confirmed, on_holed=self._settle_holed):
                return True
            file.closed = False  # The next scan will tell.
        except HypersumError as error:
            self._sender.on_file(error)
            file.retry_s = self._clock() + RETRY_S
        return False

    def _settle_holed(self, path: Path, stamp: Stamp) -> None:
        self._owed.settle_removed(Sight((self._sender.tap_of(path), 0), path, stamp, ""), stamp.size)
        self._log.sync()


def _as_parent(path: Path, file: WatchedFile) -> Parent | None:
    """Return what an append to the file would continue, by which the cluster can be asked about it."""
    if file.mark:
        return file.mark.parent
    if file.is_guessed or not (ack := file.ack) or not (start := tapfiles.start_of(path, file.stamp)):
        return None
    identity = bytes.fromhex(ack.receipt)
    days = tuple((day, identity) for day in ack.days)
    return Parent(bytes.fromhex(ack.head), start, ack.packets, identity, ack.last_s, days)
