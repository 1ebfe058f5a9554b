"""T404: a capture of headers whose wire lengths are 0 is acknowledged as empty, and then removed.

In the control, the packets are whole, and the file is refused as the manual says.
"""

import struct

from common import CONTROL, DAY, Cluster, pcap, run

PACKETS, RECORD_BYTES = 500, 44


def case(folder):
    cluster = Cluster(folder, 3)
    path = pcap(folder / "east" / "a.pcap", [(second, "10.0.0.1", "10.9.0.1") for second in range(PACKETS)])
    data = bytearray(path.read_bytes())
    for at in range(24, len(data), RECORD_BYTES):
        struct.pack_into("<I", data, at + 12, 0)
        struct.pack_into(">H", data, at + 18, 28 if CONTROL else 1400)  # IP's own length.
        struct.pack_into(">H", data, at + 26, -sum(struct.unpack_from(">10H", data, at + 16)) % 0xFFFF)
    path.write_bytes(data)
    done = cluster("send", "--remove-sent", path)
    counted = cluster.day(DAY).get("packets", 0)
    return (
        counted != PACKETS and not (done.returncode == 1 and path.exists()),
        f"{PACKETS} packets counted, or the file refused and kept",
        f"{counted} counted, status {done.returncode}, and the file {'kept' if path.exists() else 'gone'}",
    )


run(case)
