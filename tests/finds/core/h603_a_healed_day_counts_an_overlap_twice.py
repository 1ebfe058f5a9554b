"""H603: the disks lose a file. One comes that has its last 0.3 s, and then the lost one is sent again.

With --control nothing is lost.
"""

import json

from lib import CONTROL, Cluster, run
from streams import write

DAY, STEP_US, PACKETS = "2026-03-02", 1000, 400_000


def case(folder):
    cluster = Cluster(folder, 3, zones="")
    old = write(folder / "east/old.pcap", DAY, range(200_000), STEP_US)
    new = write(folder / "east/new.pcap", DAY, range(199_700, PACKETS), STEP_US)
    cluster.ok("send", old)
    for path in () if CONTROL else list(cluster.dir.glob("nodes/*/blobs/captures/*")):
        path.unlink(missing_ok=True)
    cluster("send", new, "--timeout", 20)  # It may be refused, or have to wait.
    for path in old, new:
        cluster.ok("send", path)
    cluster.ok("rebuild", DAY)
    packets = json.loads(cluster.ok("manifest", DAY, "--json").stdout)["packets"]
    return packets != PACKETS, f"{PACKETS:,} packets", f"{packets:,}"


run(case)
