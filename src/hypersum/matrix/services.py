"""Cells whose keys end in a service, which is an IP protocol and the lower of a packet's two ports.

A service's number has the protocol above 17 bits for the port. Each is one more than its value, or 0 if the
packet shows none. A link has two cells for a service: the last word of one is twice that number and it counts
packets, and the next counts their bytes. So the matrix is added, stored and checked like any other.
"""

import numpy as np

from hypersum.matrix.cells import Cells, Words
from hypersum.matrix.keys import Section

PORT_BITS = 17


def service_word(service: int, *, of_bytes: bool) -> int:
    return 2 * service + of_bytes


def paired(section: Section, keys: Words, packets: Words, sizes: Words) -> Cells:
    """Return the cells of sorted keys that end in a service's number."""
    both = np.repeat(keys, 2, axis=0)
    both[:, -1] <<= np.uint64(1)
    both[1::2, -1] |= np.uint64(1)
    return without_zeros(Cells(section, both, np.stack([packets, sizes], axis=1).reshape(-1)))


def without_zeros(cells: Cells) -> Cells:
    """A capture may state a wire length of 0, and no stored count is 0."""
    return cells if cells.counts.all() else cells[cells.counts > 0]


def links_of(cells: Cells) -> Words:
    """Return a view of their keys without any service."""
    return cells.keys[:, : cells.section.without_service.words]


def links_with(cells: Cells, word: int) -> Cells:
    """Return the cells with this `service_word`, as those of an ordinary matrix."""
    kept = np.flatnonzero(cells.keys[:, -1] == word)
    links = np.ascontiguousarray(cells.keys.take(kept, axis=0)[:, :-1])
    return Cells(cells.section.without_service, links, cells.counts.take(kept))
