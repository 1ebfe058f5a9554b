"""P622: a writer of `eth0%Y%m%d%H%M%S.pcap` is restarted, with an overlap of 300 packets.

With --control the names have a hyphen after `eth0`.
"""

from lib import CONTROL, run
from writers import built, write

PACKETS = 4000


def case(folder):
    prefix = "east/eth0-" if CONTROL else "east/eth0"
    write(folder / f"{prefix}20270105010000.pcap", range(2300))
    write(folder / f"{prefix}20270105010002.pcap", range(2000, PACKETS), late=0.5)
    packets = built(folder)
    return packets != PACKETS, f"{PACKETS:,} packets", packets or "a refusal"


run(case)
