"""What the scripts of this folder add to the library of the core's: days of chosen links, and their hunts."""

import json
import socket
import struct
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np

sys.path.append(str(Path(__file__).parents[1] / "core"))
from lib import CLEANUP, CONTROL, HYPERSUM, Cluster, command, last_line, need, run, until

__all__ = ["CLEANUP", "CONTROL", "HYPERSUM", "Cluster", "need", "run", "until"]

TUESDAY, HOURS, HOME = datetime(2026, 12, 15, tzinfo=UTC), range(24), ("--home", "10.0.0.0/8")
ROUTINE = [(hour, f"10.0.1.{host}", "10.0.0.5", 150) for hour in HOURS for host in range(1, 11)]


def day(number):
    return (TUESDAY + timedelta(number)).date().isoformat()


def write(path, number, links):
    """Each link is an hour of that day, a source, a destination and a number of packets."""
    random = np.random.default_rng(list(f"{path.parent.name}/{path.name}".encode()))
    table = np.array([(h, *(int.from_bytes(socket.inet_aton(a)) for a in ends), n) for h, *ends, n in links])
    table = np.repeat(table, table[:, 3], axis=0)
    times_us = (int(TUESDAY.timestamp()) + 86400 * number + 3600 * table[:, 0]) * 10**6
    times_us += random.integers(0, 3600 * 10**6, len(table))
    rows, sizes = np.zeros((len(table), 44), np.uint8), np.full(len(table), 28)
    rows[:, :16] = np.stack([*divmod(times_us, 10**6), sizes, sizes], 1).astype("<u4").view(np.uint8)
    rows[:, 16:28] = list(bytes.fromhex("4500 001c 0000 0000 4011 0000"))
    rows[:, 28:36] = table[:, 1:3].astype(">u4").view(np.uint8)
    rows[:, 36:] = list(struct.pack(">4H", 4000, 53, 8, 0))
    path.parent.mkdir(parents=True, exist_ok=True)
    header = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)
    path.write_bytes(header + rows[times_us.argsort()].tobytes())
    return path


def build(folder, numbers, taps_of):
    """`taps_of` gives each tap's links of a day."""
    for number in numbers:
        for tap, links in taps_of(number).items():
            write(folder / "taps" / tap / f"{day(number)}.pcap", number, links)
    done = command("build", folder / "taps", "--out", folder / "store", "--packets-only")
    need(done.returncode == 0, last_line(done))


def hunt(folder, days):
    done = command("hunt", days, "--all", *HOME, "--json", "--store", folder / "store")
    need(done.returncode == 0, last_line(done))
    return json.loads(done.stdout)
