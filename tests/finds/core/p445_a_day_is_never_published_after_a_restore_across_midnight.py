"""P445: each of two histories takes one of two small files, whose overlap crosses midnight.

With --control, the files are an hour later.
"""

from histories import restored
from lib import CONTROL, last_line, need, run
from writers import total, write

NEXT_DAY = "2027-01-06"


def case(folder):
    middle, truth = (24 * 3_600_000, 80_000) if CONTROL else (23 * 3_600_000, 40_000)
    first = write(folder / "a.pcap", range(middle - 40_000, middle + 30_000), snap=60)
    second = write(folder / "b.pcap", range(middle - 30_000, middle + 40_000), snap=60)
    cluster, done = restored(
        folder,
        lambda cluster: cluster.ok("send", "--tap", "east", first),
        lambda cluster: cluster.ok("send", "--tap", "east", second),
    )
    need(done.returncode == 0, last_line(done))
    if cluster("publish", NEXT_DAY, seconds=12).returncode:
        waiting = last_line(cluster("status"))
        need("failed unexpectedly" in waiting, waiting)
        return True, f"{truth:,} packets", waiting
    came = total(cluster.dir / "client.toml", NEXT_DAY)
    return came != truth, f"{truth:,} packets", f"{came:,}"


run(case)
