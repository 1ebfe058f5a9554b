"""Files of recorders that can't be counted are refused by name."""

import struct

from tests.capture.forms import COMPRESSORS
from tests.capture.test_endings import FRAME, NOON, agreed, outcome


def test_stenographers_blocks_are_refused_by_name():
    """A block's header and then a packet's, as Linux fills a TPACKET_V3 ring."""
    block = struct.pack("<6IQ4I", 2, 48, 1, 1, 48, 130 + len(FRAME), 1, NOON, 0, NOON, 0)
    packet = struct.pack("<6I2H", 0, NOON, 0, len(FRAME), len(FRAME), 1, 82, 96).ljust(82, b"\0")
    data = (block + packet + FRAME).ljust(4096, b"\0")
    assert "Stenographer" in agreed(data, 1001) and "`stenoread`" in outcome(COMPRESSORS["gzip"](data))
