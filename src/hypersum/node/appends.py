"""What a bundle's appends share: one stored blob, summed leaves, and one offer.

So the disks, the rounds and the audits see one upload. Each append still gets a receipt, since each goes on
with a file of its own. See `plan/batches.py` and `plan/appending.py` for the coordinator's side.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Container, Iterable, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from hypersum.capture.census import Kind, Leaf
from hypersum.errors import Corrupt, HypersumError, Unavailable
from hypersum.matrix.add import sum_tiles
from hypersum.matrix.cells import sample_keys
from hypersum.matrix.keys import FIRST, LAST
from hypersum.matrix.tile import encode
from hypersum.node import assembly, steps
from hypersum.node.holders import Holders, ShardsLost
from hypersum.node.ingest import COMMIT_PATIENCE_S, Ingest
from hypersum.node.seals import Kept, Ticket
from hypersum.plan import records
from hypersum.plan.receipt import Ack, Batch, Segment
from hypersum.plan.stored import Excerpt, Piece, Stored, pack
from hypersum.protocol.messages import AdmitAppends
from hypersum.protocol.placement import COPIES
from hypersum.protocol.uploads import Bundled

log = logging.getLogger(__name__)


class Made(NamedTuple):
    """What counting has made of one file of a bundle."""

    piece: Piece
    batch: Batch | None


def summed(leaves: Iterable[Leaf], sample_stride: int) -> list[Leaf]:
    """Return one leaf for each kind and hour."""
    alike, sums = defaultdict[tuple[Kind, int], list[bytes]](list), []
    for leaf in leaves:
        alike[leaf.kind, leaf.epoch_hour].append(leaf.data)
    for (kind, hour), own in alike.items():
        data = encode(chunks := list(sum_tiles(own, FIRST, LAST)), is_leaf=True)
        samples = sample_keys(chunks, sample_stride, offset=xxh3_64_intdigest(data))
        sums.append(Leaf(hour, data, sum(map(len, chunks)), samples, kind))
    return sums


def assembled(
    ingest: Ingest,
    ticket: Ticket,
    shards: Sequence[tuple[str, bytes]],
    appends: Mapping[str, Bundled],
    made: Mapping[str, Made],
) -> tuple[list[Segment], Holders]:
    """Return a segment for each append that was counted. `shards` has each copy's slot and sealed `Kept`."""
    follower, owner = ingest.follower, ticket.upload
    copies = [(slot, ingest.seals.open(sealed, Kept, owner)) for slot, sealed in shards]
    [stripe] = assembly.stored_as(owner, [copies]).stripes
    if stripe.checksums[0] != records.digest(b"".join(file.data for file in appends.values())):
        raise Corrupt("the appends were counted from other bytes than are kept")
    if assembly.lost_nodes([copies], follower.layout, follower.down, min(COPIES, follower.control_count)):
        raise Unavailable("the appends' copies can't be counted on")
    segments, offset, stored_s = [], 0, max(kept.stored_s for _, kept in copies)
    for upload, file in appends.items():
        if upload in made:
            excerpt = Excerpt(owner, offset, len(file.data), records.digest(file.data))
            stored, (piece, batch) = Stored((stripe,), excerpt if len(appends) > 1 else None), made[upload]
            labels = upload, ticket.tap, file.name, stored_s
            segments.append(Segment(*labels, pack([piece]), stored, parent=file.parent, batch=batch))
        offset += len(file.data)
    return segments, Holders(follower, (kept for _, kept in copies))


async def offer_all(
    ingest: Ingest,
    appends: Sequence[Segment],
    ticket: Ticket,
    holders: Holders,
    *,
    separate: bool,
    growing: Container[str] = (),
) -> dict[str, Ack | None]:
    """Offer them together, and then one by one those that weren't plain. Return the answers by upload."""

    async def offer_alone(segment: Segment) -> None:
        with suppress(HypersumError, ShardsLost):
            acks[segment.upload] = await ingest.admit(
                segment, ticket, holders, separate=separate, growing=segment.upload in growing
            )

    appends, acks = [replace(one, separate=separate) for one in appends], dict[str, Ack | None]()
    if adding := tuple(one for one in appends if one.census.hours):  # Others only ask about their parents.
        call = AdmitAppends(adding, ticket.grant, ticket.began, holders.boots, ticket.standing)
        admitted = await ingest.funnel.ask(call, COMMIT_PATIENCE_S)
        await ingest.follower.remember(admitted.witness, admitted.proof, admitted.written)
        steps.note()
        for segment in map(adding.__getitem__, admitted.taken):
            packets = sum(hour.packets for hour in segment.census.hours)
            acks[segment.upload] = Ack.of(segment, packets, admitted.lives.items())
            ingest.acknowledged_packets += packets
    fields = {"tap": ticket.tap, "upload": ticket.upload, "appends": len(appends), "taken": len(acks)}
    log.info("appended", extra={"fields": fields})  # Each of the others has a line of its own.
    await asyncio.gather(*(offer_alone(one) for one in appends if one.upload not in acks))
    return acks
