"""Keeps a site that deletes a day's blobs from taking those that another site is just writing an entry for.

An archive has no locks. So the one leaves a mark and then lists the entries, and the other writes its entry
and then lists the marks and the blobs. At least one of them sees the other. A run that finds its entry
written lists them too, since the one that wrote it may have been killed.
"""

from collections.abc import Iterator
from concurrent.futures import Executor
from contextlib import contextmanager

from hypersum.archive.entries import Entry, cluster_of
from hypersum.archive.objects import ArchiveFailure
from hypersum.archive.reading import Archive
from hypersum.errors import HypersumError, NotFound

DELETING = "deleting"


@contextmanager
def deleting(archive: Archive, day: str, cluster: str) -> Iterator[list[Entry]]:
    """Yield all the day's entries. The mark outlasts a failure, until a later run finishes the work."""
    archive.objects.create(mark := f"{DELETING}/{day}_{cluster}", b"")
    yield archive.all_entries(fresh=True).get(day, [])
    archive.objects.delete(mark)


def require_unmarked(archive: Archive, day: str, life: str) -> None:
    """Raise while a site other than that of this life is deleting some of a day."""
    marks = {name for name in archive.objects.names(DELETING) if name.startswith(f"{day}_")}
    if others := marks - {f"{day}_{cluster_of(life)}"}:
        raise HypersumError(
            f"another site is deleting its own copy of {day} from {archive.address}: run this again once "
            f"that site's `archive` has run to its end. If it never will, remove {DELETING}/{min(others)}"
        )


def confirmed(archive: Archive, entry: Entry, pool: Executor) -> Entry:
    """Return an entry that has just been written, or raise if its blobs may be going.

    It then stays for the next run to mend, since another run may have let the day expire into it.
    """
    if not archive.ids():
        raise ArchiveFailure(f"{archive.address} has gone during this run: check that it is mounted")
    require_unmarked(archive, entry.day, entry.life)
    if gone := archive.blobs_of(entry, pool.map) - archive.present(entry.day):
        raise NotFound(f"{archive.address} has lost {min(gone)}: run this again")
    return entry
