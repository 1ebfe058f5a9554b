"""C121: when nodes with quotas share a disk, the workers' scratch has published captures deleted early.

Five nodes share a file system. `packets` waits on a pipe, and the disk is then short by half of the scratch
that the two workers hold. It needs root, to mount a disk.
--control   the reader ends before the disk is filled by as much.
"""

import shutil
import subprocess
import time

from lib import (
    CLEANUP,
    CONTROL,
    HYPERSUM,
    MB,
    Cluster,
    capture,
    leave_spare,
    need,
    put,
    run,
    say,
    shared_disk,
    size_of,
    until,
)

DAYS, CONTROL_NODES, WORKERS = ("2026-03-01", "2026-03-02"), (0, 1, 2), (3, 4)
QUOTA = 300 * MB


def case(folder):
    cluster = Cluster(folder, 5, start=False, audit_every_s=2, keep_snapshots_s=2, disk_bytes=QUOTA)
    shared_disk(cluster, 1000)
    leave_spare(cluster.dir / "nodes", 200 * MB)
    cluster.start_all()
    for seed in range(20):
        capture(path := folder / "one.pcap", DAYS[seed % 2], 25_000, seed=seed)
        need(put(cluster, 3 + seed // 2 % 2, f"tap{seed}", path)[0] == 200, "a file was not taken")
    cluster.ok("publish", "..".join(DAYS))
    cluster.wait_audited()

    def scratch(nodes):
        return sum(size_of(cluster.disk(node) / "blobs/scratch") for node in nodes)

    words = HYPERSUM, "packets", "..".join(DAYS), "--out", "-", "--store", cluster.dir / "client.toml"
    CLEANUP.callback((reader := subprocess.Popen(words, stdout=subprocess.PIPE)).kill)
    need(reader.stdout.read(100), "the reader gave nothing")
    time.sleep(12)
    left = need(scratch(WORKERS), "the workers hold no scratch")
    other = scratch(CONTROL_NODES)
    if CONTROL:
        reader.communicate()
        need(until(lambda: not scratch(range(5)), 30), "the scratch stayed")
    smaller = 0.15 * (
        shutil.disk_usage(cluster.dir / "nodes").total - QUOTA
    )  # The reserve goes by the quota.
    leave_spare(cluster.dir / "nodes", (left // 2 if CONTROL else -left // 2 - other) - smaller, "more")
    until(lambda: "go early" in cluster.logs() or not scratch(WORKERS), 30)
    say(f"the workers had {left:,} bytes of scratch, and have {scratch(WORKERS):,}")
    gone = [day for day in DAYS if cluster.expired(day)]
    return gone, "all captures to be kept", f"those of {gone or 'no day'} went"


run(case)
