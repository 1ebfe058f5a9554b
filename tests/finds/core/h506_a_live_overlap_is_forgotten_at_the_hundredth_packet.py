"""H506: a watcher follows an old writer and its successor on a quiet link. The new file passes 100 packets
while both are open. With --control it has over 100 from the start.

The new writer stamps each packet 1 µs later, and packets count twice. With --same-times its file is refused.
"""

import sys

from following import Followed
from lib import CONTROL, run

LATE_US = int("--same-times" not in sys.argv)


def case(folder):
    tap, middle = Followed(folder), 1120 if CONTROL else 1099
    tap.add(old := tap.open("old.pcap"), 0, middle)
    tap.wait_for("packets", middle)
    tap.add(new := tap.open("new.pcap"), 1000, middle, LATE_US)
    tap.wait_for("receipts", 2)
    tap.add(old, middle, middle + 5)
    old.close()
    tap.wait_for("packets", middle + 5)
    tap.add(new, middle, 1500, LATE_US)
    new.close()
    return tap.verdict(1500)


run(case)
