"""C37: one blob on one node can't be unlinked. The rest of a deleted day must go, or `health` name the disk.

Needs root, to mount a disk and to make the file immutable, which stands in for an error of the disk.
--control   every blob can be unlinked.
"""

import subprocess

from lib import CONTROL, Cluster, capture, own_disk, run, until

DAY = "2026-03-01"


def case(folder):
    cluster = Cluster(folder, 3, start=False, audit_every_s=1)
    own_disk(cluster, 2, 200)
    cluster.start_all()
    for seed in range(40):
        capture(folder / "in" / f"{seed}.pcap", DAY, 1000, seed=seed, cells=10, snap=484)
    cluster.ok("send", folder / "in", "--tap", "a")
    cluster.ok("publish", DAY)
    cluster.wait_audited()
    first = next((cluster.disk(2) / "blobs" / "captures").iterdir())
    if not CONTROL:
        subprocess.run(["chattr", "+i", first], check=True)
    cluster.ok("delete", DAY)

    def left():
        return len(cluster.copies("captures/*", nodes=[2]))

    until(lambda: left() <= 1, 25)
    health = cluster.health()
    return (
        left() > 1 and not health[0],
        "all other blobs to go within 25 audits, or a warning",
        f"{left()} are left, the disks hold {cluster.used()} bytes, and health says {health}",
    )


run(case)
