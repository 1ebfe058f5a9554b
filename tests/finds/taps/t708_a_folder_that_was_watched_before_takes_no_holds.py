"""A tap goes back to a folder that it had before, and leaves a file's end unsent in the other.

In the control no watcher has had that folder.
"""

from common import CONTROL, DAY, DAY_S, HEADER, Watcher, need, packets, run, site, until, verdict, write


def case(folder):
    cluster, usual, spare = site(folder), folder / "east", folder / "spare/east"
    if not CONTROL:
        Watcher(cluster, usual).stop()
    spare.mkdir(parents=True)
    watcher = Watcher(cluster, spare)
    with (spare / "1.pcap").open("wb", buffering=0) as file:
        file.write(HEADER + packets(1, 4000, DAY_S, 10))
        need(until(lambda: cluster.day(DAY).get("packets") == 4000, 60), "the open file was not sent")
        watcher.stop()
        file.write(packets(2, 1000, DAY_S + 40000, 0.01))
    watcher = Watcher(cluster, usual)
    write(usual / "2.pcap", packets(3, 4640, DAY_S + 40010, 10))
    return verdict(cluster, watcher, 4000 + 1000 + 4639)


run(case)
