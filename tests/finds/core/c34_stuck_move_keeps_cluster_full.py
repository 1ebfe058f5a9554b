"""C34: five nodes take a tap's files, day after day, and the disks fill while copies are being evened out.

The oldest captures must then make room. Instead they wait for the moves, which wait for room. A low
`repair_bytes_per_s` stands in for large disks, whose moves take hours. Most runs show it without that too.
--control   the tap waits for the moves to end before each file.
"""

import re
import time

from lib import CONTROL, MB, Cluster, capture, last_line, run, say, until


def case(folder):
    rate = (500 if CONTROL else 8) * MB
    cluster = Cluster(folder, 5, zones="", disk_bytes=30 * MB, audit_every_s=3, repair_bytes_per_s=rate)

    def moving():
        return (cluster.status() or {"upkeep": {}})["upkeep"].get("moving_bytes", 0)

    for number in range(60):
        day = f"2026-03-{number // 12 + 1:02}"
        capture(path := folder / f"{number}.pcap", day, 1000, seed=number, cells=10, snap=984)
        if CONTROL:
            until(lambda: not moving(), 20)
        if (sent := cluster("send", path, "--tap", "a", "--timeout", 45)).returncode:
            break
        if number % 12 == 11:
            cluster.ok("publish", day)
        if number == 23:  # Three disks are nearly full, and two nearly empty.
            until(moving, 10)
    before = moving()
    time.sleep(10 * sent.returncode)
    gone, health = re.findall(r"captures of (\S+) go early", cluster.logs()), cluster.health()
    say("MB on each disk:", [size / MB for size in cluster.used()], health)
    return (
        sent.returncode and before == moving() and "being moved" in health[1],
        "the oldest captures to go early, and every file to be taken",
        f"those of {gone or 'no day'} went, {before:,} bytes stay unmoved, and {last_line(sent)}",
    )


run(case)
