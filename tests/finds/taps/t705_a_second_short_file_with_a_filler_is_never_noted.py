"""Two files of 31 packets begin with the same record of time 0. Their day is deleted, and both come again.

In the control they have no such record.
"""

from common import CONTROL, DAY, DAY_S, Watcher, need, packets, run, site, until, write


def case(folder):
    cluster, east = site(folder), folder / "east"
    filler = b"" if CONTROL else packets(9, 1, 0)
    watcher = Watcher(cluster, east)

    def send(name):
        for tag in 1, 2:
            write(east / f"{name}-{tag}.pcap", filler, packets(tag, 30, DAY_S + 5000 * tag))
            watcher.wait_for(f"{name}-{tag}.pcap")

    send("first")
    cluster.ok("publish", DAY)
    cluster.ok("delete", DAY)
    send("again")
    write(east / "last.pcap", packets(3, 201, DAY_S + 86200))
    need(until(lambda: cluster.day(DAY).get("packets") == 260, 60), "not all was sent again")
    return not watcher.signs_off(), "a sign-off", watcher.said().splitlines()[-1]


run(case)
