"""C85: with `disk_bytes`, no room is ever made for a `PUT` that its node must hold on its disk.

With --control the same file goes by `hypersum send`. It needs curl.
"""

from lib import CONTROL, MB, Cluster, run
from room import file_of, kept, publish_days, put

DAYS = 8


def case(folder):
    cluster = Cluster(folder, 3, disk_bytes=100 * MB, audit_every_s=3)
    publish_days(cluster, folder, DAYS, 9)
    path, replies = file_of(folder / "east/new.pcap", "2020-04-01", 25, 99), [""]
    if CONTROL:
        return cluster("send", path).returncode, "room for the file", f"{kept(cluster)} days with captures"
    while len(replies) < 20 and not replies[-1].endswith("200"):
        replies.append(put(cluster, 0, path))
        cluster.health()
    came = f"{replies[-1][-110:]}, and {kept(cluster)} days with captures"
    return not replies[-1].endswith("200"), "room for the file", came


run(case)
