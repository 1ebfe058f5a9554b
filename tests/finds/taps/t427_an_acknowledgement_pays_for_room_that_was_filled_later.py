"""A file's reserved room is filled while its upload waits for paused nodes. The watcher sees that.

It is stopped once the first half is acknowledged, and a ring drops the file. In the control, the file grows.
"""

import os
import signal
import time

from common import CONTROL, DAY_S, HEADER, Watcher, packets, run, site, verdict, write


def case(folder):
    cluster, path = site(folder), folder / "east/1.pcap"

    def signal_nodes(number):
        for node in cluster.running.values():
            os.killpg(node.pid, number)

    first, second = packets(1, 3000, DAY_S, 0.001), packets(2, 200_000, DAY_S + 3, 0.000131)
    watcher = Watcher(cluster, path.parent, "--max-mbit", "1")
    signal_nodes(signal.SIGSTOP)
    write(path, first, b"" if CONTROL else bytes(len(second)))
    time.sleep(4)
    with path.open("r+b") as file:
        file.seek(len(HEADER + first))
        file.write(second)
    time.sleep(2)
    signal_nodes(signal.SIGCONT)
    watcher.wait_for(" 3,000 packets")
    time.sleep(1)
    watcher.stop()
    write(path.with_name("2.pcap"), packets(3, 86_400, DAY_S + 30))
    path.unlink()
    return verdict(cluster, Watcher(cluster, path.parent), 289_370)


run(case)
