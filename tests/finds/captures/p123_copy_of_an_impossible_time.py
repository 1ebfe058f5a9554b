"""P123: one packet of a pcapng has a time beyond the year 9999, and the file is also saved as pcap.

In the control, that packet is in a simple packet block. Needs editcap.
"""

from lib import (
    CONTROL,
    build,
    copy_of,
    interface,
    original,
    packet_block,
    run,
    section,
    total,
    traffic,
    write,
)

COUNT, UNTIMED = 400, 5


def main(folder):
    blocks = (packet_block(p, 2**64 - 1 if n == UNTIMED else None) for n, p in enumerate(traffic(COUNT)))
    data = original(COUNT, untimed=[UNTIMED]) if CONTROL else section() + interface() + b"".join(blocks)
    outcome = build(path := write(folder / "a.pcapng", data), copy_of(path, COUNT, "pcap"))
    return total(outcome.cells) > COUNT, f"{outcome} for {COUNT}"


run(main)
