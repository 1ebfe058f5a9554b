"""A mirror gives each packet three times. A restarted writer stamps each 1 µs before the old one.

In the control, the mirror gives each twice.
"""

from common import CONTROL, built, numbered, run, write


def seen(early_us):
    places = (divmod(at, 2 if CONTROL else 3) for at in range(9000))
    return [numbered(at, 1000 * at + 5 * copy - early_us) for at, copy in places]


def case(folder):
    write(folder / "east" / "1.pcap", *seen(0)[:4500])
    write(folder / "east" / "2.pcap", *seen(1)[3000:])
    came, said = built(folder)
    return came != 9000, "9000 packets", f"{came}, and {said!r}"


run(case)
