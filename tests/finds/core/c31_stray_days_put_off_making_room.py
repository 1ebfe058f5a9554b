"""C31: the disks are full, and one small file has a packet in each of 100 days of 1970. Uploads must go on.

The captures of a published day would make room. They wait behind the stray days, which go one by one.
--control   that file's packets all lie in one day of 1970.
"""

import re
import struct

from lib import CONTROL, MB, Cluster, capture, last_line, need, run, say, until

OLD, DAY, STRAYS = "2026-03-01", "2026-03-02", 100


def strays(path):
    capture(path, "1970-01-02", STRAYS, seed=9)
    data = bytearray(path.read_bytes())
    for number in range(0 if CONTROL else STRAYS):
        struct.pack_into("<I", data, 24 + 50 * number, 86400 * (number + 1))
    path.write_bytes(data)
    return path


def case(folder):
    cluster = Cluster(folder, 3, disk_bytes=80 * MB, audit_every_s=3, publish_after_s=1)
    cluster.ok("send", strays(folder / "strays.pcap"), "--tap", "wrong-clock")
    need(until(lambda: all(day["published"] for day in cluster.status()["days"]), 90), "not published")
    for seed, used in enumerate((15, 30, 45, 60, 70)):  # The last is one piece, and leaves every disk full.
        packets = (used * MB - min(cluster.used())) // 1050
        capture(folder / f"{seed}.pcap", OLD, packets, seed=seed, cells=100, snap=1034)
        cluster.ok("send", folder / f"{seed}.pcap", "--tap", "a", "--timeout", 20)
    cluster.ok("publish", OLD)
    capture(folder / "b.pcap", DAY, 100, seed=99)
    sent = cluster("send", folder / "b.pcap", "--tap", "a", "--timeout", 60)
    gone = re.findall(r"captures of (\S+) go early", cluster.logs())
    say("went early:", gone, cluster.health())
    return (
        sent.returncode and OLD not in gone,
        "room to be made, and the next file to be taken within a minute",
        f"{len(gone)} days' captures went, and send exits {sent.returncode}: {last_line(sent)}",
    )


run(case)
