"""R524: a host tries two inside addresses an hour, and sends 20 outside ones 10,000 packets in hour 17.

With --control, the sweep is left out.
"""

from common import CONTROL, hunted, link, outside, run

HOST = "10.2.0.1"


def case(folder):
    packets = [one for target in outside(30, 20) for one in link(17, HOST, target, 500)]
    for hour in range(0 if CONTROL else 24):
        packets += link(hour, HOST, f"10.9.{hour}.1") + link(hour, HOST, f"10.9.{hour}.2")
    found = hunted(folder, packets)
    return (HOST, [17]) not in [one[1:] for one in found], "a finding for the burst in hour 17", found


run(case)
