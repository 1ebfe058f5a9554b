"""C232: beside a stalled swap of slots, added nodes get no data if the coordinator changes as they join.

Seven nodes in three zones are 79% full of published days. Two are off until they have been given up on, and
come back with their disks. Two empty nodes are added, and the coordinator is restarted. Only some runs meet a
stalled swap.
--control   the coordinator stays.
"""

import random
import time

from lib import CONTROL, MB, Cluster, need, put, run, say, sized_capture, until

DAYS, NODES, QUOTA = [f"2026-03-0{day}" for day in range(1, 7)], 7, 60 * MB
ADDED = 7, 8


def case(folder):
    cluster = Cluster(folder, NODES, audit_every_s=2, disk_bytes=QUOTA, give_up_node_s=5)

    def show(when):
        say(when, percents := [used * 100 // QUOTA for used in cluster.used()], cluster.health())
        return percents

    for seed in range(1, 300):
        if sum(cluster.used()) > 0.79 * NODES * QUOTA:
            break
        path = sized_capture(folder / "one.pcap", DAYS[seed % 6], random.choice((5, 2, 0.2)) * MB, seed)
        need(put(cluster, seed % NODES, f"tap{seed}", path)[0] in (200, 507), "a file was not taken")
    cluster.ok("publish", f"{DAYS[0]}..{DAYS[-1]}")
    cluster.wait_audited()
    until(lambda: cluster.health() == (0, "ok"), 15)
    show("filled")

    def rests():
        before = cluster.used()
        time.sleep(6)
        return all(abs(now - then) < 0.1 * MB for now, then in zip(cluster.used(), before, strict=True))

    for away in (5, 3), (4, 6), (5, 6), (3, 4):
        cluster.kill(*away)
        time.sleep(16)
        for node in away:
            cluster.start(node)
            cluster.wait_up()
        until(rests, 40)
        show("back")
        if "left to move" in cluster.health()[1]:
            break
    else:
        return False, "a stalled swap", "none"
    coordinator = cluster.coordinator()
    for node in ADDED:
        cluster.start(node)
    cluster.count += len(ADDED)
    cluster.wait_up()
    if not CONTROL:
        cluster.kill(coordinator)
        time.sleep(3)
        cluster.start(coordinator)
        cluster.wait_up()
    is_even = until(lambda: min(cluster.used()) > 0.4 * QUOTA, 45, 2)
    return not is_even, "the new disks to take their share", f"disks that are {show('added')} percent full"


run(case)
