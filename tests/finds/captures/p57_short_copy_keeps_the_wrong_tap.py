"""P57: T46 shows again if the short copy was rewritten by `editcap`, which this needs.

With --control the short copy is sent as it was written.
"""

import lib


def pcapng(packets):
    blocks = (lib.packet_block(p, -(-(p.time_us << 20) // 10**6)) for p in packets)
    return lib.section() + lib.interface(1, lib.option(9, bytes([0x80 | 20]))) + b"".join(blocks)


def main(folder):
    times = {"start_us": lib.NOON * 10**6 + 123_457, "step_us": 1003}
    own, other = lib.traffic(1000, **times), lib.traffic(1000, net=11, **times)
    short, store = lib.write(folder / "east/short.pcapng", pcapng(own[:50])), folder / "store"
    if not lib.CONTROL:
        lib.tool("editcap", short, short := folder / "east/copy.pcapng")
    west = lib.write(folder / "west/a.pcapng", pcapng(own[:50] + other[50:]))
    for path in (short, west, lib.write(folder / "east/a.pcapng", pcapng(own))):
        lib.tool(lib.HYPERSUM, "build", path, "--out", store)
    words = "export", "2026-01-01", "--tap", "east", "--format", "csv", "--store", store
    found = sum(int(line.rpartition(b",")[2]) for line in lib.tool(lib.HYPERSUM, *words).split()[1:])
    return found != 1000, f"expected east to have 1,000 packets, and it has {found:,}"


lib.run(main)
