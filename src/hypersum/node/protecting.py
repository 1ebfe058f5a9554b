"""Nodes make a stripe's parity, or a lone piece's copies, in the sender's place and while the pieces arrive.

One node would have to receive the whole stripe, which takes it twice as long as a tap needs to send that.
So the two nodes of the parity take the stripe's blocks by turns. Each makes both sums of its own blocks, and
*swaps* the one that it doesn't keep, in one request whose body and reply flow side by side.
Wrong bytes show in a sketch or a checksum, when the upload ends.
"""

import asyncio
import logging
import time
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Iterator, Sequence
from contextlib import aclosing, contextmanager, suppress
from itertools import pairwise
from typing import TYPE_CHECKING, Any

from hypersum.errors import HypersumError, Unavailable
from hypersum.native import _loops
from hypersum.node.counting import Counting
from hypersum.node.memory import Loans
from hypersum.node.receiving import SENDER_SILENCE_S
from hypersum.node.storage import Storage
from hypersum.node.transport import KEEPALIVE_S, Peers, outcome
from hypersum.plan import records
from hypersum.protocol.api import Member
from hypersum.protocol.messages import ReadPiece
from hypersum.protocol.stripes import DATA_SHARDS, ROWS, SHARDS, Bytes
from hypersum.protocol.uploads import PAD, STEP, Protect, PutShard, ShareParity, unwrap
from hypersum.store.payload import CHUNK_BYTES
from hypersum.work.site import all_of

if TYPE_CHECKING:
    from hypersum.node.shards import Shards

log = logging.getLogger(__name__)

BLOCK_BYTES = 2**21  # A holder writes a piece in blocks of this size.

Source = tuple[Member, str, int]  # A piece's holder, stem and size.
Span = tuple[int, int]  # Of a shard's bytes.
Outbox = asyncio.Queue[Bytes | None]


class Declined(Exception):
    """A node has no time or no memory for it."""


def blocks_of(size: int) -> list[Span]:
    return list(pairwise([*range(0, size, BLOCK_BYTES), size]))


class Sums:
    """The weighted sums of some of the pieces' blocks, one for each row of weights."""

    def __init__(self, sources: Sequence[Source], rows: Sequence[Sequence[int]], spans: list[Span]) -> None:
        self._sources, self._rows, self._spans = sources, rows, spans
        self._sums: dict[int, list[memoryview]] = {}
        self._missing = [len(sources)] * len(spans)
        self._whole = [asyncio.Event() for _ in spans]

    async def make(self, peers: Peers, counting: Counting) -> None:
        async def add(index: int, holder: Member, stem: str, size: int) -> None:
            for number, (start, end) in enumerate(self._spans):
                if number not in self._sums:
                    self._sums[number] = [memoryview(bytearray(end - start)) for _ in self._rows]
                at = start
                while at < min(end, size):  # A short piece goes on as zeros.
                    data = await peers.call(holder.endpoint, ReadPiece(stem, at, min(end, size) - at))
                    async with counting.moving():
                        for row, total in zip(self._rows, self._sums[number], strict=True):
                            _loops.add_scaled(total[at - start :], data, row[index])
                    at += len(data)
                self._missing[number] -= 1
                if not self._missing[number]:
                    self._whole[number].set()

        await all_of(add(index, *source) for index, source in enumerate(self._sources))

    async def blocks(self, row: int) -> AsyncIterator[memoryview]:
        """Yield each block of one sum as soon as all the pieces are in it."""
        for number, whole in enumerate(self._whole):
            await whole.wait()
            yield self._sums[number][row]


def _chunks(block: memoryview) -> Iterator[memoryview]:
    return (block[at : at + CHUNK_BYTES] for at in range(0, len(block), CHUNK_BYTES))


async def _emptied(outbox: Outbox) -> AsyncIterator[Bytes]:
    """Yield its parts up to a None, and signs of life while it has none."""
    part: Bytes | None = PAD  # A request's head leaves with its first bytes.
    while part is not None:
        yield part
        part = PAD
        with suppress(TimeoutError):
            async with asyncio.timeout(KEEPALIVE_S):
                part = await outbox.get()


class Swap:
    """One side of it. Each way, a block follows a `STEP`, and any number of `PAD` may come before that."""

    def __init__(self, sources: Sequence[Source], side: int) -> None:
        self._side, self._spans = side, blocks_of(max(size for *_, size in sources))
        self.sums = Sums(sources, ROWS[DATA_SHARDS:], self._spans[side::2])
        self._came = asyncio.Queue[memoryview]()
        self._owed = [end - start for start, end in self._spans[1 - side :: 2]]

    async def give(self, outbox: Outbox) -> None:
        async for block in self.sums.blocks(1 - self._side):
            outbox.put_nowait(STEP)
            for chunk in _chunks(block):
                outbox.put_nowait(chunk)

    async def take(self, chunks: AsyncIterator[Bytes]) -> bytes:
        """Take the other's blocks as they come, and return what stands after them or in their place."""
        left, rest = 0, bytearray()
        async with asyncio.timeout(SENDER_SILENCE_S) as silence:
            async for chunk in chunks:
                silence.reschedule(asyncio.get_running_loop().time() + SENDER_SILENCE_S)
                view = memoryview(chunk)
                while view and not rest:
                    if left:
                        self._came.put_nowait(part := view[:left])
                        view, left = view[len(part) :], left - len(part)
                    elif view[:1] == STEP and self._owed:
                        view, left = view[1:], self._owed.pop(0)
                    elif view[:1] == PAD:
                        view = view[1:]
                    else:
                        break
                rest += view
        if left or (self._owed and not rest):
            raise Unavailable("the other half of the parity was cut short")
        return bytes(rest)

    async def shard(self) -> AsyncIterator[Bytes]:
        own = self.sums.blocks(self._side)
        for number, (at, end) in enumerate(self._spans):
            while at < end:
                part = await (anext(own) if number % 2 == self._side else self._came.get())
                at += len(part)
                yield part


class Protecting:
    def __init__(self, storage: Storage, counting: Counting, loans: Loans, shards: "Shards") -> None:
        self._follower, self._counting, self._loans, self._shards = storage.follower, counting, loans, shards

    @contextmanager
    def _taking_on(self, call: Protect) -> Iterator[tuple[list[Source], list[tuple[Member, PutShard]]]]:
        """Yield what is to be read, and what is to be kept where. Raises Declined."""
        shards, pieces, size = self._shards, len(call.pieces), max(size for _, size in call.pieces)
        with shards.working_on(call.ticket) as ticket, self._loans.of(min(2, pieces) * size) as is_lent:
            if pieces > 1 and (pieces, len(call.nodes)) != (DATA_SHARDS, SHARDS - DATA_SHARDS):
                raise HypersumError("the request is malformed: a stripe has four pieces and two more shards")
            # In a backlog the nodes are the limit. But a lone piece's copies cost its sender too much.
            if not is_lent or (pieces > 1 and (beat := self._follower.heartbeat) and beat.strained):
                raise Declined
            heads = [
                (shards.member(node), PutShard(call.ticket, node, call.first_piece, pieces, index, own))
                for index, (node, own) in enumerate((*call.pieces, *((node, size) for node in call.nodes)))
            ]
            yield [(one, head.blob(ticket.upload), head.size) for one, head in heads[:pieces]], heads[pieces:]

    async def _keep(self, member: Member, head: PutShard, parts: AsyncIterator[Bytes]) -> bytes:
        """A slow link may take minutes over the first block, which is no silence of this shard's."""

        async def chunks() -> AsyncIterator[Bytes]:
            part: Bytes | None = first
            while part is not None:
                for chunk in _chunks(memoryview(part)):
                    yield chunk
                part = await anext(parts, None)

        first = await anext(parts)
        return await self._shards.send(member.endpoint, head, chunks())

    def _make(self, sums: Sums) -> Awaitable[Any]:
        return sums.make(self._follower.peers, self._counting)

    async def on_protect(self, call: Protect) -> tuple[bytes, ...]:
        began_s = time.time()
        with suppress(Declined), self._taking_on(call) as (sources, heads):
            if len(sources) > 1:
                replies = await self._lead(call, sources, heads)
            else:
                sums = Sums(sources, [(1,)], blocks_of(sources[0][2]))
                copies = (self._keep(*pair, sums.blocks(0)) for pair in heads)
                _, *replies = await all_of([self._make(sums), *copies])
            times = {"began": round(began_s, 3), "done_s": round(time.time() - began_s, 3)}
            log.info("protected", extra={"fields": {"blob": sources[0][1], **times}})
            return tuple(replies)
        return ()

    async def _lead(
        self, call: Protect, sources: Sequence[Source], heads: Sequence[tuple[Member, PutShard]]
    ) -> list[bytes]:
        (own, (other, _)), swap, peers, outbox = heads, Swap(sources, 0), self._follower.peers, Outbox()

        async def give() -> None:
            await swap.give(outbox)
            outbox.put_nowait(None)

        async def share() -> bytes:
            async with peers.line(other.endpoint, hasty=True) as line:
                reply = peers.exchange(line, "PUT", ShareParity(call).path("/peer"), _emptied(outbox))
                async with aclosing(reply):
                    kept = records.decode(unwrap(await swap.take(reply)), bytes)
            if not kept:
                raise Declined
            return kept

        steps: list[Any] = [self._keep(*own, swap.shard()), share(), self._make(swap.sums), give()]
        return (await all_of(steps))[:2]

    async def share(self, head: ShareParity, body: AsyncIterator[Bytes]) -> AsyncGenerator[Bytes, None]:
        """Be the second node, and yield the reply. It ends with the outcome of keeping that node's shard."""

        async def keep() -> object:
            with suppress(Declined), self._taking_on(head.call) as (sources, (_, own)):
                swap = Swap(sources, 1)
                steps: list[Any] = [self._keep(*own, swap.shard()), self._make(swap.sums), swap.take(body)]
                return (await all_of([*steps, swap.give(outbox)]))[0]
            return b""

        async def answer() -> None:
            for part in await outcome(keep), None:
                outbox.put_nowait(part)

        outbox, task = Outbox(), asyncio.ensure_future(answer())
        try:
            async for part in _emptied(outbox):
                yield part
        finally:
            task.cancel()
