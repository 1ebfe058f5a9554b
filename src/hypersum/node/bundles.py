"""Both ends of storing a bundle: tiny files or small appends that share their lease, calls and syncs.

Each file is still an upload of its own, with its own id, checks and receipt. Its appends also share their
blobs and their offer (`appends.py`). The ids need no leases, since this node reports them while it works. One
that is aborted all the same is refused when it is offered.

A tap's appends need no lease at all. They bring a *standing placement*, the ticket and the targets of an
earlier lease, so their offers are their only call to the coordinator. See journal/coordinator-batches.md.
"""

import asyncio
import io
import time
from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import ExitStack, suppress
from typing import Any

from msgspec.structs import replace

from hypersum.capture.census import WITH_TABLE, Leaf, PieceCensus
from hypersum.capture.pieces import count_piece
from hypersum.errors import HypersumError, Unavailable
from hypersum.node.appends import Made, assembled, offer_all, summed
from hypersum.node.counting import Counting
from hypersum.node.ingest import Ingest
from hypersum.node.seals import Counted, Kept, Ticket, carry_digest
from hypersum.periods import day_of
from hypersum.plan import records
from hypersum.plan.admission import require_modest
from hypersum.plan.receipt import Ack, Batch
from hypersum.plan.stored import CAPTURES, Piece, Ref, shard_name
from hypersum.protocol.api import Member
from hypersum.protocol.messages import KeepCopies
from hypersum.protocol.uploads import Bundled, DropUpload, EndUpload, SendBundle, Target, stripe_blob
from hypersum.store.blob_names import epoch_of, new_owner
from hypersum.work.pieces import Packer, first_carry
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

    async def _count(self, files: Mapping[str, Bundled], owner: str, *, mirror: bool) -> dict[str, Made]:
        """Return what each upload that isn't refused has made. The appends' blobs have this `owner`."""
        blobs, counts = dict[str, bytes](), dict[str, tuple[PieceCensus, list[Leaf]]]()

        async def collect(blob: str, data: bytes) -> Ref:
            blobs[blob] = data
            return Ref(blob, (self._follower.me.id,), 0, len(data))

        def count() -> list[tuple[list[str], list[Leaf]]]:
            together = defaultdict[str, list[str]](list)  # A day's appends, or any other upload alone.
            for upload, file in files.items():
                with suppress(HypersumError):
                    require_modest(file.parent)
                    census = count_piece(
                        io.BufferedReader(io.BytesIO(file.data)),
                        first_carry(file.parent, mirror=mirror),
                        last=True,
                        on_leaf=(leaves := list[Leaf]()).append,
                        sample_stride=self._sample_stride,
                        kinds=WITH_TABLE,
                    )
                    counts[upload], days = (census, leaves), {day_of(h.epoch_hour) for h in census.hours}
                    together[days.pop() if file.parent and len(days) == 1 else upload].append(upload)
            each = (
                (own, [leaf for upload in own for leaf in counts[upload][1]]) for own in together.values()
            )
            return [(own, summed(all_, self._sample_stride) if own[1:] else all_) for own, all_ in each]

        made = dict[str, Made]()
        for uploads, leaves in await self._counting.run(count):
            packer = Packer(f"{CAPTURES}/{owner if files[uploads[0]].parent else uploads[0]}", collect)
            entries = await packer.finish(leaves)
            batch = Batch(len(uploads), entries) if uploads[1:] else None
            for upload in uploads:
                piece = Piece(0, len(files[upload].data), counts[upload][0], ())
                made[upload] = Made(piece if batch else piece.with_leaves(entries), batch)
        await asyncio.to_thread(self._storage.blobs.put_all, blobs, "count")
        return made

    def _require_fit(self, targets: Sequence[Target]) -> None:
        """Raise unless a coordinator might choose these now, as far as this node's view shows."""
        follower, layout = self._follower, self._follower.layout

        def is_usable(member: Member) -> bool:
            return member.state == "in" and not (
                member.id in follower.asked_last or member.id in follower.full
            )

        homes = [layout.members[one.node] for one in targets if layout.homes.get(one.slot) == one.node]
        if sum(map(is_usable, homes)) < len(targets) or not layout.is_solid(homes):
            raise Unavailable("its standing placement has lapsed: take a new lease")

    def ids_for(self, call: SendBundle) -> list[Ticket]:
        """Return a ticket for each file. An id's epoch says which placement its writer knew at least."""
        lease = self._seals.open(call.ticket, Ticket)
        epoch = epoch_of(lease.upload)
        if call.standing:
            self._require_fit(call.targets)
            # An id of the lease's epoch would be born aborted. But the request may be as old as the lease, so
            # it must give way to any deletion since.
            epoch, lease = self._follower.epoch(), replace(lease, began=epoch, standing=True)
        return [replace(lease, upload=new_owner(epoch)) for _ in call.files]

    async def on_send_bundle(self, call: SendBundle) -> list[Ack | None]:
        ingest, seals, slots = self._ingest, self._seals, [target.slot for target in call.targets]
        tickets = {one.upload: one for one in self.ids_for(call)}
        files = dict(zip(tickets, call.files, strict=True))
        appends = {upload: file for upload, file in files.items() if file.parent}
        copies = {upload: file.data for upload, file in files.items() if upload not in appends}
        if owner := next(iter(appends), ""):
            copies[owner] = b"".join(file.data for file in appends.values())

        async def end(upload: str, sealed: Sequence[bytes]) -> Mapping[str, Ack | None]:
            shards, file = tuple(zip(slots, sealed, strict=True)), files[upload]
            with suppress(HypersumError):
                if upload == owner:
                    segments, holders = assembled(ingest, tickets[owner], shards, appends, made)
                    growing = {one for one, append in appends.items() if append.growing}
                    return await offer_all(
                        ingest, segments, tickets[owner], holders, separate=call.separate, growing=growing
                    )
                if upload in made:
                    carry = carry_digest(first_carry(None, mirror=tickets[upload].mirror))
                    count = seals.seal(
                        Counted(records.digest(file.data), carry, b"", made[upload].piece), upload
                    )
                    ending = EndUpload(
                        seals.seal(tickets[upload]),
                        file.name,
                        (shards,),
                        (count,),
                        None,
                        call.separate,
                        file.growing,
                    )
                    return {upload: (await ingest.on_end_upload(ending)).ack}
            return {}

        with ExitStack() as stack:
            for ticket in (
                *(seals.seal(tickets[one]) for one in copies),
                *[call.ticket] * (not call.standing),
            ):
                stack.enter_context(ingest.shards.working_on(ticket))
            counting = self._count(files, owner, mirror=seals.open(call.ticket, Ticket).mirror)
            work: list[Any] = [counting, *(self._keep(one.node, copies) for one in call.targets)]
            made, *replies = await all_of(work)
            ended = await asyncio.gather(*map(end, copies, zip(*replies, strict=True)))
        if not call.standing:
            with suppress(HypersumError):
                await ingest.drop(DropUpload(call.ticket))
        acks = {upload: ack for some in ended for upload, ack in some.items()}
        return list(map(acks.get, files))
