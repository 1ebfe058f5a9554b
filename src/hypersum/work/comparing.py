"""How many packets two captures have in common. Equal, prefix and fork are this one comparison.

An identity stands for all the packets up to it, so two captures agree up to some count and never after.
The identities at pieces' ends are stored. Any other costs reading one piece, where it lies.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import partial
from operator import eq

from hypersum.capture.old_digest import digest_prefix
from hypersum.capture.pieces import SHARED_START
from hypersum.errors import NotFound, Refused
from hypersum.plan.offers import REPLACE, SEPARATE
from hypersum.plan.receipt import Comparison, Segment
from hypersum.work.pieces import Pieces
from hypersum.work.site import all_of

PROBES = 1024  # In one reading of a piece. Two readings find the fork among a million packets.


class _Identities:
    """Those of one segment, by packet count."""

    def __init__(self, pieces: Pieces, segment: Segment) -> None:
        self._read, self.segment = pieces.identities, segment
        self.ends = [piece.census.end for piece in segment.pieces]
        self._known = {piece.census.end: piece.census.identity for piece in segment.pieces}
        self._known[1] = segment.head
        if segment.start:
            self._known[SHARED_START] = segment.start
        if before_last := segment.census.before_last or segment.census.sure:
            self._known[segment.end - 1] = before_last
        if segment.parent:
            self._known[segment.first] = segment.parent.identity

    async def after(self, counts: Iterable[int]) -> list[bytes]:
        counts, by_piece = list(counts), defaultdict[int, list[int]](list)
        for count in sorted(set(counts) - self._known.keys()):
            by_piece[self.segment.piece_reaching(count)].append(count)
        if by_piece and not (self.segment.stored or self.segment.path):
            raise NotFound(f"{self.segment.origin} is no longer kept")
        found = await all_of(self._read(self.segment, *job) for job in by_piece.items())
        for asked, identities in zip(by_piece.values(), found, strict=True):
            self._known.update(zip(asked, identities, strict=True))
        return [self._known[count] for count in counts]


async def identity_after(pieces: Pieces, segment: Segment, count: int) -> bytes:
    return (await _Identities(pieces, segment).after([count]))[0]


async def compare(
    pieces: Pieces, segment: Segment, relatives: Sequence[Segment], *, separate: bool = False
) -> list[Comparison]:
    """Raises Refused if that needs a relative's bytes which are gone, unless it is `separate`.

    That word doesn't cover a shared beginning, so it is no help if the two are known to have one.
    """
    own, kept = _Identities(pieces, segment), [other for other in relatives if not other.old]
    # A finished file may meet hundreds of its own live appends, and each of its pieces is read once.
    await own.after(min(segment.end, other.end) for other in kept)
    facts = []
    for other in relatives:
        try:
            if other.old:
                shared = await _shared_with_old(pieces, segment, other)
            else:
                shared = await _shared(own, _Identities(pieces, other))
        except NotFound as error:
            shared = await _inferred(own, other, kept)
            gone = (
                f"starts like {other.origin} (receipt {other.id}), which is no longer kept to compare with: "
                "if it is a copy of that file, it has been counted already"
            )
            if not shared and segment.start and segment.start == other.start:
                raise Refused(
                    f"for {SHARED_START} packets or more, it {gone}. If it goes on with other packets, "
                    f"cut out just those with `editcap`. {REPLACE}"
                ) from error
            if not (shared or separate):
                raise Refused(f"it {gone}. {REPLACE}. {SEPARATE}") from error
        facts.append(Comparison(other.key, shared))
    return facts


async def _shared_with_old(pieces: Pieces, segment: Segment, other: Segment) -> int:
    """Format 1 left only a digest of bytes, which can prove just that they all begin the upload."""
    assert other.old
    if await pieces.read(segment, partial(digest_prefix, size=other.old.size)) != other.old.digest:
        raise NotFound(f"an earlier release knew {other.origin} only by its bytes")
    return min(segment.end, other.end)


async def _inferred(own: _Identities, other: Segment, relatives: Sequence[Segment]) -> int:
    """Return what the other shares with it, if a stored comparison with one of its beginnings shows that."""
    segment = own.segment
    for part in () if other.old else relatives:
        if part.end > segment.end or await own.after([part.end]) != [part.identity]:
            continue
        for one, key in (other, part.key), (part, other.key):
            for fact in (fact for fact in one.comparisons if fact.other == key and not fact.rewritten):
                if fact.shared == segment.end or segment.first < fact.shared < part.end:
                    return fact.shared
    return 0


async def _shared(own: _Identities, theirs: _Identities) -> int:
    segment, other = own.segment, theirs.segment

    async def agree(counts: Sequence[int]) -> list[bool]:
        return list(map(eq, *await all_of([own.after(counts), theirs.after(counts)])))

    same, differ = max(SHARED_START, segment.first, other.first), min(segment.end, other.end)
    if await agree([differ]) == [True]:
        return differ
    # A last packet whose payload may be overwritten is the one that follows the same packets in the other.
    is_unsure = any(one.census.sure and one.end == differ > 1 for one in (segment, other))
    if is_unsure and await agree([differ - 1]) == [True]:
        return differ
    if differ <= same or await agree([same]) == [False]:
        return 0
    # A folder may no longer have the bytes of a copy whose last packet was spoiled.
    if await agree([differ - 1]) == [True]:
        return differ - 1
    while differ - same > 1:
        ends = sorted(end for end in (*own.ends, *theirs.ends) if same < end < differ)
        probes = [ends[len(ends) // 2]] if ends else range(same + 1, differ, 1 + (differ - same) // PROBES)
        for count, agreed in zip(probes, await agree(probes), strict=True):
            same, differ = (max(same, count), differ) if agreed else (same, min(differ, count))
    return same
