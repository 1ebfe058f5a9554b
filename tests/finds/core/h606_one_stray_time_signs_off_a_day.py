"""H606: a day lacks all of one tap. That tap's watcher then sends a later file, with one packet dated in it.

With --control no packet has a wrong time.
"""

import json
import os
import subprocess

from lib import CLEANUP, CONTROL, HYPERSUM, Cluster, need, run, until
from streams import write

DAY, LATER, STEP_US, PACKETS = "2026-03-02", "2026-03-05", 2 * 10**6, 43_200


def case(folder):
    cluster = Cluster(folder, 3, zones="")
    cluster.ok("tap", "add", "east", "west")
    cluster.ok("send", write(folder / "west/0.pcap", DAY, range(PACKETS), STEP_US), "--done", DAY)
    numbers = list(range(3 * PACKETS, 4 * PACKETS))
    numbers[20_000] -= 0 if CONTROL else 3 * PACKETS
    write(folder / "east/0.pcap", DAY, numbers, STEP_US)
    write(folder / "east/1.pcap", DAY, range(4 * PACKETS, 4 * PACKETS + 2000), STEP_US)
    words = [HYPERSUM, "--store", cluster.dir / "client.toml", "send", "--watch", folder / "east"]
    CLEANUP.callback(subprocess.Popen(words, env=os.environ | {"XDG_STATE_HOME": str(folder)}).kill)
    need(until(lambda: cluster.day(LATER).get("signed_off"), 300), "the watcher signed nothing off")
    until(lambda: cluster.day(DAY).get("version"), 10)
    cluster.ok("publish", DAY)
    stats = json.loads(cluster.ok("stats", DAY, "--json").stdout)
    caveats = stats.get("caveats", [])
    return "east" not in str(caveats), "a caveat that names east", f"{stats['n_packets']} packets, {caveats}"


run(case)
