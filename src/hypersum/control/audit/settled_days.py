"""Has workers list and count the settled days, month by month, so that no coordinator reads years of pages.

A stolen worker must not be able to delete anything. So a worker's count can only make the coordinator audit
a day or a group itself. A list of blobs, by which copies move, is taken only if two hosts give the same.
"""

import asyncio
import logging
import random
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator
from itertools import islice
from time import monotonic
from typing import TypeVar

from msgspec.structs import replace
from xxhash import xxh32_intdigest

from hypersum.control.audit.blob_index import BATCH_BLOBS, BATCH_SECTIONS, Holding, Roots
from hypersum.control.audit.findings import Redundancy
from hypersum.control.audit.index_loader import CatalogReader
from hypersum.control.audit.settled_lists import CountCopies, ListBlobs
from hypersum.control.state.term import Term
from hypersum.node.transport import as_error
from hypersum.plan import records
from hypersum.plan.stored import Stripe
from hypersum.protocol.api import Call, Member
from hypersum.protocol.placement import Layout
from hypersum.protocol.tls_names import key_host
from hypersum.store.pacing import paced
from hypersum.work.site import all_of

T = TypeVar("T")
log = logging.getLogger(__name__)

TICK_S = 0.5
MONTHS_AT_ONCE = 8  # Each count asks every node.
LIST_S, COUNT_S = 60.0, 600.0  # Then a worker is done without.
MONTH = len("2027-01")


def _place(name: str) -> int:
    return xxh32_intdigest(name.encode(errors="replace"))


class SettledDays:
    def __init__(self, term: Term, reader: CatalogReader, redundancy: Redundancy) -> None:
        self._term, self._state, self._reader, self._redundancy = term, term.state, reader, redundancy
        self._circle: tuple[Layout | None, list[Member]] = None, []

    def _months(self) -> dict[str, dict[str, Roots]]:
        months = defaultdict[str, dict[str, Roots]](dict)
        for day, roots in sorted(self._reader.settled.items(), reverse=True):
            months[day[:MONTH]][day] = roots
        return months

    def _workers(self, month: str) -> Iterator[str]:
        """Yield one endpoint of each host, by consistent hashing: a month stays put as others come and go."""
        state, hosts = self._state, set()
        if self._circle[0] is not state.layout:
            self._circle = state.layout, sorted(state.layout.ring, key=lambda member: _place(member.id))
        start = bisect_left(circle := self._circle[1], _place(month), key=lambda member: _place(member.id))
        for member in circle[start:] + circle[:start]:
            if member.id in state.down or member.id in state.slow:  # Every repair would wait for it.
                continue
            if (host := key_host(member.address)) not in hosts:
                hosts.add(host)
                yield member.endpoint

    async def _ask(self, endpoint: str, call: Call[T], patience_s: float) -> T | None:
        try:
            async with asyncio.timeout(patience_s):
                return await self._term.follower.peers.call(endpoint, call)
        except Exception as error:
            log.warning("%s gave no answer about settled days: %s", endpoint, as_error(error))
            return None

    async def kept(
        self, groups: Collection[str] = (), blobs: Collection[str] = ()
    ) -> tuple[list[Holding], set[str]]:
        """Return what they keep in some groups or among some blobs, and the days that can't be listed."""
        follower, wanted = self._term.follower, defaultdict[str, set[str]](set)
        for blob in blobs:
            wanted[blob[:MONTH]].add(blob)

        async def agreed(month: str, days: dict[str, Roots]) -> dict[str, bytes]:
            call = ListBlobs(days, tuple(groups), frozenset(wanted[month]))
            replies = await all_of(self._ask(at, call, LIST_S) for at in islice(self._workers(month), 2))
            votes = Counter(pair for reply in replies for pair in (reply or {}).items())
            lists = {day: data for (day, data), count in votes.items() if count == 2}
            if rest := {day: roots for day, roots in days.items() if day not in lists}:
                return await follower.peers.call(follower.me.address, replace(call, days=rest)) | lists
            return lists

        months = {month: days for month, days in self._months().items() if groups or month in wanted}
        kept, unread = list[Holding](), set[str]().union(*months.values())
        for lists in await all_of(agreed(*month) for month in months.items()):
            async for day, data in paced(lists.items(), stride=4):
                kept += (Holding(one, "matrix", (day,)) for one in records.decode(data, list[Stripe]))
                unread.remove(day)
        for day in unread:
            self._redundancy.hurry(day)
        return kept, unread

    async def run(self, new_call: Callable[[dict[str, Roots]], CountCopies]) -> None:
        """Count each month at once in a new term, and then in turn, at the pace of routine audits."""
        state, turns, due_s = self._state, list[str](), 0.0
        while True:
            await asyncio.sleep(TICK_S)
            uncounted = self._reader.uncounted - self._redundancy.urgent
            owed = {day[:MONTH] for day in uncounted if day in self._reader.settled}
            if state.halted or not self._redundancy.has_begun or not (owed or monotonic() > due_s):
                continue
            months = self._months()
            turns = turns or list(months)
            names = [month for month in months if month in (owed or turns[-1:])][:MONTHS_AT_ONCE]
            blobs = sum(await all_of(self._count(month, new_call(months[month])) for month in names))
            if not owed:
                days, turns = sum(len(months[month]) for month in names), turns[:-1]
                batches = max(blobs / BATCH_BLOBS, days / BATCH_SECTIONS, not turns)
                due_s = monotonic() + state.settings.audit_every_s * batches

    async def _count(self, month: str, call: CountCopies) -> int:
        """Owe the audits that a worker's count calls for, and return how many blobs it counted."""
        redundancy = self._redundancy
        # Either may get it, so that neither can hide a loss for long. The other gets its lists ready.
        workers = random.sample(pair := list(islice(self._workers(month), 2)), len(pair))
        worker, *others = workers or [self._term.follower.me.address]
        count, _ = await asyncio.gather(
            self._ask(worker, call, COUNT_S),
            all_of(self._ask(other, ListBlobs(call.days), LIST_S) for other in others),
        )
        if not (count := count or await self._ask(self._term.follower.me.address, call, COUNT_S)):
            return 0
        for group in count.troubled.keys() - redundancy.troubles.keys():
            redundancy.groups_to_audit.add(group)
            redundancy.suspect_groups.update([group] * count.troubled[group])
        redundancy.thin_groups |= count.thin_groups
        redundancy.note_survived(count.survived)
        for day, roots in call.days.items():
            if day not in count.sizes:
                redundancy.hurry(day)
            elif self._reader.settled.get(day) is roots:  # It hasn't changed meanwhile.
                redundancy.record_section(day, {(day,): count.sizes[day]})
        return min(count.blobs, 100 * BATCH_BLOBS)  # No worker may put the next count off for good.
