"""C81: while packets keep coming for a published day, room is never made for a file.

With --control, the day of the watched file is not published.
"""

import threading
import time

from lib import CONTROL, MB, Cluster, need, run, until
from room import begin, file_of, kept, publish_days

LIVE_DAY, WAIT_S = "2020-04-02", 55


def write_slowly(path, data):
    with path.open("wb", buffering=0) as file:
        for at in range(0, len(data), 5000):
            file.write(data[at : at + 5000])
            time.sleep(0.5)


def case(folder):
    cluster = Cluster(folder, 3, disk_bytes=150 * MB, audit_every_s=3)
    publish_days(cluster, folder, 5, 18)
    data = file_of(folder / "source.pcap", LIVE_DAY, 3, 77).read_bytes()
    (folder / "west").mkdir()
    threading.Thread(target=write_slowly, args=(folder / "west/open.pcap", data), daemon=True).start()
    begin(cluster, folder / "watcher.log", "send", "--watch", folder / "west")
    need(until(lambda: cluster.day(LIVE_DAY).get("receipts"), 60), "the watcher sent nothing")
    if not CONTROL:
        cluster.ok("publish", LIVE_DAY)
    path = file_of(folder / "east/new.pcap", "2020-04-01", 55, 99)
    sender = begin(cluster, folder / "send.log", "send", path)
    until(lambda: sender.poll() is not None, WAIT_S)
    if sender.poll() == 0:
        return False, "room for the file", f"its acknowledgement, and {kept(cluster)} days with captures"
    return True, "room for the file", f"none in {WAIT_S} s: {cluster.health()[1]}"


run(case)
