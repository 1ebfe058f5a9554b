"""P115: a pcapng and its copy count twice, if only an earlier section has an interface in picoseconds.

With --control the file has one section. It needs editcap.
"""

import struct

from lib import (
    CONTROL,
    NOON,
    build,
    copy_of,
    interface,
    option,
    packet_block,
    run,
    section,
    total,
    traffic,
    write,
)


def main(folder):
    fine = option(9, bytes([12])) + option(14, struct.pack("<q", NOON))
    blocks = [section(), interface(), interface(1, fine)]
    for n, packet in enumerate(traffic(400, step_us=1500)):
        if n == 200 and not CONTROL:
            blocks += section(), interface()
        is_fine = n < 200 and n % 10 == 5
        blocks.append(packet_block(packet, 10**12 // 3, 1) if is_fine else packet_block(packet))
    whole = write(folder / "whole.pcapng", b"".join(blocks))
    outcome = build(whole, copy_of(whole, 400, "pcap"))
    return total(outcome.cells) > 400, f"of 400 packets: {outcome}"


run(main)
