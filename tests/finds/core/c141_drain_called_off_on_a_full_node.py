"""C141: a full node that is drained and started again passes for one with a lowered quota, for good.

Four nodes with quotas are filled. The fullest is drained, which can't end, and so is started again. The days
are then published, and their captures should go to make room for one more file.
--control   the node restarts without a drain.
"""

from itertools import count

from lib import CONTROL, MB, Cluster, last_line, need, run, say, sized_capture

DAYS = "2026-03-01", "2026-03-02", "2026-03-03"


def case(folder):
    cluster = Cluster(folder, 4, zones="", audit_every_s=2, disk_bytes=30 * MB, repair_bytes_per_s=MB)

    def send(seed, day, seconds):
        path = sized_capture(folder / f"{seed}.pcap", day, 2 * MB, seed)
        return cluster("send", path, "--tap", f"tap{seed}", "--timeout", seconds)

    for seed in count():
        send(seed, DAYS[seed % 3], 5)
        reports = need(cluster.status(), "no status")["reports"]
        if sum(report["full"] for report in reports.values()) >= 2:
            break
        need(seed < 40, "the disks did not fill")
    node = int(min(reports, key=lambda name: reports[name]["spare_bytes"]))
    if not CONTROL:
        say(last_line(cluster("cluster", "drain", node, "--timeout", 2)))
    cluster.kill(node)
    cluster.start(node)
    cluster.wait_up()
    cluster.ok("publish", f"{DAYS[0]}..{DAYS[-1]}")
    for seed in range(100, 103):
        if (done := send(seed, "2026-03-04", 40)).returncode:
            break
    say(last_line(done))
    _, health = cluster.health()
    return done.returncode and "has been lowered" in health, "room to be made", health


run(case)
