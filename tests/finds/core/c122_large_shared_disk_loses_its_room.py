"""C122: another program's files on a disk that three nodes share have published captures deleted early.

Three nodes share a disk of 600 MB, and a fourth has 200 MB, so each has as much. Another program then takes
over half of the shared disk. It needs root, to mount disks.
--control   the fourth node's disk is as large as the shared one.
--quotas    so it is, but every node has a quota of 200 MB.
"""

import sys

from lib import (
    CONTROL,
    MB,
    Cluster,
    leave_spare,
    need,
    own_disk,
    put,
    run,
    say,
    shared_disk,
    sized_capture,
    until,
)

DAYS = "2026-03-01", "2026-03-02"
QUOTA = 200 * MB * ("--quotas" in sys.argv)


def case(folder):
    cluster = Cluster(folder, 4, zones="", start=False, audit_every_s=2, disk_bytes=QUOTA)
    shared_disk(cluster, 600)
    own_disk(cluster, 3, 600 if CONTROL or QUOTA else 200)
    cluster.start_all()
    for seed in range(24):
        path = sized_capture(folder / "one.pcap", DAYS[seed % 2], 3 * MB, seed)
        need(put(cluster, seed % 4, f"tap{seed}", path)[0] == 200, "a file was not taken")
    cluster.ok("publish", "..".join(DAYS))
    cluster.wait_audited()
    leave_spare(cluster.dir / "nodes", (-80 if QUOTA else -10) * MB)
    say(f"the other program has {(cluster.dir / 'nodes/other').stat().st_size:,} bytes; {cluster.used()}")
    until(lambda: "go early" in cluster.logs(), 35)
    say(cluster.health())
    gone = [day for day in DAYS if cluster.expired(day)]
    return gone, "all captures to be kept", f"those of {gone or 'no day'} went"


run(case)
