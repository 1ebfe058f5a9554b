"""A stopped watcher has left a file's end unsent. The tap's next watcher gets a new spool, which is empty.

The subfolder that names the tap is made only then. In the control it is there at the start.
"""

from common import CONTROL, DAY, DAY_S, HEADER, Watcher, need, packets, run, site, until, verdict, write


def case(folder):
    cluster, old, new = site(folder), folder / "old", folder / "new"
    (old / "east").mkdir(parents=True)
    watcher = Watcher(cluster, old)
    with (old / "east/1.pcap").open("wb", buffering=0) as file:
        file.write(HEADER + packets(1, 4000, DAY_S, 10))
        need(until(lambda: cluster.day(DAY).get("packets") == 4000, 60), "the open file was not sent")
        watcher.stop()
        file.write(packets(2, 1000, DAY_S + 40000, 0.01))
    (new / "east" if CONTROL else new).mkdir(parents=True)
    watcher = Watcher(cluster, new)
    write(new / "east/2.pcap", packets(3, 4640, DAY_S + 40010, 10))
    return verdict(cluster, watcher, 4000 + 1000 + 4639)


run(case)
