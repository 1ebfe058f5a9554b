"""Reads two captures, where their samples can't say whether they share packets (`plan/sharing.py`)."""

from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress

from hypersum.capture.sample import SAMPLE_MARKS, US, Mark, Query, packed_marks, read_marks
from hypersum.errors import NotFound, Refused
from hypersum.plan.receipt import Segment
from hypersum.plan.scattered import Lookup, Sighting
from hypersum.plan.sharing import ENOUGH_MARKS, Search, are_found, refusal, times_us, uncomparable
from hypersum.work.pieces import Pieces
from hypersum.work.site import all_of

SCOUTS = 2  # The earliest probes go first. A copy has them, and anything else is read only that far.


async def require_distinct(pieces: Pieces, segment: Segment, searches: Sequence[Search]) -> list[Sighting]:
    """Return the packets that the searches found in common, which were too few to show a copy.

    Raises Refused if the upload shares packets with one of the others, or that one can't be read.
    """
    probes_of = await all_of(_probes(pieces, segment, search) for search in searches)
    # A whole file may meet hundreds of appends, and is read once for all their scouts.
    holders = [search.other.key * search.is_of_upload for search in searches]
    scouts, a_search_in = defaultdict[str, list[Mark]](list), dict(zip(holders, searches, strict=True))
    for holder, probes in zip(holders, probes_of, strict=True):
        scouts[holder] += probes[:SCOUTS]
    seen = await all_of(_find(pieces, segment, a_search_in[holder], scouts[holder]) for holder in scouts)
    ranks = {holder: {mark.rank for mark in marks} for holder, marks in zip(scouts, seen, strict=True)}
    sightings = []
    for search, holder, probes in zip(searches, holders, probes_of, strict=True):
        if any(mark.rank in ranks[holder] for mark in probes[:SCOUTS]):
            first = search.other_first if search.is_of_upload else search.own_first
            found = [mark for mark in await _find(pieces, segment, search, probes) if mark.number >= first]
            if are_found(search, probes, probes, found):
                raise refusal(search.other)
            inner, outer = (segment, search.other)[:: 1 if search.is_of_upload else -1]
            sightings.append(_sighting(inner.key, outer, probes, found))
    return sightings


async def look_up(pieces: Pieces, lookups: Sequence[Lookup]) -> list[Sighting]:
    """Read each capture once for all the tracers that are sought in it. One that has gone has none."""

    async def read(holder: Segment) -> list[Mark]:
        tracers = [
            mark for one in lookups if one.holder.key == holder.key for mark in read_marks(one.tracers)
        ]
        query, indexes = _query(holder, tracers)
        with suppress(NotFound, Refused):
            return list(
                read_marks(b"".join(await all_of(pieces.search(holder, at, query) for at in indexes)))
            )
        return []

    holders = {one.holder.key: one.holder for one in lookups}
    found = dict(zip(holders, await all_of(map(read, holders.values())), strict=True))
    sightings = []
    for one in lookups:
        added = [mark for mark in found[one.holder.key] if mark.number >= one.first]
        sightings.append(_sighting(one.sought, one.holder, list(read_marks(one.tracers)), added))
    return sightings


def _sighting(sought: str, holder: Segment, probes: Sequence[Mark], found: Sequence[Mark]) -> Sighting:
    there = tuple(probe.number for probe in probes if any(map(probe.is_same_as, found)))
    return Sighting(sought, holder.key, tuple(probe.number for probe in probes), there)


async def _probes(pieces: Pieces, segment: Segment, search: Search) -> list[Mark]:
    """Return some of the packets that are sought, the earliest first."""
    inner, first = (segment, search.own_first) if search.is_of_upload else (search.other, search.other_first)
    sample, query = inner.census.sample, Query(search.first_us, search.last_us, first)
    known = read_marks(sample.marks or b"") if sample else ()
    marks = [
        mark for mark in known if mark.number >= first and query.first_us <= mark.time_us <= query.last_us
    ]
    if len(marks) < ENOUGH_MARKS and not (sample and sample.is_complete):
        marks = []
        for index in _pieces_within(inner, query.first_us, query.last_us):
            if len(marks) < SAMPLE_MARKS and inner.pieces[index].census.end > first:
                marks += await _read(pieces, inner, index, query, search.other)
    return sorted(marks, key=lambda mark: mark.time_us)


async def _find(pieces: Pieces, segment: Segment, search: Search, probes: Sequence[Mark]) -> list[Mark]:
    """Return the packets like these of the capture in which they are sought."""
    outer = search.other if search.is_of_upload else segment
    if not probes:
        return []
    query, indexes = _query(outer, probes)
    found = await all_of(_read(pieces, outer, index, query, search.other) for index in indexes)
    return [mark for marks in found for mark in marks]


def _query(segment: Segment, probes: Sequence[Mark]) -> tuple[Query, list[int]]:
    """Return the query for packets like these, and the indexes of the pieces that may have them."""
    seconds = {mark.time_us // US for mark in probes}
    indexes = {index for at in seconds for index in _pieces_within(segment, at * US, (at + 1) * US - 1)}
    return Query(min(seconds) * US, (max(seconds) + 1) * US - 1, probes=packed_marks(probes)), sorted(indexes)


def _pieces_within(segment: Segment, first_us: int, last_us: int) -> list[int]:
    spans = (times_us(piece.census) for piece in segment.pieces)
    return [index for index, span in enumerate(spans) if max(first_us, span[0]) <= min(last_us, span[1])]


async def _read(pieces: Pieces, segment: Segment, index: int, query: Query, other: Segment) -> list[Mark]:
    try:
        if not (segment.stored or segment.path):
            raise NotFound(f"{segment.origin} is no longer kept")
        return list(read_marks(await pieces.search(segment, index, query)))
    except (NotFound, Refused) as error:  # This release may refuse a file that format 1 took.
        if segment is not other:
            raise
        raise uncomparable(other, "covers the same time as") from error
