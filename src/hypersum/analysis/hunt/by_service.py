"""Adds up a matrix of services by service alone. A roll-up would sort every link of a scanner for that."""

from collections.abc import Iterable, Sequence

import numpy as np

from hypersum.analysis.addresses import Words
from hypersum.analysis.reductions import Reduction
from hypersum.analysis.rows import rolled_up
from hypersum.matrix.cells import Cells
from hypersum.matrix.keys import Section


class ByService(Reduction[Words], frozen=True):
    """A line for each service, in order, with its packets."""

    def apply(self, layers: Sequence[Cells]) -> Words:
        at = np.flatnonzero((words := layers[0].keys[:, -1]) & 1 == 0)  # The odd ones have bytes.
        return _added(words[at] >> np.uint64(1), layers[0].counts[at])

    @property
    def is_bounded(self) -> bool:
        return True

    def merge(self, results: Iterable[Words], section: Section) -> Words:
        return _added(*np.concatenate(list(results)).T)


def _added(services: Words, packets: Words) -> Words:
    sums = rolled_up(Cells(Section.SRC4, services[:, None], packets), 32, 32)
    return np.column_stack([sums.keys, sums.counts])
