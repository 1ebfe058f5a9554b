"""Reads pcapng's interface statistics, in which a capture's writer states how many packets it has dropped.

A statement counts from the writer's start, which may lie in an earlier file: see `statements.py`.
Counts that belong to single packets are the native walk's, and are in `HourCount.dropped`.
"""

import struct

from hypersum.capture.census import Statement
from hypersum.capture.framing import INTERFACE, Framing
from hypersum.capture.sample import US
from hypersum.periods import DAY_S

MOST_DROPS = 2**48  # More packets than any capture can have. All ones stand for an unknown number.
_END_OF_TIME_S = 253_402_300_800
_START_TIME, _INTERFACE_DROPS, _SYSTEM_DROPS = 2, 5, 7  # Codes of options.
_OPTIONS_AT = 20


def read_statement(block: bytes, framing: Framing, latest_s: int) -> Statement | None:
    """Return what a whole statistics block says of drops. `latest_s` is the time of the packet before it.

    Earlier releases passed over these blocks, so a damaged one refuses no file.
    """
    order, options = framing.order, _options(block, framing.order)
    counts = [
        struct.unpack(order + "Q", options[code])[0]
        for code in (_INTERFACE_DROPS, _SYSTEM_DROPS)
        if code in options
    ]
    (interface,) = struct.unpack_from(order + "I", block, 8)
    if not counts or (interface + 1) * INTERFACE.size > len(framing.interfaces):
        return None

    def ticks(stamp: bytes) -> int:
        high, low = struct.unpack(order + "II", stamp)
        return int(high << 32 | low)

    start, end = ticks(options.get(_START_TIME, bytes(8))), ticks(block[12:_OPTIONS_AT])
    # DPDK swaps the start's halves. Either reading is all but random if it is wrong, so the later is right.
    begun = max((one for one in (start, start >> 32 | start % 2**32 << 32) if one <= end), default=0)
    packets = sum(count for count in counts if count < MOST_DROPS)
    *_, ticks_per_s, offset_s = INTERFACE.unpack_from(framing.interfaces, interface * INTERFACE.size)
    # dumpcap 4.0 gives these times in microseconds, whatever its interface says. That is decades off.
    for unit in ticks_per_s, US:
        if max(latest_s - DAY_S, DAY_S) <= (end_s := end // unit + offset_s) < _END_OF_TIME_S:
            start_s = max(begun // unit + offset_s, 0) if begun else None
            return Statement(start, interface, packets, start_s, max(end_s, latest_s))
    return Statement(start, interface, packets, None, max(latest_s, 0))


def _options(block: bytes, order: str) -> dict[int, bytes]:
    """Return the values of 8 bytes, by their codes."""
    found, at = dict[int, bytes](), _OPTIONS_AT
    while at + 12 <= len(block) - 4 and (head := struct.unpack_from(order + "HH", block, at))[0]:
        if head[1] == 8:
            found[head[0]] = block[at + 4 : at + 12]
        at += 4 + (head[1] + 3) // 4 * 4
    return found
