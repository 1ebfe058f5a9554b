"""What a quick round knows of a tile without reading it: for each section, the sums over its layers.

Packets and fingerprints add, so those are exact. A cell that several layers have is counted for each.
"""

from collections import defaultdict
from collections.abc import Iterable

from hypersum.matrix.keys import Section
from hypersum.matrix.summary import Row, Rows, SectionSummary, Summary
from hypersum.plan.manifest import Sums


def sums_of(summary: Summary) -> Sums:
    return tuple((at, part.cells, part.packets, part.fingerprint) for at, part in summary.sections.items())


def add_sums(added: Iterable[Sums], *, less: Iterable[Sums] = ()) -> Sums:
    totals = defaultdict[Section, list[int]](lambda: [0, 0, 0])
    for sign, several in (1, added), (-1, less):
        for section, *values in (part for sums in several for part in sums):
            totals[section] = [a + sign * b for a, b in zip(totals[section], values, strict=True)]
    return tuple((at, cells, packets, mark % 2**64) for at, (cells, packets, mark) in sorted(totals.items()))


def bare_summary(sums: Sums) -> Summary:
    """Return one with no rows and no top lists, of which only `total` and `unaddressed` are exact."""
    rest = (), Row(b"", 0, 0), Rows(), None
    return Summary({at: SectionSummary(cells, packets, mark, *rest) for at, cells, packets, mark in sums})
