"""Which tap has the credit for a short beginning that several captures go on from in different ways.

It is counted once for each of them. The first to come adds only its rest, so the early copy is part of that
one, whoever sent it. Its own tap gives it up once another of its captures has added those packets again.
"""

from collections.abc import Iterable, Sequence

from hypersum.capture.census import SHARED_START
from hypersum.plan.receipt import VOID, Receipt


def repeating_heads(new: Iterable[Receipt]) -> set[bytes]:
    """Return the heads of those that add packets which an earlier receipt has too."""
    repeating = (r.segment for r in new if any(r.first < fact.shared for fact in r.segment.comparisons))
    return {segment.head for segment in repeating}


def credited(receipts: Sequence[Receipt], heads: set[bytes]) -> list[Receipt]:
    """Return a day's receipts, with each early copy that has one of these heads under its rightful tap."""
    result = list(receipts)
    # Release 0.6.0 also found shared beginnings under other heads.
    facts = ((r.segment.key, fact) for r in result for fact in r.segment.comparisons)
    linked = {key for own, fact in facts if fact.rewritten for key in (own, fact.other)}
    family = [
        at
        for at, r in enumerate(result)
        if r is not VOID and (r.segment.head in heads or (linked and r.segment.key in linked))
    ]
    family = [at for at in family if result[at].first < SHARED_START]
    shared = {
        frozenset((result[at].segment.key, fact.other)): fact.shared
        for at in family
        for fact in result[at].segment.comparisons
    }
    for at in sorted(family, key=lambda at: -result[at].segment.end):
        if (early := result[at]).segment.end >= SHARED_START or not early.packets:
            continue
        key, end = early.segment.key, early.segment.end
        longer = [
            r for r in map(result.__getitem__, family) if shared.get(frozenset((key, r.segment.key))) == end
        ]
        heir = next((r for r in longer if r.first == end < r.segment.end), early)
        if heir.tap != early.tap and any(r.tap == early.tap and r.first <= early.first for r in longer):
            result[at] = early.credited_to(heir.tap)
    return result
