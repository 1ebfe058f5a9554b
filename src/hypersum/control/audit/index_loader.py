"""Keeps the holdings up with the catalog. Only a day that has changed is read again.

A day's newest snapshot is listed whole. Each older one lists only the blobs that the next one has dropped,
so of a day that is filling, only the pages that changed are read. A rebuild's draft counts as the oldest.
However a read fails or ends, a day stays marked as unread until all that it names is in the holdings.
A settled day is not read at all, unless it changes or is recalled: see `settled_days.py`.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import TypeVar

from hypersum.control.audit.blob_index import Holdings, Packed, Roots
from hypersum.node.transport import as_error
from hypersum.plan.day import Day
from hypersum.plan.manifest import Manifest, Part
from hypersum.plan.pages import tiles_of
from hypersum.plan.stored import Ref
from hypersum.store.index import DayIndex
from hypersum.store.pacing import paced
from hypersum.work.pages import READS_AT_ONCE, read_manifest
from hypersum.work.site import Site, all_of

T = TypeVar("T")
log = logging.getLogger(__name__)

READERS = 4

GiveWay = Callable[[], Awaitable[None]]  # Returns once nothing more urgent needs the coordinator.


def _put(table: dict[str, T], day: str, value: T) -> None:
    table[day] = value
    if not value:
        del table[day]


class _Pages:
    """Reads a day's snapshots, from the newest back. Each page is read once."""

    def __init__(self, site: Site, give_way: GiveWay) -> None:
        self._site, self._give_way, self._refs = site, give_way, dict[Part, list[Ref]]()
        self._turns = asyncio.Semaphore(READS_AT_ONCE)

    async def manifest(self, root: Part) -> Manifest:
        return await read_manifest(self._site, root)

    async def manifests(self, roots: Roots) -> list[Manifest]:
        return [await self.manifest(root) for root in roots]

    async def _read(self, page: Part) -> list[Ref]:
        if page not in self._refs:
            async with self._turns:
                await self._give_way()
                tiles = tiles_of(await self._site.part(page))
            self._refs[page] = [ref for tile in tiles for ref in tile.refs]
        return self._refs[page]

    async def tiles(self, manifests: list[Manifest], successor: Roots | None) -> list[Ref]:
        """Return at least the layers of a snapshot's tiles whose blobs its successor lacks."""
        own = {part for one in manifests for part in one.tile_lists()}
        later = {part for one in await self.manifests(successor or ()) for part in one.tile_lists()}
        # Sorted, so that a simulation repeats itself.
        dropped, added = (sorted(pages, key=lambda page: page.digest) for pages in (own - later, later - own))
        kept = {ref.blob for refs in await all_of(map(self._read, added)) for ref in refs}
        layers = await all_of(map(self._read, dropped))
        self._refs = {page: refs for page, refs in self._refs.items() if page in own}
        return [ref for refs in layers for ref in refs if ref.blob not in kept]


class CatalogReader:
    def __init__(
        self,
        site: Site,
        index: DayIndex,
        holdings: Holdings,
        is_busy: Callable[[str], bool],
        give_way: GiveWay,
    ) -> None:
        self._give_way = give_way
        self._site, self._index, self._holdings, self._is_busy = site, index, holdings, is_busy
        # Days with blobs that can't be listed. Nothing is deleted from the folders where those may be.
        self.unread_snapshots: dict[str, set[Roots]] = {}
        self.unread_matrices: set[str] = set()  # It is the newest snapshot.
        self.unread_ledgers: set[str] = set()
        self.settled: dict[str, Roots] = {}  # Those that are left to workers, and so aren't in the holdings.
        self.uncounted: set[str] = set()  # Those of them whose copies nobody has counted in this term.
        self._stamps: dict[str, tuple[object, ...]] = {}
        self._lists: dict[str, frozenset[str]] = {}
        self._successors: dict[str, dict[Roots, Roots | None]] = {}  # Whose blobs each table leaves out.

    @property
    def unread(self) -> set[str]:
        return self.unread_matrices | self.unread_ledgers

    def _stamp(self, day: Day) -> tuple[object, ...]:
        return day.snapshots, day.draft, day.receipts, day.expired, self._index.edits[day.day]

    def has_read(self, day: Day) -> bool:
        return self._stamps.get(day.day) == self._stamp(day)

    def list_blobs(self, day: str) -> frozenset[str]:
        """Return the blobs without which a day's archived receipts can't be read."""
        return self._lists.get(day, frozenset())

    def leave_to_workers(self, day: Day) -> bool:
        """Drop a day from the holdings if it is settled, and return whether it was."""
        if not day.newest or (name := day.day) in self._index.unsettled_days:
            return False
        self.settled[name], self._stamps[name] = day.newest.roots, self._stamp(day)
        self._holdings.put_snapshots(name, {})
        self._successors.pop(name, None)
        self._lists.pop(name, None)
        return True

    def recall(self, day: str) -> None:
        """Have a day read at the next `catch_up`, if it has been left to workers."""
        if day in self.settled:
            self._stamps[day] = ()

    async def catch_up(self, changed: set[str], *, retry: bool, reads_all: bool) -> None:
        """Take in at least what the catalog said at the call, and note the sections that change."""
        again = self.unread_ledgers | self.unread_snapshots.keys() if retry else set()
        names = [name for name, day in self._index.days.items() if name in again or not self.has_read(day)]
        for name in () if reads_all else names:
            if name not in self._stamps and self.leave_to_workers(self._index.day(name)):
                self.uncounted.add(name)
        names = sorted(name for name in names if name in again or not self.has_read(self._index.day(name)))

        async def read_some() -> None:
            while names:
                stamp = self._stamp(day := self._index.day(name := names.pop()))
                await self._read_snapshots(day, changed)
                await self._read_captures(name, changed)
                self._stamps[name] = stamp

        await all_of(read_some() for _ in range(READERS))

    async def _read_snapshots(self, day: Day, changed: set[str]) -> None:
        name, known, pages = day.day, self._holdings.snapshots(day.day), _Pages(self._site, self._give_way)
        failed, before = self.unread_snapshots.get(name, set()), self._successors.get(name, {})
        unread, lists = set[Roots]([()] if day.undecodable else []), self.list_blobs(name)
        tables, successors, later = dict[Roots, Packed](), dict[Roots, Roots | None](), None
        for root in (snapshot.roots for snapshot in (*reversed(day.snapshots), day.draft) if snapshot):
            sound = root in known and root in before and root not in failed
            if sound and before[root] == later:
                tables[root], successors[root], later = known[root], later, root
                continue
            manifests, refs = list[Manifest](), [part.ref for part in root]
            try:
                for part in root:
                    manifests += await pages.manifests((part,))
                    refs += (part.ref for part in manifests[-1].parts())
                refs += await pages.tiles(manifests, later)
                tables[root], successors[root], later = Packed(refs), later, root
            except Exception as error:
                if sound and before[root] is None:
                    tables[root], successors[root], later = known[root], None, root
                    continue
                log.warning("can't read a snapshot of %s: %s", name, as_error(error))
                unread.add(root)
                tables[root], later = Packed(refs), None  # What is known, so that an audit names the loss.
            if len(tables) == 1:
                listed = (part for manifest in manifests for run in manifest.lists for part in run.parts)
                lists = frozenset(part.ref.blob for part in (root[0], *listed))
        _put(self._successors, name, successors)
        _put(self._lists, name, lists if tables else frozenset())
        _put(self.unread_snapshots, name, unread)
        is_newest = day.newest and day.newest.roots in unread
        (self.unread_matrices.add if is_newest else self.unread_matrices.discard)(name)
        changed |= self._holdings.put_snapshots(name, tables)
        if self.settled.pop(name, None):
            changed.add(name)

    async def _needed_by_table(self, name: str) -> set[str]:
        """Return the uploads whose leaves a day's table has yet to add, or may have to add again."""
        ledger, newest = await self._index.ledger(name), self._index.day(name).newest
        table = newest.table if newest and not newest.weak else None
        added = max(table.cutoff, table.spent) if table else 0
        owners = (ledger.receipts[at].segment.owner for at in ledger.real_from(added))
        return set(filter(None, owners))  # A receipt that had expired in format 1 names none.

    async def _read_captures(self, name: str, changed: set[str]) -> None:
        index, holdings, loaded = self._index, self._holdings, self._index.is_loaded(name)
        try:
            kept = await index.kept(name)
            needed = await self._needed_by_table(name) if kept.counts else set()
        except Exception as error:
            log.warning("can't read the receipts of %s: %s", name, as_error(error))
            self.unread_ledgers.add(name)
            return
        changed |= holdings.put_needed(name, needed)
        async for key in paced([*kept.changes]):
            # Nothing may come between taking a change and making it, since the pass may be cancelled.
            if not (own := kept.changes.pop(key)):
                changed |= holdings.let_go(name, key)
            elif not holdings.keeps(name, key):
                changed |= holdings.keep_capture(name, key, own.stripes, own.receipt, own.origin)
        if kept.is_new:
            changed |= holdings.keep_only(name, kept.counts.keys())
            kept.is_new = False
        self.unread_ledgers.discard(name)
        day = index.day(name)
        if not loaded and day.published == day.receipts and not self._is_busy(name):
            index.evict(name)
