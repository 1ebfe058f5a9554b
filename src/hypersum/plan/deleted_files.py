"""Tells a day's files apart, so that none can go missing behind another when the day is replaced."""

from collections.abc import Sequence

from hypersum.plan.receipt import VOID, Receipt, Segment


def file_key(segment: Segment) -> bytes:
    """Return what a file is known by as it grows. One packet won't do: files may begin with equal fillers."""
    return segment.head if segment.old else segment.sure_file


def lost_with(before: dict[str, tuple[int, int]], receipts: Sequence[Receipt]) -> dict[str, tuple[int, int]]:
    """A file is as long as its longest receipt. One too short for a `start` is part of any that it begins."""
    segments = sorted((one.segment for one in receipts if one is not VOID), key=lambda segment: segment.end)
    by_key = {(segment.tap, segment.key): segment for segment in segments}
    for segment in segments:
        for fact in segment.comparisons:
            if other := by_key.get((segment.tap, fact.other)):
                short = min(segment, other, key=lambda one: one.end)
                if not short.start and short.end <= fact.shared and segment.end != other.end:
                    by_key.pop((short.tap, short.key), None)
    lost = dict(before)
    for (tap, _), length in {(one.tap, file_key(one)): one.end for one in by_key.values()}.items():
        files, packets = lost.get(tap, (0, 0))
        lost[tap] = files + 1, packets + length
    return dict(sorted(lost.items()))
