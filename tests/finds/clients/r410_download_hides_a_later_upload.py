"""R410: a host's download at night hides its upload to the same peer twelve hours later.

In the control, there is no download.
"""

import json

from common import CONTROL, built, ok, run

DAYS = "2027-01-04", "2027-01-05", "2027-01-06", "2027-01-07"
HOST, PEER = "10.0.1.5", "198.51.100.7"


def case(folder):
    routine = [(20 * at, f"10.0.1.{at % 20 + 1}", f"10.0.0.{80 + at % 3}") for at in range(4320)]
    download = [(3 * 3600 + at % 3600, PEER, HOST) for at in range(60_000)]
    upload = [(15 * 3600 + at % 3600, HOST, PEER) for at in range(30_000)]
    for day in DAYS[:-1]:
        built(folder, routine, day)
    store = built(folder, routine + upload + ([] if CONTROL else download), DAYS[-1])
    findings = json.loads(ok("hunt", DAYS[-1], "--home", "10.0.0.0/8", "--all", "--json", "--store", store))
    found = [(one["kind"], one["address"], one["hours"]) for one in findings if one["kind"] != "beacon"]
    is_told = any(address == HOST and 15 in hours for _, address, hours in found)
    return not is_told, f"a transfer from {HOST} in hour 15", found


run(case)
