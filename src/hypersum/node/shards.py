"""A node's part in an upload: keep a shard, count it if it is a piece, and pass the carry on.

Nothing of an upload lives in memory between calls. So any call may be repeated, on any of the node's
processes, and a slow sender holds no more than a connection and a draft.
"""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import AsyncIterator, Iterator
from contextlib import aclosing, asynccontextmanager, contextmanager
from functools import partial
from threading import Event
from typing import Any, BinaryIO

from hypersum.capture.pieces import NoHandOver, PieceCensus
from hypersum.errors import HypersumError, Unavailable
from hypersum.native import _loops
from hypersum.node.captures import Captures
from hypersum.node.carries import Carries, commit_once
from hypersum.node.counting import Counting
from hypersum.node.receiving import BlockReader, read_blocks
from hypersum.node.seals import Counted, Kept, Seals, Ticket, carry_digest
from hypersum.node.storage import Storage
from hypersum.periods import day_of
from hypersum.plan import records
from hypersum.plan.stored import CAPTURES, LeafEntry, Piece, shard_name
from hypersum.protocol import api
from hypersum.protocol.stripes import DATA_SHARDS, ROWS, Bytes, Sketch
from hypersum.protocol.uploads import COMPACTION, CountPiece, PieceCount, Protect, PutShard
from hypersum.store.payload import CHUNK_BYTES
from hypersum.work.pieces import first_carry
from hypersum.work.site import all_of

log = logging.getLogger(__name__)

PARITY_JOBS = 3  # Each holds two shards in memory.


class Shards:
    def __init__(self, storage: Storage, captures: Captures, counting: Counting, seals: Seals) -> None:
        self._storage, self._captures, self._counting, self._seals = storage, captures, counting, seals
        self._blobs, self._follower = storage.blobs, storage.follower
        self.carries = Carries(storage, counting)
        self.kept = 0  # Shards of stripes, since this process started.
        self._calls: Counter[Ticket] = Counter()
        self._coding = asyncio.Semaphore(PARITY_JOBS)

    def under_way(self) -> tuple[api.Upload, ...]:
        return tuple(api.Upload(ticket.upload, ticket.tap) for ticket in self._calls)

    @contextmanager
    def working_on(self, sealed_ticket: bytes) -> Iterator[Ticket]:
        self._calls[ticket := self._seals.open(sealed_ticket, Ticket)] += 1
        try:
            yield ticket
        finally:
            self._calls[ticket] -= 1
            if not self._calls[ticket]:
                del self._calls[ticket]

    def _member(self, node: str) -> api.Member:
        if member := self._follower.layout.members.get(node):
            return member
        raise Unavailable(f"node {self._follower.me.id} hasn't heard of node {node[:80]}")

    async def keep(self, head: PutShard, read: BlockReader) -> bytes:
        """Sync a shard, and return a sealed `Kept`."""
        me, times = self._follower.me, [time.time()]
        if head.node != me.id:
            raise Unavailable(f"{me.address} is now node {me.id}")
        self._counting.note_moving()
        with self.working_on(head.ticket) as ticket, self._blobs.draft("upload", head.size) as draft:
            sketch = Sketch(self._seals.sketch_seed(ticket.upload)) if head.pieces > 1 else None
            blob, size = head.blob(ticket.upload), head.size
            wrong_size = HypersumError(f"{blob} doesn't have the {size:,} bytes that were announced")

            def write(block: memoryview) -> None:
                if sketch:
                    sketch.update(block)
                draft.write_direct(block)

            async def on_block(block: memoryview) -> None:
                if draft.size + len(block) > size:
                    raise wrong_size
                async with self._moving_last() if ticket.tap == COMPACTION else self._counting.moving():
                    await asyncio.to_thread(write, block)

            rest = await read(on_block)

            def commit() -> bytes:
                draft.write(rest)
                commit_once(self._blobs, draft, shard_name(blob, draft.checksum))
                if sketch:
                    sketch.update(rest)
                return sketch.finish() if sketch else b""

            if draft.size + len(rest) != size:
                raise wrong_size
            times.append(time.time())
            sums = await asyncio.to_thread(commit)
            blob = shard_name(blob, draft.checksum)
            self._captures.evict(blob, len(rest))
            self.kept += head.pieces > 1
            _trace("kept", blob, times, "received_s", "synced_s", size=size)
            return self._seals.seal(
                Kept(blob, me.id, me.disk, size, draft.checksum, sums, times[0], self._storage.boot),
                ticket.upload,
            )

    @asynccontextmanager
    async def _moving_last(self) -> AsyncIterator[None]:
        await self._storage.precedence.after_round()
        yield

    async def send(self, endpoint: str, head: PutShard, chunks: AsyncIterator[Bytes]) -> bytes:
        """Have any node keep a shard."""
        if head.node == self._follower.me.id:
            return await self.keep(head, partial(read_blocks, chunks))
        async with self._follower.peers.line(endpoint, hasty=True) as line:

            async def body() -> AsyncIterator[Bytes]:
                async for chunk in chunks:
                    line.heard()
                    yield chunk

            return records.decode(
                await self._follower.peers.finish(line, "PUT", head.path("/peer"), body()), bytes
            )

    async def on_count_piece(self, call: CountPiece) -> PieceCount:
        with self.working_on(call.ticket) as ticket:
            try:
                return await self._count(ticket.upload, call)
            except NoHandOver:
                return PieceCount("uncuttable")
            except TimeoutError:
                return PieceCount("no carry")

    async def _count(self, upload: str, call: CountPiece) -> PieceCount:
        kept, times = self._seals.open(call.kept, Kept, upload), [time.time()]
        made: asyncio.Future[bytes] = asyncio.get_running_loop().create_future()
        prefix, last, left, trace = (
            f"{CAPTURES}/{upload}",
            call.next_node is None,
            Event(),
            dict[str, float](),
        )

        compacts = self._seals.open(call.ticket, Ticket).tap == COMPACTION

        def on_carry(carry: bytes) -> None:
            trace["walked_s"], trace["carry_bytes"] = round(time.time() - times[0], 3), len(carry)
            if not made.done():
                made.set_result(carry)

        async def earlier() -> bytes | None:
            return await self.carries.wait_for(upload, call.index) if call.index else first_carry(call.parent)

        async def count() -> tuple[bytes | None, Piece]:
            stream, carry = await self._captures.piece_after(earlier(), kept.blob, kept.checksum, kept.size)
            times.append(time.time())
            work: list[Any] = [walk(stream, carry)]
            if call.index and carry:
                work.append(asyncio.shield(self.carries.keep(upload, call.index, carry)))
            counted, *ref = await all_of(work)
            return carry, Piece(0, kept.size, *counted, *ref)

        async def walk(stream: BinaryIO, carry: bytes | None) -> tuple[PieceCensus, tuple[LeafEntry, ...]]:
            if compacts:
                return await self._counting.count(
                    stream, carry, prefix, last=last, on_carry=on_carry, idly=True
                )
            async with self._counting.walk(left) as turn:
                trace["turn_came_s"] = round(time.time() - times[0], 3)
                return await self._counting.count(
                    stream, carry, prefix, last=last, on_carry=on_carry, walk=turn
                )

        async def pass_on() -> bool:
            if call.next_node is None:
                return True
            passed = await self.carries.pass_on(self._member(call.next_node), upload, call.index + 1, made)
            left.set()
            trace["passed_s"] = round(time.time() - times[0], 3)
            return passed

        both: list[Any] = [count(), pass_on()]
        (carry, piece), passed = await all_of(both)
        if not compacts:  # No round will add those.
            self._counting.on_leaves(piece.leaves)
        if piece.carry:
            self._captures.evict(piece.carry.blob, piece.carry.size)
        _trace("counted", kept.blob, times, "carry_came_s", "done_s", **trace)
        carry_in, carry_out = carry_digest(carry), carry_digest(None if last else made.result())
        sealed = self._seals.seal(Counted(kept.checksum, carry_in, carry_out, piece), upload)
        day = day_of(piece.census.hours[0].epoch_hour) if piece.census.hours else None
        return PieceCount("done" if passed else "not passed", sealed, day)

    async def on_protect(self, call: Protect) -> tuple[bytes, ...]:
        times, pieces = [time.time()], len(call.kept)
        with self.working_on(call.ticket) as ticket:
            sources = [self._seals.open(sealed, Kept, ticket.upload) for sealed in call.kept]
            size, rows = max(kept.size for kept in sources), ROWS[DATA_SHARDS:] if pieces > 1 else [(1,)]
            async with self._coding:
                made = {row: memoryview(bytearray(size)) for row in rows}
                await all_of(self._add_shard(made, index, kept) for index, kept in enumerate(sources))
                times.append(time.time())
                replies = await all_of(
                    self.send(
                        self._member(node).endpoint,
                        PutShard(call.ticket, node, call.first_piece, pieces, pieces + at, size),
                        _in_chunks(made[rows[at % len(rows)]]),
                    )
                    for at, node in enumerate(call.nodes)
                )
        _trace("protected", sources[0].blob, times, "fetched_s", "done_s")
        return tuple(replies)

    async def _add_shard(self, made: dict[tuple[int, ...], memoryview], index: int, kept: Kept) -> None:
        """A shard that is damaged on the way shows in a sketch or a checksum, when the upload ends."""
        offset = 0
        async with aclosing(self._captures.chunks_from(self._member(kept.node), kept.blob)) as chunks:
            async for chunk in chunks:
                data = memoryview(chunk)[: kept.size - offset]
                async with self._counting.moving():
                    for row, total in made.items():
                        _loops.add_scaled(total[offset:], data, row[index])
                offset += len(data)
        if offset < kept.size:
            raise Unavailable(f"{kept.blob} was cut on its way")


async def _in_chunks(data: memoryview) -> AsyncIterator[Bytes]:
    for offset in range(0, len(data), CHUNK_BYTES):
        yield data[offset : offset + CHUNK_BYTES]


def _trace(event: str, blob: str, times: list[float], *names: str, **fields: float) -> None:
    """Log when a step began, and the seconds from then to each of its stages, of which the last is now."""
    stages = {
        name: round(at - times[0], 3) for name, at in zip(names, [*times[1:], time.time()], strict=True)
    }
    log.info(event, extra={"fields": {"blob": blob, "began": round(times[0], 3), **stages, **fields}})
