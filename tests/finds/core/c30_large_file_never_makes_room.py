"""C30: published captures nearly fill the disks, and the next file has several pieces. It must be taken.

Its first pieces fill the disks, and count as garbage that would make room. So no capture goes early, the
file is refused, its pieces are deleted, and each further try goes the same way.
--striped   six nodes instead of three, and a file of several stripes.
--control   the same number of bytes come in files of one piece.
"""

import re
import sys

from lib import CONTROL, MB, Cluster, capture, last_line, run, say

OLD, DAY = "2026-03-01", "2026-03-02"
NODES, QUOTA, FILE = (6, 200 * MB, 120 * MB) if "--striped" in sys.argv else (3, 80 * MB, 16 * MB)


def case(folder):
    cluster = Cluster(folder, NODES, disk_bytes=QUOTA, audit_every_s=3)
    for seed, share in enumerate((0.2, 0.4, 0.6, 0.75, 0.83)):  # A disk is full at 0.85.
        size = (share * QUOTA - max(cluster.used())) * (4 if NODES == 6 else 1)
        capture(path := folder / f"{seed}.pcap", OLD, int(size / 1050), seed=seed, cells=100, snap=1034)
        cluster.ok("send", path, "--tap", "a", "--timeout", 20)
        path.unlink()
    cluster.ok("publish", OLD)
    cluster.wait_audited()
    say("MB on each disk:", [size / MB for size in cluster.used()], cluster.health())

    files = FILE // (4 * MB) if CONTROL else 1
    for seed in range(files):
        capture(
            folder / DAY / f"{seed}.pcap", DAY, FILE // files // 1050, seed=10 + seed, cells=100, snap=1034
        )
    for _ in range(2):
        sent = cluster("send", folder / DAY, "--tap", "a", "--timeout", 40)
        say("send:", last_line(sent), "| health:", cluster.health())
        if not sent.returncode:
            break
    gone = re.findall(r"captures of (\S+) go early", cluster.logs())
    return (
        sent.returncode and not gone,
        f"the captures of {OLD} to go early, and the file to be taken",
        f"send exits {sent.returncode}, and those of {gone or 'no day'} went",
    )


run(case)
