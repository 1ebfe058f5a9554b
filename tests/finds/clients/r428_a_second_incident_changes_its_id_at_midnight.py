"""R428: a host's second scan of a day goes on after midnight under the id of its first.

With --control, there is no first scan.
"""

import json

from common import CONTROL, DAY, USUAL, built, need, ok, run, scan

NEXT = "2027-01-06"


def case(folder):
    built(folder, USUAL, "2027-01-04")
    built(folder, USUAL + scan(3, 0 if CONTROL else 5000) + scan(23, 700))
    store = built(folder, USUAL + scan(0, 700), NEXT)
    found = [one for day in (DAY, NEXT) for one in json.loads(ok("--store", store, "hunt", day, "--json"))]
    scans = {hour: one for one in found if one["kind"] == "scan" for hour in one["hours"]}
    need(scans[0]["since"] == DAY, "the scan is not seen to pass midnight")
    ids = {hour: one["id"] for hour, one in scans.items()}
    return ids[0] != ids[23], "one id in hours 23 and 0", ids


run(case)
