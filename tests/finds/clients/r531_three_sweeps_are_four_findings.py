"""R531: a host tries 20 new inside addresses in each of the hours 2, 8 and 14.

With --control, the last sweep is left out.
"""

from common import CONTROL, hunted, link, run

HOST, HOURS = "10.2.0.1", [2, 8] if CONTROL else [2, 8, 14]


def case(folder):
    packets = [one for hour in HOURS for n in range(20) for one in link(hour, HOST, f"10.9.{hour}.{n}")]
    found = hunted(folder, packets)
    return len(found) > len(HOURS), "one finding for each sweep", found


run(case)
