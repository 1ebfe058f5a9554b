"""C142: a zone that was off for a while, and comes back with its disks, costs published captures.

Nine nodes in three zones are 70% full, and nothing more is sent. One zone is off until it has been given up
on, and its stripes' extra copies have filled the other disks. Then it is started again.
--control   the zone is back before it is given up on.
"""

import time

from lib import CONTROL, MB, Cluster, need, put, run, say, sized_capture, until

DAYS, NODES, QUOTA = ("2026-03-01", "2026-03-02", "2026-03-03"), 9, 50 * MB
ZONE = range(2, NODES, 3)


def case(folder):
    cluster = Cluster(folder, NODES, audit_every_s=2, disk_bytes=QUOTA, give_up_node_s=300 if CONTROL else 5)
    for seed in range(int(0.7 * NODES * QUOTA / (7.5 * MB))):
        path = sized_capture(folder / "one.pcap", DAYS[seed % 3], 5 * MB, seed)
        need(put(cluster, seed % NODES, f"tap{seed}", path)[0] == 200, "a file was not taken")
    cluster.ok("publish", f"{DAYS[0]}..{DAYS[-1]}")
    cluster.wait_audited()
    say(cluster.used(), cluster.health())
    cluster.kill(*ZONE)
    until(lambda: "can't be made" in cluster.health()[1], 10 if CONTROL else 40)
    time.sleep(4)
    say(cluster.used(), cluster.health())
    for node in ZONE:
        cluster.start(node)
    cluster.wait_up()
    until(lambda: "go early" in cluster.logs() or cluster.health() == (0, "ok"), 45)
    say(cluster.used(), cluster.health())
    gone = [day for day in DAYS if cluster.expired(day)]
    return gone, "all captures to be kept", f"those of {gone or 'no day'} went"


run(case)
