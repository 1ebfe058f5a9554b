"""Deletes the blobs of a `build` folder that its stored catalog doesn't name."""

from collections.abc import Callable, Iterable

from hypersum.plan.stored import CAPTURES
from hypersum.store import layout
from hypersum.store.folder import CATALOG_FILE, Folder
from hypersum.store.sqlite import read_file
from hypersum.work.crew import Crew
from hypersum.work.folder_rounds import DAMAGE
from hypersum.work.pages import snapshot_refs


async def sweep(crew: Crew, published: Iterable[str], notify: Callable[[str], None]) -> None:
    """The caller holds the folder's lock, which keeps every other writer out.

    Rounds leave garbage only in days that were just `published`, and in those that are still to be.
    """
    blobs, live, folder = crew.blobs, set[str](), Folder(crew.blobs.root)
    days = layout.days(read_file(blobs.root / CATALOG_FILE, layout.DAYS))
    swept = {*published, *(name for name, day in days.items() if day.published < day.receipts)}
    folders = {CAPTURES, *swept}
    # What a damaged record names is unknown, so all that it could name stays.
    for name, day in days.items():
        try:
            for number, receipt in enumerate(folder.receipts(name), 1):
                for piece in *receipt.segment.pieces, *receipt.segment.trimmed:
                    is_added = number <= day.next_table.cutoff
                    live.update(leaf.ref.blob for leaf in (piece.leaves if is_added else piece.all_leaves))
        except DAMAGE as error:
            folders.discard(CAPTURES)
            notify(f"no captures' files are cleared away, since {name} is damaged: {error}")
        try:
            for root in (root for snapshot in day.snapshots for root in snapshot.roots if name in swept):
                live |= {ref.blob for ref in await snapshot_refs(crew, root)}
        except DAMAGE as error:
            folders.discard(name)
            notify(f"{name} has a damaged version, so its old files are kept: {error}")
    for name in folders:
        for blob in blobs.inventory(name).keys() - live:
            blobs.delete(blob)
