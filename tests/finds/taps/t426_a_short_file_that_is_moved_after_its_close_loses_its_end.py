"""A followed file with 50 acknowledged packets gains 950, is closed, and is moved away 0.8 s later.

In the control, it had 150 at first.
"""

import time

from common import CONTROL, DAY, DAY_S, HEADER, Watcher, need, packets, run, site, until


def case(folder):
    cluster, path, first = site(folder), folder / "east/1.pcap", 150 if CONTROL else 50
    Watcher(cluster, path.parent)
    with path.open("wb", buffering=0) as file:
        file.write(HEADER + packets(1, first, DAY_S))
        need(until(lambda: cluster.day(DAY).get("packets"), 30, 0.1), "nothing was sent")
        file.write(packets(2, 1000 - first, DAY_S + first))
    time.sleep(0.8)
    path.rename(folder / path.name)
    until(lambda: cluster.day(DAY)["packets"] == 1000, 15)
    return (came := cluster.day(DAY)["packets"]) != 1000, "1000 packets", came


run(case)
