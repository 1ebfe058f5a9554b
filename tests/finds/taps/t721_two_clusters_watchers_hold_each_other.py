"""Two watchers send one folder to two clusters, and its open file crosses midnight.

Each takes the other's note of that file for an unsent one. The control has only one watcher.
"""

from common import CONTROL, DAY, DAY_S, HEADER, TODAY_S, Watcher, need, packets, run, site, until
from lib import Cluster


def case(folder):
    clusters, east = [site(folder)], folder / "east"
    if not CONTROL:
        (folder / "second").mkdir()
        clusters.append(Cluster(folder / "second", 3))
    watchers = [Watcher(cluster, east) for cluster in clusters]
    with (east / "1.pcap").open("wb", buffering=0) as file:
        file.write(HEADER + packets(1, 8640, DAY_S, 10))
        need(until(lambda: all(one.day(DAY).get("packets") for one in clusters), 60), "it was not sent")
        file.write(packets(1, 500, TODAY_S))
        signed = watchers[0].signs_off()
    return not signed, "a sign-off while the file is open", watchers[0].said().splitlines()[1]


run(case)
