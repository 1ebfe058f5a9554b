"""Says in which hours some hosts met their new peers, without sending the peers over the network."""

from collections.abc import Iterable, Sequence

import numpy as np
from msgspec import Struct

from hypersum.analysis.addresses import Addresses, Words
from hypersum.analysis.hunt.tables import PROBE_PACKETS
from hypersum.analysis.reductions import TILE_BYTES, Reduction
from hypersum.analysis.rows import column_of, range_sums, row_of, run_starts
from hypersum.matrix.cells import Cells, add
from hypersum.matrix.keys import Section
from hypersum.periods import HOURS

# A link's tag has a bit for each of its hours, and these two.
INSIDE, PROBED = 1 << len(HOURS), 2 << len(HOURS)


class Meetings(Struct, frozen=True, array_like=True):
    """How many new links each host has with each tag. The hosts are in order."""

    hosts: Words
    tags: Words
    links: Words


class Meet(Reduction[Meetings], frozen=True):
    """The layers are a day's hours, and then the sum of the earlier days if there are any."""

    inside: Addresses

    @property
    def answer_bytes(self) -> int:
        return TILE_BYTES

    def apply(self, layers: Sequence[Cells]) -> Meetings:
        day = add(hours := layers[: len(HOURS)])
        bits = [Cells(day.section, own.keys, np.full_like(own.counts, 1 << n)) for n, own in enumerate(hours)]
        sorts = INSIDE * self.inside.holds(column_of(day.keys)) + PROBED * (day.counts <= PROBE_PACKETS)
        before = range_sums(np.hstack([day.keys, day.keys]), layers[len(HOURS) :])[:, 0]
        new = np.flatnonzero(~before.any(axis=0))
        tags = (add(bits).counts | sorts.astype(np.uint64))[new]
        return _added(row_of(day.keys[new]), tags, np.ones_like(tags))

    def merge(self, results: Iterable[Meetings], section: Section) -> Meetings:
        columns = zip(*((part.hosts, part.tags, part.links) for part in results), strict=True)
        return _added(*map(np.concatenate, columns))


def _added(hosts: Words, tags: Words, links: Words) -> Meetings:
    if not len(tags):
        return Meetings(hosts, tags, links)
    order = np.lexsort((lines := np.column_stack([hosts, tags])).T[::-1])
    starts = run_starts(lines[order])
    return Meetings(hosts[order[starts]], tags[order[starts]], np.add.reduceat(links[order], starts))
