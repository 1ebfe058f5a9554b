"""A watcher that has seen a file go unsent gets a second folder, and its first is now spelled otherwise.

It was first given as ../east, or with --link through a symbolic link. The control keeps the spelling.
"""

import sys
import time

from common import CONTROL, DAY_S, Watcher, need, packets, run, site, verdict, write


def case(folder):
    cluster, east, west = site(folder), folder / "east", folder / "west"
    west.mkdir()
    (home := folder / "home").mkdir()
    (folder / "link").symlink_to(folder)
    spelling = folder / "link/east" if "--link" in sys.argv else "../east"
    cluster.kill(*cluster.running)
    watcher = Watcher(cluster, spelling, cwd=home)
    write(east / "1.pcap", packets(1, 3000, DAY_S, 0.01))
    time.sleep(3)
    watcher.stop()
    (east / "1.pcap").unlink()  # As a ring buffer does in an outage.
    write(east / "2.pcap", packets(2, 86_400, DAY_S + 30))
    cluster.start_all()
    watcher = Watcher(cluster, spelling, cwd=home)
    need(not watcher.signs_off(), "the lost file did not hold its day")
    watcher.stop()
    return verdict(cluster, Watcher(cluster, spelling if CONTROL else east, west, cwd=home), 89_370)


run(case)
