"""Two interfaces of one tap are on one network, so a fifth of their packets are the same broadcasts.

The second gets each 3 µs after the first. In the control, each has broadcasts of its own.
They have unicast addresses, as when a switch floods frames for a host that it has yet to learn.
"""

import struct

from common import CONTROL, DAY_S, built, packets, run, write


def merged(data):
    size = len(packets(1, 1, 0))
    records = (data[at : at + size] for at in range(0, len(data), size))
    return sorted(records, key=struct.Struct("<2I").unpack_from)


def case(folder):
    for port in 0, 1:
        own = packets(1 + port, 2400, DAY_S + 600.001 + port / 1000, 0.0125)
        broadcasts = packets(8 + port * CONTROL, 600, DAY_S + 600.03 + port * 3e-6, 0.05)
        write(folder / "east" / f"eth{port}.pcap", *merged(own + broadcasts))
    came, said = built(folder)
    return came != 6000, "6000 packets", f"{came}, and {said!r}"


run(case)
