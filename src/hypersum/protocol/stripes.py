"""A capture cut into k data stripes and one parity stripe, any k of which rebuild it.

With the whole copy that the counting node keeps, that survives any two losses, and moves
1 + 1/k times the capture over the network where two more whole copies would move twice.
"""

from collections.abc import Sequence

import numpy as np

UNIT_BYTES = 2**18  # Row r of the file is k units, and data stripe j holds unit j of every row.


def parity(units: Sequence[bytes | memoryview], size: int) -> bytes:
    """XOR the units, which are padded with zeros or cut to `size`."""
    total = np.zeros(size, np.uint8)
    for unit in units:
        total[: len(unit)] ^= np.frombuffer(unit, np.uint8)[:size]
    return total.tobytes()


def span(stripe: int, data_stripes: int, row: int) -> tuple[int, int]:
    """Return the offset and size of the file's bytes that a stripe's unit in `row` is made from."""
    start = row * data_stripes * UNIT_BYTES
    if stripe == data_stripes:
        return start, data_stripes * UNIT_BYTES
    return start + stripe * UNIT_BYTES, UNIT_BYTES


def unit_of(data: bytes) -> bytes:
    """Return the stripe's unit for the bytes that `span` named."""
    if len(data) <= UNIT_BYTES:
        return data
    view = memoryview(data)
    return parity([view[at : at + UNIT_BYTES] for at in range(0, len(data), UNIT_BYTES)], UNIT_BYTES)


def unit_sizes(file_size: int, data_stripes: int, row: int) -> list[int]:
    """Return the size of each stripe's unit in a row. The parity's is the first's."""
    sizes = [max(0, min(UNIT_BYTES, file_size - span(j, data_stripes, row)[0])) for j in range(data_stripes)]
    return [*sizes, sizes[0]]
