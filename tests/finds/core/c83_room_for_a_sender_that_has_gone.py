"""C83: published captures are deleted early for a file whose `send` was ended ten seconds before.

With --control, it is ended before it has asked for room.
"""

import signal

from lib import CONTROL, MB, Cluster, need, run, say, until
from room import begin, file_of, kept, publish_days

DAYS = 5


def case(folder):
    cluster = Cluster(folder, 3, disk_bytes=150 * MB, audit_every_s=3)
    publish_days(cluster, folder, DAYS, 18)
    path = file_of(folder / "east/mistake.pcap", "2020-04-01", 100, 99)
    sender = begin(cluster, log := folder / "send.log", "send", path)
    sign = "is full" if CONTROL else "room is being made"
    need(until(lambda: sign in log.read_text(), 120, every=0.02), "the file was not refused")
    sender.send_signal(signal.SIGINT)
    say(f"`send` has ended with status {sender.wait(30)}, and {kept(cluster)} days have their captures")
    until(lambda: kept(cluster) < DAYS, 35, every=2)
    gone = DAYS - kept(cluster)
    return gone, "no capture to go, with no file waiting", f"{gone} of {DAYS} days without their captures"


run(case)
