"""C96: when nodes share a disk, a `PUT` is refused for good, and no room is made for it.

Six nodes share a file system with published captures, and have twice the file's size to spare.
It needs root, to mount a disk.
--control   the file goes with `send`, so that no node holds it.
"""

import time

from lib import CONTROL, MB, Cluster, last_line, leave_spare, put, run, say, shared_disk, sized_capture

DISK_MB, FILE_MB, SPARE_MB, OLD_MB = 2400, 150, 292, 100


def case(folder):
    cluster = Cluster(folder, 6, start=False, audit_every_s=2)
    shared_disk(cluster, DISK_MB)
    leave_spare(cluster.dir / "nodes", (SPARE_MB + 1.5 * OLD_MB) * MB)
    cluster.start_all()

    def spare():
        return min(report["spare_bytes"] for report in cluster.status()["reports"].values())

    old = sized_capture(folder / "old.pcap", "2026-03-01", (spare() - SPARE_MB * MB) / 1.5, 1)
    cluster.ok("send", old, "--tap", "a")
    cluster.ok("publish", "2026-03-01")
    cluster.wait_audited()
    say("megabytes to spare:", spare() // MB)
    path, expected = sized_capture(folder / "new.pcap", "2026-03-02", FILE_MB * MB, 2), "it to be taken"
    if CONTROL:
        done = cluster("send", path, "--tap", "a")
        return done.returncode, expected, last_line(done)
    for node in range(2):
        status, text = put(cluster, node, "a", path)
        say(status, text[:200])
        if status == 200:
            break
        time.sleep(3)
    return status != 200 and not cluster.expired("2026-03-01"), expected, cluster.health()[1]


run(case)
