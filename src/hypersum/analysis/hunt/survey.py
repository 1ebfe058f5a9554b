"""The pass that makes a day's profile, beside its tiles. It knows nothing of other days.

Its time and memory follow the number of rows, whatever their counts. `native/survey.c` has the loop.
"""

from collections.abc import Iterable, Sequence
from itertools import islice
from typing import Annotated, ClassVar

import numpy as np
from msgspec import Meta

from hypersum.analysis.hunt.calls import as_rows, in_two_words
from hypersum.analysis.hunt.measures import MAX_SERVED, SORTS, UNITS, WIDTH, Measure, Profile
from hypersum.analysis.jobs.reductions import Reduction
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.rows import row_of
from hypersum.matrix.cells import Cells
from hypersum.matrix.keys import Section
from hypersum.native import _loops

MOST = 4096  # Records of each sort in a profile.
_JOINED_AT_ONCE = 32
_OPEN_RECORDS = 5 * MAX_SERVED  # The first and the last host have no more, with their services and subnets.
_UNITS = np.array([UNITS[measure][:2] for measure in Measure], np.uint64)


class Survey(Reduction[bytes], frozen=True):
    """Its result is a compressed `Profile`."""

    reads_rows: ClassVar[bool] = True
    tells_taps_apart: ClassVar[bool] = False
    inside: Addresses
    most: Annotated[int, Meta(ge=1, le=MOST)] = MOST  # Of each sort in one scan. The rest are `deferred`.
    floors: Annotated[tuple[float, ...], Meta(min_length=SORTS, max_length=SORTS)] = (1.0,) * SORTS  # Sizes.

    @property
    def answer_bytes(self) -> int:
        return 1 << 16

    @property
    def is_bounded(self) -> bool:
        return True

    def apply(self, layers: Sequence[Cells]) -> bytes:
        if not (cells := as_rows(layers)):
            return Profile.joined([], MOST).compressed()
        section, heaps = cells.section, np.empty((4 * len(Measure) * MOST, 3), np.uint64)
        records = np.empty((min(len(heaps), len(Measure) * len(cells)) + _OPEN_RECORDS, WIDTH), np.uint64)
        inside = np.hstack([in_two_words(own) for own in self.inside.ends(section.address_size)])
        cuts = np.zeros(SORTS, np.uint64)
        arrays = cells.keys, cells.counts, cells.further[0], inside, _UNITS, records, heaps, cuts
        count = _loops.survey(section.words, *arrays, section.by_destination, section.has_minutes)
        ends = in_two_words(row_of(cells.keys[[0, -1], :-1]))
        return Profile(records[:count], cuts, ends).shortened(self.most, np.array(self.floors)).compressed()

    def merge(self, results: Iterable[bytes], section: Section) -> bytes:
        parts, whole = map(Profile.expanded, results), Profile.joined([], MOST)
        while some := list(islice(parts, _JOINED_AT_ONCE)):
            whole = Profile.joined([whole, *some], MOST)
        return whole.compressed()
