"""R521: a host uploads 15,000 packets to an outside address, to which 30 others send 100 each.

With --control, the others are left out.
"""

from common import CONTROL, hunted, link, run

HOST, SITE = "10.2.0.1", "203.0.113.9"


def case(folder):
    others = [one for n in range(0 if CONTROL else 30) for one in link(9, f"10.3.{n}.1", SITE, 100)]
    found = hunted(folder, link(9, HOST, SITE, 15_000) + others)
    return ("transfer", HOST, [9]) not in found, f"a transfer from {HOST}", found


run(case)
