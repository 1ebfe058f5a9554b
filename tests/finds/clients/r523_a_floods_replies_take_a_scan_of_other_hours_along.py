"""R523: a host scans 500 addresses in hour 3, and answers a flood of 3,000 others in hour 6.

With --control, it doesn't answer.
"""

from common import CONTROL, hunted, link, outside, run

HOST = "10.2.0.1"


def case(folder):
    packets = [one for target in outside(30, 500) for one in link(3, HOST, target)]
    for bot in outside(31, 3000):
        packets += link(6, bot, HOST) + link(6, HOST, bot, 0 if CONTROL else 1)
    found = hunted(folder, packets)
    is_told = any(kind == "scan" and 3 in hours for kind, _, hours in found)
    return not is_told, "a scan in hour 3", found


run(case)
