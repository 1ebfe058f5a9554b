"""A followed pcapng and its followed copy count twice, once the day in which they part has been deleted.

From packet 136 on, every fifth is of a second interface in binary times. Midnight comes after 181 packets.
A watcher sends one file up to 150 and 300, the first day is deleted, and a watcher sends the other up to 110
and 300. The original goes first, or with --copy-first its copy. With --control no day is deleted.
It needs `editcap`, and $HYPERSUM.
"""

import calendar
import contextlib
import json
import os
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

DAYS = "2026-03-02", "2026-03-03"
MIDNIGHT_S = calendar.timegm((2026, 3, 3, 0, 0, 0))
HYPERSUM = os.environ["HYPERSUM"]


def block(kind, body):
    body += bytes(-len(body) % 4)
    return struct.pack("<II", kind, len(body) + 12) + body + struct.pack("<I", len(body) + 12)


def original():
    data = block(0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1))
    for resolution in 6, 0x80 | 20:
        data += block(1, struct.pack("<HHIHHB3xI", 1, 0, 65535, 9, 1, resolution, 0))
    for n in range(300):
        frame = b"\2" * 12 + b"\x08\0" + struct.pack(">BBHHHBBH", 0x45, 0, 28, n, 0, 64, 17, 0)
        frame += struct.pack(">HH4BHHHH", 10 << 8, n, 11, 0, 0, 1, 1, 53, 8, 0)
        interface = n >= 135 and n % 5 == 0
        per_s = 2**20 if interface else 10**6
        ticks = MIDNIGHT_S * per_s + (n - 181) * (per_s // 181) + 7
        data += block(6, struct.pack("<5I", interface, ticks >> 32, ticks % 2**32, 42, 42) + frame)
    return data


def beginning(data, packets):
    at = 0
    while packets:
        kind, size = struct.unpack_from("<II", data, at)
        at, packets = at + size, packets - (kind == 6)
    return data[:at]


def run(*words):
    return subprocess.run([HYPERSUM, *map(str, words)], capture_output=True, text=True, check=True).stdout


def follow(folder, data, ends):
    folder.mkdir()
    watcher = subprocess.Popen([HYPERSUM, "send", folder, "--watch", "--tap", folder.name])
    try:
        with (folder / f"{folder.name}.pcapng").open("wb", buffering=0) as file:
            for end in ends:
                file.write(beginning(data, end)[file.tell() :])
                time.sleep(10)
        time.sleep(5)
    finally:
        watcher.terminate()
        watcher.wait()


def packets(day):
    run("publish", day)
    return next(one["packets"] for one in json.loads(run("days", "--json")) if one["day"] == day)


with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
    root = Path(name)
    os.environ.update(HYPERSUM_STORE=str(root / "site/client.toml"), XDG_STATE_HOME=name)
    copy = subprocess.check_output(["editcap", "-F", "pcapng", "-", "-"], input=original())
    first, second = (copy, original()) if "--copy-first" in sys.argv else (original(), copy)
    stack.callback(run, "cluster", "down", "--dir", root / "site")
    run("cluster", "up", "--dir", root / "site", "--nodes", 3, "--detach")
    follow(root / "east", first, (150, 300))
    assert [*map(packets, DAYS)] == [181, 119]
    if "--control" not in sys.argv:
        run("delete", DAYS[0])
    follow(root / "west", second, (110, 300))
    counted = packets(DAYS[1])
print("RIGHT:" if counted == 119 else "BUG:", f"the second day has {counted} packets of 119")
sys.exit(int(counted != 119))
