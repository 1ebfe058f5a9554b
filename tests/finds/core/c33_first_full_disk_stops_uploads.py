"""C33: three nodes with equal disks take small files, day after day. The oldest captures must make room.

One node counts a tap's files and keeps their leaves, so its disk is full first. That stops all uploads. The
other two then never fill, so no capture goes early.
--control   the files have few cells, so that the disks fill at the same pace.
"""

import re

from lib import CONTROL, MB, Cluster, capture, last_line, run, say


def case(folder):
    cluster = Cluster(folder, 3, disk_bytes=30 * MB, audit_every_s=3, keep_snapshots_s=1)
    for number in range(1, 7):
        day = f"2026-03-{number:02}"
        for file in range(6):
            path = folder / day / f"{file}.pcap"
            capture(path, day, 8000, seed=10 * number + file, cells=10 if CONTROL else None, snap=96)
            if (sent := cluster("send", path, "--tap", "a", "--timeout", 45)).returncode:
                break
        if sent.returncode:
            break
        cluster.ok("publish", day)
    gone = re.findall(r"captures of (\S+) go early", cluster.logs())
    say("MB on each disk:", [size / MB for size in cluster.used()], cluster.health())
    return (
        sent.returncode and not gone,
        "the oldest captures to go early, and every file to be taken",
        f"those of {gone or 'no day'} went, and on {day} send exits {sent.returncode}: {last_line(sent)}",
    )


run(case)
