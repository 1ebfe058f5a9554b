"""Yesterday waits for one tap's last file. Today a server behind that tap sends nothing for six hours.

In the control that file has come.
"""

import json

from traffic import CONTROL, HOME, HOURS, Cluster, day, need, run, until, write

SERVER, TAPS = "10.3.1.1", (1, 2, 3)


def case(folder):
    cluster = Cluster(folder, 3)

    def file(tap, number, hours):
        links = [(h, f"10.{tap}.1.{n}", f"10.{tap}.0.5", 600) for h in hours for n in range(1, 6)]
        links = [link for link in links if number < 1 or link[1] != SERVER or link[0] < 4]
        return write(folder / f"tap{tap}" / f"{number}.pcap", number, links)

    cluster.ok("send", *(file(tap, number, HOURS) for tap in TAPS for number in range(-5, 0)))
    cluster.ok("publish", f"{day(-5)}..{day(-1)}")
    cluster.ok("send", *(file(tap, 0, HOURS if CONTROL or tap != 3 else range(23)) for tap in TAPS))
    cluster.ok("send", *(file(tap, 1, range(11)) for tap in TAPS))

    def has_all_files(number):
        return "snapshot of 3 files" in cluster("top", day(number), "--so-far").stderr

    need(until(lambda: has_all_files(0) and has_all_files(1), 120), "the files were not added")
    found = json.loads(cluster.ok("hunt", day(1), "--so-far", "--all", *HOME, "--json").stdout)
    came = [f["why"] for f in found if f["address"] == SERVER and f["kind"] == "change"]
    return not came, "the server's outage", came or "no such finding"


run(case)
