"""The address pairs that a capture decodes to."""

import struct

from tests.capture.counting import count
from tests.capture.forms import NOON, pcap


def pairs_of(frames, link=1, snap_length=9999):
    records = [
        struct.pack("<4I", NOON, 0, len(frame[:snap_length]), len(frame)) + frame[:snap_length]
        for frame in frames
    ]
    return {key[1:]: packets for key, packets in count(pcap([], link) + b"".join(records)).cells.items()}
