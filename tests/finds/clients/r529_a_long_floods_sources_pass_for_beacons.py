"""R529: 300 sources flood a new host for 14 hours, while another host has a beacon for eight.

With --control, the flood lasts five hours.
"""

from common import CONTROL, hunted, link, outside, run

VICTIM, CALLER = "10.2.0.1", "10.3.0.1"


def case(folder):
    packets = [one for hour in range(8) for one in link(hour, CALLER, "203.0.113.9", 20)]
    for hour in range(10, 15 if CONTROL else 24):
        for n, bot in enumerate(outside(30, 300)):
            packets += link(hour, bot, VICTIM, 9 + (n + hour) % 3)
    beacons = [address for kind, address, _ in hunted(folder, packets) if kind == "beacon"]
    came = f"{len(beacons)} beacons, {'with' if CALLER in beacons else 'without'} that one"
    return beacons != [CALLER], f"only the beacon of {CALLER}", came


run(case)
