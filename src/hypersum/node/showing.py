"""Ask the nodes whether they have some blobs now. What an audit or a round saw may be old."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress

from hypersum.errors import HypersumError, NotFound, Unavailable
from hypersum.node.follower import Follower
from hypersum.node.storage import Storage
from hypersum.node.vouching import ask_holders
from hypersum.plan.stored import Ref, Stripe
from hypersum.protocol.api import Member
from hypersum.protocol.messages import HasBlobs, Inventory, ShowCopies
from hypersum.protocol.placement import COPIES, Layout
from hypersum.store.blobs import Blobs
from hypersum.store.payload import TRAILER_BYTES
from hypersum.work.pages import read_tiles

PATIENCE_S = 0.15  # Then the other holders are asked too, and after as long again the rest of their groups.
LINGER_S = 2.0  # To cancel a call closes its connection, which the next showing would have to open again.


class Unreadable(Unavailable):
    """Too few copies of a part of a snapshot are on nodes that answer."""


async def require_copies(
    follower: Follower, day: str, refs: Iterable[Ref], copies: int = 1, *, apart: bool = False
) -> None:
    """Ask as few nodes as may do, and return as soon as enough of each blob have been seen.

    Several copies are enough only if they would outlast a zone, and with `apart`, any two machines.
    """
    layout, wanted = follower.layout, dict[str, Ref]()
    for ref in refs:
        if (known := wanted.get(ref.blob)) is None or known.offset + known.size < ref.offset + ref.size:
            wanted[ref.blob] = ref
    seen, is_enough = defaultdict[str, list[Member]](list), layout.is_solid if apart else layout.is_safe
    asked, running = set(follower.down), set[asyncio.Future[None]]()

    nodes = {
        holders: {member.id for member in layout.candidates(ref, ())}
        for holders, ref in {ref.holders: ref for ref in wanted.values()}.items()
    }

    async def ask(member: Member) -> None:
        names = tuple(blob for blob, ref in wanted.items() if member.id in nodes[ref.holders])
        with suppress(HypersumError):
            sizes = await follower.peers.call(member.endpoint, Inventory(day, names))
            for blob in sorted(wanted.keys() & sizes.keys()):
                if sizes[blob] >= wanted[blob].offset + wanted[blob].size + TRAILER_BYTES:
                    seen[blob].append(member)
                    if copies == 1 or (len(seen[blob]) >= copies and is_enough(seen[blob])):
                        del wanted[blob]

    try:
        for most, patience_s in (copies, PATIENCE_S), (max(copies, COPIES), PATIENCE_S), (None, None):
            for ref in list({ref.holders: ref for ref in wanted.values()}.values()):
                holders = layout.candidates(ref, follower.down | follower.quiet)[:most]
                new = [member for member in holders if member.id not in asked]
                asked.update(member.id for member in new)
                running.update(asyncio.ensure_future(ask(member)) for member in new)
            with suppress(TimeoutError):
                async with asyncio.timeout(patience_s):
                    while wanted and running:
                        _, running = await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in running:
            asyncio.get_running_loop().call_later(LINGER_S, task.cancel)
    if wanted:
        more = f" and {len(wanted) - 1} more" if len(wanted) > 1 else ""
        amount = "no copy" if copies == 1 else f"fewer than {copies} copies" + " in two zones" * layout.zoned
        raise Unreadable(
            f"the matrix of {day} has {amount} of {min(wanted)}{more} on the nodes that answer: "
            "see `hypersum health`"
        )


async def are_held(follower: Follower, copies: Iterable[tuple[str, str]], *, verified: bool) -> bool:
    """Whether there are any `copies`, each a node and a blob, and every node says that it has its own."""
    blobs = defaultdict[str, list[str]](list)
    for node, blob in dict.fromkeys(copies):
        blobs[node].append(blob)
    calls = {node: HasBlobs(tuple(own), verified) for node, own in blobs.items()}
    return bool(calls) and all(map((await ask_holders(follower, calls)).get, calls))


def copies_of(stripes: Iterable[Stripe], layout: Layout) -> Iterator[tuple[str, str]]:
    """Yield each node that should have a shard, with that blob. One that has no home goes with no node."""
    for stripe in stripes:
        for index, nodes in enumerate(layout.shard_homes(stripe)):
            yield from ((node, stripe.shard(index)) for node in nodes or [""])


async def on_inventory(blobs: Blobs, call: Inventory) -> dict[str, int]:
    def look() -> dict[str, int]:
        sizes = blobs.inventory(call.folder) if call.only is None else {}
        for name in sorted(set(call.only or ()) - blobs.condemned):
            with suppress(NotFound, OSError), blobs.open(name) as payload:
                sizes[name] = payload.size + TRAILER_BYTES
        return sizes

    return await asyncio.to_thread(look)


async def on_show_copies(storage: Storage, call: ShowCopies) -> None:
    tiles = await read_tiles(storage, call.tile_lists)
    refs = [*call.refs, *(ref for tile in tiles for ref in tile.refs)]
    await require_copies(storage.follower, call.day, refs, call.copies, apart=call.apart)
