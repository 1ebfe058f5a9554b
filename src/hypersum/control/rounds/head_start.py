"""A silent node's leaves are made again as soon as their file is recorded, while other taps still send.

That takes about as long as a close's whole round, which would otherwise begin by waiting for it.
The new leaves serve only as stand-ins, so a round checks them as it does those that it makes itself.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from typing import NoReturn

from hypersum.control.state.term import Term
from hypersum.errors import HypersumError
from hypersum.plan.receipt import Recount, Segment
from hypersum.plan.stored import Piece
from hypersum.work.pieces import Pieces

KEEP_S = 20.0  # Then no round has wanted them, and they are garbage.
Begun = asyncio.Future[Piece | None]


def _key(job: Recount) -> object:
    return job.segment.upload, job.index, job.skip, job.kinds, job.holes


class HeadStart:
    def __init__(self, term: Term, pieces: Pieces) -> None:
        self._term, self._state, self._pieces = term, term.state, pieces
        self._begun: dict[object, Begun] = {}
        self._wanted = asyncio.Queue[tuple[str, list[Recount], list[Begun]]]()

    def on_receipt(self, segment: Segment, day: str) -> None:
        """In a backlog sound nodes miss heartbeats too, and rounds wait for them."""
        quiet, down = self._state.quiet, self._state.down
        if not (quiet or down) or segment.parent or self._term.leases.backlog or len(segment.pieces) < 2:
            return

        def is_silent(piece: Piece) -> bool:
            return any(node in quiet or node in down for leaf in piece.leaves for node in leaf.ref.holders)

        jobs = [Recount(segment, at) for at, piece in enumerate(segment.pieces) if is_silent(piece)]
        if jobs := [job for job in jobs if _key(job) not in self._begun]:
            futures = [self._begun.setdefault(_key(job), Begun()) for job in jobs]
            self._wanted.put_nowait((day, jobs, futures))

    def take(self, job: Recount) -> Begun | None:
        """Return that count, if it has begun. It is given only once, since its leaves may be lost too."""
        return self._begun.pop(_key(job), None)

    async def run(self) -> NoReturn:
        async with asyncio.TaskGroup() as group:
            while True:
                group.create_task(self._make(*await self._wanted.get()))

    async def _make(self, day: str, jobs: Sequence[Recount], futures: Sequence[Begun]) -> None:
        pieces: list[Piece | None] = [None] * len(jobs)
        with self._term.owner() as owner:
            with suppress(HypersumError):  # The round tries again, and says why if that fails too.
                pieces = await self._pieces.count(jobs, f"{day}/{owner}")
            for future, piece in zip(futures, pieces, strict=True):
                if not future.cancelled():
                    future.set_result(piece)
            await asyncio.sleep(KEEP_S)
        for job in jobs:
            self.take(job)
