"""One dumpcap captures both ports of a bridge, so it has each frame on two interfaces, 4 µs apart.

It writes them in turns, and rotates between two turns that have the same frames. No record is in both files.
In the control, it rotates a turn later.
"""

import struct

from common import CONTROL, DAY, numbered, run, site


def block(kind, body):
    return struct.pack("<2I", kind, len(body) + 12) + body + struct.pack("<I", len(body) + 12)


def packet(number, port):
    record = numbered(number, 10_000 * number + 4 * port)
    second, fraction = struct.unpack_from("<2I", record)
    return block(6, struct.pack("<3I", port, *divmod(second * 10**6 + fraction, 2**32)) + record[8:])


def case(folder):
    cluster, turn = site(folder), 5050 if CONTROL else 5025
    head = block(0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1))
    head += 2 * block(1, struct.pack("<HHI", 101, 0, 65535))
    blocks = [packet(first + at, port) for first in range(0, 5000, 25) for port in (0, 1) for at in range(25)]
    for name, own in ("1", blocks[:turn]), ("2", blocks[turn:]):
        (path := folder / "east" / f"{name}.pcapng").write_bytes(head + b"".join(own))
        cluster.ok("send", path)
    cluster.ok("publish", DAY)
    came = cluster.day(DAY)["packets"]
    return came != 10_000, "10000 packets", came


run(case)
