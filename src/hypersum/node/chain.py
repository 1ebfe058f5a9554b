"""One piece's place in its file's chains of carries: work ahead, wait for each half, and pass each on."""

import asyncio
import time
from collections.abc import Awaitable
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from threading import Event
from typing import Any, BinaryIO, cast

from hypersum.capture.ahead import DecodedAhead
from hypersum.capture.census import ONLY_PACKETS, PieceCensus
from hypersum.capture.compression import Content
from hypersum.capture.loaded import LoadedPiece, prepared_bytes
from hypersum.node.arrivals import Arrivals
from hypersum.node.carries import Carries
from hypersum.node.counting import Counting
from hypersum.node.memory import Loans
from hypersum.node.readiness import MOST_LOAD
from hypersum.node.seals import Counted, Kept, Ticket, carry_digest
from hypersum.node.storage import Storage
from hypersum.plan.stored import CAPTURES, LeafEntry, Piece
from hypersum.protocol.api import Member
from hypersum.protocol.uploads import COMPACTION, CountPiece
from hypersum.work.pieces import first_carry
from hypersum.work.site import all_of, shielded

Ahead = BinaryIO | Content  # A piece, or its content.


@dataclass
class PieceJob:
    storage: Storage
    counting: Counting
    carries: Carries
    ticket: Ticket
    call: CountPiece
    kept: Kept

    def __post_init__(self) -> None:
        self.began_s = time.time()
        self.trace: dict[str, float] = {}  # The seconds from then to each stage.
        # The decoder's half of the carry that comes, that of the one that is made, and all of the latter.
        self._came, self._decoded, self._made = (asyncio.Future[bytes]() for _ in range(3))
        self._left, self._loan = Event(), ExitStack()
        self._compacts, self._last = self.ticket.tap == COMPACTION, self.call.next_node is None
        kept = self.kept
        self._load = partial(self.storage.blobs.load, kept.blob, kept.checksum, kept.size)

    async def run(self, loans: Loans, arrivals: Arrivals, next_node: Member | None) -> tuple[Counted, bool]:
        """Return the count, and whether the next node took the carry. Raises TimeoutError if none comes."""
        self._piece = (arrived := arrivals.take(self.kept.blob)) or LoadedPiece(self._load)
        self.trace["was_in_memory"] = bool(arrived)
        # In a backlog it is only loaded. No file gains from a quick chain, and working ahead takes memory.
        beat = self.storage.follower.heartbeat
        self._piece.is_awaited = is_backlog = bool(beat and beat.pause_s)
        with self._loan:
            # Without the memory for that, it stays on the disk until its turn.
            is_lent = self._loan.enter_context(loans.of(prepared_bytes(self.kept.size)))
            hurries = is_lent and not (is_backlog or self._compacts)
            ahead = asyncio.ensure_future(self._work_ahead(loads=is_lent, decodes=hurries))
            passing = asyncio.ensure_future(self._pass_on(next_node, hurries=hurries))
            steps: list[Any] = [ahead, self._count(ahead), passing]
            steps += [self._read_back(ahead, passing)] if arrived else []
            _, (carry, piece), passed, *_ = await all_of(steps)
        digests = carry_digest(carry), carry_digest(None if self._last else self._made.result())
        return Counted(self.kept.checksum, *digests, piece), passed

    def _note(self, stage: str) -> None:
        self.trace[stage] = round(time.time() - self.began_s, 3)

    async def _work_ahead(self, *, loads: bool, decodes: bool) -> Ahead:
        if loads:
            await asyncio.to_thread(self._piece.prepare, self.counting.await_free_core)
        half = await self._came
        # Keeping the content costs a twentieth more CPU, which a crowded node's other files would pay.
        if not decodes or self.counting.load() >= MOST_LOAD:
            return cast(BinaryIO, self._piece)
        content = DecodedAhead(cast(BinaryIO, self._piece), carry=half or None, last=self._last)
        async with self.counting.walk(Event()):
            made = await self.counting.run(partial(content.decode, prepared_bytes(self.kept.size)))
        self._note("decoded_s")
        if made:
            self._decoded.set_result(made)
        return content

    async def _read_back(self, *urgent: asyncio.Future[Any]) -> None:
        """Every count shows that the disk has its piece, even one that doesn't need it from there."""
        await asyncio.wait(urgent)
        await asyncio.to_thread(self._load)

    def _on_decoder(self, half: bytes) -> None:
        self._piece.is_awaited = True
        if not self._came.done():
            self._note("decoder_came_s")
            self._came.set_result(half)

    async def _earlier_carry(self) -> bytes | None:
        try:
            if self.call.index:
                return await self.carries.wait_for(self.ticket.upload, self.call.index, self._on_decoder)
            self._on_decoder(b"")
            return first_carry(self.call.parent, mirror=self.ticket.mirror)
        finally:
            self._piece.is_awaited = True

    async def _count(self, ahead: Awaitable[Ahead]) -> tuple[bytes | None, Piece]:
        carry = await self._earlier_carry()
        self._note("carry_came_s")
        work: list[Any] = [self._walk(ahead, carry)]
        if self.call.index and carry:
            work.append(shielded(self.carries.keep(self.ticket.upload, self.call.index, carry)))
        (census, leaves), *ref = await all_of(work)
        return carry, Piece(0, self.kept.size, census, (), *ref).with_leaves(leaves)

    async def _walk(
        self, ahead: Awaitable[Ahead], carry: bytes | None
    ) -> tuple[PieceCensus, tuple[LeafEntry, ...]]:
        given = await ahead, carry, f"{CAPTURES}/{self.ticket.upload}"
        count = partial(self.counting.count, *given, last=self._last, on_carry=self._on_carry)
        if self._compacts:
            return await count(idly=True, kinds=ONLY_PACKETS)
        async with self.counting.walk(self._left) as turn:
            self._note("turn_came_s")
            return await count(walk=turn)

    def _on_carry(self, carry: bytes) -> None:
        self._loan.close()  # The walk has used up what was made ahead.
        self._note("walked_s")
        self.trace["carry_bytes"] = len(carry)
        if not self._made.done():
            self._made.set_result(carry)

    async def _pass_on(self, target: Member | None, *, hurries: bool) -> bool:
        if not target:
            return True
        halves = self._made, self._decoded if hurries else None
        passed = await self.carries.pass_on(target, self.ticket.upload, self.call.index + 1, *halves)
        self._left.set()
        self._note("passed_s")
        return passed
