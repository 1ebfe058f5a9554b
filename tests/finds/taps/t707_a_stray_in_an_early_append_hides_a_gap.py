"""A tap lacks its files from 11:00 to 20:00. The second packet of its file of hour 10 is dated at 19:59:59.

The watcher first sends that file when it has five packets. In the control it has 30.
"""

from common import CONTROL, DAY, DAY_S, HEADER, Watcher, need, packets, run, site, until, write


def case(folder):
    cluster, east = site(folder), folder / "east"
    write(east / "1.pcap", packets(1, 3600, DAY_S, 10))
    write(east / "3.pcap", packets(3, 14401, DAY_S + 20 * 3600))
    own, stray = packets(2, 3600, DAY_S + 10 * 3600), packets(9, 1, DAY_S + 20 * 3600 - 1)
    records, early = own[: len(stray)] + stray + own[len(stray) :], 30 if CONTROL else 5
    with (east / "2.pcap").open("wb", buffering=0) as file:
        watcher = Watcher(cluster, east)
        file.write(HEADER + records[: early * len(stray)])
        need(until(lambda: cluster.day(DAY).get("packets") == 18000 + early, 60), "no early copy was sent")
        file.write(records[early * len(stray) :])
    watcher.wait_for("2.pcap: 3,601 packets")
    watcher.wait_for(f"east has signed off {DAY}")
    cluster.ok("publish", DAY)
    came = cluster.ok("top", DAY).stderr.strip()
    return "11:00:00 to 20:00:00" not in came, "a gap from 11:00 to 20:00", repr(came)


run(case)
