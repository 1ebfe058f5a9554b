"""What other ledgers and watchers on this host mean for a tap.

A lost file belongs to its tap, and all the tap's watchers share one ledger, so most need nothing from here.
What remains is a folder whose tap or cluster has changed, and a watcher that has stopped. Another watcher's
folder may hang, so it is only ever looked at from another thread.
"""

from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, wait
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from hypersum import paths
from hypersum.client.net.threads import meanwhile
from hypersum.tap import state
from hypersum.tap.book import DISKS, FILES, NOTES, UNREAD, Book
from hypersum.tap.disk import writers
from hypersum.tap.disk.facts import IDLE_S, Stamp
from hypersum.tap.disk.openings import sight_of
from hypersum.tap.file import File, State
from hypersum.tap.ledger import Ledger, Row, holds_of, read_holds

LOOK_S = 1.0  # How long a step waits for another watcher's folder.


class Holds(NamedTuple):
    """What holds sign-offs in another ledger, or in an earlier release's notes."""

    name: str
    rows: list[Row]
    is_of_cluster: bool
    is_of_tap: bool


def other_ledgers(cluster: str, tap: str, today: str) -> Iterator[Holds]:
    """Yield the holds of all ledgers but this one. Raises OSError if they can't be listed."""
    own = state.ledger_path(cluster, tap)
    for path in {one.with_suffix(".sqlite") for one in paths.listed(own.parent, "ledger-*-*.*")} - {own}:
        _, other_cluster, other_tap = path.stem.split("-", 2)
        is_of_tap = own.stem.endswith(other_tap)
        try:
            rows = read_holds(path)
        except (OSError, ValueError):
            is_whole = (ledger := Ledger(path)).is_current
            rows = holds_of(ledger.book) + [(NOTES, UNREAD, today)] * (is_of_tap and not is_whole)
        rows = [row for row in rows if row[0] != NOTES or row[1] == UNREAD]
        yield Holds(path.stem, rows, other_cluster == cluster, is_of_tap)


def take_holds(book: Book, others: Iterable[Holds], is_own: Callable[[Path], bool], *, is_new: bool) -> None:
    """Copy into a book, once each, the holds that its tap shares with other ledgers.

    Those are of files in a folder that is now this tap's, which `is_own` says of a real path. If a folder of
    another tap has gone when this tap `is_new`, nothing shows whether it has become this one's. So its files
    hold this tap's days too, until they come back or the operator signs those off.
    """
    is_running, is_gone = cache(state.is_running), cache(_may_be_gone)
    for other in others:
        is_same, is_related = other.is_of_cluster and other.is_of_tap, False
        for table, key, value in other.rows:
            name = repr(key)
            if table == FILES:
                name = f"{value.stamp.inode} {value.sight.first_us}"
                is_idle = value.state is State.LOST or not is_running(value.watcher)
                may_have_moved = is_new and other.is_of_cluster
                is_taken = is_idle and (
                    is_same or is_own(value.folder) or (may_have_moved and is_gone(value.folder))
                )
                is_related |= is_taken
            else:  # The disks that aren't this watcher's are passed over later.
                is_taken = is_same or (is_new and (table == DISKS or is_related or other.is_of_tap))
            if is_taken and (note := f"taken {other.name} {name}") not in book.tables[NOTES]:
                book.put(NOTES, note, "yes")
                _take(book, table, key, value)
    book.settle()


def _take(book: Book, table: str, key: object, value: File | str) -> None:
    if isinstance(value, str):
        book.put(table, key, max(value, book.tables[table].get(key, "")))
    elif key not in book.files and not any(
        book.is_here(one) and one.continues(value) for one in book.alike(value)
    ):
        refusal = value.refusal and replace(value.refusal, turn=book.next_turn())
        lost = value.to(value.state, refusal=refusal, appended=None, begun=(0, value.begun[1]))
        book.put(FILES, key, lost)


def _may_be_gone(folder: Path) -> bool:
    asked = meanwhile(partial(paths.is_dir, folder))
    return not (wait([asked], LOOK_S).done and not asked.exception() and asked.result())


class Abandoned:
    """Finds out what has become of the owed files of a tap's stopped watchers."""

    def __init__(self, book: Book, watcher: str) -> None:
        self._book, self._watcher = book, watcher
        self._look: Future[list[tuple[File, File | None, float]]] | None = None

    def look(self, now_s: float) -> None:
        """Each is lost, unless it is still open or its folder doesn't answer. Meanwhile it holds."""
        if not self._look:
            is_stopped = cache(lambda other: other == self._watcher or not state.is_running(other))
            files = [
                one
                for one in self._book.away.values()
                if one.state is not State.LOST and is_stopped(one.watcher)
            ]
            if not files:
                return
            self._look = meanwhile(lambda: [found for file in files for found in _look_at(file, now_s)])
            wait([self._look], LOOK_S)
        if self._look.done():
            found, self._look = self._look.result(), None
            for file, now, last_s in found:
                if self._book.away.get(file.key) == file:
                    self._book.abandon(file, now, last_s)


def _look_at(file: File, now_s: float) -> Iterator[tuple[File, File | None, float]]:
    """Yield it with what has its name now, and the last time at which it can have been written."""
    path = file.folder / file.path.name
    with suppress(OSError):
        if not (status := paths.stat_of(path)):
            folder = paths.stat_of(file.folder)
            yield file, None, min(now_s, max(folder.st_mtime, file.stamp.modified_s)) if folder else now_s
        else:
            writing, stamp = writers.is_being_written(path), Stamp.of(status)
            is_open = now_s - status.st_mtime < IDLE_S if writing is None else writing
            found = File(
                path, file.folder, stamp, sight_of(path, stamp), watcher=file.watcher, is_open=is_open
            )
            yield file, found, now_s
