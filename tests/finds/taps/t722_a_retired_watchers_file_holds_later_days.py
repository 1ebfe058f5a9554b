"""A tap's second interface is retired. Its watcher stops first, and its last file is then sent by hand.

That file holds the other watcher's days that begin after it was closed. In the control it is closed first.
"""

import os
import time

from common import CONTROL, DAY, DAY_S, HEADER, TODAY_S, Watcher, need, packets, run, site, until, write


def case(folder):
    cluster, kept, retired = site(folder), folder / "east", folder / "eth2"
    retired.mkdir()
    day = time.strftime("%Y-%m-%d", time.gmtime(day_s := DAY_S - 86400))
    watcher, stopping = (Watcher(cluster, one, "--tap", "east") for one in (kept, retired))
    with (path := retired / "1.pcap").open("wb", buffering=0) as file:
        file.write(HEADER + packets(2, 1000, day_s, 10))
        os.utime(path, (day_s + 10000, day_s + 10000))
        need(until(lambda: cluster.day(day).get("packets"), 40), "it was not sent")
        if CONTROL:
            file.close()
            stopping.wait_for("1.pcap")
            time.sleep(3)
        stopping.stop()
    cluster.ok("send", retired, "--tap", "east", "--done", day)
    write(kept / "1.pcap", packets(1, 8640, DAY_S, 10))
    write(kept / "2.pcap", packets(1, 500, TODAY_S))
    until(lambda: DAY in watcher.said(), 60)
    return not watcher.signs_off(), f"a sign-off of {DAY}", watcher.said().splitlines()[-1]


run(case)
