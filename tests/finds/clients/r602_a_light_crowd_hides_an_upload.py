"""R602: a host uploads 15,000 packets to an address, to which 120 others send one packet each in that hour.

With --control, there are only 80 others.
"""

from common import CONTROL, hunted, link, run

HOST, SERVER = "10.2.0.1", "203.0.113.9"


def case(folder):
    crowd = [one for n in range(80 if CONTROL else 120) for one in link(9, f"10.50.{n}.1", SERVER)]
    found = hunted(folder, link(9, HOST, SERVER, 15_000) + crowd)
    return ("transfer", HOST, [9]) not in found, f"a transfer from {HOST}", found


run(case)
