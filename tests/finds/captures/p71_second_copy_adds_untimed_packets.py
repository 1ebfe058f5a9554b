"""P71: after a short `editcap` copy and its whole original, a longer copy adds untimed packets again.

With --control the short copy is left out. It needs editcap.
"""

import struct

from lib import (
    CONTROL,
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
    blocks = [
        block(3, struct.pack("<I", len(p.frame)) + p.frame) if n % 10 == 5 else packet_block(p)
        for n, p in enumerate(traffic(1000))
    ]
    original = write(folder / "a.pcapng", section() + interface() + b"".join(blocks))
    for count in 200, 800:
        tool("editcap", "-r", original, folder / f"{count}.pcapng", f"1-{count}")
    with cluster(folder) as store:
        for path in [folder / "200.pcapng", original, folder / "800.pcapng"][CONTROL:]:
            outcome = send(store, path)
    return total(outcome.cells) != 1000, f"a capture of 1,000 packets and copies of its start give {outcome}"


run(main)
