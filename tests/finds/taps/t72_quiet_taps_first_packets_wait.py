"""T72: an open file of under 100 packets is sent ever more seldom, and not every three seconds.

A packet is written every second, for 50 s. In the control, the file has 100 packets before those.
"""

import time

from lib import CONTROL, DAY, HEADER, YESTERDAY_S, main, packets

MOST_S = 15


def case(bench):
    bench.cluster()
    before, rows = 100 if CONTROL else 1, packets(1, 150, YESTERDAY_S + 60, step_us=10**6)
    with (bench.folder("east") / "a.pcap").open("wb", buffering=0) as file:
        file.write(HEADER + rows[:before].tobytes())
        bench.watch("east")
        bench.await_packets(before)
        began_s, written, behind = time.monotonic(), before, 0
        while (due := int(time.monotonic() - began_s)) < 50:
            file.write(rows[written : (written := before + due)].tobytes())
            time.sleep(1)
            behind = max(behind, written - bench.status(DAY)["packets"])
    return behind <= MOST_S, f"packets waited in the open file for up to {behind} s"


main(case)
