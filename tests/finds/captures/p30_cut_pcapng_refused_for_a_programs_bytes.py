"""P30: a pcapng file that is simply cut is refused if its last packet carries part of an ordinary program.

The 32 bytes below are from a Debian library that was fetched over HTTP. They begin with 1 and 32, and end
with 32, so they pass for a block. In the control they end with 33.
"""

import struct

from lib import CONTROL, Packet, build, ethernet, ipv4, pcapng, run, traffic, truth, udp, write


def main(folder):
    whole, table = traffic(500), struct.pack("<8I", 1, 32, 0, 0, 0, 0, 0, 33 if CONTROL else 32)
    ends = "10.0.0.1", "10.0.0.2"
    last = Packet(
        whole[-1].time_us + 100, ethernet(ipv4(*ends, udp(b"x" * 200 + table + b"x" * 1000))), *ends
    )
    outcome = build(write(folder / "east/a.pcapng", pcapng([*whole, last])[:-500]))
    return outcome.cells != truth(whole), f"500 whole packets and a cut one: {outcome}"


run(main)
