"""P70: one CAN frame makes a big-endian `-i any` capture and its `editcap` copy count twice.

With --control the capture is little-endian. It needs editcap.
"""

import struct

from lib import CONTROL, build, pcap, run, tool, total, traffic, write


def main(folder):
    order = "<" if CONTROL else ">"
    packets = [p._replace(frame=struct.pack(">HHH8x", 0, 1, 6) + p.frame[12:]) for p in traffic(1000)]
    can = struct.pack(">HHH8xH", 0, 280, 0, 0x000C) + struct.pack(order + "IB3x", 0x123, 8) + b"\1" * 8
    packets[0] = packets[0]._replace(frame=can)
    original = write(folder / "a.pcap", pcap(packets, link=113, order=order))
    tool("editcap", "-F", "pcapng", original, copy := folder / "a.pcapng")
    outcome = build(original, copy)
    return total(outcome.cells) != 1000, f"a capture of 1,000 packets and its copy give {outcome}"


run(main)
