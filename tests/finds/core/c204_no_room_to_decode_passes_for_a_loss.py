"""C204: on disks that can't hold five more shards, one missing shard holds up a rebuild.

Six nodes with quotas of 70 MB have one file of 60 MB, so they are under a quarter full. One node comes back
with an empty disk. Then the day is rebuilt and verified.
--control   the quotas are 700 MB.
"""

import shutil

from lib import CONTROL, MB, Cluster, last_line, need, run, say, sized_capture, until

DAY = "2026-03-01"


def case(folder):
    cluster = Cluster(folder, 6, audit_every_s=2, disk_bytes=(700 if CONTROL else 70) * MB)
    cluster.ok("send", sized_capture(folder / "one.pcap", DAY, 60 * MB, 1), "--tap", "east")
    cluster.ok("publish", DAY)
    cluster.wait_audited()
    used = cluster.used()
    node = max(set().union(*cluster.copies("captures/*.stripe-0-1-*").values()))
    need(used[node], "that node has nothing")
    cluster.kill(node)
    shutil.rmtree(cluster.disk(node))
    cluster.start(node)
    cluster.wait_up()
    until(lambda: cluster.health() == (0, "ok"), 15)
    say(cluster.used(), cluster.health())
    results = cluster("verify", DAY, "--deep"), cluster("rebuild", DAY, "--timeout", 20)
    failures = [last_line(done) for done in results if done.returncode]
    return failures, "the day to be verified and rebuilt", failures or "that"


run(case)
