"""C406: `health` calls a day's matrix lost, and advises deleting the day, after it has been made again.

A published day has let its capture go. A late file's version is made with one of three nodes off. The other
two then lose their disks, and the cluster makes that version again from the one before.
--control   the node goes off just after the late file's version is made.
"""

import shutil

from lib import CONTROL, Cluster, capture, need, run, say

DAY = "2026-03-01"


def case(folder):
    cluster = Cluster(folder, 3, zones="")
    keys = [capture(folder / f"{seed}.pcap", DAY, 1000, seed=seed) for seed in (1, 2)]
    cluster.ok("tap", "add", "east", "west")
    cluster.ok("send", folder / "1.pcap", "--tap", "east")
    cluster.ok("publish", DAY)
    cluster.ok("delete", DAY, "--captures")
    away = (cluster.coordinator() + 1) % 3
    cluster.ok("send", folder / "2.pcap", "--tap", "west")
    if CONTROL:
        cluster.ok("publish", DAY)
        cluster.ok("stats", DAY, "--bytes")
    cluster.kill(away)
    need(CONTROL or cluster.day(DAY)["version"] == 1, "the round came before the node was off")
    cluster.ok("publish", DAY)
    cluster.kill(*(lost := list(cluster.running)))
    for node in lost:
        shutil.rmtree(cluster.disk(node))
    cluster.start_all()
    cluster.ok("publish", DAY)
    need(not cluster.wrong(DAY, keys), "the day has not healed")
    say(cluster.ok("verify", DAY).stdout.strip())
    _, said = cluster.health()
    return f"hypersum delete {DAY}" in said, "no advice to delete a sound day", said


run(case)
