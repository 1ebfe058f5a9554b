"""C180: after two nodes have been away, a nearly full cluster makes no room, and takes no file for good.

Seven nodes in three zones are 77% full of published days. Two are off until they have been given up on, and
come back with their disks, one after the other. Then files are sent until room has to be made.
--control   the two are back before they are given up on, and no file is sent while copies are moving.
"""

import random
import time

from lib import CONTROL, MB, Cluster, last_line, need, put, run, say, sized_capture, until

DAYS, NODES, QUOTA = ("2026-03-01", "2026-03-02", "2026-03-03", "2026-03-04"), 7, 60 * MB
AWAY = 5, 3


def case(folder):
    cluster = Cluster(folder, NODES, audit_every_s=2, disk_bytes=QUOTA, give_up_node_s=300 if CONTROL else 5)
    draws = random.Random(2)

    def show(when):
        say(when, [used * 100 // QUOTA for used in cluster.used()], cluster.health())

    for seed in range(1, 200):
        if sum(cluster.used()) > 0.77 * NODES * QUOTA:
            break
        path = sized_capture(folder / "one.pcap", DAYS[seed % 4], draws.choice((5, 2, 0.2)) * MB, seed)
        need(put(cluster, seed % NODES, f"tap{seed}", path)[0] in (200, 507), "a file was not taken")
    cluster.ok("publish", f"{DAYS[0]}..{DAYS[-1]}")
    cluster.wait_audited()
    until(lambda: cluster.health() == (0, "ok"), 15)
    show("filled")
    cluster.kill(*AWAY)
    time.sleep(25)
    for node in AWAY:
        cluster.start(node)
        cluster.wait_up()
    until(lambda: cluster.health() == (0, "ok"), 30, 2)
    show("back")
    for seed in range(200, 300):
        path = sized_capture(folder / "one.pcap", "2026-03-09", 2 * MB, seed)
        until(lambda: not CONTROL or "left to move" not in cluster.health()[1], 30)
        sent = cluster("send", path, "--tap", f"tap{seed}", "--timeout", 150, seconds=240)
        if sent.returncode or "go early" in cluster.logs():
            break
    show("at the end")
    return sent.returncode, "room to be made", last_line(sent)


run(case)
