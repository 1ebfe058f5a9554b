"""R604: a new link has 20 packets in every hour, but 420 in hour 12 and none in hour 13.

With --control, the silent hour is 15.
"""

from common import CONTROL, hunted, link, run

HOST, SERVER = "10.2.0.1", "203.0.113.9"


def case(folder):
    hours = set(range(24)) - {15 if CONTROL else 13}
    calls = [one for hour in hours for one in link(hour, HOST, SERVER, 420 if hour == 12 else 20)]
    found = [(kind, address) for kind, address, _ in hunted(folder, calls)]
    return ("beacon", HOST) not in found, f"a beacon of {HOST}", found


run(case)
