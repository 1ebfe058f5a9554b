"""Storing a snapshot's lists of receipts, of which a round writes little more than what is new.

A compaction changes every list since its run began. So a long list is only *amended* until few of its
receipts are left, and is then joined with its neighbours.
"""

from bisect import bisect_left
from collections.abc import Sequence
from itertools import pairwise

from msgspec.structs import replace

from hypersum.plan import records
from hypersum.plan.compaction import Compaction
from hypersum.plan.manifest import ReceiptList
from hypersum.plan.receipt import VOID, Receipt
from hypersum.store.pacing import paced
from hypersum.work.pages import save_parts
from hypersum.work.site import Site, all_of

LIST_RECEIPTS = 256  # A list with more is long, and isn't written again. Void receipts don't count.
LONGEST = 8  # A list has at most this many times as many.
LIST_BYTES = 2**24  # Of packed pieces, after which a list ends however few receipts it has.
LISTS_AT_ONCE = 4


def _real(receipts: Sequence[Receipt], lo: int, hi: int) -> list[int]:
    return [at for at in range(lo, hi) if receipts[at] is not VOID]


async def write_lists(
    site: Site,
    prefix: str,
    lists: Sequence[ReceiptList],
    earlier: Sequence[Receipt],
    new: Sequence[Receipt],
    compactions: Sequence[Compaction] = (),
) -> tuple[ReceiptList, ...]:
    """Store the new receipts, with those of the last lists if they are few or a compaction changes them."""
    stay, kept = list(lists), (listed := sum(run.count for run in lists))
    changed = sorted(index for one in compactions for index in one.indexes)
    while stay and (
        (changed and kept > changed[0])
        or stay[-1].count <= min(2 * ((again := listed - kept) + len(new)), LIST_RECEIPTS - again)
    ):
        kept -= stay.pop().count
    receipts = [*earlier[kept:listed], *new]
    for one in compactions:
        for index in one.indexes:
            receipts[index - kept] = one.receipt if index == one.indexes[-1] else VOID

    # All three go by where a list begins in `receipts`.
    found, amendments, ends = dict[int, ReceiptList](), dict[int, bytes](), dict[int, int]()

    def cut(lo: int, hi: int, step: int) -> None:
        starts, count, size = [lo], 0, 0
        for at in _real(receipts, lo, hi):
            if count == step or size > LIST_BYTES:
                starts.append(at)
                count = size = 0
            count, size = count + 1, size + len(receipts[at].segment.packed.data)
        ends.update(pairwise([*starts, hi] if lo < hi else ()))

    lo = unlisted = 0
    async for run in paced(lists[len(stay) :], stride=LISTS_AT_ONCE):
        if len(_real(receipts, lo, hi := lo + run.count)) > LIST_RECEIPTS:
            cut(unlisted, lo, LIST_RECEIPTS)
            found[lo], unlisted = run, hi
            if bisect_left(changed, kept + lo) < bisect_left(changed, kept + hi):
                amendments[lo] = records.encode_amendment(receipts[lo:hi])
        lo = hi
    # The next compaction writes the short ones again until none of their appends is left, so they stay short.
    if compactions and len(new) > LIST_RECEIPTS:
        cut(unlisted, unlisted := listed - kept, LIST_RECEIPTS)
    are_short = compactions and len(new) <= LIST_RECEIPTS
    cut(unlisted, len(receipts), LIST_RECEIPTS * (1 if are_short else LONGEST))

    async def write(number: int, lo: int) -> None:
        data = records.encode_receipts(receipts[lo : ends[lo]])
        [part] = await save_parts(site, f"{prefix}.receipts-{number}", [data])
        found[lo] = ReceiptList(part, ends[lo] - lo)

    jobs = list(enumerate(ends))
    for first in range(0, len(jobs), LISTS_AT_ONCE):
        await all_of(write(*job) for job in jobs[first : first + LISTS_AT_ONCE])
    parts = await save_parts(site, f"{prefix}.amendments", list(amendments.values()))
    found |= {lo: replace(found[lo], amendment=part) for lo, part in zip(amendments, parts, strict=True)}
    return *stay, *(found[lo] for lo in sorted(found))
