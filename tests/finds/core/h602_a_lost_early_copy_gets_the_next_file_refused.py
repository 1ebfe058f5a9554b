"""H602: the disks lose an early copy of a file. The finished file comes, and then one that overlaps it.

With --control nothing is lost.
"""

from lib import CONTROL, Cluster, last_line, need, run
from streams import write

DAY, STEP_US = "2026-03-02", 1000


def case(folder):
    cluster = Cluster(folder, 3, zones="")
    cluster.ok("send", write(folder / "east/old.pcap", DAY, range(20_000), STEP_US))
    for path in () if CONTROL else list(cluster.dir.glob("nodes/*/blobs/captures/*")):
        path.unlink(missing_ok=True)
    cluster.ok("send", write(folder / "east/old.pcap", DAY, range(30_000), STEP_US))
    done = cluster("send", write(folder / "east/new.pcap", DAY, range(10_000, 50_000), STEP_US))
    need(done.returncode == 0 or "--separate" in done.stderr, last_line(done))
    return done.returncode, "an acknowledgement", done.stderr.strip()


run(case)
