"""C143: after one disk has been replaced, needless copies keep every disk full, and missing ones aren't made.

Six nodes in three zones are 70% full, with days that aren't published yet. One is off until it has been given
up on, and then comes back with an empty disk. Nothing more was sent, so all would fit as before.
--control   it is back before it is given up on.
"""

import shutil
import time

from lib import CONTROL, MB, Cluster, last_line, need, put, run, say, sized_capture, until

DAYS, NODES, QUOTA = ("2026-03-01", "2026-03-02", "2026-03-03"), 6, 50 * MB


def case(folder):
    cluster = Cluster(folder, NODES, audit_every_s=2, disk_bytes=QUOTA, give_up_node_s=300 if CONTROL else 5)
    for seed in range(int(0.7 * NODES * QUOTA / (7.5 * MB))):
        path = sized_capture(folder / "one.pcap", DAYS[seed % 3], 5 * MB, seed)
        need(put(cluster, seed % NODES, f"tap{seed}", path)[0] == 200, "a file was not taken")
    for day in DAYS:
        cluster.wait_included(day)
    say(cluster.used(), cluster.health())
    cluster.kill(5)
    until(lambda: "can't be made" in cluster.health()[1], 10 if CONTROL else 40)
    time.sleep(4)
    shutil.rmtree(cluster.disk(5))
    cluster.start(5)
    cluster.wait_up()
    until(lambda: cluster.health() == (0, "ok"), 30)
    path = sized_capture(folder / "last.pcap", DAYS[0], 5 * MB, 999)
    say(last_line(cluster("send", path, "--tap", "last", "--timeout", 10)))
    say(cluster.used())
    _, health = cluster.health()
    return "can't be made" in health, "every copy to be made, and uploads to go on", health


run(case)
