"""An upload: one pass stores the bytes, forwards them, and counts them. Then the receipt is committed.

The acknowledgement comes only when the file has been read to its end, enough copies are synced to
survive the loss of any two machines or one zone, and the catalog has the receipt.
"""

import asyncio
import io
import logging
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager
from dataclasses import dataclass
from functools import partial
from itertools import count
from typing import Any, BinaryIO, cast

from msgspec import Struct
from msgspec.structs import replace

from hypersum.capture.census import Census
from hypersum.errors import Corrupt, HypersumError, NotFound, Refused, Unavailable
from hypersum.node.captures import Captures, as_stream
from hypersum.node.sending import Chunks
from hypersum.node.storage import Storage
from hypersum.node.transport import first_answer
from hypersum.plan import records
from hypersum.plan.bands import Shape
from hypersum.plan.ledger import Verdict
from hypersum.plan.receipt import Ack, Receipt, Ref, Stored
from hypersum.protocol import api, stripes
from hypersum.protocol.messages import DigestPrefix, Offer, Readmit
from hypersum.protocol.placement import COPIES, UPLOADS_PER_CORE, stripe_name
from hypersum.store.blobs import Draft, new_owner
from hypersum.work.intake import Packer, admit
from hypersum.work.site import all_of

log = logging.getLogger(__name__)

SENDER_SILENCE_S = 60.0
WAIT_FOR_SLOT_S = 60.0
COMMIT_PATIENCE_S = 20.0  # Several changes of coordinator: sending the file again would cost more.
ROOM_CHECK_BYTES = 2**24
CACHED_BYTES = 3 * 2**24  # How far a copy may lag behind the upload before it reads from the disk.
NOTE_SIZE_BYTES = 4


class Note(Struct, frozen=True):
    """Ends an upload's last blob of leaves: enough to admit the capture again if the catalog is lost."""

    tap: str
    name: str
    received_s: float
    stored: Stored


class _Arrival(io.RawIOBase):
    """The request's body as the counting thread reads it, written to a draft on the way."""

    def __init__(self, read: Callable[[], Awaitable[bytes]], draft: Draft, storage: Storage) -> None:
        self.draft, self.ended, self.last_byte_s = draft, False, 0.0
        self._read, self._storage = read, storage
        self._loop = asyncio.get_running_loop()
        self._rest = memoryview(b"")
        self._grown = asyncio.Event()
        self._reading: asyncio.Task[object] | None = None
        self._abandoned = False

    async def _next(self) -> bytes:
        if self._abandoned:
            raise Unavailable("the upload was abandoned")
        self._reading = asyncio.current_task()
        async with asyncio.timeout(SENDER_SILENCE_S):
            return await self._read()

    def abandon(self) -> None:
        self._abandoned = True
        if self._reading:
            self._reading.cancel()

    def readinto(self, buffer: memoryview) -> int:  # type: ignore[override]
        if not self._rest and not self.ended:
            data = asyncio.run_coroutine_threadsafe(self._next(), self._loop).result()
            if self.draft.size // ROOM_CHECK_BYTES != (self.draft.size + len(data)) // ROOM_CHECK_BYTES:
                self._storage.require_room()
            self.draft.write(data)
            self._rest, self.ended, self.last_byte_s = memoryview(data), not data, time.monotonic()
            self._loop.call_soon_threadsafe(self._grown.set)
        size = min(len(buffer), len(self._rest))
        memoryview(buffer)[:size], self._rest = self._rest[:size], self._rest[size:]
        return size

    def chunks(self, stripe: int, data_stripes: int) -> Chunks:
        """Follow the draft as it grows. Stripe 0 of 1 is a whole copy."""

        async def follow() -> AsyncIterator[bytes]:
            for row in count():
                offset, size = stripes.span(stripe, data_stripes, row)
                while not self.ended and self.draft.size < offset + size:
                    self._grown.clear()
                    await self._grown.wait()
                read = partial(self.draft.read, offset, size)
                cached = self.draft.size - offset < CACHED_BYTES  # Then it doesn't block the loop.
                if not (data := read() if cached else await asyncio.to_thread(read)):
                    return
                yield stripes.unit_of(data)

        return follow


class Ingest:
    def __init__(self, storage: Storage, captures: Captures, shape: Shape) -> None:
        self.storage, self.captures, self.shape, self.follower = storage, captures, shape, storage.follower
        self.acknowledged_packets = 0
        self._uploads: dict[str, tuple[str, Packer]] = {}
        slots = UPLOADS_PER_CORE * self.follower.me.cores
        self.slots = asyncio.Semaphore(slots)
        self.threads = ThreadPoolExecutor(slots, "upload")

    def under_way(self) -> tuple[api.Upload, ...]:
        return tuple(api.Upload(owner, tap, packer.day) for owner, (tap, packer) in self._uploads.items())

    def packer(self, owner: str) -> Packer:
        return Packer(owner, partial(self.storage.save, durable=True), self.shape.sample_stride)

    @asynccontextmanager
    async def _slot(self, tap: str) -> AsyncIterator[tuple[str, Packer]]:
        owner = new_owner(self.follower.epoch())
        self._uploads[owner] = tap, (packer := self.packer(owner))
        try:
            try:
                await asyncio.wait_for(self.slots.acquire(), WAIT_FOR_SLOT_S)
            except TimeoutError:
                raise Unavailable(f"node {self.follower.me.id} is busy with other uploads") from None
            try:
                yield owner, packer
            finally:
                self.slots.release()
        finally:
            del self._uploads[owner]

    async def upload(
        self, tap: str, name: str, read: Callable[[], Awaitable[bytes]], *, from_tap: bool = True
    ) -> Ack:
        """Take in a capture. `read` returns its next bytes, b"" at its end, and raises if it is cut."""
        self.storage.require_room()
        me = self.follower.layout.members.get(self.follower.me.id)
        if me is None or me.state != "in":
            raise Unavailable(f"node {self.follower.me.id} is not in service: ask /v1/reserve for another")
        started_s = time.monotonic()
        async with self._slot(tap) as (owner, packer):
            with self.storage.blobs.draft(CACHED_BYTES) as draft:
                census, stored = await self._store(
                    arrival := _Arrival(read, draft, self.storage), owner, packer
                )
            stored_s = time.monotonic()
            if stored is None:
                receipt = Receipt(tap, name, time.time(), census, ())
                ack = (await self.offer(Offer(me.id, owner, receipt, (), recovering=False))).ack
                assert ack  # With no packets it has no relatives.
            else:
                capture = _Capture(self, owner, Note(tap, name, time.time(), stored), from_tap=from_tap)
                try:
                    ack = await admit(capture, await capture.complete(packer, census))
                except NotFound as error:
                    raise Unavailable(f"the upload has lost its copies, so send it again: {error}") from error
        self.acknowledged_packets += ack.new_packets
        seconds = {
            "receive_s": round(arrival.last_byte_s - started_s, 3),
            "store_s": round(stored_s - arrival.last_byte_s, 3),
            "commit_s": round(time.monotonic() - stored_s, 3),
        }
        log.info(
            "acknowledged", extra={"fields": {"tap": tap, "file": name, "receipt": ack.receipt, **seconds}}
        )
        return ack

    async def _store(self, arrival: _Arrival, owner: str, packer: Packer) -> tuple[Census, Stored | None]:
        draft = arrival.draft
        copying = asyncio.ensure_future(self._copy(arrival, owner, packer))
        counting = asyncio.wrap_future(self.threads.submit(packer.count, cast(BinaryIO, arrival)))
        try:
            either: list[asyncio.Future[Any]] = [copying, counting]
            await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
            if copying.done():
                copying.result()  # A failure ends the upload now, and not after its last byte.
            if not (census := await counting).packets:
                return census, None
            blob = f"{packer.day}/{owner}.capture"
            await asyncio.to_thread(draft.commit, blob)
            copies, striped = await copying
            whole = Ref(blob, (self.follower.me.id, *copies), 0, draft.size)
            return census, Stored(whole, draft.checksum, striped)
        finally:
            arrival.abandon()
            copying.cancel()
            counting.cancel()

    async def _copy(
        self, arrival: _Arrival, owner: str, packer: Packer
    ) -> tuple[tuple[str, ...], tuple[str, ...]]:
        """Return who has whole copies, and who has stripes."""
        await packer.day_known.wait()
        blob, k = f"{packer.day}/{owner}.capture", self.storage.settings.data_stripes
        layout, me, down = self.follower.layout, self.follower.me, self.follower.down
        if k > 1 and layout.can_place(me, k + 1, down):
            holders = await self.storage.spread(
                [(stripe_name(blob, j), arrival.chunks(j, k)) for j in range(k + 1)]
            )
            if None not in holders:
                return (), tuple(filter(None, holders))
        # Even before the others have joined, the control nodes say how large the cluster is at least.
        copies = max(layout.copies, min(COPIES, self.follower.control_count))
        if layout.can_place(me, copies - 1, down):
            holders = await self.storage.spread([(blob, arrival.chunks(0, 1))] * (copies - 1))
            if None not in holders:
                return tuple(filter(None, holders)), ()
        raise Unavailable(
            f"too few nodes are up and have room for {copies} copies across zones: see `hypersum health`"
        )

    async def offer(self, offer: Offer) -> Verdict:
        offered = await self.follower.ask(offer, COMMIT_PATIENCE_S)
        if not offer.recovering:
            await self.follower.remember(offered.witness)
        return offered.verdict

    async def on_readmit(self, call: Readmit) -> int:
        async def readmit(notes: Iterator[str]) -> int:
            failures = 0
            for blob in notes:
                try:
                    # Each restore that fails leaves another copy of the notes that it read.
                    if (note := await asyncio.to_thread(self._read_note, blob)) not in seen:
                        seen.add(note)
                        await self._readmit(note, call.absent)
                except HypersumError as error:
                    # A damaged note has been set aside, so the next attempt asks another of its holders.
                    log.warning("can't readmit %s: %s", blob, error)
                    failures += not isinstance(error, Refused)
            return failures

        notes, seen = iter(call.notes), set[Note]()
        return sum(await all_of(readmit(notes) for _ in range(self.follower.me.cores + 1)))

    async def _readmit(self, note: Note, absent: frozenset[str]) -> None:
        async with self._slot(note.tap) as (owner, _):
            capture = _Capture(self, owner, note, recovering=True, absent=absent)
            try:
                receipt = await capture.recount(0)
            except (NotFound, Corrupt) as error:
                # A note can outlive its capture, on a disk that missed the deletion.
                log.warning("no node has %s any more: %s", note.stored.whole.blob, error)
            else:
                await admit(capture, receipt)

    def _read_note(self, blob: str) -> Note:
        self.storage.blobs.verify(blob)
        with self.storage.blobs.open(blob) as payload:
            end = payload.size - NOTE_SIZE_BYTES
            size = int.from_bytes(payload.at(end, NOTE_SIZE_BYTES))
            return records.decode(payload.at(end - size, size), Note)


@dataclass
class _Capture:
    """The `Intake` of a capture whose copies are stored."""

    ingest: Ingest
    owner: str
    note: Note
    recovering: bool = False
    from_tap: bool = True
    absent: frozenset[str] = frozenset()

    async def complete(self, packer: Packer, census: Census) -> Receipt:
        note, encoded = self.note, records.encode(self.note)
        receipt = Receipt(note.tap, note.name, note.received_s, census, (), note.stored)
        return await packer.finish(receipt, encoded + len(encoded).to_bytes(NOTE_SIZE_BYTES))

    async def recount(self, skip: int) -> Receipt:
        packer = self.ingest.packer(self.owner)
        async with self.ingest.captures.open(self.note.stored, self.absent) as payload:
            census = await asyncio.wrap_future(
                self.ingest.threads.submit(packer.count, as_stream(payload), skip=skip)
            )
        return await self.complete(packer, census)

    async def offer(self, receipt: Receipt, compared: Sequence[bytes]) -> Verdict:
        # A recovery takes whatever is left of a capture, and the audit then restores the rest.
        outlived, me = None if self.recovering else frozenset[str](), self.ingest.follower.me.id
        offer = Offer(me, self.owner, receipt, tuple(compared), self.recovering, outlived, self.from_tap)
        while (verdict := await self.ingest.offer(offer)).kept:
            await self.ingest.captures.require_copies(self.note.stored)
            offer = replace(offer, outlived=verdict.kept)
        return verdict

    async def digest_prefix(self, receipt: Receipt, size: int) -> bytes | None:
        if receipt.stored is None:
            raise NotFound(f"{receipt.name} is no longer kept")
        follower, call = self.ingest.follower, DigestPrefix(receipt.stored, size)
        # This node comes last: it can put the capture together from stripes.
        nodes = [m for m in self.ingest.storage.sources(receipt.stored.whole) if m.id not in follower.down]
        attempts = (partial(follower.peers.call, node.address, call) for node in [*nodes[:1], follower.me])
        try:
            return await first_answer(attempts, patience_s=None)
        except (NotFound, Corrupt) as error:
            raise Unavailable(f"the earlier {receipt.name} can't be read to compare with: {error}") from error
