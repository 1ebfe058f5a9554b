"""R423: a host's sweep in hour 3 hides its sweep of 39 other inside hosts in hour 15.

With --control, another host makes the first sweep.
"""

import json

from common import CONTROL, DAY, USUAL, built, ok, run

HOST = "10.0.1.7"


def case(folder):
    first = [(3 * 3600 + n, "10.0.1.8" if CONTROL else HOST, f"10.7.0.{n}") for n in range(1, 200)]
    second = [(15 * 3600 + n, HOST, f"10.8.0.{n}") for n in range(1, 40)]
    built(folder, USUAL, "2027-01-04")
    store = built(folder, USUAL + first + second)
    found = json.loads(ok("--store", store, "hunt", DAY, "--all", "--json"))
    hours = [one["hours"] for one in found if one["kind"] == "scan" and one["address"] == HOST]
    return not any(15 in own for own in hours), f"a scan by {HOST} with hour 15", f"the hours {hours}"


run(case)
