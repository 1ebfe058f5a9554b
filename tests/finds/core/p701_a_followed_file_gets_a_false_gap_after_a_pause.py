"""P701: a followed file has a packet a second for two days, but for a pause from 20:00 to 22:30 of the first.

No packet has a wrong time. With --control the same file is sent when it is closed.
"""

import subprocess

from lib import CLEANUP, CONTROL, HYPERSUM, Cluster, need, run, until
from streams import gaps, write

DAY, HOUR = "2026-03-02", 3600
PARTS = range(20 * HOUR), range(22 * HOUR + 1800, 24 * HOUR), range(24 * HOUR, 48 * HOUR)


def case(folder):
    cluster = Cluster(folder, 3, zones="")
    (path := folder / "spool/east/capture.pcap").parent.mkdir(parents=True)

    def packets():
        return sum(day["packets"] for day in (cluster.status() or {"days": []})["days"])

    with path.open("wb", buffering=0) as file:
        if not CONTROL:
            words = [HYPERSUM, "--store", cluster.dir / "client.toml", "send", "--watch", folder / "spool"]
            CLEANUP.callback(subprocess.Popen(words).kill)
        for at, part in enumerate(PARTS):
            file.write(write(folder / "part", DAY, part, 10**6).read_bytes()[24 if at else 0 :])
            written = sum(map(len, PARTS[: at + 1]))
            need(CONTROL or until(lambda n=written: packets() == n, 120), "the append was not counted")
    if CONTROL:
        cluster.ok("send", path)
    cluster.ok("publish", DAY)
    found = gaps(cluster, DAY)
    return bool(found), "no gap", found


run(case)
