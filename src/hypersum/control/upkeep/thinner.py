"""Thins each day's table once its captures' time is up, one day at a time, while no close needs the nodes.

The captures wait for the first try, so the audit that lets them go reads the thinned table. One commit swaps
the table. The old one stays for its readers, as a replaced snapshot, until the new one is seen to be whole.
"""

import asyncio
import logging
from collections.abc import Iterable
from functools import partial
from time import monotonic

from msgspec.structs import replace

from hypersum.control.audit.findings import Redundancy
from hypersum.control.state.machine import shape_of
from hypersum.control.state.term import Term
from hypersum.node.giving_way import GivingWay
from hypersum.node.transport import as_error, first_answer
from hypersum.plan.day import Day
from hypersum.plan.thinning import Thinned, Thinning
from hypersum.protocol.messages import Thin
from hypersum.store.index import DayIndex
from hypersum.work.round import Round
from hypersum.work.thinning import thin

log = logging.getLogger(__name__)

TICK_S = 0.25
RETRY_S, MAX_RETRY_S = 5.0, 3600.0


class Thinner:
    def __init__(self, term: Term, index: DayIndex, redundancy: Redundancy) -> None:
        self._term, self._index, self._redundancy = term, index, redundancy
        self._due: set[str] = set()
        self._failures: dict[str, tuple[float, float]] = {}  # The rest after the last one, and its end.

    def take(self, due: Iterable[Day]) -> set[str]:
        """Note which days are due now, and return those of them that should keep their captures for that."""
        self._due = {day.day for day in due}
        self._failures = {name: times for name, times in self._failures.items() if name in self._due}
        return self._due - self._failures.keys()

    async def run(self) -> None:
        state = self._term.state
        while True:
            await asyncio.sleep(TICK_S)
            may_work = self._term.may_expire and not (state.halted or state.closing or state.stands_back)
            if may_work and (
                day := next(filter(self._is_ripe, map(self._index.day, sorted(self._due))), None)
            ):
                await self._attempt(day)

    def _is_ripe(self, day: Day) -> bool:
        _, retry_s = self._failures.get(day.day, (0, 0))
        return day.may_be_thinned and monotonic() >= retry_s and self._redundancy.is_redundant(day)

    async def _attempt(self, day: Day) -> None:
        try:
            await self._thin(day)
        except Exception as error:
            last_s, _ = self._failures.get(day.day, (0, 0))
            rest_s = min(max(RETRY_S, 2 * last_s), MAX_RETRY_S)
            self._failures[day.day] = rest_s, monotonic() + rest_s
            log.warning("the table of %s keeps its quiet minutes for now: %s", day.day, as_error(error))
        self._redundancy.hurry(day.day)

    async def _thin(self, day: Day) -> None:
        term, own, layout = self._term, day.publication, self._term.state.layout
        assert own and own.table
        turns = asyncio.Semaphore(max(1, len(layout.ring) // 2))

        async def dispatch(task: Thinning) -> Thinned:
            async with turns:
                ref, down = task.tiles[len(task.tiles) // 2].ref, term.state.down | term.follower.quiet
                nodes = term.state.layout.candidates(ref, down)[: len(ref.holders)]
                calls = (partial(term.follower.peers.call, node.endpoint, Thin(task)) for node in nodes)
                return await first_answer(calls, patience_s=None)

        with term.owner() as round_id:
            site, shape = GivingWay(term.storage, term.storage), shape_of(term.state.settings)
            table, holders = await thin(
                Round(site, day=day.day, round_id=round_id, shape=shape), own.table, dispatch
            )
            if not term.state.layout.were_solid(holders, layout):
                raise term.state.lack_of_copies()
            now = self._index.day(day.day)
            if now.newest == own and now.may_be_thinned and not term.state.halted:
                old, new = replace(own, version=0), replace(own, table=table, committed_s=term.now_s())
                self._index.put(replace(now, snapshots=(*now.snapshots[:-1], old, new)))
                log.info("thinned", extra={"fields": {"day": day.day}})
