"""How an upload begins and ends on a node, and how a node that is given a whole file acts as its sender.

The acknowledgement comes only when every piece is counted, the carries agree, enough is synced to outlast
any two machines or one zone, and the coordinator has recorded the segment.
"""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from functools import partial
from math import inf
from typing import Any

from msgspec.structs import replace

from hypersum.client.net.hedged_call import pause_s
from hypersum.client.net.link import Link
from hypersum.client.upload.bodies import shard_chunks
from hypersum.client.upload.machine import MAX_SETBACKS, Ask, Job, Put, Reach, Spreading
from hypersum.errors import (
    Busy,
    Corrupt,
    DiskFull,
    HypersumError,
    NotFound,
    Stale,
    Unavailable,
)
from hypersum.node import assembly, steps
from hypersum.node.captures import Captures
from hypersum.node.compacting import Joined, joined
from hypersum.node.counting import Counting
from hypersum.node.funnel import Funnel
from hypersum.node.holders import Holders, ShardsLost
from hypersum.node.receiving import WRITE_BYTES
from hypersum.node.seals import Counted, Kept, Seals, Ticket, carry_digest
from hypersum.node.shards import Shards
from hypersum.node.spooling import NodeSpool, ReadBody, blocking_chunks, is_held
from hypersum.node.storage import Storage
from hypersum.node.stray_days import require_all_days
from hypersum.node.trials import Trial, parts_of
from hypersum.plan import records
from hypersum.plan.admission import MAX_FRAMING_BYTES, Offer, Verdict, require_modest
from hypersum.plan.receipt import Ack, Parent, Segment
from hypersum.plan.stored import CAPTURES, Piece, Stored, pack
from hypersum.protocol import api, uploads
from hypersum.protocol.messages import Admit, Boots, Compact, Place, PlaceMore, Release
from hypersum.protocol.placement import COPIES, SPARE_CONTROL_FROM
from hypersum.protocol.stripes import Bytes
from hypersum.store.blob_names import epoch_of
from hypersum.store.waiting import wait_at_most
from hypersum.work.intake import admit
from hypersum.work.pieces import Pieces, first_carry
from hypersum.work.site import shielded

log = logging.getLogger(__name__)

COMMIT_PATIENCE_S = 20.0  # Several changes of coordinator: sending the file again would cost more.
LONG_COUNT_BYTES = 2**24
LONG_COUNTS = 2  # Of large files that can't be cut, so that they leave threads for pieces.
TRIALS = 2  # Of files that lack room. Each takes a thread for as long as its sender does.
TRIAL_PATIENCE_S = 20.0
ROOM_PATIENCE_S = 40.0  # A tap that tried again at once would only make more garbage.
FAILING_S = 8.0  # Two failures so far apart, with no step forward between them, end an upload.
TICK_S = 0.5
PROMPT_LEASE_S = 2.0
FEW_SENDERS, REFERRALS = 12, 3

Record = Callable[[Segment, Boots], Ack]  # Takes a segment instead of the coordinator.


class Ingest:
    def __init__(
        self, storage: Storage, captures: Captures, counting: Counting, pieces: Pieces, secret: str
    ) -> None:
        self.storage, self.follower, self.seals = storage, storage.follower, Seals(secret)
        self.shards = Shards(storage, captures, counting, self.seals)
        self.acknowledged_packets, self.link, self.funnel = 0, Link(), Funnel(self.follower)
        self._captures, self._counting, self._pieces = captures, counting, pieces
        self._opening = 0
        self._long_counts = asyncio.Semaphore(LONG_COUNTS)
        self._trials = asyncio.Semaphore(TRIALS)
        self._counts: dict[tuple[Stored, bytes | None], asyncio.Future[Piece]] = {}

    async def open(
        self,
        call: uploads.OpenUpload,
        grant: bytes,
        patience_s: float = api.CALL_S - 1,
        began: int | None = None,
        mirror: bool = False,  # For a compaction, which is of no tap.
        *,
        awaits_room: bool = True,
    ) -> uploads.Lease:
        known = self.seals.open(call.ticket, Ticket) if call.ticket else None
        upload = known.upload if known and known.tap == call.tap else ""
        place = (PlaceMore if upload else Place)(upload, replace(call, ticket=b""))
        lease = await self.funnel.ask(place, patience_s, awaits_room=awaits_room)
        mirror = known.mirror if known and known.upload == lease.upload else mirror or lease.mirror
        return replace(lease, ticket=self.seals.seal(Ticket(lease.upload, call.tap, grant, began, mirror)))

    async def open_or_refer(self, call: uploads.OpenUpload, grant: bytes) -> uploads.Lease:
        """Senders start at the control nodes. In a crowd, each costs those only one prompt reply."""
        follower, layout = self.follower, self.follower.layout
        is_backlog = follower.heartbeat and follower.heartbeat.pause_s
        crowded = self._opening >= FEW_SENDERS or is_backlog or self.funnel.has_queue
        spared = follower.me.control and len(layout.members) >= SPARE_CONTROL_FROM
        if crowded and spared and (others := follower.some_workers(REFERRALS)):
            return uploads.Lease("", (), frozenset(), ask={member.id: member.address for member in others})
        self._opening += 1
        try:
            # A new file's sender does its own waiting for room, so that it knows why if it gives up.
            return await self.open(call, grant, awaits_room=bool(call.ticket))
        finally:
            self._opening -= 1

    async def drop(self, call: uploads.DropUpload) -> None:
        await self.funnel.ask(Release(self.seals.open(call.ticket, Ticket).upload), patience_s=0)

    async def on_end_upload(self, call: uploads.EndUpload, record: Record | None = None) -> uploads.Ending:
        with self.shards.working_on(call.ticket) as ticket:
            began_s, upload, follower = time.time(), ticket.upload, self.follower
            require_modest(call.parent)
            sent = [[(slot, self.seals.open(kept, Kept, upload)) for slot, kept in s] for s in call.stripes]
            stored = assembly.stored_as(upload, sent)
            # Even before the others have joined, the control nodes say how large the cluster is at least.
            copies = min(COPIES, follower.control_count)
            if lost := assembly.lost_nodes(sent, follower.layout, follower.down, copies):
                return uploads.Ending(None, frozenset(lost))
            carry = first_carry(call.parent, mirror=ticket.mirror)
            if call.counts:
                counts = [self.seals.open(sealed, Counted, upload) for sealed in call.counts]
                pieces = assembly.chained(stored, counts, carry_digest(carry))
            else:
                pieces = (await self._count_whole(upload, stored, carry),)
            times_s, checked_s = [kept.stored_s for pairs in sent for _, kept in pairs], time.time()
            packed = pack(pieces)
            segment = Segment(upload, ticket.tap, call.name, max(times_s), packed, stored, parent=call.parent)
            holders = Holders(follower, (kept for pairs in sent for _, kept in pairs))
            if record:
                return uploads.Ending(record(segment, holders.boots))
            try:
                ack = await self.admit(segment, ticket, holders, separate=call.separate, growing=call.growing)
            except ShardsLost as error:
                return uploads.Ending(None, error.nodes)
        fields = {"tap": ticket.tap, "file": call.name, "receipt": ack.receipt, "upload": upload}
        seconds = {"store_s": began_s - min(times_s), "check_s": checked_s - began_s}
        seconds["commit_s"] = time.time() - checked_s
        log.info("acknowledged", extra={"fields": fields | {k: round(v, 3) for k, v in seconds.items()}})
        return uploads.Ending(ack)

    async def admit(
        self, segment: Segment, ticket: Ticket, holders: Holders, *, separate: bool, growing: bool
    ) -> Ack:
        offer = partial(require_all_days, lambda one: self._offer(one, ticket, holders))
        ack = await admit(segment, self._pieces, offer, holders.have_all, separate=separate, growing=growing)
        self.acknowledged_packets += ack.new_packets
        return ack

    async def _count_whole(self, upload: str, stored: Stored, carry: bytes | None) -> Piece:
        async def count() -> Piece:
            async with self._captures.open(stored, 0, stored.size) as stream:
                prefix = f"{CAPTURES}/{upload}"
                census, leaves = await self._counting.count(stream, carry, prefix, last=True)
                return Piece(0, stored.size, census, ()).with_leaves(leaves)

        async def count_in_turn() -> Piece:
            try:
                async with self._long_counts:
                    return await count()
            finally:
                asyncio.get_running_loop().call_later(uploads.LEASE_S, self._counts.pop, (stored, carry))

        if stored.size <= LONG_COUNT_BYTES:
            return await count()
        # It outlasts the request, so that a sender whose link drops now and then can ask again.
        if (stored, carry) not in self._counts:
            self._counts[stored, carry] = asyncio.ensure_future(count_in_turn())
        return await shielded(self._counts[stored, carry])

    async def _offer(self, offer: Offer, ticket: Ticket, holders: Holders) -> Verdict:
        while True:
            call = Admit(
                self.follower.me.id, offer, ticket.grant, ticket.began, holders.boots, ticket.standing
            )
            if not (admitted := await self.funnel.ask(call, COMMIT_PATIENCE_S)).restarted:
                break
            await holders.confirm(admitted.restarted)
        await self.follower.remember(admitted.witness, admitted.proof, admitted.written)
        steps.note()
        return admitted.verdict

    async def upload(
        self,
        tap: str,
        name: str,
        read: ReadBody,
        size: int | None = None,
        grant: bytes = b"",
        *,
        asks_for_room: bool = True,
        separate: bool = False,
    ) -> Ack:
        """Send a whole file on. `read` returns its next bytes, b"" at its end, and raises if it is cut."""
        with NodeSpool(self.storage, size) as spool:
            try:
                spool.require_room()
                spreading = Spreading(tap, name, size, separate=separate)
                return await _Relay(self, spreading, spool, read, grant=grant).run()
            except DiskFull as error:
                if not asks_for_room or self._trials.locked():
                    raise
                async with self._trials:
                    trial = Trial(await spool.rounds(read), self._pieces, self._ask)
                    refusal, request = str(error), await trial.run(tap, name, None, separate=separate)
        if is_held(request.size):
            request = replace(request, held_by=self.follower.me.id)
        give_up_s = time.monotonic() + ROOM_PATIENCE_S
        while (
            answer := await self.follower.ask(request, api.CALL_S)
        ) == api.MAKING_ROOM and time.monotonic() < give_up_s:
            await asyncio.sleep(api.ASK_FOR_ROOM_S)
        raise DiskFull(f"{refusal}; {answer or 'the cluster has room for it now, so send it again'}")

    async def _ask(self, call: api.Call[Any]) -> Any:
        return await self.follower.ask(call, COMMIT_PATIENCE_S)

    @asynccontextmanager
    async def _trial_turn(self) -> AsyncIterator[None]:
        """Slow senders may have every turn for hours, and another node may be free."""
        try:
            await asyncio.wait_for(self._trials.acquire(), TRIAL_PATIENCE_S)
        except TimeoutError:
            raise Busy(f"node {self.follower.me.id} is busy with other files that lack room") from None
        try:
            yield
        finally:
            self._trials.release()

    async def try_file(self, head: uploads.PutTrial, read: ReadBody) -> uploads.Tried:
        if head.parent_size > 2 * MAX_FRAMING_BYTES:
            raise HypersumError("the append's `parent` is too large")
        async with self._trial_turn():
            rounds = parts_of(blocking_chunks(read), [head.parent_size, *[head.size] * head.rounds])
            parent = records.decode(await asyncio.to_thread(b"".join, next(rounds)), tuple[Parent | None])[0]
            require_modest(parent)
            trial = Trial(rounds, self._pieces, self._ask)
            request = await trial.run(head.tap, head.name, parent, separate=head.separate)
        return uploads.Tried(self.seals.seal(request), trial.has_passed)

    async def upload_small(self, head: uploads.PutFile, read: ReadBody, grant: bytes) -> Ack:
        """The same, but it takes the whole file first, which saves a call to the coordinator."""
        with NodeSpool(self.storage, head.size) as spool:
            spool.require_room()
            if await spool.fill(read, head.size + 1) != head.size:
                raise HypersumError(f"it doesn't have the {head.size:,} bytes that were announced")
            spreading = Spreading(
                head.tap,
                head.name,
                head.size,
                arrived=head.size,
                parent=head.parent,
                separate=head.separate,
                growing=head.growing,
            )
            spreading.mark = head.sender
            return await _Relay(self, spreading, spool, read, grant=grant).run()

    async def on_compact(self, call: Compact) -> tuple[Segment, Boots]:
        made: list[tuple[Segment, Boots]] = []

        def record(segment: Segment, boots: Boots) -> Ack:
            made.append((segment, boots))
            return Ack.of(segment, 0)

        self.storage.require_room()
        async with joined(self.storage, self._captures, call) as run:
            spreading = Spreading(
                uploads.COMPACTION, call.name, run.size, arrived=run.size, parent=call.parent
            )
            await _Relay(self, spreading, run, None, record, mirror=call.mirror).run()
        return made[-1]


def _step_of(job: Job) -> object:
    """Return what takes an upload further when it first succeeds. To store a shard again doesn't."""
    if isinstance(job, Put):
        return job.offset, job.head.index, job.node
    if isinstance(job, Ask) and isinstance(job.call, uploads.CountPiece):
        return "count", job.call.index
    return job if isinstance(job, Reach) else None


class _Relay:
    """Drives a sender's jobs on the event loop."""

    def __init__(
        self,
        ingest: Ingest,
        spreading: Spreading,
        spool: NodeSpool | Joined,
        read: ReadBody | None,
        record: Record | None = None,
        grant: bytes = b"",
        mirror: bool = False,
    ) -> None:
        self._record, self._grant, self._mirror = record, grant, mirror
        self._ingest, self._spreading, self._spool, self._read = ingest, spreading, spool, read
        spreading.own_node, spreading.link = ingest.follower.me.id, ingest.link
        self._running: dict[Job, asyncio.Task[Any]] = {}
        self._changed = asyncio.Event()
        self._came = time.monotonic(), ingest.follower.epoch()
        self._began: int | None = None
        self._done: set[object] = set()  # The steps that have succeeded once.
        self._failing_since_s = inf

    async def run(self) -> Ack:
        spreading = self._spreading
        try:
            while not spreading.ack:
                self._changed.clear()
                wanted = spreading.jobs(time.monotonic())
                for job in [job for job in self._running if job not in wanted]:
                    self._running.pop(job).cancel()
                for job in (job for job in wanted if job not in self._running):
                    self._running[job] = asyncio.ensure_future(self._perform(job))
                    self._running[job].add_done_callback(lambda _: self._changed.set())
                # One at a time, since an outcome may make the others unwanted.
                if done := next((job for job, task in self._running.items() if task.done()), None):
                    self._report(done, self._running.pop(done))
                    continue
                await wait_at_most(self._changed, TICK_S)
            return spreading.ack
        finally:
            spreading.link.sending.discard(spreading)
            for task in self._running.values():
                task.cancel()
            if spreading.progress.ticket and not spreading.ack:
                with suppress(HypersumError):
                    await shielded(self._ingest.drop(uploads.DropUpload(spreading.progress.ticket)))

    def _report(self, job: Job, task: asyncio.Task[Any]) -> None:
        try:
            reply = task.result()
        except Stale as error:
            raise Unavailable(str(error)) from None
        except HypersumError as error:
            if not isinstance(job, Put | Ask):
                raise
            self._failing_since_s = min(self._failing_since_s, now_s := time.monotonic())
            if self._spreading.setbacks > MAX_SETBACKS or now_s > self._failing_since_s + FAILING_S:
                # A 404 would tell the tap not to try again.
                raise Unavailable(str(error)) if isinstance(error, NotFound | Corrupt) else error from None
            self._spreading.on_failure(job, error, now_s)
        else:
            if (step := _step_of(job)) and step not in self._done:
                self._done.add(step)
                self._failing_since_s = inf
            self._spreading.on_reply(job, reply, time.monotonic())

    async def _perform(self, job: Job) -> object:
        if isinstance(job, Reach):
            assert isinstance(self._spool, NodeSpool) and self._read
            return await self._spool.fill(self._read, job.end)
        if isinstance(job, Put):
            return await self._ingest.shards.send(job.endpoint, job.head, self._chunks(job))
        if isinstance(job, Ask) and isinstance(job.call, uploads.EndUpload) and self._record:
            return await self._ingest.on_end_upload(job.call, self._record)
        if isinstance(job, Ask):
            call: api.Call[Any] = job.call
            return await self._ingest.follower.peers.call(job.endpoint, call)
        if self._spreading.setbacks:
            await asyncio.sleep(pause_s(self._spreading.setbacks))
        return await self._open(job)

    async def _open(self, call: uploads.OpenUpload) -> uploads.Lease:
        """However often it starts afresh, the file is as old as its request: the tap may have given up."""
        lease = await self._ingest.open(call, self._grant, COMMIT_PATIENCE_S, self._began, self._mirror)
        if self._began is None and time.monotonic() > self._came[0] + PROMPT_LEASE_S:
            self._began = self._came[1]  # A heartbeat's, which may be from just before a deletion.
            return await self._open(replace(call, ticket=lease.ticket, nonce=b""))
        self._began = epoch_of(lease.upload) if self._began is None else self._began
        return lease

    async def _chunks(self, put: Put) -> AsyncIterator[Bytes]:
        chunks = map(bytes, shard_chunks(self._spool, put.offset, put.sizes, put.head.index, WRITE_BYTES))
        sent = 0
        while (
            chunk := next(chunks, b"")
            if self._spool.in_memory
            else await asyncio.to_thread(next, chunks, b"")
        ):
            yield chunk
            self._spreading.moved[put] = sent = sent + len(chunk)
            if isinstance(self._spool, Joined):
                await self._spool.pace.wait_for(len(chunk))
