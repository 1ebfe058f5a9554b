"""P623: a writer is restarted with another link header and the same snap length, and 300 packets overlap.

With --control the new one has a longer snap length.
"""

import struct

from lib import CONTROL, run
from writers import built, write

PACKETS, SNAP = 6000, 128 if CONTROL else 96


def case(folder):
    write(folder / "east/20270105-010000.pcap", range(3300))
    new = write(folder / "east/20270105-010003.pcap", range(3000, PACKETS), late=0.5, snap=SNAP)
    data = new.read_bytes()
    cooked = [data[:20], struct.pack("<I", 113)]  # Linux's cooked header is two bytes longer than Ethernet's.
    for at in range(24, len(data), 16 + SNAP):
        cooked += data[at : at + 12], struct.pack("<I", 1502), bytes(2), data[at + 16 : at + 14 + SNAP]
    new.write_bytes(b"".join(cooked))
    packets = built(folder)
    return packets not in (None, PACKETS), f"a refusal or {PACKETS:,} packets", packets or "a refusal"


run(case)
