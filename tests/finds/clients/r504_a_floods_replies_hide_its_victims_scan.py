"""R504: a host scans 90 addresses in hour 3, and answers a flood in hour 17. The scan is not listed.

With --subnet, its /24 shares a scan in hour 17 instead. With --control, it doesn't answer the flood.
"""

import json
import sys

from common import CONTROL, DAY, USUAL, answered_flood, built, ok, run, scan

HOST = "10.0.1.7"


def case(folder):
    later = [one for one in answered_flood(17) if not (CONTROL and one[1] == HOST)]
    if "--subnet" in sys.argv:
        later = [(at, f"10.0.1.{at % 100 + 1}", peer) for at, _, peer in scan(17, 3000)]
    built(folder, USUAL, "2027-01-04")
    store = built(folder, USUAL + scan(3, 90) + later)
    found = json.loads(ok("--store", store, "hunt", DAY, "--all", "--home", "10.0.0.0/8", "--json"))
    came = [(one["kind"], one["address"], one["hours"]) for one in found if one["kind"] != "beacon"]
    return not any(one[:2] == ("scan", HOST) and 3 in one[2] for one in came), "a scan in hour 3", came


run(case)
