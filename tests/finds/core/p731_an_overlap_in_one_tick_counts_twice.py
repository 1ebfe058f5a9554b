"""P731: a mirror repeats every fifth packet, and two files share 1,000 packets in one tick of the clock.

The clock has whole seconds. With --control the mirror repeats every tenth packet.
"""

import json

import numpy as np
from lib import CONTROL, command, last_line, need, run
from streams import write

DAY, STEP_US, TICK_US = "2026-03-02", 500, 10**6


def case(folder):
    numbers = np.arange(12_000)
    stream = np.repeat(numbers, np.where(numbers % (10 if CONTROL else 5), 1, 2))
    first = int(np.searchsorted(stream, 4600))
    write(folder / "east/c-100000.pcap", DAY, stream[: first + 1000], STEP_US, TICK_US)
    write(folder / "east/c-100001.pcap", DAY, stream[first:], STEP_US, TICK_US)
    done = command("build", folder / "east", "--out", folder / "store")
    need(done.returncode == 0, last_line(done))
    packets = json.loads(command("manifest", DAY, "--json", "--store", folder / "store").stdout)["packets"]
    return packets != len(stream), f"{len(stream):,} packets", f"{packets:,}"


run(case)
