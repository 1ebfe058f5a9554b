"""P705: a link is silent for four hours, and resumes just before midnight. Its writer is then restarted.

The two files have 13 packets in common, and the new one is first sent when it has only those.
With --control all that comes two hours earlier.
"""

import json

from lib import CONTROL, command, last_line, need, run
from streams import write

DAY, HOUR = "2026-03-02", 3600
MIDNIGHT = (22 if CONTROL else 24) * HOUR
BEFORE, AFTER = range(MIDNIGHT - 5 * HOUR, MIDNIGHT - 4 * HOUR), range(MIDNIGHT - 20, MIDNIGHT + HOUR)


def case(folder):
    old = write(folder / "east/20260302-190000.pcap", DAY, [*BEFORE, *AFTER[:24]], 10**6)
    new = write(folder / "east/20260302-235951.pcap", DAY, AFTER[11:], 10**6)
    early = write(folder / "early/east/20260302-235951.pcap", DAY, AFTER[11:24], 10**6)
    for path in old, early, new:
        done = command("build", path, "--out", folder / "out")
        need(done.returncode == 0 or "shares packets" in done.stderr, last_line(done))
    days = json.loads(command("--store", folder / "out", "days", "--json").stdout)
    packets, truth = sum(day["packets"] for day in days), len(BEFORE) + len(AFTER)
    return packets != truth, f"{truth:,} packets", f"{packets:,}"


run(case)
