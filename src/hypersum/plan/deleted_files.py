"""Tells a day's files apart, so that none can go missing behind another when the day is replaced."""

from collections.abc import Iterable, Sequence

from xxhash import xxh3_64_intdigest

from hypersum.periods import day_of
from hypersum.plan.receipt import Receipt, Segment
from hypersum.plan.strays import number_of

DIGESTS = 2**63


def file_key(segment: Segment) -> bytes:
    """Return what a file is known by as it grows. One packet won't do: files may begin with equal fillers."""
    return segment.head if segment.old else segment.sure_file


def _longest_of_each(receipts: Sequence[Receipt]) -> Iterable[Segment]:
    """A file is as long as its longest receipt. One too short for a `start` is part of any that it begins."""
    # One with no packet in this day only tells it how the file goes on, and no tap counts that.
    own = (one.segment for one in receipts if one.segment.end and one.segment.census.hours)
    segments = sorted(own, key=lambda segment: segment.end)
    by_key = {(segment.tap, segment.key): segment for segment in segments}
    for segment in segments:
        for fact in segment.comparisons:
            if other := by_key.get((segment.tap, fact.other)):
                short = min(segment, other, key=lambda one: one.end)
                if not short.start and short.end <= fact.shared and segment.end != other.end:
                    by_key.pop((short.tap, short.key), None)
    return {(one.tap, file_key(one)): one for one in by_key.values()}.values()


def lost_with(before: dict[str, tuple[int, int]], receipts: Sequence[Receipt]) -> dict[str, tuple[int, int]]:
    lost = dict(before)
    for one in _longest_of_each(receipts):
        files, packets = lost.get(one.tap, (0, 0))
        lost[one.tap] = files + 1, packets + one.end
    return dict(sorted(lost.items()))


def ends_with(before: dict[bytes, int], name: str, receipts: Iterable[Receipt]) -> dict[bytes, int]:
    """Add the length of each file that was followed into a day. The day before knows only how far it got."""
    ends, eve = dict(before), day_of(24 * (number_of(name) - 1)) if number_of(name) else ""
    for segment in (one.segment for one in receipts):
        if segment.parent and any(day == eve for day, _ in segment.parent.days):
            ends[segment.start] = max(segment.end, ends.get(segment.start, 0))
    return dict(sorted(ends.items()))


def digest_with(before: int, beginning: str, length: int, times: int = 1) -> int:
    """Add a file to a digest that no order changes. It begins with its `head` and its `start`, in hex."""
    return (before + times * xxh3_64_intdigest(f"{beginning}+{length}".encode())) % DIGESTS


def digests_with(before: dict[str, int], receipts: Sequence[Receipt]) -> dict[str, int]:
    digests = dict(before)
    for one in _longest_of_each(receipts):
        digests[one.tap] = digest_with(digests.get(one.tap, 0), (one.head + one.start).hex(), one.end)
    return dict(sorted(digests.items()))
