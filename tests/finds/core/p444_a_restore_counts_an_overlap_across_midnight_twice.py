"""P444: each of two histories takes one of two large files, whose overlap crosses midnight.

With --control, the files are an hour earlier.
"""

from histories import restored
from lib import CONTROL, last_line, need, run
from writers import DAY, total, write


def case(folder):
    middle = (22 if CONTROL else 23) * 3_600_000
    first = write(folder / "a.pcap", range(middle - 40_000, middle + 30_000), snap=1500)
    second = write(folder / "b.pcap", range(middle - 30_000, middle + 40_000), snap=1500)
    cluster, done = restored(
        folder,
        lambda cluster: cluster.ok("send", "--tap", "east", first),
        lambda cluster: cluster.ok("send", "--tap", "east", second),
    )
    need(done.returncode == 0, last_line(done))
    came = 0
    for day in [DAY] if CONTROL else [DAY, "2027-01-06"]:
        cluster.ok("publish", day)
        came += total(cluster.dir / "client.toml", day)
    return came != 80_000, "80,000 packets", f"{came:,}"


run(case)
