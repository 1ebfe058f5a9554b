"""C123: a restore lets a lowered quota cost published captures.

Three nodes are started with a quota that makes them full, and `health` says that no capture goes for that.
Then the catalog is lost and restored.
--control   the nodes restart, but the catalog is not lost.
"""

import time

from lib import CONTROL, MB, Cluster, need, put, run, say, sized_capture, until

DAYS = "2026-03-01", "2026-03-02"


def case(folder):
    cluster = Cluster(folder, 3, audit_every_s=2, disk_bytes=300 * MB)
    for seed in range(10):
        path = sized_capture(folder / "one.pcap", DAYS[seed % 2], 3 * MB, seed)
        need(put(cluster, seed % 3, f"tap{seed}", path)[0] == 200, "a file was not taken")
    cluster.ok("publish", "..".join(DAYS))
    cluster.wait_audited()
    cluster.restart_with_quota(33 * MB)
    need(until(lambda: "has been lowered" in cluster.health()[1], 40), "`health` didn't name the quota")
    cluster.kill(*cluster.running)
    for path in [] if CONTROL else cluster.dir.glob("catalog.sqlite*"):
        path.unlink()
    for node in range(3):
        cluster.start(node)
    time.sleep(3)
    need(until(lambda: not cluster("cluster", "restore").returncode, 60), "the restore was refused")
    until(lambda: "go early" in cluster.logs(), 30)
    say(cluster.health())
    gone = [day for day in DAYS if cluster.expired(day)]
    return gone, "all captures to be kept", f"those of {gone or 'no day'} went"


run(case)
