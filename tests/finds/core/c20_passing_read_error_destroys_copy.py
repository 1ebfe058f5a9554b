"""C20: two machines have lost their disks, and reads fail for some seconds on the third, which is unharmed.

Once its reads work again, its copies must serve, and be copied to the two new disks. Needs a C compiler.
--control   the reads don't fail.
"""

import shutil
import time

from bad_reads import bad_disk
from lib import CONTROL, Cluster, capture, last_line, run, say

DAY = "2026-03-01"


def case(folder):
    cluster = Cluster(folder, 3, start=False, audit_every_s=2)
    faults = bad_disk(cluster, 0)
    cluster.start_all()
    keys = [capture(folder / "in" / "east" / f"{n}.pcap", DAY, 3000, seed=n) for n in range(4)]
    cluster.ok("send", folder / "in")
    cluster.wait_included(DAY)
    cluster.wait_audited()
    cluster.kill(1, 2)
    if not CONTROL:
        (faults / "reads").touch()
    time.sleep(10)
    (faults / "reads").unlink(missing_ok=True)
    say(len([*cluster.disk(0).glob("quarantine/*")]), "sound blobs are in the quarantine of node 0")
    for node in 1, 2:
        shutil.rmtree(cluster.disk(node))
        cluster.start(node)
    cluster.wait_up()
    time.sleep(5)
    rebuilt = cluster("rebuild", DAY, "--timeout", 15)
    say("health:", cluster.health())
    wrong = last_line(rebuilt) if rebuilt.returncode else cluster.wrong(DAY, keys)
    return wrong, "the day, from the copies of node 0", wrong or "the day"


run(case)
