"""Keeps a site that deletes a day's blobs from taking those that another site is just writing an entry for.

An archive has no locks. So the one leaves a mark and then lists the entries, and the other writes its entry
and then lists the marks and the blobs. At least one of them sees the other.
"""

from collections.abc import Iterator
from concurrent.futures import Executor
from contextlib import contextmanager

from hypersum.archive.entries import Entry, cluster_of
from hypersum.archive.objects import ArchiveFailure
from hypersum.archive.reading import ENTRIES, Archive
from hypersum.errors import Corrupt, HypersumError, NotFound

DELETING = "deleting"


@contextmanager
def deleting(archive: Archive, day: str, cluster: str) -> Iterator[list[Entry]]:
    """Yield all the day's entries. The mark outlasts a failure, until a later run finishes the work."""
    archive.objects.create(mark := f"{DELETING}/{day}_{cluster}", b"")
    yield archive.all_entries(fresh=True).get(day, [])
    archive.objects.delete(mark)


def confirmed(archive: Archive, entry: Entry, pool: Executor) -> Entry:
    """Return an entry that has just been written. If its blobs may be going, take it away again and raise.

    It stays if the archive only fails to answer, since another run may have let the day expire into it.
    """
    if error := _objection(archive, entry, pool):
        archive.objects.delete(f"{ENTRIES}/{entry.name}")
        raise error
    return entry


def _objection(archive: Archive, entry: Entry, pool: Executor) -> HypersumError | None:
    day = entry.day
    marks = {name for name in archive.objects.names(DELETING) if name.startswith(f"{day}_")}
    if not archive.ids():
        return ArchiveFailure(f"{archive.address} has gone during this run: check that it is mounted")
    if others := marks - {f"{day}_{cluster_of(entry.life)}"}:
        return HypersumError(
            f"another site is deleting its own copy of {day} from {archive.address}: run this again once "
            f"that site's `archive` has run to its end. If it never will, remove {DELETING}/{min(others)}"
        )
    try:
        gone = archive.blobs_of(entry, pool.map) - archive.present(day)
    except (Corrupt, NotFound) as error:
        return error
    return NotFound(f"{archive.address} has lost {min(gone)}: run this again, with --check") if gone else None
