"""H701: the disks lose a file. `salvage` then also leaves out what a sound, longer file shares with it.

With --control the lost file is the longer one's beginning, and not a part of its middle.
"""

import json

from lib import CONTROL, Cluster, need, run, say, until
from streams import write

DAY, STEP_US, PACKETS, PART = "2026-03-02", 1000, 30_000, 20_000


def case(folder):
    cluster = Cluster(folder, 3, zones="", audit_every_s=1)
    first = 0 if CONTROL else 5000
    part = write(folder / "east/part.pcap", DAY, range(first, first + PART), STEP_US)
    whole = write(folder / "east/whole.pcap", DAY, range(PACKETS), STEP_US)
    other = write(folder / "east/other.pcap", DAY, range(10 * PACKETS, 10 * PACKETS + 1000), STEP_US)
    for path in part, other:
        cluster.ok("send", path)
    gone = list(cluster.dir.glob("nodes/*/blobs/captures/*"))
    cluster.ok("send", whole)
    # Whatever has been added up meanwhile goes too, as it may with three machines.
    cluster.kill(0, 1, 2)
    for path in *gone, *cluster.dir.glob(f"nodes/*/blobs/{DAY}/*"):
        path.unlink(missing_ok=True)
    cluster.start_all()
    need(until(lambda: cluster.health()[0] == 2, 120), "the loss was not noticed")
    salvaged = cluster.ok("salvage", DAY)
    say(salvaged.stdout, salvaged.stderr)
    packets = json.loads(cluster.ok("manifest", DAY, "--so-far", "--json").stdout)["packets"]
    return packets != PACKETS, f"the {PACKETS:,} packets of the sound file", f"{packets:,}"


run(case)
