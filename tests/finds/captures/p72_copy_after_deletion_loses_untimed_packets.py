"""P72: after one of an original's two days is deleted, a copy's untimed packets of that day are in no day.

With --control the original has no untimed packets. It needs editcap.
"""

import struct

from lib import (
    CONTROL,
    HYPERSUM,
    NOON,
    block,
    cluster,
    interface,
    packet_block,
    run,
    section,
    send,
    tool,
    total,
    traffic,
    write,
)


def main(folder):
    packets = traffic(1000, start_us=(NOON + 43_200 - 500) * 10**6, step_us=10**6)
    blocks = [
        block(3, struct.pack("<I", len(p.frame)) + p.frame)
        if n % 10 == 5 and n < 500 and not CONTROL
        else packet_block(p)
        for n, p in enumerate(packets)
    ]
    original = write(folder / "a.pcapng", section() + interface() + b"".join(blocks))
    tool("editcap", "-r", original, copy := folder / "copy.pcapng", "1-800")
    with cluster(folder) as store:
        send(store, original)
        tool(HYPERSUM, "delete", "2026-01-01", "--store", store)
        outcome = send(store, copy)
    return total(outcome.cells) != 1000, f"1,000 packets are acknowledged, and all days have {outcome}"


run(main)
