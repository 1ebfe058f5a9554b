"""Each file begins with one record of time 0. A day is deleted with a file of under 100 packets.

That file is never sent again, so the tap's next file must not lead to a sign-off. The control has no filler.
"""

from common import CONTROL, DAY, DAY_S, Watcher, packets, run, site, verdict, write


def case(folder):
    cluster, east = site(folder), folder / "east"
    filler = b"" if CONTROL else packets(9, 1, 0)
    watcher = Watcher(cluster, east)
    write(east / "1.pcap", filler, packets(1, 90, DAY_S, 0.3))
    watcher.wait_for("1.pcap")
    (east / "1.pcap").unlink()
    cluster.ok("publish", DAY)
    cluster.ok("delete", DAY, "--yes")
    write(east / "2.pcap", filler, packets(2, 86_400, DAY_S + 30))
    return verdict(cluster, watcher, 86_460)


run(case)
