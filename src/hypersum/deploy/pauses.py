"""Tells readers of the packets that a recorder has missed, which tcpdump's own files can't state.

The word is a pcapng file with no packets and two readings of a counter of drops. It goes to the cluster like
any capture. It gives no start, so its count is taken for what it is, an upper bound.
"""

import socket
import struct
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

COUNTERS = Path("/proc/self/net/dev")
_SECTION, _INTERFACE, _STATISTICS, _DROPS = 0x0A0D0D0A, 1, 5, 5  # Kinds of block, and an option's code.


class Moment(NamedTuple):
    """A time, and how many packets an interface had carried by then."""

    time_s: float
    packets: int

    @classmethod
    def now(cls, interface_index: int) -> "Moment":
        with suppress(OSError):  # The interface has gone, so tcpdump ends.
            name = socket.if_indextoname(interface_index)
            for line in COUNTERS.read_text().splitlines():
                own, _, counts = line.partition(":")
                if own.strip() == name:
                    return cls(time.time(), int(counts.split()[1]) + int(counts.split()[9]))
        return cls(time.time(), 0)


def write_pause(path: Path, since: Moment, until: Moment) -> None:
    """Say that up to all the packets between these are missing, if there were any."""
    # A counter that has been reset shows only what has come since.
    if not (packets := until.packets - since.packets * (since.packets <= until.packets)):
        return
    data = _block(_SECTION, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1))
    data += _block(_INTERFACE, struct.pack("<HHI", 1, 0, 0))
    for time_s, count in zip(sorted((since.time_s, until.time_s)), (0, packets), strict=True):
        stamp = divmod(int(time_s * 10**6), 2**32)
        data += _block(_STATISTICS, struct.pack("<IIIHHQI", 0, *stamp, _DROPS, 8, count, 0))
    try:
        path.write_bytes(data)
    except OSError:
        path.unlink(missing_ok=True)
        raise


def _block(kind: int, body: bytes) -> bytes:
    return struct.pack("<II", kind, len(body) + 12) + body + struct.pack("<I", len(body) + 12)
