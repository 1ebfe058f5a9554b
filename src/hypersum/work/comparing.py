"""How many packets two captures have in common. Equal, prefix and fork are this one comparison.

An identity stands for all the packets up to it, so two captures agree up to some count and never after.
The identities at pieces' ends are stored. Any other costs reading one piece, where it lies.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from functools import partial

from hypersum.capture.pieces import SHARED_START
from hypersum.errors import NotFound, Refused
from hypersum.plan.manifest import Part
from hypersum.plan.receipt import Comparison, Segment
from hypersum.work.old_copies import compare_with_old
from hypersum.work.pieces import Pieces
from hypersum.work.rewritten_copies import SHIFT
from hypersum.work.site import all_of

PROBES = 1024  # In one reading of a piece. Two readings find the fork among a million packets.


class _Identities:
    """Those of one segment, by packet count. The `rewritten` are those of its copy by `editcap`."""

    def __init__(self, pieces: Pieces, segment: Segment, *, rewritten: bool = False) -> None:
        self._read = partial(pieces.identities, rewritten=True) if rewritten else pieces.identities
        self.segment = segment
        self.ends = [piece.census.end for piece in segment.pieces]
        if rewritten:
            self._known = {1: segment.copy_head, segment.end: segment.census.rewritten}
            if segment.start:
                self._known[SHARED_START] = segment.copy_start
            return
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


async def compare(
    pieces: Pieces, segment: Segment, relatives: Sequence[Segment], matrices: Mapping[str, Part] | None = None
) -> list[Comparison]:
    """Raises Refused if that needs the bytes of a relative that are gone."""
    own, kept = _Identities(pieces, segment), [other for other in relatives if not other.old]
    # A finished file may meet hundreds of its own live appends, and each of its pieces is read once.
    await own.after(min(segment.end, other.end) for other in kept)
    facts = await compare_with_old(
        pieces, segment, [other for other in relatives if other.old], matrices or {}
    )
    for other in kept:
        try:
            facts.append(await _compare(pieces, own, other))
        except NotFound as error:
            if fact := await _inferred(own, other, kept):
                facts.append(fact)
                continue
            # So short a file is either a beginning of the other, or counts whole.
            advice = f". If it is another capture, {SHIFT}" if segment.end < SHARED_START else ""
            raise Refused(
                f"it starts like {other.name} (receipt {other.id}), which is no longer kept to compare "
                f"with: if it is an early copy of that file, it has been counted already{advice}"
            ) from error
    return facts


async def _inferred(own: _Identities, other: Segment, relatives: Sequence[Segment]) -> Comparison | None:
    """Return what the other shares with it, if a stored comparison with one of its beginnings shows that."""
    segment = own.segment
    has_one_form = not (segment.has_rewritten_copy or other.has_rewritten_copy)
    for part in relatives:
        if part.end > segment.end or await own.after([part.end]) != [part.identity]:
            continue
        for one, key in (other, part.key), (part, other.key):
            for fact in (fact for fact in one.comparisons if fact.other == key and not fact.rewritten):
                if fact.shared == segment.end or (has_one_form and segment.first < fact.shared < part.end):
                    return Comparison(other.key, fact.shared)
    return None


async def _compare(pieces: Pieces, own: _Identities, other: Segment) -> Comparison:
    """One may be a part of the copy that `editcap` makes of the other, so they agree if any forms do."""
    segment = own.segment
    if not (forms := segment.forms_like(other)):
        return Comparison(other.key, 0)
    ours = own, _Identities(pieces, segment, rewritten=True)
    theirs = _Identities(pieces, other), _Identities(pieces, other, rewritten=True)
    pairs = [(ours[a], theirs[b]) for a, b in forms]
    if not (same := await _shared(pairs)):
        return Comparison(other.key, 0)
    # If the plain forms begin alike, the search has read these identities already.
    is_plain = forms[0] == (False, False) and await own.after([same]) == await theirs[0].after([same])
    return Comparison(other.key, same, rewritten=not is_plain)


async def _shared(pairs: Sequence[tuple[_Identities, _Identities]]) -> int:
    own, theirs = pairs[0]
    segment, other = own.segment, theirs.segment

    async def agree(counts: Sequence[int]) -> list[bool]:
        left = list(counts)
        for a, b in pairs:
            found = zip(left, *await all_of([a.after(left), b.after(left)]), strict=True)
            left = [count for count, one, another in found if one != another]
        return [not left or count < left[0] for count in counts]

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
