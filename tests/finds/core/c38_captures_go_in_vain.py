"""C38: an unpublished day fills the disks, and its first file has one packet of the published day before.

That day's own captures are too small to make room, so they must stay.
--control   the file has no packet of the day before.
"""

import struct

from lib import CONTROL, MB, Cluster, capture, run, say, until

OLD, DAY = "2026-03-01", "2026-03-02"


def case(folder):
    cluster = Cluster(folder, 3, disk_bytes=80 * MB, audit_every_s=3)
    capture(folder / "old.pcap", OLD, 1000, seed=9, cells=100, snap=1034)
    cluster.ok("send", folder / "old.pcap", "--tap", "a")
    for seed, used in enumerate((20, 40, 55, 67, 71)):  # A disk is full at 68 MB.
        packets = (used * MB - min(cluster.used())) // 1050
        capture(path := folder / f"{seed}.pcap", DAY, packets, seed=seed, cells=100, snap=1034)
        if not seed and not CONTROL:
            data = bytearray(path.read_bytes())
            struct.pack_into("<I", data, 24, struct.unpack_from("<I", data, 24)[0] - 1)
            path.write_bytes(data)
        cluster.ok("send", path, "--tap", "a", "--timeout", 20)
    cluster.ok("publish", OLD)
    if until(lambda: "go early" in cluster.logs(), 30):
        until(lambda: max(cluster.used()) < 68 * MB, 10)
    say("MB on each disk:", [size / MB for size in cluster.used()], cluster.health())
    gone, is_full = cluster.expired(OLD), min(cluster.used()) > 68 * MB
    return (
        gone and is_full,
        f"the captures of {OLD} to stay, unless their going makes room",
        f"{gone} expired, and the disks are {'still' if is_full else 'no longer'} full",
    )


run(case)
