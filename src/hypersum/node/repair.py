"""A node's part in keeping placement true: it lists, deletes, fetches and checks its own blobs.

The coordinator decides what. The node decides how fast, so that a close hardly notices.
"""

import asyncio
import logging
import random
from bisect import bisect_right
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import suppress
from functools import partial
from itertools import accumulate, islice
from time import monotonic
from typing import TypeVar

from hypersum.errors import Corrupt, DiskFull, HypersumError, NotFound, Unavailable
from hypersum.node.day_reading import DayReading
from hypersum.node.storage import Storage
from hypersum.plan.stored import Stripe
from hypersum.protocol.repairs import ListSections, Remove, Repair, Stock, Survey, Want
from hypersum.store.blob_names import section_of
from hypersum.store.room import Purpose
from hypersum.work.site import shielded

T = TypeVar("T")
log = logging.getLogger(__name__)

SLOW_SHARE = 0.25  # Of the repair rate: what a move gets, and what a repair gets during a close.
POLL_S = 0.2
BATCH_BLOBS, BATCH_S = 16, 0.1  # At once: at most so many, and what the rate allows in so long.
TRUST_CHECK_S = 3600.0
SEEK_BYTES = 2**19  # What opening a blob counts as: about a seek of a hard disk.
SCRUB_REST_S = 2.0


def _room_for(want: Want) -> int:
    """A shard that is worked out takes room for the others meanwhile."""
    return want.size + sum(want.stripe.sizes if want.stripe else ())


class Repairer:
    def __init__(self, storage: Storage, rebuild_shard: Callable[[Stripe, int], Awaitable[bytes]]) -> None:
        self._storage, self._blobs, self._follower = storage, storage.blobs, storage.follower
        self._rebuild_shard = rebuild_shard
        self._urgent: dict[str, Want] = {}
        self._moving: dict[str, Want] = {}
        self._verified_s: dict[str, float] = {}
        self._ticket, self._tickets_seen = "", 0
        self._reading = DayReading(storage.blobs, self._reading_rate)
        self._scrubbed_s: float | None = None  # When the last whole pass over the disk began.
        self._has_skipped = False  # The present pass has left out some copy that may still count.
        self._wake, self._surveying = asyncio.Event(), asyncio.Lock()

    @property
    def queued(self) -> int:
        return len(self._urgent) + len(self._moving)

    @property
    def unread_s(self) -> float | None:
        return None if self._scrubbed_s is None else monotonic() - self._scrubbed_s

    @property
    def _serial(self) -> str:
        return f"{self._storage.boot}-{self._tickets_seen}"

    def _require_term(self, term_id: str) -> None:
        # A catalog that has gone backwards takes live blobs for garbage, and this node won't follow it.
        heartbeat = self._follower.heartbeat
        if term_id != self._follower.memory.disk.witness.term_id or not heartbeat or heartbeat.halted:
            raise Unavailable(f"node {self._follower.me.id} doesn't follow that coordinator")

    async def on_list_sections(self, call: ListSections) -> list[str]:
        return await asyncio.to_thread(lambda: call.wanted(map(section_of, self._blobs.survey(None))))

    async def on_survey(self, call: Survey) -> Stock:
        read = await self._reading.sound_blobs(call.to_read)
        async with self._surveying:
            self._require_term(call.term_id)
            if call.ticket not in ("", self._ticket):
                self._ticket, self._tickets_seen = call.ticket, self._tickets_seen + 1
            sections = None if call.sections is None else frozenset(call.sections)
            sizes = await asyncio.to_thread(self._blobs.survey, sections)
        since_s = monotonic() - TRUST_CHECK_S
        self._verified_s = {blob: at_s for blob, at_s in self._verified_s.items() if at_s > since_s}
        verified = frozenset(self._verified_s.keys() & sizes.keys())
        sound = frozenset(filter(sizes.get, read))
        return Stock(sizes, verified, self._blobs.stuck_names, sound, self._serial)

    async def on_remove(self, call: Remove) -> None:
        """A late order could take a copy that a later survey has counted on."""

        async def locked() -> None:
            async with self._surveying:
                self._require_term(call.term_id)
                if (call.ticket, call.serial) != (self._ticket, self._serial):
                    raise Unavailable(f"node {self._follower.me.id} has had a later survey")
                await asyncio.to_thread(self._blobs.delete_all, call.blobs)

        await shielded(locked())  # The thread would outlive a caller that gave up, and the lock.

    async def on_repair(self, call: Repair) -> None:
        for want in call.wants:
            (self._urgent if want.urgent else self._moving)[want.blob] = want
        self._wake.set()

    @property
    def _closing(self) -> bool:
        return bool((beat := self._follower.heartbeat) and (beat.closing or beat.stands_back))

    def _rate(self, *, urgent: bool) -> float:
        return self._storage.settings.repair_bytes_per_s * (1 if urgent and not self._closing else SLOW_SHARE)

    def _reading_rate(self) -> float:
        """Repairs may be held back for the network's sake, which reading doesn't use."""
        return max(self._rate(urgent=True), self._storage.settings.scrub_bytes_per_s)

    async def run(self) -> None:
        while True:
            while self._follower.stands_back and not self._urgent:
                await asyncio.sleep(POLL_S)
            if not (queue := self._urgent or self._moving):
                self._wake.clear()
                await self._wake.wait()
                continue
            rate, started_s = self._rate(urgent=bool(self._urgent)), monotonic()
            batch = self._batch(queue.values(), rate * BATCH_S)
            size = sum(await asyncio.gather(*map(self._attempt, batch)))
            for want in batch:
                del queue[want.blob]
            await asyncio.sleep(started_s + size / rate - monotonic())

    def _batch(self, wants: Iterable[Want], most_bytes: float) -> list[Want]:
        """Return the next few. A small blob's time is nearly all waiting, so several share that."""
        first = list(islice(wants, BATCH_BLOBS))
        needs = list(accumulate(map(_room_for, first)))
        count = max(1, bisect_right(needs, most_bytes))
        try:
            self._storage.require_room(needs[count - 1])
        except (DiskFull, OSError):  # Together they might all fail, where each would fit in turn.
            count = 1
        return first[:count]

    async def _attempt(self, want: Want) -> int:
        try:
            size = await self._provide(want)
        except (HypersumError, OSError) as error:
            log.log(logging.WARNING if want.urgent else logging.DEBUG, "can't restore a copy: %s", error)
            return 0  # The next audit asks again, if it is still wanted.
        self._verified_s[want.blob] = monotonic()
        return size

    async def _verify(self, blob: str) -> None:
        await asyncio.to_thread(self._blobs.verify, blob, from_disk=True)

    async def _make_way(self, want: Want) -> None:
        """Have a damaged copy give its room to the new one, if the disk has too little for both.

        It can't be the last if the audit has missed it here, and so has found the blob readable without it.
        One that merely can't be read stays: it may be sound, and the others may have rotted unread.
        """
        try:
            self._storage.require_room(_room_for(want))
        except DiskFull:
            if self._follower.me.id not in want.sources:
                await asyncio.to_thread(self._blobs.release, want.blob)

    async def _provide(self, want: Want) -> int:
        """Return how many bytes that took."""
        try:
            await self._verify(want.blob)
        except (NotFound, Corrupt):
            await self._make_way(want)
            repair: Purpose = "matrix" if want.makes_room else "repair"
            purpose: Purpose = repair if want.urgent else "spare"
            self._storage.require_room(want.size, purpose)
            if want.stripe:
                data = await self._rebuild_shard(want.stripe, want.index)
                await asyncio.to_thread(self._blobs.put, want.blob, data, purpose)
                return sum(want.stripe.sizes)
            await self._storage.fetch(want.blob, want.size, want.sources, purpose)
        return want.size

    async def read_condemned(self) -> None:
        """A blob that couldn't be read counts again once it can be, since it may be the last copy."""
        while True:
            await asyncio.sleep(self._storage.settings.audit_every_s)
            for blob in sorted(self._blobs.condemned):
                with suppress(Corrupt, NotFound, OSError):
                    await self._verify(blob)
                await asyncio.sleep(SEEK_BYTES / self._storage.settings.repair_bytes_per_s)

    async def scrub(self, damaged: Callable[[], int]) -> None:
        """Read every blob again, slowly. `damaged` counts what any of the node's processes has found.

        Damage seldom comes alone, and a copy counts until it is read. So each find starts a quick pass.
        No pass waits for a close, since closes may follow each other without end.
        """
        settings, known = self._storage.settings, 0
        while True:
            await asyncio.sleep(SCRUB_REST_S)
            is_quick, known = damaged() > known, damaged()
            rate = max(settings.scrub_bytes_per_s, is_quick * SLOW_SHARE * settings.repair_bytes_per_s)
            began_s = read_s = monotonic()
            self._has_skipped = False
            async for blob, size in self._shuffled():
                due_s = read_s + (SEEK_BYTES + size) / rate  # At a low rate that may be months away.
                while due_s - monotonic() > SCRUB_REST_S and (is_quick or damaged() == known):
                    await asyncio.sleep(SCRUB_REST_S)
                await asyncio.sleep(min(SCRUB_REST_S, due_s - monotonic()))
                if not is_quick and damaged() != known:
                    break
                read_s = monotonic()
                try:
                    await self._verify(blob)
                except (Corrupt, OSError) as error:
                    log.warning("%s", error)
                    self._has_skipped |= isinstance(error, OSError)
                except NotFound:
                    pass
            else:
                if not self._has_skipped:
                    self._scrubbed_s = began_s

    async def _shuffled(self) -> AsyncIterator[tuple[str, int]]:
        """Yield each blob with its size, starting anywhere so that restarts don't starve the last ones."""
        folders = await self._listed(self._blobs.folders, list[str]())
        for folder in random.sample(folders, len(folders)):
            sizes = await self._listed(partial(self._blobs.inventory, folder), dict[str, int]())
            for blob in random.sample(list(sizes), len(sizes)):
                yield blob, sizes[blob]

    async def _listed(self, listing: Callable[[], T], nothing: T) -> T:
        """A folder that can't be listed mustn't end the node. The surveys count it as damage."""
        try:
            return await asyncio.to_thread(listing)
        except OSError as error:
            log.warning("%s", error)
            self._has_skipped = True
            return nothing
