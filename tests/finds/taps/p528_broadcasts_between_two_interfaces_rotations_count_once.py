"""Two quiet interfaces of one tap get the same two broadcasts, 3 µs apart, and share no other packet.

One rotates just before them, and the other just after. In the control, both rotate before them.
They have unicast addresses, as when a switch floods frames for a host that it has yet to learn.
"""

from common import CONTROL, built, numbered, run, write


def case(folder):
    for port, turn in enumerate((100, 100 if CONTROL else 102)):
        records = [numbered(1000 * port + at, 300_000 * at + 100_000 * port) for at in range(200)]
        records[100:102] = (numbered(5000 + at, 300_000 * at + 3 * port) for at in (100, 101))
        write(folder / "east" / f"eth{port}-1.pcap", *records[:turn])
        write(folder / "east" / f"eth{port}-2.pcap", *records[turn:])
    came, said = built(folder)
    return came != 400, "400 packets", f"{came}, and {said!r}"


run(case)
