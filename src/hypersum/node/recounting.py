"""Read stored pieces again, where they lie: for a comparison, a rebuild or `verify --deep`."""

import asyncio
import logging
import random
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from functools import partial
from time import monotonic
from typing import BinaryIO, TypeVar, cast

from msgspec.structs import replace

from hypersum.capture.carry import can_resume
from hypersum.capture.pieces import identities
from hypersum.capture.sample import Query
from hypersum.capture.searching import search
from hypersum.capture.streams import StoredPiece
from hypersum.errors import Corrupt, DiskFull, HypersumError, NotFound, Unavailable
from hypersum.node import steps
from hypersum.node.captures import Captures
from hypersum.node.carries import is_carry
from hypersum.node.counting import Counting
from hypersum.node.relay import DECODED_A_TURN, ask_each
from hypersum.node.showing import are_held, copies_of
from hypersum.node.storage import MAX_READ_BYTES, Storage
from hypersum.node.transport import first_answer
from hypersum.plan import records
from hypersum.plan.receipt import Recount, Segment
from hypersum.plan.stored import CAPTURES, Piece, Ref
from hypersum.protocol.api import Call, Member
from hypersum.protocol.messages import (
    Counted,
    CountPieces,
    CountStored,
    FindIdentities,
    HasBlobs,
    HelpCount,
    Obstacle,
    PieceSource,
    Read,
    RemakeCarry,
    SearchPiece,
)
from hypersum.protocol.piece_sources import source_of
from hypersum.store.blob_names import PARTIAL, owner_of
from hypersum.store.pacing import paced
from hypersum.work.pieces import Uncounted, first_carry
from hypersum.work.site import shielded

T = TypeVar("T")
log = logging.getLogger(__name__)

LOOK_S = 0.3
STUCK_S = 2.0  # A node that has finished no piece for this long offers even those that it has begun.
LAGGING_S = 0.8  # For a piece, which usually takes 0.1 to 0.25 s.
TRIES = 3  # Nodes that are asked for one piece. Any of them can fetch it, or make it from parity.
FAILED_CARRY_S = 3.0
SILENT = Obstacle("the nodes that could read it don't answer", is_absence=True)


class NodePieces:
    """The `Pieces` of a cluster."""

    def __init__(self, storage: Storage, captures: Captures, counting: Counting) -> None:
        self._storage, self._captures, self._counting = storage, captures, counting
        self._follower = storage.follower
        # A core counts one piece while the next is read. The other threads are left for uploads.
        self._turns = asyncio.Semaphore(self._follower.me.cores + 1)
        self._idle_turns = asyncio.Semaphore(self._follower.me.cores)
        self._jobs = 0  # Those that are running or waiting here, but for a table's.
        self._counted_s = 0.0  # When one last ended.
        self._remaking: dict[str, asyncio.Future[bytes]] = {}
        self._walks = asyncio.Semaphore(self._follower.me.cores)  # Those that make a carry again.

    def _is_absent(self, member: Member) -> bool:
        return member.id in self._follower.asked_last

    def _holders(self, source: PieceSource) -> tuple[Ref, list[Member]]:
        """Return the piece's first shard, and those of its nodes that are at hand."""
        offset, size, _ = source.stretches[-1]
        stripe, index, *_ = next(source.stored.spans(offset, size), (source.stored.stripes[-1], 0))
        members = map(self._follower.layout.member, (ref := stripe.ref(index)).holders)
        return ref, [member for member in members if member and not self._is_absent(member)]

    def nodes_for(self, source: PieceSource) -> list[Member]:
        """Return the live nodes that can best read a piece: its holders, and then any of its group."""
        (ref, _), layout, down = self._holders(source), self._follower.layout, self._follower.down
        holders = set(map(layout.member, ref.holders))
        members = [member for member in layout.candidates(ref, down) if member.id not in down]
        # At random, so that the whole group shares the pieces of a node that is gone.
        members.sort(key=lambda member: (self._is_absent(member), member not in holders, random.random()))
        return members[:TRIES] or [self._follower.me]

    @asynccontextmanager
    async def open(
        self, source: PieceSource, *, whole: bool = False
    ) -> AsyncIterator[tuple[BinaryIO, bytes | None]]:
        """Yield a piece's bytes, which any thread but the event loop's may read, and its carry.

        With `whole` they may all be read into memory at once, which is cheaper.
        """
        _require_carries(source)
        carry = asyncio.ensure_future(self._carry(source))
        try:
            opening = self._captures.load if whole else self._captures.open
            offset, size, _ = source.stretches[-1]
            async with (
                opening(source.stored, offset, size) as piece,
                self._captures.open(source.stored, 0, offset + size, lazily=True) as file,
            ):
                yield cast(BinaryIO, StoredPiece(piece, file if source.from_start else None)), await carry
        finally:
            if not carry.cancel() and not carry.cancelled():
                carry.exception()  # The piece's own failure is the one to report.

    async def _carry(self, source: PieceSource) -> bytes | None:
        """A carry that is lost or of another release is made again, by the node of the piece before."""
        *earlier, (_, _, ref) = source.stretches
        if ref and (member := self._follower.layout.member(ref.holders[0])) and not self._is_absent(member):
            with suppress(NotFound, Corrupt, Unavailable):
                stored = await self._follower.peers.call(member.endpoint, Read(ref, verified=True))
                if can_resume(stored, source.rule, source.mirror):
                    return stored
        if earlier:
            call = RemakeCarry(replace(source, stretches=tuple(earlier), last=False))
            return await self._ask_holder(call, call.source)
        if not source.from_start:
            raise Unavailable("the piece's carry can't be read")
        return first_carry(source.parent, source.rule, source.mirror)

    async def _ask_holder(self, call: Call[T], source: PieceSource) -> T:
        attempts = (partial(self._follower.peers.call, m.endpoint, call) for m in self.nodes_for(source))
        return await first_answer(attempts, patience_s=None)

    async def on_remake_carry(self, call: RemakeCarry) -> bytes:
        """Each piece is walked once, however many later ones ask. So the work outlasts a caller."""
        if (blob := _remade_name(call.source)) not in self._remaking:
            self._remaking[blob] = asyncio.ensure_future(self._remake(call.source, blob))
            self._remaking[blob].add_done_callback(partial(self._on_remade, blob))
        return await shielded(self._remaking[blob])

    def _on_remade(self, blob: str, task: asyncio.Future[bytes]) -> None:
        """Remember a failure, or the several tries for each carry would multiply from piece to piece."""
        if task.cancelled() or not task.exception():
            del self._remaking[blob]
        else:
            asyncio.get_running_loop().call_later(FAILED_CARRY_S, self._remaking.pop, blob)

    async def _remake(self, source: PieceSource, blob: str) -> bytes:
        with suppress(NotFound, Corrupt):
            kept = await self._storage.on_read(Read(Ref(blob, (), 0, MAX_READ_BYTES), verified=True))
            if can_resume(kept, source.rule, source.mirror):
                return kept
        _require_carries(source)
        carry, made = await self._carry(source), asyncio.Future[bytes]()
        async with self._walks, self._captures.load(source.stored, *source.stretches[-1][:2]) as stream:
            await self._counting.count(stream, carry, None, last=False, skip=2**62, on_carry=made.set_result)
        remade = await made  # The count may end before the loop has been handed it.
        log.info("remade a carry", extra={"fields": {"blob": blob}})
        with suppress(OSError, DiskFull):
            await asyncio.to_thread(self._storage.blobs.put, blob, remade, synced=False)
        return remade

    async def on_count_stored(self, call: CountStored) -> Counted:
        if call.gives_way:
            await self._storage.give_way()
        try:
            async with self.open(source := call.source, whole=True) as (stream, carry):
                census, leaves = await self._counting.count(
                    stream,
                    carry,
                    call.prefix,
                    last=source.last,
                    skip=call.skip,
                    holes=call.holes,
                    idly=call.gives_way,
                    kinds=call.kinds,
                )
        except NotFound:
            return None
        except HypersumError as error:
            is_absence = isinstance(error, Unavailable) and not isinstance(error, DiskFull)
            return Obstacle(str(error), is_absence=is_absence)
        except OSError as error:
            return Obstacle(f"the disk of node {self._follower.me.id} fails: {error}", is_absence=False)
        return Piece(0, 0, census, ()).with_leaves(leaves)

    async def _count_here(self, job: CountStored) -> Counted:
        self._jobs += not job.gives_way
        try:
            async with self._idle_turns if job.gives_way else self._turns:
                for holder in self._holders(job.source)[1] if job.holders_were_absent else ():
                    with suppress(Unavailable):
                        return await self._follower.peers.call(holder.endpoint, job)
                # A call to itself, so that any of the node's processes may answer.
                return await self._follower.peers.call(self._follower.me.address, job)
        finally:
            self._jobs -= not job.gives_way

    async def on_help_count(self, call: HelpCount) -> Counted:
        return None if self._jobs >= self._follower.me.cores else await self._count_here(call.job)

    def _from_parity(self, job: CountStored) -> CountStored:
        """Leave this node out of a job's stripes. Eight fetches from a slow disk would only queue there."""
        homes, me = self._follower.layout.homes, self._follower.me.id
        stripes = []
        for stripe in job.source.stored.stripes:
            slots = tuple("" if homes.get(slot) == me else slot for slot in stripe.holders)
            copies = tuple(filter(None, slots)) or stripe.holders
            stripes.append(replace(stripe, holders=slots if len(stripe.sizes) > 1 else copies))
        return replace(
            job, source=replace(job.source, stored=replace(job.source.stored, stripes=tuple(stripes)))
        )

    async def _hear_of_absences(self, jobs: Sequence[CountStored]) -> None:
        """The call may have overtaken the heartbeat that names a silent holder, which it would then ask."""
        heard, until_s = self._follower.heartbeat, monotonic() + LOOK_S
        if any(job.holders_were_absent and self._holders(job.source)[1] for job in jobs):
            while self._follower.heartbeat is heard and monotonic() < until_s:
                await asyncio.sleep(LOOK_S / 10)

    async def on_count_pieces(self, call: CountPieces) -> list[Counted]:
        """A node that turns slow leaves the rest to its group. One that already was is the last resort.

        Probes don't show every stall, so idle neighbours also attempt the last pieces of a node that lags.
        """
        follower, helped = self._follower, dict[int, Counted]()
        await self._hear_of_absences(call.jobs)
        began_s = monotonic()
        pace_s = 0.0  # From one piece to the next, lately.

        def waited_s() -> float:
            return monotonic() - max(began_s, self._counted_s)

        async def count(job: CountStored) -> Counted:
            nonlocal pace_s
            piece = await self._count_here(job)
            pace_s, self._counted_s = (pace_s + waited_s()) / 2, monotonic()
            return piece

        async def seek_help(member: Member) -> None:
            while True:
                await asyncio.sleep(LOOK_S)
                while left := [at for at, task in enumerate(own) if not task.done() and at not in helped]:
                    lags = pace_s > LAGGING_S and len(left) > follower.me.cores + 1
                    if self._is_absent(member) or not (lags or waited_s() > STUCK_S):
                        break
                    helped[at := left[-1]] = None
                    job = self._from_parity(call.jobs[at])
                    with suppress(Unavailable):
                        helped[at] = await follower.peers.call(member.endpoint, HelpCount(job))
                    if not isinstance(helped[at], Piece):
                        del helped[at]
                        break
                    own[at].cancel()

        me, layout = follower.me.id, follower.layout
        groups = [] if any(job.gives_way for job in call.jobs) else layout.groups_of(me)[:1]
        others = [member for group in groups for member in layout.slots(group).values() if member.id != me]
        was_slow, term_id = me in follower.slow, follower.term_id
        own = [asyncio.ensure_future(count(job)) for job in call.jobs]
        seeking, left = [asyncio.ensure_future(seek_help(member)) for member in others], set(own)
        try:
            while left and follower.term_id == term_id and (was_slow or me not in follower.slow):
                _, left = await asyncio.wait(left, timeout=LOOK_S)
            fields = {"pieces": len(own), "left": len(left), "seconds": round(monotonic() - began_s, 3)}
            log.info("recounted", extra={"fields": fields | {"helped": len(helped)}})
            return [
                SILENT if task in left else helped[at] if task.cancelled() else task.result()
                for at, task in enumerate(own)
            ]
        finally:
            for task in (*own, *seeking):
                task.cancel()

    async def count(self, jobs: Sequence[Recount], prefix: str | None) -> list[Piece | None]:
        results: list[Piece | None] = [None] * len(jobs)
        left = [at for at, job in enumerate(jobs) if job.segment.stored and job.segment.is_readable]
        gone, obstacles = set[int](), dict[int, Obstacle]()
        for attempt in range(TRIES + 1):
            found = await self._ask_to_count(jobs, left, prefix, attempt)
            async for at in paced(left):  # In the jobs' order, so that each segment is unpacked once.
                job, piece = jobs[at], found.pop(at, SILENT)
                if isinstance(piece, Obstacle):
                    if at not in obstacles or not piece.is_absence:
                        obstacles[at] = piece
                elif piece and _same_packets(piece, old := job.segment.pieces[job.index]):
                    results[at] = replace(
                        piece,
                        offset=old.offset,
                        size=old.size,
                        carry=old.carry,
                        skip=job.skip,
                        holes=job.holes,
                    )
                elif attempt:  # The first try lacked what a lost carry needs.
                    gone.add(at)
            if not (left := [at for at in left if results[at] is None]):
                break
        if unknown := [obstacles[at] for at in left if at not in gone]:
            worst = min(unknown, key=lambda obstacle: obstacle.is_absence)
            raise Uncounted(worst.cause, results, is_absence=worst.is_absence)
        return results

    async def _ask_to_count(
        self, jobs: Sequence[Recount], indexes: Sequence[int], prefix: str | None, attempt: int
    ) -> dict[int, Counted]:
        shares: dict[str, dict[int, CountStored]] = defaultdict(dict)
        async for at in paced(indexes):
            # Nearly all succeed at once, so the first calls leave out what a lost carry would need.
            source = source_of(jobs[at].segment, jobs[at].index, with_earlier=False)
            node = min(self._holders(source)[1], key=lambda one: len(shares.get(one.id, ())), default=None)
            were_absent = not (attempt or node)
            if attempt or not node:
                nodes = self.nodes_for(source := source_of(jobs[at].segment, jobs[at].index))
                node = nodes[max(0, attempt - 1) % len(nodes)]
            job = jobs[at]
            shares[node.id][at] = CountStored(source, prefix, job.skip, job.kinds, were_absent, job.holes)
        calls = {name: CountPieces(tuple(share.values())) for name, share in shares.items()}
        replies, found = await ask_each(self._follower, calls), dict[int, Counted]()
        async for name in paced(list(replies), stride=DECODED_A_TURN):  # Freeing a day's jobs takes long too.
            del calls[name]
            found.update(zip(shares.pop(name), replies.pop(name), strict=True))
        return found

    async def on_find_identities(self, call: FindIdentities) -> list[bytes]:
        async with self.open(call.source) as (stream, carry):
            job = partial(identities, stream, carry, last=call.source.last, after=call.after)
            return await self._counting.run(job)

    async def identities(self, segment: Segment, index: int, after: Sequence[int]) -> list[bytes]:
        call = FindIdentities(source_of(segment, index), tuple(after))
        return await self._ask_holder(call, call.source)

    async def on_search_piece(self, call: SearchPiece) -> bytes:
        async with self.open(call.source) as (stream, carry):
            job = partial(
                search, stream, carry, call.query, last=call.source.last, is_ordered=call.is_ordered
            )
            return await self._counting.run(job)

    async def search(self, segment: Segment, index: int, query: Query) -> bytes:
        sample = segment.pieces[index].census.sample
        call = SearchPiece(source_of(segment, index), query, bool(sample and sample.is_ordered))
        found = await self._ask_holder(call, call.source)
        steps.note()
        return found

    async def read(self, segment: Segment, reader: Callable[[BinaryIO], T]) -> T:
        assert segment.stored
        async with self._captures.open(segment.stored, 0, segment.stored.size) as stream:
            return await self._counting.run(partial(reader, stream))

    async def on_has_blobs(self, call: HasBlobs) -> bool:
        def has_all() -> bool:
            with suppress(NotFound, Corrupt):
                for blob in call.blobs:
                    if call.verified:
                        self._storage.blobs.verify(blob, from_disk=True)
                    else:
                        self._storage.blobs.open(blob).close()
                return True
            return False

        return not call.blobs or await asyncio.to_thread(has_all)

    async def is_whole(self, segment: Segment) -> bool:
        stripes = segment.stored.stripes if segment.stored else ()
        return await are_held(self._follower, copies_of(stripes, self._follower.layout), verified=True)


def _require_carries(source: PieceSource) -> None:
    """A reader may have written the source, and native code trusts the state in a carry."""
    if not all(is_carry(ref) for *_, ref in source.stretches if ref):
        raise HypersumError("a job names a carry that belongs to no capture")


def _remade_name(source: PieceSource) -> str:
    """Name a piece's last state by all that it is made from. No record names it, so an audit deletes it."""
    ends = [(size, ref) for _, size, ref in source.stretches]
    start, (offset, size, _) = source.stretches[0][0], source.stretches[-1]
    spans = list(source.stored.spans(start, offset + size - start))
    if not spans:
        raise HypersumError("a job names a piece that is in no stripe")
    made_from = spans, [at - start for at, *_ in source.stretches], ends, source.from_start, source.parent
    digest = records.digest(records.encode(made_from)).hex()[:32]
    return f"{CAPTURES}/{owner_of(spans[-1][0].blob)}.{PARTIAL}-{digest}"


def _same_packets(new: Piece, old: Piece) -> bool:
    return (new.census.end, new.census.identity) == (old.census.end, old.census.identity)
