"""A watcher has seen a file go unsent. The folder above its spool is renamed, and it is started again.

With --link, it now watches a folder that has a link to the spool. The control only adds a second folder.
"""

import sys
import time

from common import CONTROL, DAY_S, Watcher, need, packets, run, site, verdict, write


def case(folder):
    cluster, east, new = site(folder), folder / "old/east", folder / "new"
    east.mkdir(parents=True)
    cluster.kill(*cluster.running)
    watcher = Watcher(cluster, east)
    write(east / "1.pcap", packets(1, 3000, DAY_S, 0.01))
    time.sleep(3)
    watcher.stop()
    (east / "1.pcap").unlink()  # As a ring buffer does in an outage.
    write(east / "2.pcap", packets(2, 86_400, DAY_S + 30))
    cluster.start_all()
    watcher = Watcher(cluster, east)
    need(not watcher.signs_off(), "the lost file did not hold its day")
    watcher.stop()
    new.mkdir()
    if CONTROL:
        folders = [east, new]
    elif "--link" in sys.argv:
        (new / "east").symlink_to(east)
        folders = [new]
    else:
        folders = [east.parent.rename(new) / "east"]
    return verdict(cluster, Watcher(cluster, *folders), 89_370)


run(case)
