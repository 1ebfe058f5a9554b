"""Both ends of storing a bundle: many tiny files that share their lease, their calls and their threads.

Each file is still an upload of its own, with its own id, blobs, checks and receipt. The ids need no leases,
since this node reports them while it works. One that is aborted all the same is refused when it is offered.
"""

import asyncio
import io
import time
from collections.abc import Mapping, Sequence
from contextlib import ExitStack, suppress
from typing import Any

from msgspec.structs import replace

from hypersum.capture.census import PieceCensus
from hypersum.capture.pieces import count_piece
from hypersum.errors import HypersumError, Unavailable
from hypersum.node.counting import Counting
from hypersum.node.ingest import Ingest
from hypersum.node.seals import Counted, Kept
from hypersum.plan import records
from hypersum.plan.receipt import Ack
from hypersum.plan.stored import CAPTURES, Piece, Ref, shard_name
from hypersum.protocol.messages import KeepCopies
from hypersum.protocol.uploads import DropUpload, EndUpload, SendBundle, stripe_blob
from hypersum.store.blob_names import epoch_of, new_owner
from hypersum.work.pieces import Packer
from hypersum.work.site import all_of


class Bundles:
    def __init__(self, ingest: Ingest, counting: Counting, sample_stride: int) -> None:
        self._ingest, self._counting, self._sample_stride = ingest, counting, sample_stride
        self._storage, self._follower, self._seals = ingest.storage, ingest.follower, ingest.seals

    async def on_keep_copies(self, call: KeepCopies) -> list[bytes]:
        me, began_s, blobs, replies = self._follower.me, time.time(), {}, []
        for upload, data in call.files.items():
            blobs[blob := shard_name(stripe_blob(upload, 0, 1), checksum := records.digest(data))] = data
            kept = Kept(blob, me.id, me.disk, len(data), checksum, b"", began_s, self._storage.boot)
            replies.append(self._seals.seal(kept, upload))
        await asyncio.to_thread(self._storage.blobs.put_all, blobs, "upload")
        return replies

    async def _keep(self, node: str, files: dict[str, bytes]) -> list[bytes]:
        if not (member := self._follower.layout.members.get(node)):
            raise Unavailable(f"node {self._follower.me.id} hasn't heard of node {node[:80]}")
        return await self._follower.peers.call(member.endpoint, KeepCopies(files))

    async def _count(self, files: Mapping[str, bytes]) -> dict[str, bytes]:
        """Return a sealed `Counted` for each upload that isn't refused."""
        leaves, censuses, counts = dict[str, bytes](), dict[str, PieceCensus](), {}

        async def collect(blob: str, data: bytes) -> Ref:
            leaves[blob] = data
            return Ref(blob, (self._follower.me.id,), 0, len(data))

        def count() -> None:
            for upload, data in files.items():
                stream, on_leaf = io.BufferedReader(io.BytesIO(data)), packers[upload].on_leaf
                with suppress(HypersumError):
                    censuses[upload] = count_piece(
                        stream, None, last=True, on_leaf=on_leaf, sample_stride=self._sample_stride
                    )

        packers = {upload: Packer(f"{CAPTURES}/{upload}", collect) for upload in files}
        await self._counting.run(count)
        for upload, census in censuses.items():
            piece = Piece(0, len(files[upload]), census, await packers[upload].finish())
            counts[upload] = self._seals.seal(Counted(records.digest(files[upload]), b"", b"", piece), upload)
        await asyncio.to_thread(self._storage.blobs.put_all, leaves, "count")
        return counts

    async def on_send_bundle(self, call: SendBundle) -> list[Ack | None]:
        ingest, slots = self._ingest, [target.slot for target in call.targets]

        async def end(upload: str, name: str, kept: Sequence[bytes]) -> Ack | None:
            with suppress(HypersumError):
                if upload in counts:
                    stripe = tuple(zip(slots, kept, strict=True))
                    ending = EndUpload(tickets[upload], name, (stripe,), (counts[upload],))
                    return (await ingest.on_end_upload(ending)).ack
            return None

        with ExitStack() as stack:
            lease = stack.enter_context(ingest.shards.working_on(call.ticket))
            # With the lease's epoch, they are taken to know no newer placement than it did.
            files = {new_owner(epoch_of(lease.upload)): data for _, data in call.files}
            tickets = {upload: self._seals.seal(replace(lease, upload=upload)) for upload in files}
            for ticket in tickets.values():
                stack.enter_context(ingest.shards.working_on(ticket))
            work: list[Any] = [self._count(files), *(self._keep(one.node, files) for one in call.targets)]
            counts, *replies = await all_of(work)
            names = (name for name, _ in call.files)
            acks = await asyncio.gather(*map(end, files, names, zip(*replies, strict=True)))
        with suppress(HypersumError):
            await ingest.drop(DropUpload(call.ticket))
        return acks
