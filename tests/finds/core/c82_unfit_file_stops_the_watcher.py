"""C82: one file for which no room is made keeps a watcher from sending anything else.

The file has been acknowledged already, and the watcher has no note of that. With --control, it is not there.
"""

from lib import CONTROL, MB, Cluster, need, run, until
from room import begin, file_of, publish_days

DAY, WAIT_S = "2020-04-01", 40


def case(folder):
    cluster = Cluster(folder, 3, disk_bytes=150 * MB, audit_every_s=3)
    publish_days(cluster, folder, 3, 15)
    cluster.ok("send", old := file_of(folder / "west/old.pcap", DAY, 55, 50))
    if CONTROL:
        old.unlink()
    begin(cluster, log := folder / "watcher.log", "send", "--watch", folder / "west")
    need(CONTROL or until(lambda: "no room is made" in log.read_text(), 120), "the old file was not refused")
    file_of(folder / "west/new.pcap", DAY, 0.1, 60)
    is_sent = until(lambda: cluster.day(DAY).get("receipts") == 2, WAIT_S, every=2)
    cluster.ok("send", file_of(folder / "east/other.pcap", DAY, 0.1, 61))  # There is room for such a file.
    return not is_sent, "a new file of 100 kB to be sent", "that" if is_sent else f"nothing in {WAIT_S} s"


run(case)
