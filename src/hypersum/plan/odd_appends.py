"""Which appends are judged as a file is: as a merge, and against other taps' files. No I/O.

Live taps' appends all meet one another, and to compare those would cost the square of the taps. But a copy or
a merge is made from a file that was there before, which has come whole or has been compacted since.
See journal/bugs/N1205.md.
"""

from collections.abc import Collection, Iterable

from hypersum.capture.census import HourCount
from hypersum.capture.sample import MARK, Mark
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Segment

RECORD_BYTES = 8  # Those of a mark that are the same in every capture which has its record.


def _may_have_all(append: Segment, other: Segment) -> bool:
    ours, theirs = append.packed.census.sample, other.packed.census.sample
    if not (ours and theirs and theirs.marks):
        return True
    lowest = MARK.unpack_from(theirs.marks)
    return ours.first_us <= theirs.first_us and ours.has(Mark._make(lowest)) is not False


def is_odd(append: Segment, hours: Iterable[HourCount], ledger: Ledger, listed_taps: Collection[str]) -> bool:
    """Whether it may have all of such a file, or another tap's shows its lowest mark.

    To read each file whose sample can't tell would cost every append that meets a long one.
    """
    tap, lowest = append.tap, append.marks[:RECORD_BYTES]
    is_listed = tap in listed_taps
    for hour in hours:
        for other, first_s in ledger.settled_at(hour):
            if other.begins_like(append) if other.tap == tap else is_listed and other.tap in listed_taps:
                continue
            if other.tap != tap and lowest and lowest in other.marks:
                return True
            if first_s >= hour.first_s and not other.parent and _may_have_all(append, other):
                return True
    return False
