"""The leaves that a round adds: each receipt's own packets, counted again where leaves can't be had.

Receipts are taken in their order, so shared packets go to the tap that was acknowledged first. One that
can't be read is taken last instead, and then costs nothing if the others hold all its packets.
"""

import asyncio
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass

from hypersum.capture.census import Kind
from hypersum.errors import Corrupt, InvariantError, Unavailable
from hypersum.plan.batches import WholeBatch, whole_batches
from hypersum.plan.day import Day
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import VOID, Receipt
from hypersum.plan.stored import LeafEntry, Piece, Ref, agree
from hypersum.store.pacing import paced
from hypersum.work.pieces import Pieces, Recount, Uncounted
from hypersum.work.site import all_of

NAMED_CAPTURES = 20
RECEIPTS_A_TURN = 40  # Each has about 16 pieces.
# Listing and checking a day's pieces takes as long as counting them. In runs, the three overlap.
RUNS, LEAST_RUN = 6, 400  # The second is in receipts.


class CapturesMissing(Unavailable):
    def __init__(self, receipts: Sequence[Receipt], obstacle: str = "", *, has_expired: bool = False) -> None:
        self.keys = frozenset(receipt.segment.key for receipt in receipts)
        names = [f"{r.tap}/{r.name} (receipt {r.id})" for r in receipts[:NAMED_CAPTURES]]
        more = f" and {len(receipts) - len(names)} more" if len(receipts) > len(names) else ""
        files, advice = ", ".join(names) + more, "bring their nodes back, or have the taps send them again"
        if has_expired:
            advice = (
                "only the matrix had the packets of expired captures, so bring its nodes back, "
                "or mend it with `hypersum archive DAY --from ARCHIVE`"
            )
        self.files = files
        super().__init__(
            f"{files} can't be counted again, since {obstacle}"
            if obstacle
            else f"no copy can be reached of {files}: {advice}"
        )


@dataclass(frozen=True)
class Gathered:
    receipts: list[Receipt]  # Each with what it adds in this round, unless it is left out.
    leaves: list[LeafEntry]
    left_out: tuple[int, ...]  # Receipts' numbers.
    sources: Sequence[tuple[Recount, Piece]] = ()  # The pieces that the leaves are of,
    batches: Sequence[WholeBatch] = ()  # but for the leaves of these.


async def gather(
    pieces: Pieces,
    day: Day,
    ledger: Ledger,
    *,
    start: int,
    prefix: str,
    distrusts: Callable[[Ref], bool],
    is_lost: Callable[[Receipt], bool] = lambda _: True,
    owed: Sequence[int] = (),
    may_leave_out: Collection[str] | None = None,
    recounted: dict[tuple[str, int, int], Piece] | None = None,
    suspects: Collection[str] = (),
) -> Gathered:
    """Gather the day's receipts after the first `start`. Leaves that it `distrusts` are made again.

    Other captures stand in for an unreadable one only if it `is_lost`, since their taps then get its credit.
    The `owed` come first: the indexes below `start` that a salvage left out. A salvage `may_leave_out` those
    again, and the receipts with the given keys.
    `recounted` has the pieces that were made again for an earlier try, and gains those of this one. It goes
    by upload, since a re-send may have given a receipt other bytes since, which are cut in other places.
    The receipts whose keys are `suspects` are counted first, so that little is wasted if one is missing.
    """
    recounted = {} if recounted is None else recounted
    indexes = [*owed, *range(start, day.receipts)]
    receipts = {at: receipt for at in indexes if (receipt := ledger.receipts[at]) is not VOID}
    salvages = may_leave_out is not None
    counted: dict[tuple[int, int, int], Piece | None] = {}  # By receipt, piece and skip. None if lost.
    lost, probing = set[int](), bool(suspects) and not salvages
    obstacle = ""  # To a recount, other than copies that are gone or on silent nodes.
    wanted, listing = dict[int, list[tuple[int, int, int]]](), asyncio.Lock()
    pairs, size = list(receipts.items()), max(LEAST_RUN, -(-len(receipts) // RUNS))
    runs = [pairs[first : first + size] for first in range(0, len(pairs), size)]

    async def find_leaves(run: Sequence[tuple[int, Receipt]]) -> None:
        nonlocal obstacle
        jobs = dict[tuple[int, int, int], Recount]()
        async with listing:
            async for at, receipt in paced([p for p in run if p[0] not in summed], stride=RECEIPTS_A_TURN):
                wanted[at] = [(at, *pair) for pair in receipt.segment.added_from(firsts[at])]
                for key in (key for key in wanted[at] if key not in counted):
                    piece = receipt.segment.counted(*key[1:])
                    if at < day.expired:
                        counted[key] = None
                    elif again := recounted.get((receipt.segment.upload, *key[1:])):
                        counted[key] = again
                    elif piece and piece.leaves and not any(distrusts(leaf.ref) for leaf in piece.leaves):
                        counted[key] = piece
                    elif receipt.segment.refusal:
                        counted[key] = piece  # No other leaves can be made of it.
                    elif at not in left and (not probing or receipt.segment.key in suspects):
                        jobs[key] = Recount(receipt.segment, *key[1:])
        try:
            results = await pieces.count(list(jobs.values()), prefix) if jobs else []
        except Uncounted as error:
            results, obstacle = error.pieces, obstacle if error.is_absence else str(error)
        async for (key, job), piece in paced(zip(jobs.items(), results, strict=True)):
            counted[key] = piece and checked(job, piece.within(day.day))
            if again := counted[key]:
                recounted[job.segment.upload, job.index, job.skip] = again

    while True:
        if salvages:
            firsts, left = _share_out_around(ledger, indexes, lost, day.receipts)
        else:
            firsts, left = ledger.share_out(start, day.receipts, lost, adds_last=True, owed=owed), set()
        usable = ((at, one, firsts[at]) for at, one in pairs if at >= day.expired and at not in left)
        batches = whole_batches(usable, Kind.PACKETS, lambda leaf: not distrusts(leaf))
        summed = {at for batch in batches for at in batch.places}
        for at in summed.intersection(wanted):
            del wanted[at]
        await all_of(map(find_leaves, runs))
        missing = {
            at
            for at, keys in wanted.items()
            if keys and (at in left or not all(counted.get(key, probing) for key in keys))
        }
        if probing and not missing:
            probing = False
            continue
        if missing <= lost | left:
            break
        kept = (receipts[at] for at in sorted(missing - lost) if at >= day.expired and not salvages)
        if silent := [receipt for receipt in kept if receipt.stored and not is_lost(receipt)]:
            raise CapturesMissing(silent, obstacle)
        lost |= missing
    gone = (
        [at for at, receipt in receipts.items() if at in owed or receipt.segment.key in may_leave_out]
        if may_leave_out is not None
        else []
    )
    if missing - ledger.with_appends(gone, day.receipts):  # Those may only be on silent nodes.
        named = [receipts[at] for at in sorted(missing)]
        raise CapturesMissing(named, obstacle, has_expired=min(missing) < day.expired)
    again = {upload for upload, *_ in recounted}
    added, leaves, sources = dict[int, Receipt](), list[LeafEntry](), list[tuple[Recount, Piece]]()
    async for at, receipt in paced([pair for pair in pairs if pair[0] not in summed], stride=RECEIPTS_A_TURN):
        own = [] if at in missing else [piece for key in wanted[at] if (piece := counted[key])]
        is_as_sent = receipt.segment.upload not in again and _adds_as_sent(receipt, firsts[at])
        added[at] = receipt if at in missing or is_as_sent else receipt.adding(firsts[at], own)
        new = added[at]
        if (new.first, new.rules) == (receipt.first, receipt.rules) and new.packets != receipt.packets:
            raise InvariantError(
                f"{receipt.segment.origin} no longer counts as its receipt {receipt.id} says"
            )
        leaves += (leaf for piece in own for leaf in piece.leaves)
        sources += zip((Recount(receipt.segment, *key[1:]) for key in wanted[at]), own, strict=False)
    left_out = tuple(at + 1 for at in sorted(missing))
    for batch in batches:
        added.update(zip(batch.places, batch.members, strict=True))
        leaves += batch.leaves
    return Gathered([added.get(at, VOID) for at in indexes], leaves, left_out, sources, batches)


def _adds_as_sent(receipt: Receipt, first: int) -> bool:
    """Whether it adds all its pieces, and has their sum already. To join their hours again is slow."""
    own = receipt.segment
    is_whole = first == receipt.first == own.first < own.end and not (own.holes or own.trimmed or own.old)
    return is_whole and (receipt.hours, receipt.rules) == (own.census.hours, own.packed.rules)


def _share_out_around(
    ledger: Ledger, waiting: Sequence[int], lost: set[int], cutoff: int
) -> tuple[dict[int, int], set[int]]:
    """Return the first packet that each adds in a salvage, and those that a gap keeps out.

    A lost receipt whose packets the others have added is no gap, so its appends take their turn after those.
    """
    firsts, gaps = dict[int, int](), lost
    while True:
        firsts |= ledger.share_out(cutoff, cutoff, gaps, adds_last=False, owed=waiting)
        left = ledger.with_appends(gaps, cutoff)
        filled = {at for at in gaps if not ledger.receipts[at].segment.added_from(firsts[at])}
        if not filled:
            return firsts, left
        waiting, gaps = [at for at in waiting if at in left and at not in filled], gaps - filled


def checked(job: Recount, again: Piece) -> Piece:
    """Return a piece that was counted again, which must agree with the first count under the same rule."""
    before = job.segment.counted(job.index, job.skip)
    if (
        before
        and before.census.rule == again.census.rule
        and not agree(before.census.hours, again.census.hours)
    ):
        raise InvariantError(f"{job.segment.origin} no longer counts as its receipt {job.segment.id} says")
    return again


def recounts_of(receipt: Receipt) -> list[Recount]:
    return [Recount(receipt.segment, *pair) for pair in receipt.segment.added_from(receipt.first)]


def require_same(receipt: Receipt, again: Sequence[Piece]) -> None:
    """Raise unless `recounts_of` a receipt give what it added. Under another rule, only its packets must.

    A day of format 1 that couldn't be mended keeps what it added then, so there the segment's count decides.
    """
    if not again:
        return
    segment = receipt.segment
    again = [piece.within(segment.days[0]) for piece in again]
    found = receipt.adding(receipt.first, again)
    if found.rules == receipt.rules:
        is_same = agree(receipt.hours, found.hours)
    elif found.rules == segment.packed.rules:
        pairs = zip((segment.counted(*job) for job in segment.added_from(receipt.first)), again, strict=True)
        is_same = all(not before or agree(before.census.hours, piece.census.hours) for before, piece in pairs)
    else:
        is_same = found.packets == receipt.packets
    if not is_same:
        raise Corrupt(f"{segment.origin} no longer counts as its receipt {receipt.id} says")
