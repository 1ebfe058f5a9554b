"""P733: a watcher follows both files of a restart, on a quiet link whose mirror gives each packet twice.

The overlap has six packets, which come four seconds apart. With --control they come all at once.
"""

import time

from common import CONTROL, DAY, HEADER, Watcher, need, numbered, run, site, until

BEFORE, COMMON, AFTER, STEP_US, COPY_US = 200, 6, 200, 4_000_003, 12


def mirrored(first, end, late_us=0):
    times = ((n, n * STEP_US + copy * COPY_US + late_us) for n in range(first, end) for copy in (0, 1))
    return b"".join(numbered(*one) for one in times)


def case(folder):
    cluster, east, end = site(folder), folder / "east", BEFORE + COMMON
    watcher = Watcher(cluster, east)
    with (east / "c-100000.pcap").open("wb", 0) as old, (east / "c-101320.pcap").open("wb", 0) as new:
        old.write(HEADER + mirrored(0, BEFORE))
        new.write(HEADER)
        for first in range(BEFORE, end, step := COMMON if CONTROL else 1):
            time.sleep(4)
            old.write(mirrored(first, first + step))
            new.write(mirrored(first, first + step, late_us=1))
        time.sleep(4)
        new.write(mirrored(end, end + AFTER, late_us=1))
    need(until(lambda: watcher.said().count(".pcap: ") >= 2, 40), watcher.said())
    cluster.ok("send", east)
    cluster.ok("publish", DAY)
    packets, written = cluster.day(DAY)["packets"], 2 * (end + AFTER)
    return packets != written, f"{written:,} packets", f"{packets:,}"


run(case)
