"""Reads two captures, where their samples can't say whether they share packets (`plan/sharing.py`)."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import groupby

from msgspec.structs import replace

from hypersum.capture.holes import is_in
from hypersum.capture.sample import SAMPLE_MARKS, US, Mark, Query, packed_marks, read_marks
from hypersum.errors import NotFound, Refused
from hypersum.plan.overlaps import may_be_one
from hypersum.plan.receipt import Segment
from hypersum.plan.scattered import Lookup, Sighting
from hypersum.plan.sharing import ENOUGH_MARKS, Search, are_found, uncomparable
from hypersum.plan.spans import times_us
from hypersum.work.pieces import Pieces
from hypersum.work.site import all_of

SCOUTS = 2  # The earliest probes go first. A copy has them, and anything else is read only that far.


async def sight(
    pieces: Pieces, segment: Segment, searches: Sequence[Search], lookups: Sequence[Lookup]
) -> list[Sighting]:
    """Return what the searches and the lookups found. Raises Refused if a search's capture can't be read."""
    scouting, sightings = _Scouting(pieces, segment), []
    for one in lookups:
        scouting.want(one.holder, read_marks(one.tracers))
    sampled = [scouting.sampled_probes(search) for search in searches]
    unsampled = [search for search, probes in zip(searches, sampled, strict=True) if probes is None]
    read = iter(await all_of(map(scouting.read_probes, unsampled)))
    await scouting.finish()
    for search, known in zip(searches, sampled, strict=True):
        (inner, outer), probes = _sides(segment, search), next(read) if known is None else known
        if any(mark.rank in scouting.ranks[outer.key] for mark in probes[:SCOUTS]):
            first = search.other_first if search.is_of_upload else search.own_first
            found = [mark for mark in await _find(pieces, outer, probes, segment) if mark.number >= first]
            is_copy = are_found(search, probes, probes, found)
            is_near = any(may_be_one(probe, mark) for probe in probes if probe.content for mark in found)
            seen = _sighting(inner.key, outer, probes, found)
            sightings.append(replace(seen, is_copy=is_copy, is_near=is_near))
    for one in lookups:
        added = [mark for mark in scouting.seen[one.holder.key] if mark.number >= one.first]
        added = [mark for mark in added if not is_in(one.holder.holes, mark.number)]
        sightings.append(_sighting(one.sought, one.holder, list(read_marks(one.tracers)), added))
    return sightings


class _Scouting:
    """Seeks scouts and tracers in as few readings as it can, since a piece is decoded from its start.

    A whole file may meet hundreds of appends, and an append may have three questions for one whole file.
    """

    def __init__(self, pieces: Pieces, upload: Segment) -> None:
        self._pieces, self._upload = pieces, upload
        self._holders: dict[str, Segment] = {}
        self._unasked = defaultdict[tuple[str, int], list[Mark]](list)  # By a capture's key, and its piece.
        self._required = set[str]()  # The keys of those without which the upload can't be judged.
        self.seen = defaultdict[str, list[Mark]](list)  # By a capture's key, as are their ranks.
        self.ranks = defaultdict[str, set[int]](set)

    def want(self, holder: Segment, marks: Iterable[Mark]) -> None:
        self._holders[holder.key] = holder
        for index, own in _by_piece(holder, marks).items():
            self._unasked[holder.key, index] += own

    def sampled_probes(self, search: Search) -> list[Mark] | None:
        """Return some of the packets that are sought, or None if their capture's sample has too few."""
        sample, query = _sides(self._upload, search)[0].census.sample, _query_for_probes(search)
        marks = list(filter(query.covers, read_marks(sample.marks or b""))) if sample else []
        are_enough = len(marks) >= ENOUGH_MARKS or (sample and sample.is_complete)
        return self._as_probes(search, marks) if are_enough else None

    async def read_probes(self, search: Search) -> list[Mark]:
        """Read some of the packets that are sought, and with them whatever is wanted of the same seconds."""
        inner, query, marks = _sides(self._upload, search)[0], _query_for_probes(search), list[Mark]()
        seconds = range(query.first_us // US, query.last_us // US + 1)
        for index in _pieces_within(inner, query.first_us, query.last_us):
            if len(marks) < SAMPLE_MARKS and inner.pieces[index].census.end > query.first:
                wanted = self._unasked[inner.key, index]
                along = packed_marks(mark for mark in wanted if mark.time_us // US in seconds)
                wanted[:] = [mark for mark in wanted if mark.time_us // US not in seconds]
                found = await self._ask(inner, index, replace(query, probes=along))
                marks += sorted(filter(query.covers, found), key=lambda mark: mark.number)[:SAMPLE_MARKS]
        return self._as_probes(search, marks)

    async def finish(self) -> None:
        """Read, side by side, each piece of which something is still wanted."""

        async def read(key: str, index: int, marks: Sequence[Mark]) -> None:
            try:
                await self._ask(self._holders[key], index, Query(probes=packed_marks(marks)))
            except (NotFound, Refused):
                if key in self._required:  # Otherwise only tracers are sought, and a lost capture has none.
                    raise

        await all_of(read(key, index, marks) for (key, index), marks in self._unasked.items() if marks)

    def _as_probes(self, search: Search, marks: Iterable[Mark]) -> list[Mark]:
        """Return them with the earliest first, and have those sought as scouts."""
        if probes := sorted(marks, key=lambda mark: mark.time_us):
            self.want(outer := _sides(self._upload, search)[1], probes[:SCOUTS])
            self._required.add(outer.key)
        return probes

    async def _ask(self, holder: Segment, index: int, query: Query) -> list[Mark]:
        found = list(read_marks(await ask(self._pieces, holder, index, query, self._upload)))
        self.seen[holder.key] += found
        self.ranks[holder.key].update(mark.rank for mark in found)
        return found


def _sides(upload: Segment, search: Search) -> tuple[Segment, Segment]:
    """Return the capture whose packets are sought, and the one in which they are."""
    return (upload, search.other) if search.is_of_upload else (search.other, upload)


def _query_for_probes(search: Search) -> Query:
    first = search.own_first if search.is_of_upload else search.other_first
    return Query(search.first_us, search.last_us, first)


def _sighting(sought: str, holder: Segment, probes: Sequence[Mark], found: Sequence[Mark]) -> Sighting:
    there = tuple(probe.number for probe in probes if any(map(probe.is_same_as, found)))
    return Sighting(sought, holder.key, tuple(probe.number for probe in probes), there)


async def _find(pieces: Pieces, holder: Segment, probes: Sequence[Mark], upload: Segment) -> list[Mark]:
    """Return a capture's packets that are like these."""
    queries = ((index, Query(probes=packed_marks(own))) for index, own in _by_piece(holder, probes).items())
    found = await all_of(ask(pieces, holder, index, query, upload) for index, query in queries)
    return [mark for marks in found for mark in read_marks(marks)]


def _by_piece(segment: Segment, marks: Iterable[Mark]) -> dict[int, list[Mark]]:
    """Return, by each piece's index, the marks of the seconds that it covers."""
    found = defaultdict[int, list[Mark]](list)
    for second, group in groupby(marks, lambda mark: mark.time_us // US):
        own = list(group)
        for index in _pieces_within(segment, second * US, (second + 1) * US - 1):
            found[index] += own
    return found


def _pieces_within(segment: Segment, first_us: int, last_us: int) -> list[int]:
    spans = (times_us(piece.census) for piece in segment.pieces)
    return [index for index, span in enumerate(spans) if max(first_us, span[0]) <= min(last_us, span[1])]


async def ask(pieces: Pieces, segment: Segment, index: int, query: Query, upload: Segment) -> bytes:
    """Read a piece of an upload or of another capture. Raises `MayRepeat` if the other is gone."""
    try:
        if not (segment.stored or segment.path):
            raise NotFound(f"{segment.origin} is no longer kept")
        return await pieces.search(segment, index, query)
    except (NotFound, Refused) as error:  # This release may refuse a file that format 1 took.
        if segment is upload:
            raise
        raise uncomparable(segment, "covers the same time as") from error
