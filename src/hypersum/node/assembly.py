"""Check that what a sender hands in is one whole file, truly coded, safely placed and counted in order."""

from collections.abc import Collection, Sequence

from msgspec.structs import replace

from hypersum.errors import Corrupt
from hypersum.node.seals import Counted, Kept
from hypersum.plan.stored import Piece, Stored, Stripe
from hypersum.protocol.api import Member
from hypersum.protocol.placement import Layout, group_of
from hypersum.protocol.stripes import DATA_SHARDS, SHARDS, is_true, shard_size
from hypersum.protocol.uploads import stripe_blob

Sent = Sequence[Sequence[tuple[str, Kept]]]  # Each stripe's shards, with their slots.


def _require(holds: object, otherwise: str) -> None:
    if not holds:
        raise Corrupt(f"{otherwise}: send the file again")


def stored_as(upload: str, sent: Sent) -> Stored:
    _require(sent and all(sent), "the upload has no bytes")
    stripes, first_piece = [], 0
    for pairs in sent:
        slots, shards = tuple(slot for slot, _ in pairs[:SHARDS]), [kept for _, kept in pairs[:SHARDS]]
        pieces = DATA_SHARDS if shards[0].sketch else 1
        sizes, checksums = tuple(kept.size for kept in shards[:pieces]), tuple(k.checksum for k in shards)
        stripe = Stripe(stripe_blob(upload, first_piece, pieces), slots, sizes, checksums)
        _require(pieces > 1 or len(set(checksums)) == 1, f"the copies of {stripe.blob} differ")
        _require(
            all((k.blob, k.size) == (stripe.shard(i), shard_size(sizes, i)) for i, k in enumerate(shards)),
            f"the shards of {stripe.blob} are not the ones that belong there",
        )
        _require(len(set(slots)) == len(slots), f"{stripe.blob} names a slot twice")
        _require(
            {(k.blob, k.checksum) for _, k in pairs[SHARDS:]} <= {(k.blob, k.checksum) for k in shards},
            f"the copies of {stripe.blob} differ",
        )
        if pieces > 1:
            true = len(shards) == SHARDS and is_true([kept.sketch for kept in shards])
            _require(true, f"the parity of {stripe.blob} doesn't match its data")
        stripes.append(stripe)
        first_piece += pieces
    return Stored(tuple(stripes))


def lost_nodes(sent: Sent, layout: Layout, down: Collection[str], copies: int) -> set[str]:
    """Return the nodes whose shards can't be counted on: an upload may be minutes old."""
    lost = set[str]()
    for pairs in sent:
        group, slots = layout.groups.get(name := group_of([pairs[0][0]])), {slot for slot, _ in pairs}
        # A node whose slot has moved stays in `leaving` until the uploads of that time have been audited.
        known = (*group.nodes, *group.leaving) if group and slots <= layout.slots(name).keys() else ()
        members = [
            member
            for _, kept in pairs
            if kept.node in known and (member := layout.members.get(kept.node))
            if member.disk == kept.disk and member.id not in down
        ]
        nodes = {kept.node for _, kept in pairs}
        if len(members) < len(pairs):
            lost |= nodes - {member.id for member in members} or nodes
        elif len(nodes) < copies or not _is_safe([kept for _, kept in pairs], members, layout):
            lost |= nodes
    return lost


def _is_safe(shards: Sequence[Kept], members: Sequence[Member], layout: Layout) -> bool:
    """A stripe's first six outlast any two machines. Second copies may help it to outlast a zone."""
    if not shards[0].sketch:
        return layout.is_solid(members)
    left = (
        {kept.blob for kept, member in zip(shards, members, strict=True) if member.zone != zone}
        for zone in {member.zone for member in members if layout.zoned}
    )
    apart = len({member.id for member in members[:SHARDS]}) == SHARDS and layout.are_apart(members[:SHARDS])
    return apart and all(len(blobs) >= DATA_SHARDS for blobs in left)


def chained(stored: Stored, counts: Sequence[Counted], first_carry: bytes) -> tuple[Piece, ...]:
    """Return the pieces. Each must have started from the carry that the one before it ended with."""
    shards = [pair for stripe in stored.stripes for pair in zip(stripe.sizes, stripe.checksums, strict=False)]
    _require(len(counts) == len(shards), "not every piece has been counted")
    pieces, offset, carry = [], 0, first_carry
    for index, (count, (size, checksum)) in enumerate(zip(counts, shards, strict=True)):
        _require(count.checksum == checksum, f"piece {index} was counted from other bytes than are kept")
        _require(count.carry_in == carry, f"piece {index} doesn't start where the one before it ends")
        _require(bool(count.carry_out) == (index < len(shards) - 1), "the file's end was counted out of turn")
        pieces.append(replace(count.piece, offset=offset))
        offset, carry = offset + size, count.carry_out
    return tuple(pieces)
