"""C80: a `PUT` that is repeated to the one node with a small disk has published captures deleted early.

The other three disks are half empty, and take the file at once. With --control it goes to one of those.
It needs curl.
"""

from lib import CONTROL, MB, Cluster, need, run, say
from room import file_of, kept, publish_days, put

DAYS, USUAL, SMALL = 8, 300 * MB, 100 * MB


def case(folder):
    cluster = Cluster(folder, 4, zones="", start=False, disk_bytes=USUAL, audit_every_s=3)
    cluster.config_of[3] = small = cluster.dir / "small.toml"
    small.write_text((cluster.dir / "cluster.toml").read_text().replace(str(USUAL), str(SMALL)))
    cluster.start_all()
    publish_days(cluster, folder, DAYS, 15)
    reports = need(cluster.status(), "no status")["reports"]
    spare = {node: report["spare_bytes"] // MB for node, report in sorted(reports.items())}
    say(f"MB left for uploads: {spare}")
    path = file_of(folder / "new.pcap", "2020-04-01", 65, 99)
    for _ in range(3):
        say((reply := put(cluster, 0 if CONTROL else 3, path))[-200:])
        if reply.endswith("200") or kept(cluster) < DAYS:
            break
    gone = DAYS - kept(cluster)
    return gone, "no capture to go for one small disk", f"{gone} of {DAYS} days without their captures"


run(case)
