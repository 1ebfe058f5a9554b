"""Asks the nodes whether they have the blobs of a snapshot now. What an audit or a round saw may be old."""

from collections import defaultdict
from collections.abc import Iterable
from functools import partial

from hypersum.control.state.term import Term
from hypersum.errors import Corrupt, NotFound, Unavailable
from hypersum.node.showing import are_held, copies_of, on_show_copies, require_copies
from hypersum.node.transport import first_answer
from hypersum.plan.manifest import Part
from hypersum.plan.receipt import Receipt
from hypersum.plan.stored import Ref, Stripe
from hypersum.protocol.messages import ShowCopies
from hypersum.work.round import Contents, read_contents
from hypersum.work.site import all_of

Holders = tuple[str, ...]
SLOW_LEAD_S = 0.5  # Then another holder of its pages is asked too.


async def require_whole(
    term: Term,
    day: str,
    contents: Contents,
    copies: int = 1,
    root: Part | None = None,
    *,
    apart: bool = False,
) -> None:
    """Raise unless each blob of a snapshot has so many copies. Each band's lead asks for those of its tiles.

    A manifest that is still being written is left out, since its writer hears of each copy.
    """
    layout, lists, refs = (
        term.state.layout,
        defaultdict[Holders, list[Part]](list),
        dict[Holders, list[Ref]](),
    )
    for part in (part for period in contents.periods.values() for part in period.tile_lists()):
        lists[part.ref.holders].append(part)
    for ref in (part.ref for part in (*contents.parts(), root) if part and part.ref.holders):
        refs.setdefault(ref.holders, []).append(ref)

    async def show(holders: Holders) -> None:
        call = ShowCopies(day, tuple(lists[holders]), tuple(refs[holders]), copies, apart)
        leads = layout.candidates(call.refs[0], term.state.down | term.follower.quiet)[: len(holders)]
        try:
            await first_answer(
                (partial(term.follower.peers.call, m.endpoint, call) for m in leads), SLOW_LEAD_S
            )
        except (
            Corrupt,
            NotFound,
            Unavailable,
        ):  # Their views or links may be at fault, so this node decides.
            await require_copies(term.follower, day, call.refs, copies, apart=apart)
            await on_show_copies(term.storage, call)

    await all_of(map(show, refs))


async def require_roots(term: Term, day: str, roots: Iterable[Part], copies: int = 1) -> None:
    """Raise unless these manifests, and all that they name, have so many copies."""
    for root in roots:
        await require_whole(term, day, await read_contents(term.storage, root), copies, root)


async def are_in_place(term: Term, stripes: Iterable[Stripe]) -> bool:
    """Whether each node that should have one of their shards or copies says that it has.

    That goes by node: a writer may have had to let copies share a machine, and no audit has moved them yet.
    """
    return await are_held(term.follower, copies_of(stripes, term.state.layout.by_node), verified=False)


async def have_leaves(term: Term, receipts: Iterable[Receipt]) -> bool:
    """Whether each of their pieces has its leaves, sound and on nodes that answer."""
    refs = (leaf.ref for receipt in receipts for leaf in receipt.segment.link_leaves)
    members = [(term.state.layout.member(ref.holders[0]), ref.blob) for ref in refs]
    copies = [(member.id, blob) for member, blob in members if member and member.id not in term.state.down]
    return len(copies) == len(members) and await are_held(term.follower, copies, verified=True)
