"""P732: a mirror repeats two trains of packets in three, and a restart's overlap lies in the third.

It has 40 packets in 0.8 ms, and stamps 1 microsecond apart. With --control the mirror repeats nothing.
"""

import json

import numpy as np
from lib import CONTROL, command, last_line, need, run
from streams import write

DAY, STEP_US, TRAIN = "2026-03-02", 20, 50


def case(folder):
    numbers = np.arange(12_000)
    stream = numbers if CONTROL else np.repeat(numbers, np.where(numbers // TRAIN % 3, 2, 1))
    first = int(np.searchsorted(stream, 90 * TRAIN + 5))
    write(folder / "east/c-100000.pcap", DAY, stream[: first + 40], STEP_US)
    write(folder / "east/c-100001.pcap", DAY, stream[first:], STEP_US, late_us=1)
    done = command("build", folder / "east", "--out", folder / "store")
    need(done.returncode == 0, last_line(done))
    packets = json.loads(command("manifest", DAY, "--json", "--store", folder / "store").stdout)["packets"]
    return packets != len(stream), f"{len(stream):,} packets", f"{packets:,}"


run(case)
