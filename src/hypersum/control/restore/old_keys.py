"""Sets format 1's records aside in the catalog, where they wait for `format1/migration.py`."""

from collections.abc import Mapping

from hypersum.control.nodes.disk_listing import list_blobs, list_folders
from hypersum.control.state.machine import HALTED, MIGRATING
from hypersum.control.state.tables import MEMBERS
from hypersum.control.state.term import Term
from hypersum.plan import records
from hypersum.store import layout
from hypersum.store.commits import Commits
from hypersum.store.journal import UNJOURNALLED

UNMOVED = "state/format-1"  # Put with the first head of today's format.
OLD = "old/"
MOVED = layout.DAYS, layout.RECEIPTS, MEMBERS
FROM_DISKS = "old/from-disks"  # The old records are a backup's or an old catalog's, so the disks have more.


def moved_aside(entries: Mapping[str, bytes]) -> dict[str, bytes]:
    return {OLD + key if key.startswith(MOVED) else key: value for key, value in entries.items()}


async def old_catalog(term: Term, backup: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return what a restore starts from if the disks are of format 1, which had no journal."""
    for folder in sorted((await list_folders(term)).found, reverse=True):
        if any(
            ".noted-" in blob or blob.endswith(".archive") for blob in (await list_blobs(term, folder)).found
        ):
            kept = {key: value for key, value in backup.items() if not key.startswith(UNJOURNALLED)}
            return moved_aside(kept) | {FROM_DISKS: b""}
    return {}


async def move_aside(commits: Commits) -> None:
    """Do this before anything reads the catalog's days or members."""
    if await commits.catalog.read(UNMOVED):
        for prefix in MOVED:
            for key, value in moved_aside(await commits.catalog.read(prefix)).items():
                commits.stage_encoded({key: value})
        halted = records.decode(found[HALTED], str) if (found := await commits.catalog.read(HALTED)) else ""
        commits.stage({HALTED: halted or MIGRATING}, [*MOVED, UNMOVED])
        await commits.flush()
