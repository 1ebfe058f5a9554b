"""R530: a server that is always on falls silent at 20:00, and stays so for all of the next day.

With --control, it falls silent at midnight.
"""

import json

from common import CONTROL, link, ok, pcap, run

HOST = "10.2.0.1"
LIVE_HOURS = {"2027-01-04": 24, "2027-01-05": 24, "2027-01-06": 24 if CONTROL else 20, "2027-01-07": 0}


def case(folder):
    for day, live in LIVE_HOURS.items():
        packets = [one for hour in range(24) for one in link(hour, "10.0.1.1", "10.0.0.5", 1500)]
        packets += [one for hour in range(live) for one in link(hour, HOST, "10.0.0.6", 500)]
        pcap(folder / "east" / f"{day}.pcap", packets, day)
    ok("build", folder / "east", "--out", folder / "store")
    found = json.loads(
        ok("--store", folder / "store", "hunt", day, "--home", "10.0.0.0/8", "--all", "--json")
    )
    own = [(one["kind"], one["hours"], one["since"]) for one in found if one["address"] == HOST]
    return not own, f"a finding for the silence of {HOST}", own


run(case)
