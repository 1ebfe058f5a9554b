"""C84: a file that is refused twice in a pause of a node costs captures once that is back, though it fits.

With --control, the node goes on after the file's first refusal.
"""

import os
import signal

from lib import CONTROL, MB, Cluster, need, run, say, until
from room import begin, file_of, kept, publish_days

DAYS = 5


def case(folder):
    cluster = Cluster(folder, 6, disk_bytes=100 * MB, audit_every_s=3)
    publish_days(cluster, folder, DAYS, 40)
    path, log = file_of(folder / "east/new.pcap", "2020-04-01", 100, 99), folder / "send.log"

    def waits():
        return "being made" in str((cluster.status() or {}).get("upkeep"))

    os.killpg(cluster.running[5].pid, signal.SIGSTOP)
    cluster.wait_down([5])
    sender = begin(cluster, log, "send", path)
    need(until(waits, 120, every=0.1), "the file was not refused")
    if not CONTROL:
        until(lambda: not waits(), 60, every=0.1)
        until(waits, 60, every=0.1)
    os.killpg(cluster.running[5].pid, signal.SIGCONT)
    say("node 5 goes on")
    need(sender.wait(300) == 0, log.read_text())
    until(lambda: kept(cluster) < DAYS, 5)
    gone = DAYS - kept(cluster)
    return gone, "no capture to go for a file that fits", f"{gone} of {DAYS} days without their captures"


run(case)
