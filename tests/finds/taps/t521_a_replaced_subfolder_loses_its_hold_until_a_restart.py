"""T521: a subfolder's file has gone unsent. While the watcher runs, a subfolder `east` takes its place.

With --control, the watcher is stopped meanwhile.
"""

import shutil

from common import CONTROL, DAY_S, Watcher, packets, run, site, verdict, write


def case(folder):
    cluster, spool = site(folder), folder / "spool"
    write(spool / "pcaps/1.pcap", packets(1, 3000, DAY_S, 0.01), b"\xff" * 100_000)  # It is refused.
    watcher = Watcher(cluster, spool)
    watcher.wait_for("1.pcap")
    write(folder / "east/3.pcap", packets(3, 86_371, DAY_S + 30))
    if CONTROL:
        watcher.stop()
    shutil.rmtree(spool / "pcaps")
    (folder / "east").rename(spool / "east")
    return verdict(cluster, Watcher(cluster, spool) if CONTROL else watcher, 89_370)


run(case)
