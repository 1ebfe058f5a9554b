"""Keeps the holdings up with the catalog. Only a day that has changed is read again."""

import asyncio
import logging
from collections.abc import Callable

from hypersum.control.holdings import Holdings, Packed
from hypersum.errors import Corrupt, NotFound, Unavailable
from hypersum.plan import records
from hypersum.plan.day import Day
from hypersum.plan.manifest import Part
from hypersum.store.index import DayIndex
from hypersum.store.pacing import paced
from hypersum.work.round import read_contents
from hypersum.work.site import Site

log = logging.getLogger(__name__)

READERS = 4
UNREADABLE = Unavailable, NotFound, Corrupt


class CatalogReader:
    def __init__(
        self, site: Site, index: DayIndex, holdings: Holdings, is_busy: Callable[[str], bool]
    ) -> None:
        self._site, self._index, self._holdings, self._is_busy = site, index, holdings, is_busy
        # Days with blobs that can't be listed. Nothing is deleted from the folders where those may be.
        self.unread_snapshots: dict[str, set[Part]] = {}
        self.unread_matrices: set[str] = set()  # It is the newest snapshot.
        self.unread_ledgers: set[str] = set()
        self._stamps: dict[str, tuple[object, ...]] = {}
        self._lists: dict[str, dict[Part, frozenset[str]]] = {}

    @property
    def unread(self) -> set[str]:
        return self.unread_matrices | self.unread_ledgers

    def _stamp(self, day: Day) -> tuple[object, ...]:
        return day.snapshots, day.receipts, day.expired, self._index.edits[day.day]

    def has_read(self, day: Day) -> bool:
        return self._stamps.get(day.day) == self._stamp(day)

    def list_blobs(self, day: str) -> frozenset[str]:
        """Return the blobs without which a day's archived receipts can't be read."""
        return next(iter(self._lists.get(day, {}).values()), frozenset())

    async def catch_up(self, changed: set[str], *, retry: bool) -> None:
        """Take in at least what the catalog said at the call, and note the sections that change."""
        again = self.unread_ledgers | self.unread_snapshots.keys() if retry else set()
        names = [name for name, day in self._index.days.items() if name in again or not self.has_read(day)]
        names.sort()

        async def read_some() -> None:
            while names:
                stamp = self._stamp(day := self._index.day(name := names.pop()))
                await self._read_snapshots(day, changed)
                await self._read_captures(name, changed)
                self._stamps[name] = stamp

        await asyncio.gather(*(read_some() for _ in range(READERS)))

    async def _read_snapshots(self, day: Day, changed: set[str]) -> None:
        name, known = day.day, self._holdings.snapshots(day.day)
        failed, lists = self.unread_snapshots.pop(name, set()), self._lists.get(name, {})
        tables, self._lists[name] = dict[Part, Packed](), {}
        for root in (snapshot.manifest for snapshot in reversed(day.snapshots)):
            if root in known and root not in failed:
                tables[root], self._lists[name][root] = known[root], lists[root]
                continue
            try:
                contents = await read_contents(self._site, root)
                refs, listed = contents.refs(), [run.part for run in contents.lists]
            except UNREADABLE as error:
                log.warning("can't read a snapshot of %s: %s", name, error)
                self.unread_snapshots.setdefault(name, set()).add(root)
                pages, listed = await self._parts_of(root)
                refs = [part.ref for part in (*pages, *listed)]
            tables[root] = Packed([root.ref, *refs])
            self._lists[name][root] = frozenset(part.ref.blob for part in (root, *listed))
        unread = day.newest and day.newest.manifest in self.unread_snapshots.get(name, ())
        (self.unread_matrices.add if unread else self.unread_matrices.discard)(name)
        changed |= self._holdings.put_snapshots(name, tables)

    async def _parts_of(self, root: Part) -> tuple[list[Part], list[Part]]:
        """Return what is known of a snapshot that can't be read, so that the audit names what is lost."""
        try:
            manifest = records.decode_manifest(await self._site.part(root))
        except UNREADABLE:
            return [], []
        return [period.page for period in manifest.periods.values()], [run.part for run in manifest.lists]

    async def _read_captures(self, name: str, changed: set[str]) -> None:
        index, loaded = self._index, self._index.is_loaded(name)
        try:
            receipts = await index.kept(name)
        except UNREADABLE as error:
            log.warning("can't read the receipts of %s: %s", name, error)
            self.unread_ledgers.add(name)
            return
        self.unread_ledgers.discard(name)
        async for receipt in paced(receipts):
            if (segment := receipt.segment).stored and not self._holdings.keeps(name, segment.upload):
                stripes = segment.stored.stripes
                changed |= self._holdings.keep_capture(
                    name, segment.upload, stripes, segment.id, segment.origin
                )
        changed |= self._holdings.keep_only(name, {receipt.segment.upload for receipt in receipts})
        day = index.day(name)
        if not loaded and day.published == day.receipts and not self._is_busy(name):
            index.evict(name)
