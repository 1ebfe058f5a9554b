"""Recognises the first or last packet of a capture that has gone, by the identities in its receipt."""

import io
import struct

import numpy as np
import numpy.typing as npt

from hypersum.capture.compression import Chunk
from hypersum.capture.pieces import identities, resumed
from hypersum.capture.sample import US, End
from hypersum.errors import InvariantError, Refused

NEAR_US = 50  # Two writers' stamps of a packet are seldom further apart.
TRIES = 2**10  # For each end, in one window of packets.
_PCAP = struct.Struct("<IHHiIII4I")  # The headers of a file and of its one record.


def places_of(
    end: End, data: Chunk, details: npt.NDArray[np.void], times_us: npt.NDArray[np.int64]
) -> list[int]:
    """Return the places of those packets that would have given the identity after it."""
    near = np.flatnonzero(abs(times_us - end.time_us) <= NEAR_US)
    nearest = near[np.argsort(abs(times_us[near] - end.time_us), kind="stable")[:TRIES]]
    fields = details[["link", "wire", "frame", "captured"]][nearest].tolist()
    return [
        at
        for at, (link, wire, start, size) in zip(nearest.tolist(), fields, strict=True)
        # If a file is a little out of order, its last packet isn't its latest.
        for time_us in {end.time_us, int(times_us[at])}
        if _identity_after(end, link, time_us, wire, bytes(data[start : start + size])) == end.after
    ]


def _identity_after(end: End, link: int, time_us: int, wire: int, frame: bytes) -> bytes:
    """Return nothing for a packet that no pcap file can hold."""
    try:
        headers = _PCAP.pack(0xA1B2C3D4, 2, 4, 0, 0, 2**18, link, *divmod(time_us, US), len(frame), wire)
        carry = resumed(packets=end.number, identity=end.before, latest_s=time_us // US)
        return identities(io.BytesIO(headers + frame), carry, last=True, after=[end.number + 1])[0]
    except (struct.error, Refused, InvariantError):
        return b""
