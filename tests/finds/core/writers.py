"""One stream of packets, and the files that a tap's writers would make of it."""

import struct
from datetime import UTC, datetime

import numpy as np
from lib import command, last_line, need

DAY = "2027-01-05"
_START_US = int(datetime.fromisoformat(DAY).replace(hour=1, tzinfo=UTC).timestamp()) * 10**6


def write(path, numbers, *, late=0.0, snap=96):
    """Write these packets, which are 1 ms apart. The share `late` of them is stamped 1 µs later."""
    random, records = np.random.default_rng(1), [struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, snap, 1)]
    for number in numbers:
        frame = bytes(12) + bytes.fromhex("0800 4500 05ce 0000 0000 40fd 0000")
        frame += np.random.default_rng(number).bytes(1474)
        time_us = _START_US + 1000 * number + int(random.random() < late)
        records.append(struct.pack("<4I", *divmod(time_us, 10**6), snap, len(frame)) + frame[:snap])
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(b"".join(records))
    return path


def total(store, day=DAY):
    done = command("export", day, "--store", store)
    need(done.returncode == 0, last_line(done))
    return sum(int(line.split(",")[2]) for line in done.stdout.splitlines()[1:])


def built(folder):
    """Return the packets that `build` publishes of the tap `east`, or None if it refuses shared packets."""
    done = command("build", folder / "east", "--out", folder / "out")
    if done.returncode == 1 and "shares packets" in done.stderr:
        return None
    need(done.returncode == 0, last_line(done))
    return total(folder / "out")
