"""R605: a host tries two new inside addresses an hour. In hour 17 it sends 20,000 packets to old peers.

With --control, there is no sweep.
"""

import json

from common import CONTROL, DAY, built, link, ok, run

HOST = "10.2.0.1"
SERVERS = [f"10.60.{n}.1" for n in range(20)]


def case(folder):
    usual = [one for hour in range(24) for one in link(hour, "10.0.1.1", "10.0.0.5", 1200)]
    usual += [one for server in SERVERS for one in link(3, HOST, server, 5)]
    sweep = [one for n in range(0 if CONTROL else 48) for one in link(n % 24, HOST, f"10.50.{n}.1")]
    burst = [one for server in SERVERS for one in link(17, HOST, server, 1000)]
    built(folder, usual, "2027-01-04")
    store = built(folder, usual + sweep + burst)
    found = json.loads(ok("--store", store, "hunt", DAY, "--home", "10.0.0.0/8", "--all", "--json"))
    own = [(one["kind"], one["value"]) for one in found if one["address"] == HOST]
    return all(value < len(burst) for _, value in own), "a finding for the burst", own


run(case)
