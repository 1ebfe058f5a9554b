"""A worker's part in auditing settled days, which have one snapshot and no captures, and so never change.

It lists their blobs from the checksummed manifests, and counts the copies. A list can't go out of date, so it
outlasts any coordinator. A worker only looks: `settled_days.py` says how far it is believed.
"""

import asyncio
import logging
from collections import Counter
from collections.abc import Collection, Mapping
from itertools import chain
from time import monotonic

from msgspec import Struct

from hypersum.control.audit.blob_index import BATCH_BLOBS, Holding, Packed, Roots
from hypersum.control.audit.compare import Audit
from hypersum.control.state.spreading import SpreadingRoom
from hypersum.errors import HypersumError, Unavailable
from hypersum.node.relay import ask_each
from hypersum.node.storage import Storage
from hypersum.plan import records
from hypersum.protocol.api import Call
from hypersum.protocol.repairs import Survey
from hypersum.store.blob_names import folder_of
from hypersum.store.pacing import paced
from hypersum.work.pages import snapshot_refs
from hypersum.work.site import all_of

log = logging.getLogger(__name__)

DAYS_AT_ONCE = 8
KEEP_S = 86400.0  # A list that nobody asks about has gone to another worker, or its day has changed.


class ListBlobs(Call[dict[str, bytes]], frozen=True):
    """Return by day the encoded stripes in `groups` or among `blobs`. Unreadable days are left out."""

    days: dict[str, Roots]
    groups: tuple[str, ...] = ()
    blobs: frozenset[str] = frozenset()


class Count(Struct):
    """The fields without a comment are as in `Audit`."""

    sizes: dict[str, int] = {}  # The bytes of each day that could be listed, and has no garbage or strays.
    troubled: dict[str, bool] = {}  # Groups that need an audit, each with whether it may have lost a copy.
    thin_groups: set[str] = set()
    survived: dict[str, int] = {}
    blobs: int = 0


class CountCopies(Call[Count], frozen=True):
    days: dict[str, Roots]
    term_id: str
    failing: set[str]
    room: SpreadingRoom | None


class SettledLists:
    def __init__(self, storage: Storage) -> None:
        self._storage, self._follower = storage, storage.follower
        self._turns = asyncio.Semaphore(DAYS_AT_ONCE)
        self._lists: dict[Roots, tuple[Packed, float]] = {}  # Each with when it was last asked for.

    async def _read(self, roots: Roots) -> Packed | None:
        async with self._turns:
            if roots in self._lists:
                return self._lists[roots][0]
            try:
                return Packed(chain(*await all_of(snapshot_refs(self._storage, root) for root in roots)))
            except HypersumError as error:
                log.warning("can't read the snapshot %s: %s", roots[0].ref.blob, error)
                return None

    async def _list(self, days: Mapping[str, Roots]) -> dict[str, Packed]:
        """Return the lists of those that can be read."""
        lists = zip(days, await all_of(map(self._read, days.values())), strict=True)
        found, now_s = {day: packed for day, packed in lists if packed}, monotonic()
        self._lists = {roots: pair for roots, pair in self._lists.items() if now_s < pair[1] + KEEP_S}
        self._lists |= {days[day]: (packed, now_s) for day, packed in found.items()}
        return found

    async def on_list_blobs(self, call: ListBlobs) -> dict[str, bytes]:
        found = {}
        for day, packed in (await self._list(call.days)).items():
            stripes = paced(packed.stripes(day, None if call.blobs else call.groups))
            found[day] = records.encode([s async for s in stripes if not call.blobs or s.blob in call.blobs])
        return found

    async def on_count_copies(self, call: CountCopies) -> Count:
        count, batch = Count(), dict[str, list[Holding]]()
        for day, packed in (await self._list(call.days)).items():
            batch[day] = [Holding(one, "matrix", (day,)) async for one in paced(packed.stripes(day, None))]
            if sum(map(len, batch.values())) >= BATCH_BLOBS:
                await self._count(call, batch, count)
                batch = {}
        if batch:
            await self._count(call, batch, count)
        return count

    async def _count(self, call: CountCopies, days: Mapping[str, Collection[Holding]], count: Count) -> None:
        """Add these days to `count`, from one survey. That has no ticket, so nothing can be deleted by it."""
        follower, sizes = self._follower, Counter[str]()
        while follower.stands_back:
            await asyncio.sleep(0.1)
        layout, survey = follower.layout, Survey(call.term_id, "", tuple(days))
        if not (stocks := await ask_each(follower, dict.fromkeys(layout.members, survey))):
            raise Unavailable("no node follows the coordinator that asked for a count")
        audit = Audit(layout, stocks, call.failing, room=call.room)
        async for node in paced(stocks, stride=10):
            audit.take_stock(node)
        for day, holdings in days.items():
            async for kept in paced(holdings):
                sizes[day] += audit.add(kept)
            count.blobs += len(holdings)
        littered = days if audit.strays else set(map(folder_of, audit.unclaimed))
        count.sizes |= {day: size for day, size in sizes.items() if day not in littered}
        for group, trouble in audit.troubles.items():
            count.troubled[group] = bool(count.troubled.get(group) or trouble.lost or trouble.missing)
        count.thin_groups |= audit.thin_groups
        count.survived |= {group: min(n, count.survived.get(group, n)) for group, n in audit.survived.items()}
