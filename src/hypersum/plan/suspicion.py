"""What a worker must read to learn whether an upload is a copy or a merge, and what it has found so far.

`guard.py` has the rule and asks, and `work/proving.py` answers.
"""

from msgspec import Struct

from hypersum.capture.census import HourCount
from hypersum.capture.sample import Mark, Ranges
from hypersum.plan.receipt import Segment


class Portion(Struct, frozen=True):
    """The records of one capture that count."""

    segment: Segment
    ranges: Ranges


class CopyTest(Struct, frozen=True):
    """Asks whether some counted captures, the `holders`, have all of the upload's records between them."""

    ranges: Ranges  # The records that it would add,
    hours: tuple[HourCount, ...]  # and their hours,
    lost_days: tuple[str, ...]  # but for these days, which a file that it crosses has lost.
    holders: tuple[Portion, ...]
    crossing: frozenset[str]  # The uploads of the files that it crosses.
    scout: Mark | None  # One of its records, which is sought first,
    unread: frozenset[str]  # in the uploads whose receipts can't say that they lack it.


class MergeTest(Struct, frozen=True):
    """Asks whether the upload has all the records of one counted file."""

    name: str  # The file's first upload.
    portions: tuple[Portion, ...]  # A followed file has several.
    hours: tuple[HourCount, ...]
    marks: bytes  # Some of its records, which are sought first.
    is_kept: bool  # Otherwise those marks stand for it.
    first: int  # The upload is searched from this record on.


class Suspicion(Struct, frozen=True):
    """The readings that an upload needs before it is counted."""

    copy: CopyTest | None
    merges: tuple[MergeTest, ...]
    is_excused: bool  # If it is a copy, nothing need wait for it.

    @property
    def others(self) -> list[Portion]:
        """The counted captures that may be read."""
        return [*(self.copy.holders if self.copy else ()), *(p for one in self.merges for p in one.portions)]


class Findings(Struct, frozen=True):
    """What the readings for one upload have shown. Counted captures go by their uploads' ids."""

    absent: frozenset[tuple[int, str]] = frozenset()  # The index of one of its records, and who lacks that.
    compared: frozenset[str] = frozenset()  # It is no copy of these.
    unmerged: frozenset[str] = frozenset()  # It lacks some record of each of these.
    gone: frozenset[str] = frozenset()  # Their bytes are lost.
