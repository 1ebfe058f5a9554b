"""Has nodes store runs of appends again as one segment each, for the day's next round to list instead.

Nothing here is recorded. That round's commit is the only step that counts, so a crash before it leaves the
appends as they were, and the new blobs are deleted like those of any upload that was given up.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress

from hypersum.control.term import Term
from hypersum.errors import HypersumError, Refused, Unavailable
from hypersum.plan.compaction import Compaction, compaction, runs
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Segment
from hypersum.protocol.messages import Compact
from hypersum.store.index import DayIndex
from hypersum.store.waiting import wait_at_most

log = logging.getLogger(__name__)

TICK_S = 2.0
NODES_A_RUN = 4  # So that compaction leaves most of the cluster to the appends.
ROUND_WAIT_S = 60.0
RETRY_S = 15.0
FILLING_S = 10.0  # A published day has rounds only while it gets captures.


class Compactor:
    def __init__(self, term: Term, index: DayIndex) -> None:
        self._term, self._state, self._index = term, term.state, index
        self._ready: dict[str, dict[bytes, tuple[list[int], Segment]]] = defaultdict(dict)  # By day and head.
        self._busy: set[tuple[str, bytes]] = set()
        self._skipped: set[str] = set()  # Uploads whose bytes don't join up with their neighbours'.
        self._storing, self._stored = 0, asyncio.Event()

    def has_ready(self, day: str) -> bool:
        return bool(self._ready.get(day))

    def ready(self, day: str, ledger: Ledger, cutoff: int) -> list[Compaction]:
        """Return those that a round may list, which adds to a snapshot with this cutoff."""
        found = []
        for head, (run, segment) in list(self._ready[day].items()):
            one = compaction(ledger, self._index.day(day), run, segment)
            if not one or self._state.watermark.is_aborted(segment.upload):
                del self._ready[day][head]
            elif run[-1] < cutoff:
                found.append(one)
        return found

    def take(self, day: str, listed: list[Compaction]) -> None:
        """Call this in the same step as the commit, so that their blobs are spared up to it."""
        for one in listed:
            self._ready[day].pop(one.receipt.segment.head, None)
        if any(self._state.watermark.is_aborted(one.receipt.segment.upload) for one in listed):
            raise Unavailable("the round took so long that its compacted appends were given up")

    async def run(self, choose_node: Callable[[], str]) -> None:
        state = self._state
        async with asyncio.TaskGroup() as group:
            while True:
                await wait_at_most(self._stored, TICK_S)
                self._stored.clear()
                self._index.release(before_s=self._term.now_s() - state.settings.keep_snapshots_s)
                room = max(1, len(state.members) // NODES_A_RUN) - self._storing
                if room > 0 and not (state.halted or state.closing or state.crowded):
                    for name, run, segments in self._due()[:room]:
                        self._busy.add((name, segments[0].head))
                        self._storing += 1
                        group.create_task(self._compact(name, run, segments, choose_node))

    def _due(self) -> list[tuple[str, list[int], list[Segment]]]:
        due, now_s = [], self._term.now_s()
        for name, day in self._index.days.items():
            ledger = self._index.loaded(name)
            if not ledger or (day.publication and now_s - day.last_received_s > FILLING_S):
                continue
            for head in [head for head in ledger.chains if (name, head) not in self._busy]:
                if not (found := list(runs(ledger, head, day, self._skipped))):
                    ledger.chains.discard(head)
                ripe = (run for run, due_s in found if due_s <= now_s and run[-1] < day.included)
                if run := next(ripe, None):
                    due.append((name, run, [ledger.receipts[at].segment for at in run]))
        return sorted(due, key=lambda job: job[:2])

    async def _compact(
        self, name: str, run: list[int], segments: list[Segment], choose_node: Callable[[], str]
    ) -> None:
        head = segments[0].head
        try:
            try:
                segment = await self._store(name, run, segments, choose_node())
            finally:
                self._storing -= 1
                self._stored.set()
            with self._term.owner(segment.upload):
                self._term.leases.end(segment.upload)
                self._ready[name][head] = run, segment
                with suppress(TimeoutError):
                    async with asyncio.timeout(ROUND_WAIT_S):
                        while head in self._ready[name]:
                            await asyncio.sleep(TICK_S / 4)
                self._ready[name].pop(head, None)
        except HypersumError as error:
            log.warning("%d appends of %s are not compacted yet: %s", len(run), name, error)
            await asyncio.sleep(RETRY_S)
        finally:
            self._busy.discard((name, head))

    async def _store(self, name: str, run: list[int], segments: list[Segment], node: str) -> Segment:
        stripes = tuple(stripe for one in segments if one.stored for stripe in one.stored.stripes)
        call = Compact(segments[-1].name, stripes, segments[0].parent)
        try:
            segment = await self._term.follower.peers.call(node, call)
            if not compaction(await self._index.ledger(name), self._index.day(name), run, segment):
                self._term.leases.end(segment.upload)
                raise Refused("joined, they are not the same packets")
        except HypersumError as error:
            if not isinstance(error, Unavailable):
                # A file's beginning may be another sender's copy of it, in any form.
                self._skipped.update(one.upload for one in (segments if segments[0].parent else segments[:1]))
            raise
        return segment
