"""Whether the folders of a ledger's other watchers may have packets that the ledger doesn't know of.

A watcher that has just listed its folders has noted all that is there, or shows that it is blind. Any other
may be stopped, paused or hung, so its folders are listed in its place. What can't be listed holds every day.
"""

from collections.abc import Container, Iterator, Sequence
from concurrent.futures import Future, wait
from functools import partial
from pathlib import Path
from typing import NamedTuple

from hypersum import paths
from hypersum.capture import names
from hypersum.client.net.threads import meanwhile
from hypersum.tap import state
from hypersum.tap.book import DISKS, Book
from hypersum.tap.disk import writers
from hypersum.tap.disk.facts import Unfinished
from hypersum.tap.disk.mounts import Disk
from hypersum.tap.disk.openings import sight_of
from hypersum.tap.disk.scanning import Scanner
from hypersum.tap.file import SETTLED, File, Key, key_of
from hypersum.tap.neighbours import LOOK_S
from hypersum.tap.removal import HOLE_BYTES


class _Absent(NamedTuple):
    """A watcher that has not just listed its folders."""

    claim: state.Claim
    disks: Sequence[Disk]  # That its files have been on.


class Fellows:
    """Those of one watcher and tap."""

    def __init__(self, book: Book, presence: state.Presence) -> None:
        self._book, self._presence, self._day = book, presence, ""
        self._look: Future[list[Unfinished | File]] | None = None

    def unseen(self, today: str) -> list[Unfinished] | None:
        """Return what may hold a day there, or None while the look goes on."""
        book, own = self._book, self._presence.claim
        try:
            if not (absent := list(self._absent())):
                self._look = None
                return []
            if not self._look or (self._look.done() and self._day != today):
                known, self._day = frozenset(book.files), today
                self._look = meanwhile(
                    lambda: [it for one in absent for it in _in(one, own, book.tap, known)]
                )
            if not wait([self._look], LOOK_S).done:
                return None
            look, self._look = self._look, None
            if self._day != today:  # It began before the day had ended.
                return None
            return [item for one in look.result() for item in self._unsent(one)]
        except OSError as error:
            return [Unfinished(Path(error.filename or ""), f"can't be read: {error.strerror}", book.tap)]

    def _absent(self) -> Iterator[_Absent]:
        own, tap = self._presence, self._book.tap
        for cluster, watcher, claim in state.claims():
            if cluster != own.cluster or watcher == own.watcher or watcher.startswith("watch-"):
                continue
            if claim.is_succeeded:
                continue
            if claim == state.Claim():
                raise OSError(0, "it is damaged", str(state.claim_path(cluster, watcher)))
            # Cloned disks have the same places, but release 0.10.0 noted no names.
            is_own = (
                claim.names <= own.claim.names
                if claim.names
                else claim.places and claim.places <= own.claim.places
            )
            if tap in (claim.tap, *claim.taps) and not (is_own or state.has_just_listed(watcher)):
                yield _Absent(claim, list(self._disks_of(watcher, claim)))

    def _disks_of(self, watcher: str, claim: state.Claim) -> Iterator[Disk]:
        """Release 0.10.0 never asked for an old disk's claim to be ended, so its claims have none."""
        return (Disk(*place) for name, *place in self._book.tables[DISKS] if name == watcher and claim.host)

    def _unsent(self, one: Unfinished | File) -> Iterator[Unfinished]:
        if isinstance(one, Unfinished):
            yield one
        elif one.is_open or not any(it.state in SETTLED and it.covers(one) for it in self._book.alike(one)):
            yield Unfinished(
                one.path, "is unsent", self._book.tap, one.stamp, one.sight.opening, not one.is_open
            )


def _in(absent: _Absent, own: state.Claim, tap: str, known: Container[Key]) -> Iterator[Unfinished | File]:
    """Yield the tap's files that the ledger lacks, and what can't be judged. This may hang."""
    claim = absent.claim
    if claim.host in (
        "",
        own.host,
    ):  # So a folder that is absent though its disks are there has been removed.
        for disk in absent.disks:
            if not disk.is_there([*claim.paths, *own.paths]):
                yield Unfinished(disk.point, "is not mounted", tap)
    elif not claim.places <= state.places_of(claim.paths):
        yield Unfinished(claim.paths[0], "is on another host or in another container", tap)
        return
    # Release 0.10.0 didn't note whether it was given `--tap`.
    given = tap if claim.tap is None and len(claim.taps) == 1 else claim.tap
    tap_of = partial(_tap_of, given)
    scan = Scanner([one for one in claim.paths if not own.has(one) and paths.is_dir(one)], tap_of).scan()
    yield from (item for item in scan.unfinished if item.tap in (None, tap))
    for path, stamp in scan.stamps.items():
        is_known = key_of(path, stamp) in known or key_of(path, stamp, is_removed=True) in known
        if not is_known and tap_of(path) == tap and not own.has(path):
            is_open = writers.is_being_written(path) is not False
            if is_open or stamp.size > HOLE_BYTES:
                yield File(path, path.parent, stamp, sight_of(path, stamp), is_open=is_open)


def _tap_of(given: str | None, path: Path) -> str:
    return given or names.tap_of(path)
