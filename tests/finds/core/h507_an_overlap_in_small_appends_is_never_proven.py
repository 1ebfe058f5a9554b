"""H507: a file begins with the last 16 packets of a followed one, which came as 1, 5, 5 and 5.

With --control they came as 2, 5, 5 and 5. The new writer stamps each packet 1 µs later, but for --same-times.
"""

import sys

from following import Followed
from lib import CONTROL, run


def case(folder):
    tap, first = Followed(folder), 0
    with tap.open("old.pcap") as old:
        for end in 1001, 1006, 1011, 1016:
            tap.add(old, first, end)
            tap.wait_for("packets", first := end)
    with tap.open("new.pcap") as new:
        tap.add(new, 999 if CONTROL else 1000, 1500, int("--same-times" not in sys.argv))
    return tap.verdict(1500)


run(case)
