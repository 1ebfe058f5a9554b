"""P94: a big-endian pcapng with CAN frames and its copy count twice, if its first packet is Ethernet.

With --control its first packet is a CAN frame. It needs editcap.
"""

import struct

from lib import CONTROL, build, copy_of, interface, packet_block, run, section, total, traffic, write

CAN = struct.pack(">HHH8sHI", 0, 280, 0, b"", 0xC, 0x123) + b"\x08\0\0\0abcdefgh"


def main(folder):
    blocks = (
        packet_block(p._replace(frame=CAN), number=1, order=">")
        if n % 10 == (0 if CONTROL else 5)
        else packet_block(p, order=">")
        for n, p in enumerate(traffic(400))
    )
    headers = section(">") + interface(1, order=">") + interface(113, order=">")
    whole, store = write(folder / "whole.pcapng", headers + b"".join(blocks)), folder / "store"
    assert total(build(whole, out=store).cells) == 400
    outcome = build(copy_of(whole, 400, "pcapng"), out=store)
    return total(outcome.cells) > 400, f"400 packets, and with their copy: {outcome}"


run(main)
