"""Whether an upload repeats packets of a receipt, other than in a beginning that they share.

    Two captures share packets if, in the time that both cover, the other has three quarters of one's,
    or of a beginning of those that don't repeat.

So it is with any part, merge, filtered copy or conversion, and not with two threads or two links, even if
those have some frames in common. Their samples nearly always decide. What they leave open is a `Search`,
for which a node reads the captures. Within a tap, `overlaps.py` comes first, and asks for far less.
See journal/shared-packets.md.
"""

from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import accumulate

from msgspec import Struct

from hypersum.capture.census import SHARED_START
from hypersum.capture.sample import MARK, NEVER_US, US, Mark, Sample, read_marks
from hypersum.errors import Refused
from hypersum.plan.ledger import ROTATION_S
from hypersum.plan.receipt import Receipt, Segment
from hypersum.plan.spans import common_span, days_of, meet, own_span, times_us
from hypersum.plan.strays import consecutive

SHARE = 3 / 4
ENOUGH_MARKS = 8  # Fewer may agree by chance.
BEGINNING_MARKS = 10  # A beginning needs more, since any of its lengths may agree by chance.
MIRRORED = 2  # A mirror may give a packet so many times in a row.
SEPARATE = "If they are separate observations, give --separate"


class Search(Struct, frozen=True):
    """Find out whether the packets that one of two captures has in some time are in the other."""

    other: Segment
    is_of_upload: bool  # Whether those are the upload's packets, and not the other's.
    first_us: int
    last_us: int
    own_first: int  # In each of the two, the packets before this index are accounted for.
    other_first: int
    least: int  # Fewer packets than this show nothing.
    least_beginning: int  # The same, if only the first of them are in the other.


class MayRepeat(Refused):
    """It has packets that have been counted, or may have."""


class Doubtful(MayRepeat):
    """Its tap's other files may yet show what it is. Only a caller that can wait for them is told so."""


class BeginsAlike(MayRepeat):
    """It is known to have a counted file's first packets, so nobody's word makes it a separate one."""


def refusal(other: Segment) -> Refused:
    return MayRepeat(
        f"it shares packets with {other.origin} (receipt {other.id}), which has been counted: leave it out "
        "if it is a merge, a part or a converted copy, or cut off the common time with `editcap -A` or `-B`. "
        f"{SEPARATE}"
    )


def uncomparable(other: Segment, likeness: str) -> Refused:
    return MayRepeat(
        f"it {likeness} {other.origin} (receipt {other.id}), which is no longer kept to compare with: "
        f"if it is a copy of that file, it has been counted already. {SEPARATE}"
    )


def uncomparable_beginning(other: Segment) -> Refused:
    return BeginsAlike(
        f"for {SHARED_START} packets or more, it starts like {other.origin} (receipt {other.id}), "
        "which is no longer kept to compare with: if it is a copy of that file, it has been counted already. "
        "If it goes on with other packets, cut out just those with `editcap`, and give --separate for them"
    )


def are_found(search: Search, probes: Sequence[Mark], own: Sequence[Mark], found: Sequence[Mark]) -> bool:
    """Whether enough of the probes are among the `found`. `own` are all the known marks of their capture.

    A conversion may have changed a packet's time within the second. Then its bytes must be rare, unlike
    a keepalive's or a flood's, and match one packet there.
    """
    orders = {mark.order for mark in found}

    def is_there(probe: Mark) -> bool:
        return probe.order in orders and any(map(probe.is_same_as, found))

    def alike(probe: Mark) -> list[Mark]:
        return [mark for mark in own if mark.content == probe.content]

    def is_rare(probe: Mark) -> bool:
        close = sum(abs(mark.number - probe.number) < SHARED_START for mark in alike(probe))
        return bool(probe.content) and close <= MIRRORED and all(m.rank == probe.rank for m in alike(probe))

    def is_moved(probe: Mark) -> bool:
        theirs = [mark.number for mark in found if (mark.rank, mark.content) == (probe.rank, probe.content)]
        return (
            bool(theirs)
            and is_rare(probe)
            and (len(alike(probe)) == len(theirs) == 1 or probe.number in theirs)
        )

    same = {probe for probe in probes if is_there(probe) or (len(probes) >= ENOUGH_MARKS and is_moved(probe))}
    if len(probes) >= search.least and len(same) >= SHARE * len(probes):
        return True
    if len(same) < search.least_beginning:
        return False
    later = (probe for probe in probes if probe.number >= SHARED_START)  # Unrelated files may start alike.
    rare = sorted(filter(is_rare, later), key=lambda probe: probe.number)
    totals = enumerate(accumulate(int(probe in same) for probe in rare), 1)
    return any(so_far >= max(search.least_beginning, SHARE * count) for count, so_far in totals)


@lru_cache(4)  # An upload may meet hundreds of receipts.
def _ranks_and_seconds(marks: bytes) -> tuple[set[int], set[tuple[int, int]]]:
    pairs = {(rank, time_us // US) for rank, _, _, time_us in MARK.iter_unpack(marks)}
    return {rank for rank, _ in pairs}, pairs


def share_a_header(ours: bytes, theirs: bytes) -> bool:
    """Whether two samples mark one header at any time. Only the first is parsed, and it is remembered."""
    return not _ranks_and_seconds(ours)[0].isdisjoint(memoryview(theirs).cast("I")[:: MARK.size // 4])


def share_ranks(ours: bytes, theirs: bytes) -> bool:
    """Whether two samples mark one header in one second. Low ranks alone are often equal by chance."""
    if not share_a_header(ours, theirs):
        return False
    _, pairs = _ranks_and_seconds(ours)
    return any((rank, time_us // US) in pairs for rank, _, _, time_us in MARK.iter_unpack(theirs))


def _comparable(inner: Sample, outer: Sample, first_us: int, last_us: int) -> Iterator[Mark]:
    """Yield the marks of one sample in a time that the other would have too, if it had their packets."""
    assert inner.marks is not None and outer.marks is not None
    limit = None if outer.is_complete else MARK.unpack_from(outer.marks, -MARK.size)[::3]
    for fields in MARK.iter_unpack(inner.marks):
        if limit and fields[::3] >= limit:  # Its rank and its time.
            return
        if first_us <= fields[-1] <= last_us:
            yield Mark(*fields)


def _decided(search: Search, ours: Sample, theirs: Sample, *, is_alike: bool) -> bool | None:
    """Return the answer to a search, or None if the samples don't give it."""
    inner, outer = (ours, theirs) if search.is_of_upload else (theirs, ours)
    comparable = _comparable(inner, outer, search.first_us, search.last_us)
    is_exact = inner.is_complete and outer.is_complete
    if not is_alike:
        return False if is_exact or any(comparable) else None
    inner_first, outer_first = (search.own_first, search.other_first)[:: 1 if search.is_of_upload else -1]
    probes = [mark for mark in comparable if mark.number >= inner_first]
    found = [mark for mark in read_marks(outer.marks or b"") if mark.number >= outer_first]
    if is_exact or len(probes) >= ENOUGH_MARKS:
        return are_found(search, probes, list(read_marks(inner.marks or b"")), found)
    ranks = {mark.rank for mark in found}
    return False if sum(mark.rank in ranks for mark in probes) < SHARE * len(probes) else None


def _are_days_apart(one: Receipt, other: Receipt) -> bool:
    """Whether some run of consecutive days has packets of only one of two files.

    It isn't so if the longer file merely goes on past midnight.
    """
    ours, theirs = days_of(one), days_of(other)
    return any(ours.isdisjoint(run) or theirs.isdisjoint(run) for run in consecutive(sorted(ours | theirs)))


def searches(new: Receipt, earlier: Receipt, shared: int) -> list[Search]:
    """Return what is left to find out before a `new` receipt is added beside an `earlier` one.

    The two begin with the same `shared` packets. Raises Refused if the samples show that they share others.
    """
    own, other = new.segment, earlier.segment
    # The last packet of one may differ because a cut has spoiled it, but only a conversion moves it by days.
    if shared and shared + 1 == min(own.end, other.end) and _are_days_apart(new, earlier):
        raise refusal(other)
    # A deletion may have left only the packet that a conversion has moved, and no sample to know the rest by.
    is_remnant = not (other.census.sample or other.old or own.parent) and own.days != other.days
    do_part = own.head == other.head and other.first <= shared < min(own.end, other.end)
    if is_remnant and do_part and _are_days_apart(new, earlier):
        raise refusal(other)
    if not new.hours:
        return []
    (own_from, own_to), (other_from, other_to) = spans = own_span(new), own_span(earlier)
    added, known = (0, NEVER_US), times_us(other.census)
    if new.first > own.first:  # A file that has grown is judged only by the time that it adds.
        added = new.hours[0].first_s * US, NEVER_US
        own_from = max(own_from, added[0])
    # Of an older receipt only the seconds are known, and its neighbours begin and end in the outer ones.
    is_vague = not other.census.sample and other_to - other_from < (ROTATION_S + 1) * US
    if not (other.census.sample or is_vague):
        other_from, other_to, known = other_from + US, other_to - US, (known[0] + US, known[1] - US)
    first_us, last_us = meet(common_span(new, earlier, spans), added, known)
    common_us = last_us - first_us
    is_mostly_common = 2 * common_us >= own_to - own_from, is_vague or 2 * common_us >= other_to - other_from
    is_brief = common_us <= ROTATION_S * US and not any(is_mostly_common)  # As between two rotations.
    if common_us < 0 or (is_brief and not common_us):
        return []
    skipped = shared + bool(shared)  # With the packet at which they part.
    own_first, other_first = max(new.first, skipped), max(other.first, skipped)
    is_same_file = own.begins_like(other) and (own.first >= other.end or other.first >= own.end)
    if own_first >= own.end or other_first >= other.end or is_same_file:
        return []
    least = ENOUGH_MARKS if is_brief else 1
    least_beginning = 1 if shared >= SHARED_START else BEGINNING_MARKS  # They are known to have one source.
    both = [
        Search(other, side, first_us, last_us, own_first, other_first, least, least_beginning)
        for side in (True, False)
    ]
    ours, theirs = own.census.sample, other.census.sample
    if not (ours and theirs) or ours.marks is None or theirs.marks is None:
        return [] if is_brief else both
    is_alike = share_ranks(ours.marks, theirs.marks)
    if is_brief and not is_alike:
        return []
    answers = [_decided(search, ours, theirs, is_alike=is_alike) for search in both]
    if any(answers):
        raise refusal(other)
    # Without a sign, a short overlap is worth a reading only within one tap, where a writer was restarted.
    is_suspect = is_alike or (own.tap == other.tap and answers == [None, None])
    # The longer may be a filter of a merge. If it isn't sparser, the search for the shorter one shows that.
    rates = [
        (one.end - one.first) / max(1, to - since)
        for one, (since, to) in zip((own, other), spans, strict=True)
    ]
    may_be_filter = (any(is_mostly_common) and rate < SHARE * its for rate, its in (rates, rates[::-1]))
    open_ = zip(both, answers, is_mostly_common, may_be_filter, strict=True)
    return [search for search, answer, *signs in open_ if answer is None and (is_suspect or any(signs))]
