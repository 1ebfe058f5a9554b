"""H604: a tap sends two files that overlap by 0.3 s. The first has already been sent from another folder.

With --control that copy comes last.
"""

import json
import shutil

from lib import CONTROL, Cluster, run
from streams import write

DAY, STEP_US, PACKETS = "2026-03-02", 1000, 400_000


def case(folder):
    cluster = Cluster(folder, 3, zones="")
    old = write(folder / "east/old.pcap", DAY, range(200_000), STEP_US)
    new = write(folder / "east/new.pcap", DAY, range(199_700, PACKETS), STEP_US)
    (folder / "backup").mkdir()
    copy = shutil.copy(old, folder / "backup")
    for path in (old, new, copy) if CONTROL else (copy, old, new):
        cluster.ok("send", path)
    cluster.ok("publish", DAY)
    packets = json.loads(cluster.ok("manifest", DAY, "--json").stdout)["packets"]
    return packets != PACKETS, f"{PACKETS:,} packets", f"{packets:,}"


run(case)
