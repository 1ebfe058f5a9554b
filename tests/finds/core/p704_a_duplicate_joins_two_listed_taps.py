"""P704: two listed taps see the same packets, and east's file is sent once more under west's name.

With --control that duplicate is left out.
"""

import json

from lib import CONTROL, Cluster, run
from streams import write

DAYS = "2026-03-02", "2026-03-04"


def case(folder):
    cluster = Cluster(folder, 3, zones="")
    cluster.ok("tap", "add", "east", "west")
    (east, west), (other_east, other_west) = (
        (
            write(folder / f"east/{day}.pcap", day, range(6000), 10**5),
            write(folder / f"west/{day}.pcap", day, range(3000, 9000), 10**5, late_us=2),
        )
        for day in DAYS
    )
    cluster.ok("send", east)
    if not CONTROL:
        cluster.ok("send", "--tap", "west", east)
    cluster.ok("send", west)
    cluster.ok("publish", DAYS[0])
    packets = json.loads(cluster.ok("manifest", DAYS[0], "--json").stdout)["packets"]
    # Both taps' files of another day are counted, and then sent again from a backup.
    cluster.ok("send", other_east, other_west)
    names = ("east", "west") if CONTROL else ("backup", "backup")
    files = zip(names, (other_east, other_west), strict=True)
    refused = sum(cluster("send", "--tap", tap, path).returncode != 0 for tap, path in files)
    return packets != 12_000 or refused, "12,000 packets and no refusal", f"{packets:,} and {refused}"


run(case)
