"""What the scripts of this folder add to the library of the core's: captures with chosen addresses."""

import ipaddress
import json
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


def link(hour, source, destination, count=1):
    return [(3600 * hour + 3600 * n // count, source, destination) for n in range(count)]


def outside(first_octet, count):
    return [f"{first_octet}.{n % 250}.{n // 250}.9" for n in range(count)]


def hunted(folder, packets):
    """Return all the findings of a day that has these packets more than the day before."""
    usual = [
        one for hour in range(24) for n in range(20) for one in link(hour, f"10.0.1.{n}", "10.0.0.5", 60)
    ]
    built(folder, usual, "2027-01-04")
    store = built(folder, usual + packets)
    found = json.loads(ok("--store", store, "hunt", DAY, "--home", "10.0.0.0/8", "--all", "--json"))
    return [(one["kind"], one["address"], one["hours"]) for one in found if one["peer"] != "10.0.0.5"]


def selected(folder, text, choice=""):
    """Ask for the sources in a list, of a day in which 10.1.0.1 and 10.1.0.2 have sent a packet each."""
    store = built(folder, [(n, f"10.1.0.{n}", "10.0.0.5") for n in (1, 2)])
    (folder / "list.txt").write_text(text)
    return command("--store", store, "query", DAY, "--src", f"@{folder}/list.txt{choice}")
