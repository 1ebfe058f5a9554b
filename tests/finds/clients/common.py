"""What the scripts of this folder add to the library of the core's: captures with chosen addresses."""

import ipaddress
import struct
import sys
from datetime import UTC, datetime
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "core"))
from lib import CLEANUP, CONTROL, HYPERSUM, Cluster, command, last_line, need, run, until

__all__ = ["CLEANUP", "CONTROL", "HYPERSUM", "Cluster", "command", "last_line", "need", "run", "until"]

DAY = "2027-01-05"


def pcap(path, packets, day=DAY):
    """Write UDP packets, each given as its second of the day, its source and its destination."""
    start = int(datetime.fromisoformat(day).replace(tzinfo=UTC).timestamp())
    parts = [struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)]
    for number, (second, *ends) in enumerate(sorted(packets)):
        both = b"".join(ipaddress.ip_address(end).packed for end in ends)
        head = "4500 001c 0000 0000 4011 0000" if len(both) == 8 else "6000 0000 0008 1140"
        frame = bytes.fromhex(head) + both + struct.pack(">4H", 4000, 53, 8, number % 2**16)
        parts.append(struct.pack("<4I", start + second, number % 10**6, len(frame), len(frame)) + frame)
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(b"".join(parts))
    return path


def ok(*words):
    """Run a command that must succeed, and return its output."""
    done = command(*words)
    need(done.returncode == 0, f"{words[0]}: {last_line(done)}")
    return done.stdout


def built(folder, packets, day=DAY):
    """Add a day of these packets to the folder's store, and return the store."""
    ok("build", pcap(folder / "east" / f"{day}.pcap", packets, day), "--out", folder / "store")
    return folder / "store"
