"""What a worker must read to learn whether an upload is a copy or a merge, and what it has found so far.

`guard.py` has the rule and asks, a page at a time. `work/proving.py` keeps the pages, and answers after the
last. The coordinator keeps nothing: each offer brings back the `Progress` of the page before.
"""

from msgspec import Struct

from hypersum.capture.census import HourCount
from hypersum.capture.sample import Mark, Ranges, Ranks
from hypersum.plan.receipt import Segment

Cursor = dict[str, int]  # By day, how many of its receipts have been gone through.
Place = tuple[str, str]  # A receipt's day and key.


class Portion(Struct, frozen=True, gc=False):
    """Some records of one capture."""

    segment: Segment
    ranges: Ranges


class ScoutTest(Struct, frozen=True):
    """Asks whether one record of the upload is in some captures, whose receipts can't rule that out."""

    scout: Mark
    unread: tuple[Portion, ...]


class Holder(Struct, frozen=True, array_like=True, gc=False):
    """What one receipt adds, in the upload's time."""

    portion: Portion
    crosses: bool  # Its file crosses the upload.
    number: int  # The receipt's.
    compacts_from: int  # An earlier page may have had the receipts that it has replaced.


class CopyTest(Struct, frozen=True):
    """Asks whether the `holders` of all its pages have all of the upload's records between them."""

    ranges: Ranges  # The records that it would add,
    hours: tuple[HourCount, ...]  # and their hours, outside the `lost_days`.
    holders: tuple[Holder, ...]


class Suspect(Struct, frozen=True, array_like=True, gc=False):
    """Asks whether the upload has some marked records of a counted file. If so, its `MergeTest` is sent."""

    place: Place
    marks: bytes
    first: int  # The upload is searched from this record on.


class MergeTest(Struct, frozen=True):
    """Asks whether the upload has all the records of one counted file, or if it grows, all so far."""

    name: str  # The key of the file's longest capture.
    source: str  # For the refusal.
    suspect: Suspect
    portions: tuple[Portion, ...]  # A followed file has several. With none, its marks stand for it.
    hours: tuple[HourCount, ...]
    # The times that a growing upload has reached but not passed. It need only have the records before them.
    reached_us: tuple[int, int] | None = None


class Progress(Struct, frozen=True):
    """How far the pages have got."""

    stamp: bytes = b""  # Of all that they rest on. Once that changes, they begin again.
    surveyed: Cursor = {}  # For suspects, and for the next.
    lost_days: tuple[str, ...] = ()  # Those of the upload's that a file which it crosses has lost.
    gathered: Cursor | None = None  # For holders. None while a scout may make that needless.


class Suspicion(Struct, frozen=True):
    """A page of the readings that an upload needs before it is counted."""

    progress: Progress
    is_first: bool  # Any earlier pages are void.
    is_last: bool
    is_excused: bool  # If it is a copy, nothing need wait for it.
    scouting: ScoutTest | None = None
    copy: CopyTest | None = None
    suspects: tuple[Suspect, ...] = ()
    merges: tuple[MergeTest, ...] = ()
    served: int = 0  # Those are for so many of the `wanted`.

    @property
    def keys(self) -> list[str]:
        """Those of the counted captures that it asks about."""
        portions = (
            *(self.scouting.unread if self.scouting else ()),
            *(one.portion for one in (self.copy.holders if self.copy else ())),
            *(portion for one in self.merges for portion in one.portions),
        )
        return [*(one.segment.key for one in portions), *(one.place[1] for one in self.suspects)]


class Findings(Struct, frozen=True):
    """What the readings for one upload have shown. Counted captures go by their uploads' ids."""

    progress: Progress = Progress()
    is_open: bool = False  # Some of the pages so far have yet to be answered.
    absent: frozenset[tuple[int, str]] = frozenset()  # The index of one of its records, and who lacks that.
    gone: frozenset[str] = frozenset()  # Their bytes are lost.
    wanted: tuple[Place, ...] = ()  # Of some suspects whose marks it has.
    ranks: Ranks = Ranks()  # Its own, once new suspects have come during a reading.
