"""A recorder begins each file with the same record of 2000-01-01. The watcher follows its first file.

That has the filler and two packets at its first sending, and then grows to 5,000. In the control it has 29.
"""

from common import CONTROL, DAY, DAY_S, HEADER, Watcher, need, packets, run, site, until, write


def case(folder):
    cluster, east = site(folder), folder / "east"
    filler, records, early = packets(9, 1, 946684800), packets(1, 5000, DAY_S), 29 if CONTROL else 2
    watcher = Watcher(cluster, east)
    with (east / "1.pcap").open("wb", buffering=0) as file:
        file.write(HEADER + filler + records[: early * len(filler)])
        need(until(lambda: cluster.day(DAY).get("packets") == early, 60), "the open file was not sent")
        file.write(records[early * len(filler) :])
    watcher.wait_for("1.pcap: 5,001 packets")
    for tag in 2, 3:
        write(east / f"{tag}.pcap", filler, packets(tag, 5000, DAY_S + 10000 * tag))
        watcher.wait_for(f"{tag}.pcap")
    came, refused = cluster.day(DAY)["packets"], watcher.said().count("it shares packets")
    return came != 15000, "15,000 packets", f"{came:,}, and {refused} files refused"


run(case)
