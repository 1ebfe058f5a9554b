"""Sets aside, many at once, the receipts whose samples plainly show other packets than an upload's.

An append meets a receipt or two of each unlisted tap. Nothing is decided here: only those are set aside of
which `sharing.py` and `scattered.py` would ask nothing. See journal/shared-packets.md.
"""

from collections.abc import Iterator, Sequence

import numpy as np

from hypersum.capture.sample import MARK, NEVER_US, SAMPLE_MARKS, Sample
from hypersum.plan.receipt import Receipt
from hypersum.plan.sharing import share_ranks

FEW = 8  # Fewer receipts than this are judged sooner one by one.
AT_ONCE = 1024  # Receipts. It bounds the memory.
_FIELDS = np.dtype([("rank", "<u4"), ("content", "<u4"), ("number", "<u4"), ("time_us", "<i8")])
_NO_SAMPLE = Sample(NEVER_US, 0, True, b"")


def are_plainly_distinct(new: Receipt, others: Sequence[Receipt]) -> Iterator[bool]:
    """Yield an answer for each of the others. False means only that it must be looked at."""
    if len(others) < FEW:
        yield from (False for _ in others)
        return
    for start in range(0, len(others), AT_ONCE):
        yield from _screen([_sample(one) for one in (new, *others[start : start + AT_ONCE])])


def _sample(receipt: Receipt) -> Sample:
    """Return its sample, if the receipt adds all the packets that this was taken from."""
    census = receipt.segment.census
    adds_all = receipt.first == census.first and receipt.packets == census.end - census.first
    return census.sample if census.sample and adds_all else _NO_SAMPLE


def _screen(samples: Sequence[Sample]) -> list[bool]:
    """Compare the first sample with each of the rest."""
    data = [one.marks or b"" for one in samples]
    # A sample that marks every packet is filled up with the highest rank, at a time that no packet has.
    filled = b"".join([one.ljust(SAMPLE_MARKS * MARK.size, b"\xff") for one in data])
    marks = np.frombuffer(filled, _FIELDS).reshape(len(samples), SAMPLE_MARKS)
    ranks, times_us = marks["rank"].copy(), marks["time_us"].copy()
    firsts_us = np.array([one.first_us for one in samples])[:, None]
    lasts_us = np.array([one.last_us for one in samples])[:, None]
    ours, theirs = slice(1), slice(1, None)
    are_plain = np.ones(len(samples) - 1, bool)
    for inner, outer in (ours, theirs), (theirs, ours):
        # Each sample must reach the other's lowest mark, and some mark of the time that both cover.
        reached = ranks[inner] < ranks[outer, -1:]
        within = (firsts_us[outer] <= times_us[inner]) & (times_us[inner] <= lasts_us[outer])
        are_plain &= reached[:, 0] & (reached & within).any(axis=1)
    # And they must have no mark in common. Few even have two ranks that end in the same 16 bits.
    endings, is_ours = ranks.astype(np.uint16), np.zeros(2**16, bool)
    is_ours[endings[ours]] = True
    for at in np.flatnonzero(are_plain & is_ours.take(endings[theirs]).any(axis=1)):
        are_plain[at] = not share_ranks(data[0], data[at + 1])
    return list(are_plain.tolist())
