"""H504: a tap sends 720 rotations but for one, and then their merge of 13 MB.

With --control the same packets come first as one file.
"""

import time

from lib import CONTROL, Cluster, last_line, need, run
from streams import write

DAY, FILES, PACKETS, PATIENCE_S = "2026-03-02", 720, 400, 30
STEP_US = 86_400 * 10**6 // (FILES * PACKETS)


def case(folder):
    cluster, end = Cluster(folder, 3, zones=""), FILES * PACKETS
    length = end - PACKETS if CONTROL else PACKETS
    for first in range(PACKETS, end, length):
        write(folder / f"east/{first}.pcap", DAY, range(first, first + length), STEP_US)
    cluster.ok("send", folder / "east")
    merge, began_s = write(folder / "merge.pcap", DAY, range(end), STEP_US), time.monotonic()
    done = cluster("send", merge, "--tap", "east", seconds=PATIENCE_S)
    took_s = time.monotonic() - began_s
    need(done.returncode == 0 or took_s > PATIENCE_S, last_line(done))
    return took_s > PATIENCE_S, "an acknowledgement", f"after {took_s:.0f} s: {last_line(done)}"


run(case)
