"""R525: a new link has 20 packets in each hour of the day, but 300 in hour 12.

With --control, hour 12 has 20 too.
"""

from common import CONTROL, hunted, link, run

HOST = "10.2.0.1"


def case(folder):
    packets = [one for hour in range(24) for one in link(hour, HOST, "203.0.113.9", 20)]
    found = hunted(folder, packets + link(12, HOST, "203.0.113.9", 0 if CONTROL else 280))
    return ("beacon", HOST) not in [one[:2] for one in found], f"a beacon of {HOST}", found


run(case)
