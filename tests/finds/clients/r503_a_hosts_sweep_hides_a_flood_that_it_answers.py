"""R503: a host tries 199 inside addresses in hour 3, and answers a flood in hour 17. No flood is listed.

With --outward it scans the internet instead, and the flood is listed as its second scan.
With --control, another host makes the sweep.
"""

import json
import sys

from common import CONTROL, DAY, USUAL, answered_flood, built, ok, run, scan


def case(folder):
    sweep = [(3 * 3600 + n, "10.0.1.8" if CONTROL else "10.0.1.7", f"10.7.0.{n}") for n in range(1, 200)]
    built(folder, USUAL, "2027-01-04")
    store = built(folder, USUAL + (scan(3, 3000) if "--outward" in sys.argv else sweep) + answered_flood(17))
    found = json.loads(ok("--store", store, "hunt", DAY, "--all", "--home", "10.0.0.0/8", "--json"))
    came = [(one["kind"], one["address"], one["hours"]) for one in found if one["kind"] != "beacon"]
    return (flood := ("flood", "10.0.1.7", [17])) not in came, flood, came


run(case)
