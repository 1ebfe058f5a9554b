"""A watcher of pcaps/ has seen a file go unsent. To name the tap east, it now watches a link of that name.

The control gives `--tap east` instead.
"""

import time

from common import CONTROL, DAY_S, Watcher, packets, run, site, verdict, write


def case(folder):
    cluster, spool, link = site(folder), folder / "pcaps", folder / "east"
    link.rename(spool)
    link.symlink_to(spool)
    cluster.kill(*cluster.running)
    watcher = Watcher(cluster, spool)
    write(spool / "1.pcap", packets(1, 3000, DAY_S, 0.01))
    time.sleep(3)
    watcher.stop()
    (spool / "1.pcap").unlink()  # As a ring buffer does in an outage.
    write(spool / "2.pcap", packets(2, 86_400, DAY_S + 30))
    cluster.start_all()
    return verdict(cluster, Watcher(cluster, *([spool, "--tap", "east"] if CONTROL else [link])), 89_370)


run(case)
