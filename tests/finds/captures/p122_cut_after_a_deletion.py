"""P122: two hosts talk by turns across midnight, and the first day is deleted. A copy's advice is followed.

In the control, each packet has addresses of its own. Needs editcap.
"""

import re

from lib import (
    CONTROL,
    HYPERSUM,
    NOON,
    Packet,
    cluster,
    copy_of,
    ethernet,
    interface,
    ipv4,
    option,
    packet_block,
    run,
    section,
    send,
    tool,
    total,
    udp,
    write,
)

BEFORE, AFTER, BITS = 100, 300, 20


def block_of(n):
    pair = "10.0.0.1", f"10.1.{n // 256}.{n % 256}" if CONTROL else "10.0.0.2"
    frame = ethernet(ipv4(*pair[:: 1 if n % 2 else -1], udp(b"x" * 30), ident=n + 1))
    return packet_block(Packet(0, frame, *pair), ((NOON + 12 * 3600) << BITS) + (n - BEFORE) * 5003 + 7)


def main(folder):
    head = section() + interface(1, option(9, bytes([128 + BITS])))
    path = write(folder / "a.pcapng", head + b"".join(map(block_of, range(count := BEFORE + AFTER))))
    copy = copy_of(copy_of(path, count, "pcapng").rename(folder / "b.pcapng"), count, "pcapng")
    with cluster(folder) as store:
        send(store, path)
        tool(HYPERSUM, "delete", "2026-01-01", "--store", store)
        print(message := send(store, copy).message)
        if not (cut := re.search(r"editcap IN OUT (1-\d+)", message)):
            return False, "no cut is advised"
        tool("editcap", copy, rest := folder / "rest.pcapng", cut[1])
        found = total(send(store, rest).cells)
    return True, f"after the cut {cut[1]}, the second day has {found} of {AFTER} packets, and the first none"


run(main)
