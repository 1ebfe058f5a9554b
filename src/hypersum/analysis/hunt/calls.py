"""Prepares rows of the table for a hunt's loops. A day that has only links gets rows with no service."""

from collections.abc import Sequence

import numpy as np

from hypersum.analysis.shared.addresses import Words
from hypersum.analysis.shared.rows import find
from hypersum.errors import HypersumError
from hypersum.matrix.cells import MORE_VALUES, Cells, add
from hypersum.matrix.keys import Section
from hypersum.matrix.table import last_words
from hypersum.periods import HOURS


def as_rows(layers: Sequence[Cells]) -> Cells:
    """Return the one layer of a table, or make rows of 24 hours of links, and perhaps 24 of their bytes."""
    section, rows = layers[0].section, []
    if section.links is Section.UNADDRESSED or len(layers) not in ((1,) if section.in_table else (24, 48)):
        raise HypersumError("a hunt needs addresses, and a table or a layer for each hour")
    if section.in_table:
        return layers[0]
    for hour, links in zip(HOURS, layers, strict=False):
        more = np.zeros((len(links), MORE_VALUES), np.uint64)
        for sizes in layers[len(HOURS) + hour :: len(HOURS)]:
            own, at = find(sizes.keys, links.keys)
            more[at, 0] = sizes.counts[own]
        words = np.full(len(links), last_words(section.rows, time=hour))
        rows.append(Cells(section.rows, np.column_stack([links.keys, words]), links.counts, more))
    return add(rows)


def in_two_words(addresses: Words) -> Words:
    return np.pad(addresses.astype(np.uint64), [(0, 0), (2 - addresses.shape[1], 0)])
