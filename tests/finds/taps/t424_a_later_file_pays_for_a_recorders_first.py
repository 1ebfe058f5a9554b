"""A recorder begins each file with one record that has the time of its start. Its first file goes unsent.

In the control, that record is a minute older than the first file's packets.
"""

import time

from common import CONTROL, DAY_S, Watcher, packets, run, site, verdict, write


def case(folder):
    cluster, east = site(folder), folder / "east"
    filler = packets(9, 1, DAY_S if CONTROL else DAY_S + 60)
    cluster.kill(*cluster.running)
    watcher = Watcher(cluster, east)
    write(east / "1.pcap", filler, packets(1, 3000, DAY_S + 60.01, 0.01))
    time.sleep(3)
    watcher.stop()
    write(east / "2.pcap", filler, packets(2, 86_400, DAY_S + 91))
    (east / "1.pcap").unlink()  # As a ring buffer does in an outage.
    cluster.start_all()
    return verdict(cluster, Watcher(cluster, east), 89_311)


run(case)
