"""Asks the nodes whether they have the blobs of a snapshot now. What an audit or a round saw may be old."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Iterable

from hypersum.control.audit.compare import homes_of
from hypersum.control.state.term import Term
from hypersum.errors import Unavailable
from hypersum.node.relay import ask_each
from hypersum.plan.receipt import Receipt
from hypersum.plan.stored import Ref, Stripe
from hypersum.protocol.messages import HasBlobs, Inventory
from hypersum.store.pacing import paced
from hypersum.store.payload import TRAILER_BYTES


class Unreadable(Unavailable):
    """Too few copies of a part of a snapshot are on nodes that answer."""


async def require_copies(term: Term, day: str, refs: Iterable[Ref], copies: int = 1) -> None:
    """Return as soon as enough of each have been seen, so that no slow node is waited for in vain."""
    layout, wanted = term.state.layout, dict[str, Ref]()
    async for ref in paced(refs, stride=2000):
        if (known := wanted.get(ref.blob)) is None or known.offset + known.size < ref.offset + ref.size:
            wanted[ref.blob] = ref
    seen, asked = Counter[str](), set[str]()

    async def ask(nodes: set[str]) -> None:
        teams = layout.teams(nodes - asked)
        asked.update(nodes)
        batches = teams if layout.has_relays else [[n] for team in teams for n in team]
        calls = (dict.fromkeys(batch, Inventory(day)) for batch in batches)
        tasks = [asyncio.ensure_future(ask_each(term.follower, some)) for some in calls]
        try:
            for task in asyncio.as_completed(tasks):
                for sizes in (await task).values():
                    for blob in wanted.keys() & sizes.keys():
                        seen[blob] += sizes[blob] >= wanted[blob].offset + wanted[blob].size + TRAILER_BYTES
                        if seen[blob] >= copies:
                            del wanted[blob]
                if not wanted:
                    return
        finally:
            for task in tasks:
                task.cancel()

    slots = {slot for holders in {ref.holders for ref in wanted.values()} for slot in holders}
    await ask({member.id for member in map(layout.member, slots) if member})
    elsewhere = {ref.holders: ref for ref in wanted.values()}.values()
    await ask({member.id for ref in elsewhere for member in layout.candidates(ref, ())})
    if wanted:
        more = f" and {len(wanted) - 1} more" if len(wanted) > 1 else ""
        amount = "no copy" if copies == 1 else f"fewer than {copies} copies"
        raise Unreadable(
            f"the matrix of {day} has {amount} of {min(wanted)}{more} on the nodes that answer: "
            "see `hypersum health`"
        )


async def are_in_place(term: Term, stripes: Iterable[Stripe]) -> bool:
    """Whether each node that should have one of their shards or copies says that it has.

    That goes by node: a writer may have had to let copies share a machine, and no audit has moved them yet.
    """
    blobs = defaultdict[str, list[str]](list)
    for stripe in stripes:
        for index, nodes in enumerate(homes_of(stripe, term.state.layout.by_node)):
            for node in nodes or [""]:
                blobs[node].append(stripe.shard(index))
    replies = await ask_each(term.follower, {node: HasBlobs(tuple(own)) for node, own in blobs.items()})
    return all(map(replies.get, blobs))


async def have_leaves(term: Term, receipts: Iterable[Receipt]) -> bool:
    """Whether each of their pieces has its leaves, sound and on nodes that answer."""
    blobs = defaultdict[str, set[str]](set)
    for piece in (piece for receipt in receipts for piece in receipt.segment.pieces):
        for leaf in piece.leaves:
            member = term.state.layout.member(leaf.ref.holders[0])
            if not member or member.id in term.state.down:
                return False
            blobs[member.id].add(leaf.ref.blob)
    calls = {node: HasBlobs(tuple(sorted(own)), verified=True) for node, own in blobs.items()}
    return bool(calls) and all(map((await ask_each(term.follower, calls)).get, calls))
