"""The packets that two files of one tap both have, as after a writer's restart or with time slices.

    The packets that both have, from the beginning of one of two files to the end of one, are a *run*. It is
    left out of the file that comes later. Any other packets that they are shown to have in common refuse it.

A false match would lose packets, so only a reading shows a run (`work/collating.py`). Samples merely choose
what to read. What a receipt leaves out are its *holes*. They never change, and earlier receipts of the same
day have their packets, but for `crossings.py`. See journal/overlapping-files.md.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import lru_cache
from itertools import groupby, pairwise
from operator import attrgetter
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from hypersum.capture import holes
from hypersum.capture.census import SHARED_START
from hypersum.capture.holes import Holes
from hypersum.capture.sample import SAMPLE_MARKS, US, End, Mark, read_marks
from hypersum.capture.window import Position
from hypersum.plan.crossings import left_to
from hypersum.plan.ledger import ROTATION_S, Ledger
from hypersum.plan.receipt import Common, Receipt, Segment
from hypersum.plan.sharing import share_a_header
from hypersum.plan.spans import HOUR_US, NO_TIME, Span, common_span, meet, own_span
from hypersum.plan.writers import SKEW_US, Writers

USUAL_SKEW_US = 50  # Between two writers' stamps of one packet.
DISORDER_US = 1000  # The queues of one interface seldom give a writer packets further out of order.
EDGE_MARKS = 4  # A file may seem to reach further than so many of its marks, by one packet with a wrong time.


class Collation(Struct, frozen=True):
    """The job of matching an upload's packets with another capture's, in the time that both cover."""

    other: Segment
    common_us: Span
    own_us: Span  # The time of each, outside which its packets are strays.
    other_us: Span
    sign_us: int | None  # The time of a packet that both samples have.
    known: tuple[Common, ...]  # What other parts of the two files have in common.
    sequel: Segment | None = None  # The append that continues the other.
    prequel: Segment | None = None  # What the upload continues.
    writers: Writers = Writers.UNKNOWN
    is_mirrored: bool = False  # A sample has some packet twice.
    ends: tuple[End, ...] = ()  # Those of the other that an overlap would have. They outlast its bytes.


class Collated(Struct, frozen=True):
    upload: str  # The other's. If its bytes were gone, a re-send may bring new ones.
    was_known: bool  # Whether the two files were known to overlap.
    common: Common | None = None
    is_shared: bool = False  # They have packets in common that can't be left out.
    is_apart: bool = False  # All their common time was read, and no header is in both but a mirror's.
    writers: Writers = Writers.UNKNOWN  # What was known of them.
    is_doubtful: bool = False  # They match, but so briefly that their tap's other files have a say.
    ends: tuple[int, ...] = ()  # If the other has gone: the upload's packets that are its first or last.

    def answers(self, collation: Collation) -> bool:
        return self.is_apart or self.was_known or (not collation.known and self.writers == collation.writers)


def may_be_one(mark: Mark, other: Mark) -> bool:
    """Whether they may be one packet, as two writers have stamped it."""
    is_near = mark.rank == other.rank and abs(mark.time_us - other.time_us) <= SKEW_US
    return is_near and other.is_same_as(mark._replace(time_us=other.time_us))


class _Marks(NamedTuple):
    by_order: dict[tuple[int, int], Mark]  # Without strays.
    by_rank: dict[int, list[Mark]]
    limit: tuple[int, int]  # It has every packet below this order.
    amid_us: Span  # The time in which its capture surely was being written.
    has_duplicates: bool

    def lack_one_of(self, other: "_Marks") -> bool:
        first_us, last_us = self.amid_us
        own = (order for order in other.by_order if order < self.limit and first_us < order[1] < last_us)
        return any(not self.has(other.by_order[order]) for order in own)

    def has(self, mark: Mark) -> bool:
        return any(may_be_one(mark, one) for one in self.by_rank.get(mark.rank, ()))

    def have_one_of(self, other: "_Marks") -> bool:
        return any(
            self.has(mark)
            for rank in self.by_rank.keys() & other.by_rank.keys()
            for mark in other.by_rank[rank]
            if mark.content
        )


@lru_cache(1024)  # An append meets a receipt or two of each of its tap's threads.
def _marks(data: bytes, own_us: Span) -> _Marks:
    marks = list(read_marks(data))
    by_order = {mark.order: mark for mark in reversed(marks) if own_us[0] <= mark.time_us <= own_us[1]}
    amid = sorted({time_us for _, time_us in by_order})[EDGE_MARKS - 1 : 1 - EDGE_MARKS]
    limit = marks[-1].order if len(marks) == SAMPLE_MARKS else (2**32, 0)
    by_rank = {rank: list(own) for rank, own in groupby(by_order.values(), attrgetter("rank"))}
    has_duplicates = any(one.content == its.content and may_be_one(one, its) for one, its in pairwise(marks))
    return _Marks(by_order, by_rank, limit, (amid[0], amid[-1]) if amid else NO_TIME, has_duplicates)


def _lies_in(inner: Span, outer: Span, margin_us: int = 0) -> bool:
    return outer[0] + margin_us <= inner[0] and inner[1] <= outer[1] - margin_us


def _are_marked_apart(*segments: Segment) -> bool:
    """Whether two samples have all their packets, and no header is in both. A reading would say no more."""
    samples = (one.census.sample for one in segments)
    marks = [one.marks for one in samples if one and one.marks and one.is_complete]
    return len(marks) == len(segments) and not share_a_header(*marks)


def collation(
    new: Receipt, earlier: Receipt, known: tuple[Common, ...], *, is_suspect: bool
) -> Collation | None:
    """Return the reading that two of a tap's files need, unless their samples rule out a common run."""
    own, other = new.segment, earlier.segment
    if not (known or is_suspect) and _are_marked_apart(own, other):
        return None
    own_us, other_us = spans = own_span(new, HOUR_US), own_span(earlier, HOUR_US)
    common_us = common_span(new, earlier, spans) if own.days == other.days else meet(own_us, other_us)
    gap = meet(*spans)
    has_just_begun = not own.start or bool(own.parent and not other.start)
    reach_us = SKEW_US if known else USUAL_SKEW_US * has_just_begun
    if common_us[0] > common_us[1] and 0 < gap[0] - gap[1] <= reach_us:
        common_us = gap[::-1]
    first_us, last_us = common_us
    # A file that has grown adds only its end. What was known of it is lost only if it had no `start`.
    is_counted = last_us < new.hours[0].first_s * US and not 0 < new.first < SHARED_START
    if first_us > last_us or is_counted:
        return None
    ours, theirs = (
        _marks(one.census.sample.marks or b"" if one.census.sample else b"", span)
        for one, span in ((own, own_us), (other, other_us))
    )
    alike = ((ours.by_order[at], theirs.by_order[at]) for at in ours.by_order.keys() & theirs.by_order.keys())
    signs = [
        mark.time_us
        for mark, its in alike
        if first_us < last_us  # A rotation may part a mirror's two copies of a packet.
        if mark.is_same_as(its) and not (own.head == other.head and mark.number == its.number < SHARED_START)
    ]
    is_suspect = is_suspect or ours.have_one_of(theirs)
    # One that lies well within the other is wholly common or not at all, which `sharing.py` finds sooner.
    is_within = any(
        _lies_in(span, marks.amid_us) or (one.parent and _lies_in(span, outer, ROTATION_S * US))
        for one, span, marks, outer in ((own, own_us, theirs, other_us), (other, other_us, ours, own_us))
    )
    if (
        signs
        or known
        or is_suspect
        or not (is_within or ours.lack_one_of(theirs) or theirs.lack_one_of(ours))
    ):
        job = Collation(other, common_us, own_us, other_us, min(signs, default=None), known)
        is_mirrored = ours.has_duplicates or theirs.has_duplicates
        # A rotation's files may be a little out of order, and have a mirror's copies of one packet.
        is_deep = gap[1] - gap[0] > (SKEW_US if is_mirrored else DISORDER_US)
        # Unrelated files may begin with one packet.
        ends = tuple(end for end in _ends(other, gap) if is_deep and end.after != own.head)
        return replace(job, is_mirrored=is_mirrored, ends=ends)
    return None


def _ends(segment: Segment, common_us: Span) -> tuple[End, ...]:
    """Return its first and last packet, if they lie in some time and in the day that has this copy."""
    if not (sample := (census := segment.census).sample):
        return ()
    first = End(0, sample.first_us, Position().identity, b"" if segment.parent else census.head)
    last = End(census.end - 1, sample.last_us, census.before_last, census.identity)
    hours = {hour.epoch_hour for hour in census.hours}
    return tuple(
        end
        for end in (first, last)
        if end.before and end.after and end.time_us // HOUR_US in hours
        if common_us[0] <= end.time_us <= common_us[1]
    )


def _narrowed(span: Span, other: Span) -> Span:
    """Of a file that crosses midnight, each day knows one end."""
    return both if (both := meet(span, other))[0] <= both[1] else span


def one_for_each(jobs: Iterable[Collation]) -> tuple[Collation, ...]:
    """Join those that several days ask for with one capture, since a run may go through them all."""
    joined: dict[str, Collation] = {}
    for job in sorted(jobs, key=lambda one: one.other.is_readable):
        before = joined.get(job.other.key, job)
        times_us = *before.common_us, *job.common_us
        own_us, other_us = _narrowed(job.own_us, before.own_us), _narrowed(job.other_us, before.other_us)
        common_us, writers = (min(times_us), max(times_us)), max(job.writers, before.writers)
        ends = tuple(dict.fromkeys((*before.ends, *job.ends)))
        joined[job.other.key] = replace(
            job, common_us=common_us, own_us=own_us, other_us=other_us, writers=writers, ends=ends
        )
    return tuple(joined.values())


def known_between(
    own: Segment, other: Segment, commons: Iterable[Common], ledgers: Iterable[Ledger]
) -> tuple[Common, ...]:
    """Return the first that their two files are known to have in common, and all that is in either part."""
    known = {one for ledger in ledgers for one in ledger.between.get((own.sure_file, other.sure_file), ())}
    known.update(one for one in commons if one.file == other.sure_file)
    ordered = sorted(known, key=attrgetter("ours", "theirs"))
    near = (one for one in ordered[1:] if _reaches(one.ours, own) or _reaches(one.theirs, other))
    return *ordered[:1], *near


def _reaches(ranges: Holes, segment: Segment) -> bool:
    return ranges[0][0] < segment.end and segment.first < ranges[-1][1]


def paired_elsewhere(own: Segment, job: Collation) -> tuple[Holes, Holes]:
    """Return the packets of each whose pairs are in another part of the other's file. None may have two."""
    apart = [one for one in job.known if not (_reaches(one.ours, own) and _reaches(one.theirs, job.other))]
    return (
        holes.joined(hole for one in apart for hole in one.ours),
        holes.joined(hole for one in apart for hole in one.theirs),
    )


def inherited(segment: Segment, first: int, ledger: Ledger) -> Holes:
    """Return the holes of the beginning that others add. If those are lost, it is added in their place."""
    found = ((ledger.index_of(fact.other), min(fact.shared, first)) for fact in segment.comparisons)
    own = ((ledger.receipts[at].segment.holes, end) for at, end in found if at is not None)
    return holes.joined(hole for theirs, end in own for hole in holes.within(theirs, segment.first, end))


def holes_of(new: Receipt, commons: Sequence[Common], day: int, ledgers: Mapping[int, Ledger]) -> Holes:
    """Return those that it has inherited, and the runs that it has in common with a day's receipts."""
    own = holes.joined(hole for one in commons for hole in left_to(one, day, ledgers))
    return holes.joined((*new.segment.holes, *holes.within(own, new.first, new.segment.end)))


def resting_on(lost: Iterable[Receipt], ledger: Ledger) -> Iterator[tuple[Receipt, int]]:
    """Yield the other receipts that leave packets to these, and how many at most."""
    keys, ranges = {one.segment.key for one in lost}, defaultdict[int, list[tuple[int, int]]](list)
    for common in (one for key in keys for one in ledger.commons.get(key, ())):
        if common.other not in keys and (index := ledger.index_of(common.other)) is not None:
            ranges[index] += common.theirs
    for index, own in sorted(ranges.items()):
        left = (receipt := ledger.receipts[index]).segment.holes
        if packets := sum(holes.size(holes.within(left, *one)) for one in holes.joined(own)):
            yield receipt, packets
