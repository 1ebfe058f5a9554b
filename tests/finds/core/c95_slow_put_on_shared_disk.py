"""C95: when nodes share a disk, one slow `PUT` has published captures deleted early.

Three nodes share a file system that is short of full. A tap repeats a file that has been acknowledged, and
its link stalls for 25 s just before the end. It needs root, to mount a disk.
--control   each node has a file system of its own, which the same file takes as far past the mark.
"""

import shutil
import time

from lib import (
    CONTROL,
    MB,
    Cluster,
    begin_put,
    leave_spare,
    need,
    own_disk,
    run,
    say,
    shared_disk,
    sized_capture,
    until,
)

DAYS = [f"2026-03-0{number}" for number in range(1, 4)]
DISK_MB, FILE_MB, SPARE_MB, STALL_S = 400, 20, 10, 25


def case(folder):
    cluster = Cluster(folder, 3, start=False, audit_every_s=2)
    stored = len(DAYS) * FILE_MB
    if CONTROL:
        for node in range(3):
            own_disk(cluster, node, DISK_MB)
            leave_spare(cluster.disk(node), (stored + SPARE_MB) * MB)
    else:
        shared_disk(cluster, DISK_MB)
        leave_spare(cluster.dir / "nodes", (3 * stored + SPARE_MB) * MB)
    cluster.start_all()
    for seed, day in enumerate(DAYS):
        cluster.ok(
            "send", path := sized_capture(folder / f"{seed}.pcap", day, FILE_MB * MB, seed), "--tap", "a"
        )
        cluster.ok("publish", day)
    cluster.wait_audited()

    def full():
        return sorted(node for node, report in cluster.status()["reports"].items() if report["full"])

    need(until(lambda: not full(), 30) and not any(map(cluster.expired, DAYS)), "the disks are full already")
    say("megabytes free:", shutil.disk_usage(cluster.disk(0)).free // MB)
    data = path.read_bytes()
    link = begin_put(cluster, 0, "a", len(data))
    link.send(data[:-100])
    time.sleep(4)
    say("megabytes free:", shutil.disk_usage(cluster.disk(0)).free // MB, "full nodes:", full())
    time.sleep(STALL_S - 4)
    link.close()
    gone = [day for day in DAYS if cluster.expired(day)]
    say("megabytes free:", shutil.disk_usage(cluster.disk(0)).free // MB)
    return gone, "all captures to be kept", f"those of {gone or 'no day'} went"


run(case)
