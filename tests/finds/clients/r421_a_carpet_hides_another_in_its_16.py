"""R421: of two floods that are spread over subnets of one /16, twelve hours apart, only one is listed.

With --control, the second subnet lies in another /16.
"""

import json

from common import CONTROL, DAY, USUAL, built, ok, run

FIRST, SECOND = "10.5.1", "10.6.200" if CONTROL else "10.5.200"


def carpet(hour, subnet, packets):
    """Each of 200 hosts gets so many packets from each of 15 sources."""
    links = [(f"{100 + hour}.{n}.{host}.9", f"{subnet}.{host}") for host in range(1, 201) for n in range(15)]
    return [(3600 * hour + at, *link) for at, link in enumerate(links)] * packets


def case(folder):
    built(folder, USUAL, "2027-01-04")
    store = built(folder, USUAL + carpet(3, FIRST, 1) + carpet(15, SECOND, 10))
    found = json.loads(ok("--store", store, "hunt", DAY, "--all", "--json"))
    floods = sorted((one["address"], one["hours"]) for one in found if one["kind"] == "flood")
    expected = [(f"{FIRST}.0/24", [3]), (f"{SECOND}.0/24", [15])]
    return floods != expected, expected, floods


run(case)
