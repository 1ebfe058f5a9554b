"""C231: `cluster drain` says that a running node can be switched off, though it has the last copy.

One of five nodes can't open its copy of a capture, as with a wrong owner, and the other two copies are
lost. The node is drained. Needs root and setpriv.
--control   it can open its copy.
"""

import time

from lib import CONTROL, MB, Cluster, last_line, need, run, say, sized_capture

DAY = "2026-03-01"
UNPRIVILEGED = "setpriv", "--bounding-set", "-dac_override,-dac_read_search"


def case(folder):
    cluster = Cluster(folder, 5, start=False, audit_every_s=2, scrub_bytes_per_s=50 * MB)
    cluster.launcher_of = dict.fromkeys(range(5), UNPRIVILEGED)
    cluster.start_all()
    cluster.ok("send", sized_capture(folder / "one.pcap", DAY, MB, 1), "--tap", "east")
    cluster.ok("publish", DAY)
    cluster.wait_audited()
    [(blob, holders)] = cluster.copies("captures/*.piece-*").items()
    last = max(holders)
    if not CONTROL:
        (cluster.disk(last) / "blobs" / blob).chmod(0)
    for node in holders - {last}:
        (cluster.disk(node) / "blobs" / blob).unlink()
    time.sleep(10)
    say(cluster.health())
    drained = cluster("cluster", "drain", last, "--timeout", 40)
    need(holders := cluster.copies("captures/*.piece-*").get(blob), "the last copy was deleted")
    came = f"{last_line(drained)!r} for node {last}, with copies on {sorted(holders)}"
    return not drained.returncode and holders == {last}, "a refusal, or copies elsewhere", came


run(case)
