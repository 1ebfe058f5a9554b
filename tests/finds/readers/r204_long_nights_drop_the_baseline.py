"""R204: where most hours are night, like days are "too little for a baseline". The control has 13 busy hours.

Two offices hear 5,000 packets an hour by day, and 50 at night.
"""

import json
import random
import sys

from lib import CONTROL, DAY, START_S, ask, built

BUSY = 13 if CONTROL else 10


def office(back, site, busy=BUSY):
    draw = random.Random(f"{back} {site}").randrange
    return [
        (START_S - 86400 * back + 3600 * hour + draw(3600), 256 * site + draw(50), 256 * site + draw(50))
        for hour in range(24)
        for _ in range(5000 if 8 <= hour < 8 + busy else 50)
    ]


def finds(today, kind, address):
    files = {f"{tap}/{back}.pcap": office(back, site) for back in (1, 2, 3) for site, tap in SITES}
    with built(files | today) as store:
        done = ask(store, "hunt", DAY)
    found = [(each["kind"], each["address"]) for each in json.loads(done.stdout)]
    print(
        f"{'RIGHT' if (kind, address) in found else 'BUG'}: {kind} {address} is due, and hunt finds {found}"
    )
    print(done.stderr)
    return (kind, address) in found


SITES = (1, "east"), (2, "west")
FLOOD = [
    (START_S + 86400 * n // 12000, 9 << 8 | random.Random(n).randrange(90), 9 << 8) for n in range(12000)
]
results = [
    # A new host gets 500 packets in every hour, which adds 12% to the day.
    finds({"east/0.pcap": office(0, 1) + FLOOD, "west/0.pcap": office(0, 2)}, "change", "192.0.9.0/24"),
    # One office works until 21:00, and the other's tap is dead.
    finds({"east/0.pcap": office(0, 1, 13)}, "quiet-tap", "west"),
]
sys.exit(0 if all(results) else 1)
