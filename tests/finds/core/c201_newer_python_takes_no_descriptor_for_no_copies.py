"""C201: on Python 3.13, a node without descriptors still says that it has read all its copies.

Three nodes have a published day. For 15 s one can open nothing, and its captures are damaged early in
that time. HYPERSUM must be a program that runs on Python 3.13: on 3.11 the promise holds.
--control   no node lacks descriptors.
"""

import json
import resource
import time

from lib import CONTROL, MB, Cluster, run, say, sized_capture, until

DAY, LACK_S = "2026-03-01", 15


def case(folder):
    cluster = Cluster(folder, 3, audit_every_s=1, scrub_bytes_per_s=20 * MB)
    for seed in range(4):
        cluster.ok("send", sized_capture(folder / "one.pcap", DAY, 3 * MB, seed), "--tap", "east")
    cluster.ok("publish", DAY)
    cluster.wait_audited()
    until(lambda: json.loads(cluster("health", "--json").stdout)["unread_s"], 30)
    node = (cluster.coordinator() + 1) % 3
    limits = resource.prlimit(pid := cluster.running[node].pid, resource.RLIMIT_NOFILE)
    if not CONTROL:
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    time.sleep(2)
    for path in cluster.disk(node).glob("blobs/captures/*.piece-*"):
        path.write_bytes(b"x" + path.read_bytes()[1:])
    damaged_s, lie = time.monotonic(), ""
    while time.monotonic() < damaged_s + LACK_S:
        age_s, status = time.monotonic() - damaged_s, cluster.status()
        report = status["reports"][str(node)]
        seen = {name: report.get(name) for name in ("unread_s", "damaged", "used_bytes")}
        say(f"{age_s:.0f} s after the damage", seen, cluster.health())
        if not report["damaged"] and report["unread_s"] < age_s - 3:
            lie = f"all read within {report['unread_s']:.1f} s, {age_s:.0f} s after damage that isn't found"
        time.sleep(1)
    return lie, "no claim to have read the damaged copies", lie or "none"


run(case)
