"""Writes the catalog that a restore has worked out. If that is cut short, the restore can be run again.

The receipts that the halted catalog lacks replace nothing, and count only once a day's record numbers them.
They may be gigabytes, so the halted term writes them, while it goes on with its heartbeats and answers.
"""

import asyncio
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from hypersum.control.restore.reoffer import ORPHANS
from hypersum.control.restore.spill import Layer, days_in, receipts_in
from hypersum.control.state.machine import HALTED, LINEAGE, WATERMARK
from hypersum.control.state.tables import REVOKED
from hypersum.control.state.unexplained_blobs import UNEXPLAINED
from hypersum.protocol.watermark import Watermark
from hypersum.protocol.witness import Lineage
from hypersum.store import layout
from hypersum.store.catalog import KEYS_A_CHANGE
from hypersum.store.commits import FULL_BYTES, Commits
from hypersum.store.journal import PENDING, UNJOURNALLED
from hypersum.store.parts import pages_of

RESTORING = "the catalog is being restored"
_NUMBERED = layout.RECEIPTS, layout.RESENT  # No such key begins another.


@dataclass
class Restored(Exception):
    """Ends the halted term. The next one starts by writing this catalog."""

    entries: dict[str, bytes]  # Without the receipts that the catalog has, or is still to get.
    commit: int  # Above every commit of every history.
    lineage: Lineage
    receipts: Mapping[str, Sequence[Layer]]  # By day, where they are.
    present: Sequence[Layer]
    stale: list[str] = field(default_factory=list)  # Receipts that only the halted catalog has.

    async def add_receipts(self, commits: Commits) -> None:
        for day in sorted({*self.receipts, *days_in(self.present)}):
            wanted = await asyncio.to_thread(receipts_in, self.receipts.get(day, ()), day)
            old = await asyncio.to_thread(receipts_in, self.present, day)
            self.entries |= {key: value for key, value in wanted.items() if old.get(key, value) != value}
            self.stale += old.keys() - wanted.keys()
            lacking = {key: value for key, value in wanted.items() if key not in old}
            for page in pages_of(lacking, FULL_BYTES, KEYS_A_CHANGE):
                commits.stage_encoded(page)
                await commits.flush()

    async def write(self, commits: Commits) -> None:
        commits.jump_past(self.commit)
        old = await commits.catalog.read_counted()
        changed = {key: value for key, value in self.entries.items() if old.get(key) != value}
        gone = [key for key in old.keys() - self.entries.keys() if not key.startswith(UNJOURNALLED)]
        # What only the old catalog has goes in before anything of it is replaced.
        for key in [key for key in changed if key.startswith((ORPHANS, UNEXPLAINED, REVOKED))]:
            commits.stage_encoded({key: changed.pop(key)})
        # Then go the receipts that it numbers otherwise. A day that lacks one isn't believed by the next try,
        # whereas one history's record over the other's receipts would be.
        outdated = sorted(key for key in (*changed, *gone, *self.stale) if key.startswith(_NUMBERED))
        for at in range(0, len(outdated), KEYS_A_CHANGE):
            commits.stage({}, outdated[at : at + KEYS_A_CHANGE])
        for key in sorted(changed, key=lambda key: key.startswith(layout.RECEIPTS)):
            commits.stage_encoded({key: changed[key]})
        stale = sorted(key for key in gone if not key.startswith(_NUMBERED))
        # Each is taken for a prefix, and so may be that of a key which stays.
        for at in range(0, len(stale), KEYS_A_CHANGE):
            commits.stage({}, prefixes := tuple(stale[at : at + KEYS_A_CHANGE]))
            for key in (key for key in self.entries if key.startswith(prefixes)):
                commits.stage_encoded({key: self.entries[key]})
        # A lost history may have aborted any earlier id, and deleted its blobs.
        forgotten = {LINEAGE: self.lineage, WATERMARK: Watermark(floor=self.commit)}
        commits.stage({HALTED: RESTORING, **forgotten}, [PENDING])
        await commits.flush()
