"""Counts the stray times that a day was sent while it was off the site, once it is back with its receipts.

Their files were acknowledged, so they are offered as a restore offers its own. See journal/waiting-strays.md.
"""

import asyncio
import logging

from msgspec.structs import replace

from hypersum.control.rounds.scheduler import Rounds
from hypersum.control.state.term import Term
from hypersum.errors import Busy, HypersumError, Refused
from hypersum.plan.admission import Offer, Verdict
from hypersum.plan.receipt import Receipt
from hypersum.store.index import DayIndex
from hypersum.work.intake import admit
from hypersum.work.pieces import Pieces

log = logging.getLogger(__name__)

RETRY_S = 5.0


class WaitingStrays:
    def __init__(self, term: Term, index: DayIndex, rounds: Rounds, pieces: Pieces) -> None:
        self._term, self._index, self._rounds, self._pieces = term, index, rounds, pieces
        self.wake = asyncio.Event()

    async def run(self) -> None:
        index = self._index
        while True:
            self.wake.clear()
            for name in [name for name in index.waiting if not index.day(name).off_site]:
                try:
                    while receipts := index.waiting.get(name):
                        await self._take_in(name, next(iter(receipts.values())))
                except HypersumError as error:
                    log.warning("the stray times of %s wait: %s", name, error)
                    asyncio.get_running_loop().call_later(RETRY_S, self.wake.set)
            await self.wake.wait()

    async def _take_in(self, name: str, receipt: Receipt) -> None:
        term, index, segment = self._term, self._index, receipt.segment
        all_days = tuple(sorted((name, *receipt.other_days)))

        def check() -> None:
            if term.state.halted or segment.key not in index.waiting.get(name, ()):
                raise Busy(term.state.halted or "the day has been deleted")

        async def offer(one: Offer) -> Verdict:
            one = replace(one, all_days=all_days)
            return await index.offer(one, check, term.now_s(), term.state.listed_taps)

        try:
            await admit(segment, self._pieces, offer, restored=True)
        except Refused as error:
            check()
            log.error("%s leaves out its packets of %s: %s", name, segment.origin, error)
            term.unexplained.add(
                f"{segment.origin}, whose packets of {name} may be repeats", [segment.upload]
            )
            index.put(replace(index.day(name), doubtful=True))
        index.end_wait(name, segment.key)
        self._rounds.wake.set()
