"""A node's part in an upload: keep a shard, count it if it is a piece, and pass the carry on.

Nothing of an upload lives in memory between calls. So any call may be repeated, on any of the node's
processes, and a slow sender holds no more than a connection and a draft.
"""

import asyncio
import io
import logging
import time
from collections import Counter
from collections.abc import AsyncIterator, Iterator
from contextlib import aclosing, contextmanager, suppress
from typing import Any

from hypersum.capture.pieces import NoHandOver
from hypersum.errors import Corrupt, HypersumError, NotFound, Unavailable
from hypersum.native import _loops
from hypersum.node.captures import Captures
from hypersum.node.counting import Counting, first_carry
from hypersum.node.seals import Counted, Kept, Seals, Ticket
from hypersum.node.storage import MAX_READ_BYTES, Storage
from hypersum.periods import day_of
from hypersum.plan import records
from hypersum.plan.receipt import CAPTURES, Piece, Ref
from hypersum.protocol import api
from hypersum.protocol.messages import PassCarry, Read
from hypersum.protocol.stripes import DATA_SHARDS, ROWS, Bytes, Sketch
from hypersum.protocol.uploads import CountPiece, PieceCount, Protect, PutShard
from hypersum.store.blobs import CHUNK_BYTES, PARTIAL, Draft, trailer
from hypersum.work.site import all_of

log = logging.getLogger(__name__)

SENDER_SILENCE_S = 60.0
WRITE_BYTES = 2**20
CARRY_WAIT_S = 4.0
POLL_S = 0.01  # For a carry, which another of the node's processes may receive.
PARITY_JOBS = 3  # Each holds two shards in memory.


class Shards:
    def __init__(self, storage: Storage, captures: Captures, counting: Counting, seals: Seals) -> None:
        self._storage, self._captures, self._counting, self._seals = storage, captures, counting, seals
        self._blobs, self._follower = storage.blobs, storage.follower
        self._calls: Counter[Ticket] = Counter()
        self._carry_came = asyncio.Event()
        self._coding = asyncio.Semaphore(PARITY_JOBS)

    def under_way(self) -> tuple[api.Upload, ...]:
        return tuple(api.Upload(ticket.upload, ticket.tap) for ticket in self._calls)

    @contextmanager
    def working_on(self, sealed_ticket: bytes) -> Iterator[Ticket]:
        self._calls[ticket := self._seals.open(sealed_ticket, Ticket)] += 1
        try:
            yield ticket
        finally:
            self._calls -= Counter([ticket])

    def _member(self, node: str) -> api.Member:
        if member := self._follower.layout.members.get(node):
            return member
        raise Unavailable(f"node {self._follower.me.id} hasn't heard of node {node[:80]}")

    async def keep(self, head: PutShard, chunks: AsyncIterator[Bytes]) -> bytes:
        """Sync a shard, and return a sealed `Kept`."""
        me, times = self._follower.me, [time.time()]
        if head.node != me.id:
            raise Unavailable(f"{me.address} is now node {me.id}")
        self._storage.require_room()
        with self.working_on(head.ticket) as ticket, self._blobs.draft(head.size) as draft:
            sketch = Sketch(self._seals.sketch_seed(ticket.upload)) if head.pieces > 1 else None
            blob, batch, size = head.blob(ticket.upload), list[Bytes](), 0

            def write() -> None:
                for chunk in batch:
                    draft.write(memoryview(chunk))
                    if sketch:
                        sketch.update(chunk)
                batch.clear()

            def commit() -> bytes:
                write()
                self._commit(draft, blob)
                return sketch.finish() if sketch else b""

            async with asyncio.timeout(SENDER_SILENCE_S) as silence:
                async for chunk in chunks:
                    batch.append(chunk)
                    if (size := size + len(chunk)) > head.size:
                        break
                    if size - draft.size >= WRITE_BYTES:
                        await asyncio.to_thread(write)
                    silence.reschedule(asyncio.get_running_loop().time() + SENDER_SILENCE_S)
            if size != head.size:
                raise HypersumError(f"{blob} doesn't have the {head.size:,} bytes that were announced")
            times.append(time.time())
            sums = await asyncio.to_thread(commit)
            _trace("kept", blob, times, "received_s", "synced_s", size=size)
            return self._seals.seal(
                Kept(blob, me.id, me.disk, size, draft.checksum, sums, times[0]), ticket.upload
            )

    def _commit(self, draft: Draft, blob: str) -> None:
        """A name is never reused: what is there may have been acknowledged."""
        with suppress(NotFound), self._blobs.open(blob) as earlier:
            if earlier.recorded_trailer() != trailer(draft.checksum):
                raise Corrupt(f"{blob} was sent before, with other bytes")
        draft.commit(blob)

    async def send(self, endpoint: str, head: PutShard, chunks: AsyncIterator[Bytes]) -> bytes:
        """Have any node keep a shard."""
        if head.node == self._follower.me.id:
            return await self.keep(head, chunks)
        async with self._follower.peers.line(endpoint, hasty=True) as line:

            async def body() -> AsyncIterator[Bytes]:
                async for chunk in chunks:
                    line.heard()
                    yield chunk

            return records.decode(
                await self._follower.peers.finish(line, "PUT", head.path("/peer"), body()), bytes
            )

    async def on_pass_carry(self, call: PassCarry) -> None:
        await self._counting.save(_carry_blobs(call.upload, call.index)[1], call.carry, synced=False)
        self._carry_came.set()
        self._carry_came = asyncio.Event()

    async def _await_carry(self, upload: str, index: int) -> bytes:
        poll_s, give_up_s = POLL_S if self._follower.me.cores > 1 else 1, time.monotonic() + CARRY_WAIT_S
        while time.monotonic() < give_up_s:
            came = self._carry_came
            for blob in _carry_blobs(upload, index):
                with suppress(NotFound):
                    self._blobs.open(blob).close()
                    return await self._storage.on_read(Read(Ref(blob, (), 0, MAX_READ_BYTES), verified=True))
            with suppress(TimeoutError):
                async with asyncio.timeout(poll_s):
                    await came.wait()
        raise TimeoutError

    async def _keep_carry(self, upload: str, index: int, carry: bytes | None) -> Ref | None:
        if not index or carry is None:
            return None
        synced, unsynced = _carry_blobs(upload, index)
        with self._blobs.draft() as draft:
            await asyncio.to_thread(lambda: (draft.write(carry), self._commit(draft, synced)))  # type: ignore[func-returns-value]
        await asyncio.to_thread(self._blobs.delete, unsynced)
        return Ref(synced, (self._follower.me.id,), 0, len(carry))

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

        async def pass_on() -> tuple[bytes, bool]:
            if call.next_node is None:
                return b"", True
            carry, passed = await made, False
            with suppress(Unavailable):
                await self._follower.peers.call(
                    self._member(call.next_node).endpoint, PassCarry(upload, call.index + 1, carry)
                )
                passed = True
            trace["passed_s"], trace["carry_bytes"] = round(time.time() - times[0], 3), len(carry)
            return records.digest(carry), passed

        def on_carry(carry: bytes) -> None:
            trace["walked_s"] = round(time.time() - times[0], 3)
            if not made.done():
                made.set_result(carry)

        trace: dict[str, float] = {}
        with await asyncio.to_thread(self._captures.open_local, kept.blob, kept.checksum) as payload:
            carry = await self._await_carry(upload, call.index) if call.index else first_carry(call.parent)
            times.append(time.time())
            prefix, last = f"{CAPTURES}/{upload}", call.next_node is None
            counting = self._counting.count(
                io.BufferedReader(payload), carry, prefix, last=last, on_carry=on_carry
            )
            work: list[Any] = [counting, pass_on(), self._keep_carry(upload, call.index, carry)]
            (census, leaves), (carry_out, passed), ref = await all_of(work)
        _trace("counted", kept.blob, times, "carry_came_s", "done_s", piece=call.index, **trace)
        carry_in = records.digest(carry) if carry else b""
        counted = Counted(kept.checksum, carry_in, carry_out, Piece(0, kept.size, census, leaves, ref))
        day = day_of(census.hours[0].epoch_hour) if census.hours else None
        return PieceCount("done" if passed else "not passed", self._seals.seal(counted, upload), day)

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
                for row, total in made.items():
                    _loops.add_scaled(total[offset:], data, row[index])
                offset += len(data)
        if offset < kept.size:
            raise Unavailable(f"{kept.blob} was cut on its way")


async def _in_chunks(data: memoryview) -> AsyncIterator[Bytes]:
    for offset in range(0, len(data), CHUNK_BYTES):
        yield data[offset : offset + CHUNK_BYTES]


def _carry_blobs(upload: str, index: int) -> tuple[str, str]:
    """Return a carry's name once it is synced, and before. The walk doesn't wait for that."""
    return f"{CAPTURES}/{upload}.carry-{index}", f"{CAPTURES}/{upload}.{PARTIAL}-carry-{index}"


def _trace(event: str, blob: str, times: list[float], *names: str, **fields: float) -> None:
    """Log when a step began, and the seconds from then to each of its stages, of which the last is now."""
    stages = {
        name: round(at - times[0], 3) for name, at in zip(names, [*times[1:], time.time()], strict=True)
    }
    log.info(event, extra={"fields": {"blob": blob, "began": round(times[0], 3), **stages, **fields}})
