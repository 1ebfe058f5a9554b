"""One file has packets until 23:50, and again from 00:10. The watcher follows it while it is open.

In the control the watcher finds it closed.
"""

import time

from common import CONTROL, DAY_S, HEADER, Watcher, need, packets, run, site, until, write

START_S = DAY_S - 86400
DAY, NEXT = (time.strftime("%Y-%m-%d", time.gmtime(at_s)) for at_s in (START_S, DAY_S))


def case(folder):
    cluster, path = site(folder), folder / "east/1.pcap"
    early, late = packets(1, 21450, START_S, 4), packets(2, 3000, DAY_S + 600)
    if CONTROL:
        write(path, early, late)
    watcher = Watcher(cluster, path.parent)
    if not CONTROL:
        with path.open("wb", buffering=0) as file:
            file.write(HEADER + early)
            need(until(lambda: cluster.day(DAY).get("packets") == 21450, 60), "the open file was not sent")
            file.write(late)
            need(until(lambda: cluster.day(NEXT).get("packets") == 3000, 60), "its rest was not sent")
    watcher.wait_for(f"east has signed off {DAY}")
    cluster.ok("publish", DAY)
    came = cluster.ok("top", DAY).stderr.strip()
    return bool(came), "no caveat", repr(came)


run(case)
