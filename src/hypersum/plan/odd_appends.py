"""Which appends are judged as a file is, and how far a growing file has got past a counted one. No I/O.

Live taps' appends all meet one another, and to compare those would cost the square of the taps. But a file
that has added records of its own is no copy, and one that lacks a counted file's first records is no merge
of that. So only an append that may still decide either is *odd*. See journal/bugs/N1205.md.
"""

from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from hypersum.capture.census import HourCount, Span
from hypersum.capture.sample import HOUR_US, read_marks
from hypersum.plan.files import stray_runs
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Segment
from hypersum.plan.strays import time_of

RECORD_BYTES = 8  # Those of a mark that are the same in every capture which has its record.


def with_disorder(span: Span, segments: Iterable[Segment]) -> Span:
    """Each hour knows only its own disorder, so a step back between two may be as long as all of it."""
    is_ordered = all(not one.census.sample or one.census.sample.is_ordered for one in segments)
    if is_ordered or span.first_us // HOUR_US == span.last_us // HOUR_US:
        return span
    return replace(span, disorder_us=span.last_us - span.first_us)


def run_with_beginning(hours: Iterable[HourCount], theirs: Span) -> Span | None:
    """Return the time of the run of hours, stray or not, that may have another file's first record."""
    runs = (span for _, span in stray_runs(hours, ()))
    latest_us = theirs.first_us + theirs.disorder_us
    return next((run for run in runs if run.first_us <= latest_us and theirs.first_us <= run.last_us), None)


def passed_us(own: Segment, ours: Span, theirs: Span) -> int:
    """Return the time before which a merge that has got so far has all of a file's records."""
    return ours.last_us - max(with_disorder(ours, [own]).disorder_us, theirs.disorder_us)


def _may_have_beginning(append: Segment, other: Segment) -> bool:
    if not ((span := time_of(other.census.hours)) and (sample := append.census.sample)):
        return True
    if not (ours := run_with_beginning(append.census.hours, theirs := with_disorder(span, [other]))):
        return False
    first_us, until_us = theirs.first_us // HOUR_US * HOUR_US, passed_us(append, ours, theirs)
    lowest = next((mark for mark in read_marks(other.marks) if first_us <= mark.time_us < until_us), None)
    return not lowest or sample.has(lowest) is not False


def has_only_repeated(append: Segment, ledgers: Mapping[str, Ledger]) -> bool:
    """Whether its file may so far be just the beginning of another, or has parted from one."""
    assert append.parent
    ends = [(ledgers[name], end) for name, end in append.parent.days if name in ledgers]
    if append.comparisons or any(ledger.has_forked(append) for ledger, _ in ends):
        return True
    parents = [ledger.ending_with(append.head, end) for ledger, end in ends if end == append.parent.identity]
    return bool(parents) and not any(one and one.hours and one.tap == append.tap for one in parents)


def is_odd(append: Segment, hours: Iterable[HourCount], ledger: Ledger, listed_taps: Collection[str]) -> bool:
    """Whether it may have the beginning of a counted file, or another tap's shows its lowest mark."""
    tap, lowest = append.tap, append.marks[:RECORD_BYTES]
    is_listed = tap in listed_taps
    for hour in hours:
        for other, first_s in ledger.settled_at(hour):
            if other.chain == append.chain if other.tap == tap else is_listed and other.tap in listed_taps:
                continue
            if other.tap != tap and lowest and lowest in other.marks:
                return True
            may_begin = first_s >= hour.first_s or ((sample := other.census.sample) and not sample.is_ordered)
            if may_begin and not other.parent and _may_have_beginning(append, other):
                return True
    return False
