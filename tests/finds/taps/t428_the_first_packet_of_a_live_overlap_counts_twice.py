"""A new writer starts before the old one stops, and the watcher follows both files.

The old one's acknowledged part ends with the new one's first packet. In the control it ends with its second.
"""

from common import CONTROL, DAY, DAY_S, HEADER, Watcher, need, packets, run, site, until


def case(folder):
    cluster, east = site(folder), folder / "east"
    records, size, reached = packets(1, 1000, DAY_S, 0.01), len(packets(1, 1, 0)), 302 if CONTROL else 301
    watcher = Watcher(cluster, east)
    with (east / "1.pcap").open("wb", buffering=0) as old, (east / "2.pcap").open("wb", buffering=0) as new:
        old.write(HEADER + records[: reached * size])
        need(until(lambda: cluster.day(DAY).get("packets"), 30), "the old file was not sent")
        new.write(HEADER + records[300 * size : 600 * size])
        need(until(lambda: cluster.day(DAY)["packets"] >= 600, 30), "the new file was not sent")
        old.write(records[reached * size : 500 * size])
        new.write(records[600 * size :])
    watcher.wait_for("1.pcap")
    watcher.wait_for("2.pcap")
    cluster.ok("publish", DAY)
    came = sum(int(line.split(",")[2]) for line in cluster.ok("export", DAY).stdout.splitlines()[1:])
    return came != 1000, "1000 packets", came


run(case)
