"""P734: a mirror gives each packet twice, and one comes every ten seconds. A restart's overlap has one.

The new writer stamps 1 microsecond later. With --control the overlap has two.
"""

from common import CONTROL, built, numbered, run, write

PACKETS, FIRST, COMMON, STEP_US, COPY_US = 120, 60, 2 if CONTROL else 1, 10_000_003, 12


def mirrored(first, end, late_us=0):
    return (numbered(n, n * STEP_US + copy * COPY_US + late_us) for n in range(first, end) for copy in (0, 1))


def case(folder):
    write(folder / "east/c-100000.pcap", *mirrored(0, FIRST + COMMON))
    write(folder / "east/c-100001.pcap", *mirrored(FIRST, PACKETS, late_us=1))
    packets, _ = built(folder)
    return packets != 2 * PACKETS, f"{2 * PACKETS} packets", packets


run(case)
