"""R34: `packets` copies a big-endian machine's NFLOG frames into a little-endian file, where they are
unreadable.

It needs `tshark`. The control's capture is little-endian.
"""

import struct
import subprocess

from lib import CONTROL, DAY, at, main, record, run


def sources(path):
    words = ["tshark", "-r", path, "-T", "fields", "-e", "ip.src"]
    return subprocess.run(words, capture_output=True, text=True, check=True).stdout.split()


def case(folder):
    order, packet = "<" if CONTROL else ">", record(0, "10.0.0.1", "10.9.9.9")[30:]
    frame = b"\2\0\0\0" + struct.pack(order + "HH", 4 + len(packet), 9) + packet
    head = struct.pack(order + "IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 239)
    head += struct.pack(order + "4I", at(DAY, 9) // 10**6, 0, len(frame), len(frame))
    (path := folder / "a.pcap").write_bytes(head + frame)
    if sources(path) != ["10.0.0.1"]:
        raise RuntimeError("tshark doesn't read the capture itself")
    run("build", path, "--out", store := folder / "store", "--jobs", 1)
    run("packets", DAY, "--store", store, "--src", "10.0.0.1", "--out", out := folder / "out.pcapng")
    return (got := sources(out)) == [
        "10.0.0.1"
    ], f"tshark finds 10.0.0.1 in the capture, and {got} in the copy"


main(case)
