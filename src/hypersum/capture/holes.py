"""Holes: the runs of a capture's packets that a count leaves out, since another capture has them."""

from bisect import bisect_right
from collections.abc import Iterable
from operator import itemgetter

Holes = tuple[tuple[int, int], ...]  # Half-open ranges of indexes, in order. No two meet.
NO_END = 2**63 - 1


def joined(ranges: Iterable[tuple[int, int]]) -> Holes:
    holes: list[tuple[int, int]] = []
    for first, end in sorted(ranges):
        if holes and first <= holes[-1][1]:
            holes[-1] = holes[-1][0], max(end, holes[-1][1])
        else:
            holes.append((first, end))
    return tuple(holes)


def within(holes: Holes, first: int, end: int) -> Holes:
    return holes and tuple(
        (lo, hi) for hole in holes if (lo := max(hole[0], first)) < (hi := min(hole[1], end))
    )


def without(ranges: Holes, holes: Holes) -> Holes:
    edges = 0, *(edge for hole in holes for edge in hole), NO_END
    gaps = zip(edges[::2], edges[1::2], strict=True)
    return tuple(part for first, end in gaps for part in within(ranges, first, end))


def size(holes: Holes) -> int:
    return sum(end - first for first, end in holes)


def stretch_at(holes: Holes, index: int) -> tuple[bool, int]:
    """Return whether a packet is in a hole, and the index at which that changes."""
    at = bisect_right(holes, index, key=itemgetter(1))
    first, end = holes[at] if at < len(holes) else (NO_END, NO_END)
    return (True, end) if first <= index else (False, first)


def is_in(holes: Holes, index: int) -> bool:
    return stretch_at(holes, index)[0]
