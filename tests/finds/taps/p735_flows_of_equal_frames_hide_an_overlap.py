"""P735: two files share 100 packets in one second, on a link with no mirror and a clock of whole seconds.

Three packets in ten are of one of 100 flows whose frames are all equal, as with a short snap length.
With --control every frame differs.
"""

import random

from common import CONTROL, built, numbered, run, write

PACKETS, FIRST, COMMON, FLOWS, PER_S = 20_000, 9000, 100, 100, 2000


def case(folder):
    draw, share = random.Random(1), 0 if CONTROL else 0.3
    frames = [draw.randrange(FLOWS) if draw.random() < share else FLOWS + at for at in range(PACKETS)]
    records = [numbered(frame, at // PER_S * 10**6) for at, frame in enumerate(frames)]
    write(folder / "east/c-100000.pcap", *records[: FIRST + COMMON])
    write(folder / "east/c-100001.pcap", *records[FIRST:])
    packets, _ = built(folder)
    return packets != PACKETS, f"{PACKETS:,} packets", f"{packets:,}"


run(case)
