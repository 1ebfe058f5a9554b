"""A node's part in migrating format 1: read old blobs, and store them again by the ordinary paths."""

import asyncio
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import suppress
from functools import partial

import xxhash
from msgspec.structs import replace

from hypersum.errors import Corrupt, NotFound, Refused
from hypersum.node.ingest import Ingest
from hypersum.node.transport import first_answer
from hypersum.plan import records
from hypersum.plan.receipt import VOID, Segment
from hypersum.plan.stored import Ref, Stored, Stripe, shard_name
from hypersum.protocol import stripes
from hypersum.protocol.messages import CopyOldBlob, DropOldBlobs, ImportCapture, Read
from hypersum.protocol.uploads import stripe_blob
from hypersum.store.blob_names import new_owner

UNIT_BYTES = 2**18  # A row of the file was one unit for each data stripe. The last stripe has their XOR.
ROWS_A_READ = 8
UNCOUNTED_PIECE_BYTES = 2**24


class Importer:
    def __init__(self, ingest: Ingest) -> None:
        self._ingest, self._storage, self._follower = ingest, ingest.storage, ingest.follower

    async def _read(self, nodes: Sequence[str], call: Read) -> bytes:
        members, me = self._follower.layout.members, self._follower.me.id
        endpoints = [members[node].endpoint for node in sorted(nodes, key=me.__ne__)]
        return await first_answer((partial(self._follower.peers.call, e, call) for e in endpoints), None)

    async def on_copy_old_blob(self, call: CopyOldBlob) -> Ref:
        data = await self._read(call.ref.holders, Read(call.ref, verified=True))
        return await self._storage.save(call.blob, data, durable=True)

    async def on_drop_old_blobs(self, call: DropOldBlobs) -> None:
        for blob in call.blobs:
            await asyncio.to_thread(self._storage.blobs.delete, blob)

    async def on_import_capture(self, call: ImportCapture) -> Segment | None:
        """Send it to the cluster from each whole copy in turn, and then from its stripes."""
        sources: list[Callable[[], AsyncIterator[bytes]]] = [
            partial(self._whole, call.whole, node) for node in call.whole.holders
        ]
        sources += (partial(self._joined, call, left_out) for left_out in reversed(range(len(call.stripes))))
        for source in sources:
            with suppress(NotFound, Corrupt):
                return await self._import(call, partial(_checked, source, call))
        raise NotFound(f"too little is left of {call.whole.blob}")

    async def _import(self, call: ImportCapture, read: Callable[[], AsyncIterator[bytes]]) -> Segment | None:
        try:
            body = partial(anext, read(), b"")
            await self._ingest.upload(call.tap, call.name, body, call.whole.size, asks_for_room=False)
            return None
        except Refused as refusal:
            async for _ in read():  # The parser may have met damage, which only the checksum tells.
                pass
            upload = new_owner(self._follower.epoch())
            stored = await self._store(upload, read())
            return replace(VOID.segment, upload=upload, name=call.name, stored=stored, refusal=str(refusal))

    async def _store(self, upload: str, chunks: AsyncIterator[bytes]) -> Stored:
        kept, piece = list[Stripe](), bytearray()

        async def keep() -> None:
            stem, checksum = stripe_blob(upload, len(kept), 1), records.digest(data := bytes(piece))
            ref = await self._storage.save(shard_name(stem, checksum), data, durable=True)
            kept.append(Stripe(stem, ref.holders, (ref.size,), (checksum,)))
            piece.clear()

        async for chunk in chunks:
            if len(piece) >= UNCOUNTED_PIECE_BYTES:
                await keep()
            piece += chunk
        await keep()
        return Stored(tuple(kept))

    async def _whole(self, whole: Ref, node: str) -> AsyncIterator[bytes]:
        for offset in range(0, whole.size, step := ROWS_A_READ * UNIT_BYTES):
            yield await self._read([node], Read(Ref(whole.blob, (), offset, step)))

    async def _joined(self, call: ImportCapture, left_out: int) -> AsyncIterator[bytes]:
        data_stripes, left, offset = len(call.stripes) - 1, call.whole.size, 0
        used = [(at, ref) for at, ref in enumerate(call.stripes) if at != left_out]
        if not all(ref.holders for _, ref in used):
            raise NotFound(f"too few stripes of {call.whole.blob} are left")
        while left > 0:
            units = {
                at: await self._read(r.holders, Read(Ref(r.blob, (), offset, UNIT_BYTES))) for at, r in used
            }
            units[left_out] = bytes(stripes.combine([1] * len(used), units.values(), UNIT_BYTES))
            yield b"".join(units[at].ljust(UNIT_BYTES, b"\0") for at in range(data_stripes))[:left]
            left, offset = left - data_stripes * UNIT_BYTES, offset + UNIT_BYTES


async def _checked(source: Callable[[], AsyncIterator[bytes]], call: ImportCapture) -> AsyncIterator[bytes]:
    """Withhold the last chunk unless all of them are the capture."""
    whole, digest, size = call.whole, xxhash.xxh3_128(), 0
    async for chunk in source():
        digest.update(chunk)
        if not chunk or ((size := size + len(chunk)) >= whole.size and digest.digest() != call.checksum):
            raise Corrupt(f"{whole.blob} doesn't match its checksum")
        yield chunk
