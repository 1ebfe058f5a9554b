"""R603: an outsider probes the same 300 hosts in each of 14 hours, while an inside host has a real beacon.

With --control, the probes last only four hours.
"""

from collections import Counter

from common import CONTROL, hunted, link, run

HOST, SCANNER = "10.3.0.1", "198.51.100.1"


def case(folder):
    targets, hours = [f"10.50.{n % 250}.{n // 250 + 1}" for n in range(300)], range(5, 9 if CONTROL else 19)
    packets = [one for hour in hours for target in targets for one in link(hour, SCANNER, target, 3)]
    packets += [one for hour in range(5, 13) for one in link(hour, HOST, "203.0.113.9", 20)]
    found = Counter((kind, address) for kind, address, _ in hunted(folder, packets))
    return found != {("scan", SCANNER): 1, ("beacon", HOST): 1}, "one scan and one beacon", dict(found)


run(case)
