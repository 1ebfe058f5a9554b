"""R506: a host tries 29 inside addresses in hour 3, and sends 20 outside ones 10,000 packets in hour 17.

No finding has that size. With --flood, it hears from 600 sources in hours 0 to 6, and gets those packets.
With --control, there are only the 10,000 packets.
"""

import json
import sys

from common import CONTROL, DAY, USUAL, built, ok, run

HOST = "10.0.1.7"


def case(folder):
    first = [(3 * 3600 + n, HOST, f"10.7.0.{n}") for n in range(1, 30)]
    burst = [(17 * 3600 + n % 3600, HOST, f"117.1.{n % 20}.1") for n in range(10_000)]
    if "--flood" in sys.argv:
        first = [(42 * n, f"103.{n % 250}.{n // 250}.9", HOST) for n in range(600)]
        burst = [(at, peer, host) for at, host, peer in burst]
    built(folder, USUAL, "2027-01-04")
    store = built(folder, USUAL + first * (not CONTROL) + burst)
    found = json.loads(ok("--store", store, "hunt", DAY, "--all", "--home", "10.0.0.0/8", "--json"))
    came = [(one["kind"], one["hours"], one["value"]) for one in found if one["kind"] != "beacon"]
    return not any(17 in hours and value >= 10_000 for _, hours, value in came), "the burst of hour 17", came


run(case)
