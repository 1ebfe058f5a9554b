"""A pass: add the bytes and services of some receipts that a snapshot already has.

Each is a matrix with a manifest of its own, which ordinary rounds make from leaves of its kind. A cluster
reads the pieces a second time for those, so that no upload or close waits (journal/bytes-and-services.md).
"""

from collections.abc import Awaitable, Callable, Sequence

from msgspec.structs import replace

from hypersum.capture.census import MEASURES, Kind
from hypersum.plan import snapshot
from hypersum.plan.bands import Band, Worker
from hypersum.plan.compaction import SMALL_BYTES
from hypersum.plan.day import Day
from hypersum.plan.manifest import Measured
from hypersum.plan.receipt import Receipt, Recount
from hypersum.plan.snapshot import BandResult
from hypersum.plan.stored import LeafEntry, Ref
from hypersum.store.pacing import paced
from hypersum.work.gathering import RECEIPTS_A_TURN, CapturesMissing
from hypersum.work.pages import read_manifest
from hypersum.work.pieces import Pieces
from hypersum.work.round import Contents, Round

UNRECORDED = "some of its captures were received before release 0.7.0"


def reach_of(receipts: Sequence[Receipt]) -> dict[int, int]:
    """Return, for each number at which a compaction may begin, where that capture's packets end here.

    The receipt that a compaction makes has a later number, so a pass must skip what earlier ones added.
    """
    reach, ends = dict[int, int](), dict[bytes, int]()
    for number, receipt in reversed(list(enumerate(receipts, 1))):
        if (segment := receipt.segment).stored and segment.stored.size < SMALL_BYTES:
            reach[receipt.compacts_from or number] = end = ends.get(segment.identity, segment.end)
            if segment.parent:
                ends[segment.parent.identity] = end
    return reach


def step_end(receipts: Sequence[Receipt], start: int, wanted: int) -> int:
    """Return where a pass from `start` may end: after every receipt that now stands for an earlier one."""
    later = enumerate(receipts[wanted:], wanted + 1)
    return max((number for number, receipt in later if 0 < receipt.compacts_from <= start), default=wanted)


async def measure(
    pieces: Pieces,
    rounds: Sequence[Round],
    day: Day,
    receipts: Sequence[Receipt],
    base: Measured,
    workers: Callable[[], Sequence[Worker]],
    lead: Callable[[Band], Awaitable[BandResult]],
    has_leaf: Callable[[Ref], bool] = lambda _: False,
) -> Measured:
    """Return the matrices of the day's first `receipts`, going on from `base`. Each needs one of `rounds`."""
    site, roots = rounds[0].site, []
    if any(hour.bytes is None for receipt in receipts[base.cutoff :] for hour in receipt.hours):
        return replace(base, lacks=UNRECORDED)
    old = [await read_manifest(site, root) for root in base.roots]
    reach = old[0].reach if old else {}
    leaves = await _leaves(pieces, day, receipts[base.cutoff :], reach, rounds[0].prefix, has_leaf)
    reach = await site.compute(lambda: reach_of(receipts))
    for at, (kind, round_) in enumerate(zip(MEASURES, rounds, strict=True)):
        own = [leaf for leaf in leaves if leaf.kind is kind]
        if kind is Kind.SERVICES:
            own, reach = [replace(leaf, epoch_hour=-1) for leaf in own], {}
        periods = await round_.add_leaves(old[at].periods if old else {}, own, workers(), lead, merge=True)
        await site.compute(lambda: snapshot.check(day.day, periods, receipts, kind=kind))  # noqa: B023
        pointer, _ = await round_.write(Contents(len(receipts), periods, reach=reach), version=0)
        roots.append(pointer.manifest)
    return Measured(len(receipts), tuple(roots))


async def _leaves(
    pieces: Pieces,
    day: Day,
    receipts: Sequence[Receipt],
    reach: dict[int, int],
    prefix: str,
    has_leaf: Callable[[Ref], bool],
) -> list[LeafEntry]:
    leaves, jobs = list[LeafEntry](), list[tuple[Receipt, Recount]]()
    async for receipt in paced(receipts, stride=RECEIPTS_A_TURN):
        for index, skip in receipt.segment.added_from(reach.get(receipt.compacts_from, receipt.first)):
            piece = receipt.segment.counted(index, skip)
            if piece and piece.measures and all(has_leaf(leaf.ref) for leaf in piece.measures):
                leaves += piece.measures
            else:
                jobs.append((receipt, Recount(receipt.segment, index, skip, MEASURES)))
    counted = await pieces.count([job for _, job in jobs], prefix) if jobs else []
    pairs = zip(jobs, counted, strict=True)
    if missing := {receipt.segment.key: receipt for (receipt, _), piece in pairs if not piece}:
        raise CapturesMissing(list(missing.values()))
    return leaves + [leaf for piece in counted if piece for leaf in piece.within(day.day).measures]
