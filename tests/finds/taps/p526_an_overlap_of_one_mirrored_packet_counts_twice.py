"""A new writer's file begins with both of a mirror's copies of the old one's last packet.

It stamped them 2 µs earlier. In the control, the two files have two mirrored packets in common.
"""

from common import CONTROL, built, numbered, run, write


def seen(early_us):
    return [numbered(at // 2, at // 2 * 300_000 + at % 2 * 12 - early_us) for at in range(400)]


def case(folder):
    write(folder / "east" / "1.pcap", *seen(0)[: 204 if CONTROL else 202])
    write(folder / "east" / "2.pcap", *seen(2)[200:])
    came, said = built(folder)
    return came != 400, "400 packets", f"{came}, and {said!r}"


run(case)
