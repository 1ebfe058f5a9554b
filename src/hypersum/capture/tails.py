"""Judge a file's last record, which has a whole header and claims more bytes than are left.

Either the file was cut there, or a length is damaged and whole records lie hidden in the tail.
Calling damage a cut would drop those packets, so each test looks for a sign of them that a
packet's own bytes would hardly show. `order` is `<` or `>`.
"""

import numpy as np

from hypersum.capture.window import UNTIMED

_EARLIER_S, _LATER_S = 86_400, 366 * 86_400  # The steps of a clock that the walk takes for usual.
_MOST_TICKS = 10**9  # Some writers put nanoseconds under the magic for microseconds.


def pcap_is_damaged(
    tail: memoryview, order: str, *, header_size: int, most_captured: int, latest_s: int
) -> bool:
    """Whether the header is absurd, or the file ends with a whole record of a likely time."""
    headers = np.ndarray((len(tail) - 15, 4), order + "u4", tail, strides=(1, 4))  # One at every offset.
    own_s, ticks, captured, _ = headers[0].tolist()
    if ticks > _MOST_TICKS or captured > most_captured:
        return True
    headers = headers[: max(len(tail) - header_size, 0)]
    last = headers[headers[:, 2] == np.arange(len(headers), 0, -1, dtype=np.int32)].astype(np.int64)
    step_s = last[:, 0] - (own_s if latest_s == UNTIMED else latest_s)
    near = (step_s > -_EARLIER_S) & (step_s < _LATER_S)
    return bool((near & (last[:, 1] < _MOST_TICKS) & (last[:, 2] <= last[:, 3])).any())


def pcapng_is_damaged(tail: memoryview, order: str) -> bool:
    """Whether the block's true length stands at its true end, with a whole block after it."""
    words = np.frombuffer(tail[: len(tail) // 4 * 4], order + "u4")
    ends = 1 + np.flatnonzero(words[:-3] == np.arange(4, 4 * len(words) - 8, 4, dtype=np.uint32))
    sizes = words[ends + 1]
    trailers = words.take(ends + sizes // 4 - 1, mode="clip")
    return bool(((sizes >= 12) & (ends + sizes // 4 <= len(words)) & (trailers == sizes)).any())


def erf_is_damaged(tail: memoryview) -> bool:
    """Whether another header of the same second, type and flags follows."""
    return bytes(tail[4:10]) in bytes(tail[16:])
