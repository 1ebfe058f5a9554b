"""Sets aside, many at once, the receipts whose samples plainly show other packets than an upload's.

An append meets a receipt or two of each unlisted tap. Nothing is decided here: only those are set aside of
which `sharing.py` and `scattered.py` would ask nothing. See journal/shared-packets.md.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from hypersum.capture.sample import MARK, NEVER_US, SAMPLE_MARKS
from hypersum.plan.receipt import Receipt
from hypersum.plan.scattered import first_tracer
from hypersum.plan.sharing import share_a_header, share_ranks
from hypersum.plan.spans import own_span

FEW = 8  # Fewer receipts than this are judged sooner one by one.
AT_ONCE = 1024  # Receipts. It bounds the memory.
_FIELDS = np.dtype([("rank", "<u4"), ("content", "<u4"), ("number", "<u4"), ("time_us", "<i8")])


class _Outline(NamedTuple):
    marks: bytes
    first_us: int  # Its file's time, without strays.
    last_us: int
    tracer: int  # The rank of the lowest mark that it adds.


_UNKNOWN = _Outline(b"", NEVER_US, 0, 0)


def _all_marks(receipt: Receipt) -> bytes:
    sample = receipt.segment.census.sample
    return sample.marks or b"" if sample and sample.is_complete else b""


def are_marked_apart(new: Receipt, others: Sequence[Receipt]) -> list[bool]:
    """Whether both samples have all their packets, and no header is in both. False is no answer."""
    if len(others) < FEW or not (marks := _all_marks(new)):
        return [False] * len(others)
    data = list(map(_all_marks, others))
    ours, theirs = (np.frombuffer(one, _FIELDS)["rank"].astype(np.uint16) for one in (marks, b"".join(data)))
    (is_ours := np.zeros(2**16, bool))[ours] = True
    ends = np.cumsum(list(map(len, data))) // MARK.size
    are_apart = list(map(bool, data))
    for at in set(np.searchsorted(ends, np.flatnonzero(is_ours.take(theirs)), side="right").tolist()):
        are_apart[at] = not share_a_header(marks, data[at])
    return are_apart


def are_plainly_distinct(new: Receipt, others: Sequence[Receipt]) -> Iterator[bool]:
    """Yield an answer for each of the others. False means only that it must be looked at."""
    are_apart = are_marked_apart(new, others)
    rest = _screened(new, [one for one, is_apart in zip(others, are_apart, strict=True) if not is_apart])
    return (is_apart or next(rest) for is_apart in are_apart)


def _screened(new: Receipt, others: Sequence[Receipt]) -> Iterator[bool]:
    if len(others) < FEW:
        yield from (False for _ in others)
        return
    for start in range(0, len(others), AT_ONCE):
        yield from _screen([_outline(one) for one in (new, *others[start : start + AT_ONCE])])


def _outline(receipt: Receipt) -> _Outline:
    census = receipt.segment.census
    if not ((sample := census.sample) and sample.marks) or receipt.first != census.first:
        return _UNKNOWN
    if len(hours := receipt.hours) == 1 and hours[0].packets == census.end - census.first:  # As most appends.
        return _Outline(sample.marks, sample.first_us, sample.last_us, MARK.unpack_from(sample.marks)[0])
    tracer = first_tracer(receipt)  # One that adds only strays has none.
    return _Outline(sample.marks, *own_span(receipt), tracer.rank) if tracer else _UNKNOWN


def _screen(samples: Sequence[_Outline]) -> list[bool]:
    """Compare the first with each of the rest."""
    data, *numbers = zip(*samples, strict=True)
    firsts_us, lasts_us, tracers = np.array(numbers)[:, :, None]
    # A sample that marks every packet is filled up with the highest rank, at a time that no packet has.
    filled = b"".join([one.ljust(SAMPLE_MARKS * MARK.size, b"\xff") for one in data])
    marks = np.frombuffer(filled, _FIELDS).reshape(len(samples), SAMPLE_MARKS)
    ranks, times_us = marks["rank"].copy(), marks["time_us"].copy()
    ours, theirs = slice(1), slice(1, None)
    are_plain = np.ones(len(samples) - 1, bool)
    for inner, outer in (ours, theirs), (theirs, ours):
        # Each sample must reach the other's first tracer, and some mark of the time that both cover.
        reached = ranks[inner] < ranks[outer, -1:]
        within = (firsts_us[outer] <= times_us[inner]) & (times_us[inner] <= lasts_us[outer])
        are_plain &= (tracers[inner, 0] < ranks[outer, -1]) & (reached & within).any(axis=1)
    # And they must have no mark in common. Few even have two ranks that end in the same 16 bits.
    endings, is_ours = ranks.astype(np.uint16), np.zeros(2**16, bool)
    is_ours[endings[ours]] = True
    for at in np.flatnonzero(are_plain & is_ours.take(endings[theirs]).any(axis=1)):
        are_plain[at] = not share_ranks(data[0], data[at + 1])
    return list(are_plain.tolist())
