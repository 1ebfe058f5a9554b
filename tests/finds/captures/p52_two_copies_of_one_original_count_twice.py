"""P52: a pcapng in binary times and its two `editcap` copies count twice, unless the original comes first.

With --control the original does come first. It needs `editcap`.
"""

import lib


def main(folder):
    packets = lib.traffic(1000, step_us=1003)
    blocks = (lib.packet_block(p, -(-(p.time_us << 20) // 10**6)) for p in packets)
    header = lib.section() + lib.interface(1, lib.option(9, bytes([0x80 | 20])))
    original = lib.write(folder / "east/original.pcapng", header + b"".join(blocks))
    old, new = folder / "east/copy.pcap", folder / "east/copy.pcapng"
    lib.tool("editcap", "-F", "pcap", original, old)
    lib.tool("editcap", "-F", "pcapng", original, new)
    for path in (original, old, new) if lib.CONTROL else (old, original, new):
        outcome = lib.build(path, out=folder / "store")
    return outcome.cells != lib.truth(packets), f"expected 1,000 packets, and got {outcome}"


lib.run(main)
