"""A node's part in migrating format 1: read old blobs, and store them again by the ordinary paths."""

import asyncio
from collections.abc import AsyncIterator, Callable, Sequence
from functools import partial

import xxhash

from hypersum.errors import Corrupt, NotFound
from hypersum.node.ingest import Ingest
from hypersum.node.transport import first_answer
from hypersum.plan.receipt import Ref
from hypersum.protocol import stripes
from hypersum.protocol.messages import CopyOldBlob, DropOldBlobs, ImportCapture, Read

UNIT_BYTES = 2**18  # A row of the file was one unit for each data stripe. The last stripe has their XOR.
ROWS_A_READ = 8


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

    async def on_import_capture(self, call: ImportCapture) -> None:
        """Send it to the cluster from each whole copy in turn, and then from its stripes."""
        sources: list[Callable[[], AsyncIterator[bytes]]] = [
            partial(self._whole, call.whole, node) for node in call.whole.holders
        ]
        sources += (partial(self._joined, call, left_out) for left_out in reversed(range(len(call.stripes))))
        for source in sources:
            chunks = _checked(source(), call.whole, call.checksum)
            try:
                await self._ingest.upload(call.tap, call.name, partial(anext, chunks, b""), call.whole.size)
                return
            except (NotFound, Corrupt):
                continue
        raise NotFound(f"too little is left of {call.whole.blob}")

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


async def _checked(chunks: AsyncIterator[bytes], whole: Ref, checksum: bytes) -> AsyncIterator[bytes]:
    """Withhold the last chunk unless all of them are the capture."""
    digest, size = xxhash.xxh3_128(), 0
    async for chunk in chunks:
        digest.update(chunk)
        if not chunk or ((size := size + len(chunk)) >= whole.size and digest.digest() != checksum):
            raise Corrupt(f"{whole.blob} doesn't match its checksum")
        yield chunk
