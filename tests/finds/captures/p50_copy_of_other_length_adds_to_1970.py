"""P50: an `editcap` copy of a capture's beginning counts its untimed packets again, in 1970.

With --control the copy is of the whole capture. It needs `editcap`.
"""

import json
import struct

import lib


def pcapng(packets):
    """Every tenth packet is a simple packet block, which has no time."""
    blocks = (
        lib.block(3, struct.pack("<I", len(p.frame)) + p.frame) if n % 10 == 9 else lib.packet_block(p)
        for n, p in enumerate(packets)
    )
    return lib.section() + lib.interface() + b"".join(blocks)


def main(folder):
    packets, store, copy = lib.traffic(1000), folder / "store", folder / "east/copy.pcapng"
    original = lib.write(folder / "east/original.pcapng", pcapng(packets))
    lib.tool("editcap", "-r", original, copy, "1-1000" if lib.CONTROL else "1-500")
    for path in (original, copy):
        lib.tool(lib.HYPERSUM, "build", path, "--out", store)
    listed = json.loads(lib.tool(lib.HYPERSUM, "days", "--json", "--store", store))
    days = {day["day"]: day["packets"] for day in listed}
    return sum(days.values()) != len(packets), f"expected 1,000 packets, and the days have {days}"


lib.run(main)
