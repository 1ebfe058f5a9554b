"""The services that releases 0.7.0 to 0.10.0 stored: an IP protocol and the lower of a packet's two ports.

A service's number has the protocol above 17 bits for the port. Each is one more than its value, or 0 if the
packet shows none. A link has two cells for a service: the last word of one is twice that number and it counts
packets, and the next counts their bytes. Such cells are only read.
"""

import numpy as np

from hypersum.matrix.cells import Cells

PORT_BITS = 17


def service_word(service: int, *, of_bytes: bool) -> int:
    return 2 * service + of_bytes


def links_with(cells: Cells, word: int) -> Cells:
    """Return the cells with this `service_word`, as those of an ordinary matrix."""
    kept = np.flatnonzero(cells.keys[:, -1] == word)
    links = np.ascontiguousarray(cells.keys.take(kept, axis=0)[:, :-1])
    return Cells(cells.section.links, links, cells.counts.take(kept))
