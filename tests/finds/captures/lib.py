"""What the capture scripts share: a small pcapng, a local cluster, a watcher, and the exit status."""

import csv
import io
import json
import os
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from collections import Counter
from contextlib import contextmanager
from pathlib import Path

HYPERSUM = Path(os.environ.get("HYPERSUM", ".venv/bin/hypersum")).resolve()
CONTROL = "--control" in sys.argv
DAYS = "2026-01-01", "2026-01-02"
MIDNIGHT_US = 1_767_312_000 * 10**6


def block(kind, body):
    body += bytes(-len(body) % 4)
    return struct.pack("<II", kind, len(body) + 12) + body + struct.pack("<I", len(body) + 12)


def frame(n):
    """Each has its own destination."""
    head = struct.pack(">BBHHHBB", 0x45, 0, 50, n + 1, 0x4000, 64, 17)
    addresses = bytes([10, 0, 0, 1, 11, 0, *divmod(n, 256)])
    checksum = struct.pack(">H", 0xFFFF - int.from_bytes(head + addresses) % 0xFFFF)
    udp = struct.pack(">HHHH", 40000, 5000, 30, 0) + b"x" * 22
    return bytes.fromhex("02aabbccdd0102aabbccdd020800") + head + checksum + addresses + udp


def pcapng(count, untimed=()):
    """The first packets of a capture that has 200 before midnight."""
    data = block(0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1))
    data += block(1, struct.pack("<HHI", 1, 0, 262144))
    for n in range(count):
        size, time_us = len(frame(n)), MIDNIGHT_US + (n - 200) * 1500
        if n in untimed:
            data += block(3, struct.pack("<I", size) + frame(n))
        else:
            data += block(6, struct.pack("<5I", 0, *divmod(time_us, 2**32), size, size) + frame(n))
    return data


def write(path, data):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(data)
    return path


def tool(*command):
    return subprocess.run(
        list(map(str, command)), capture_output=True, check=True, text=True, timeout=170
    ).stdout


def wait_for(condition):
    deadline = time.monotonic() + 120
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError
        time.sleep(0.5)


class Cluster:
    def __init__(self, home):
        self.store = home / "client.toml"

    def __call__(self, *arguments):
        return tool(HYPERSUM, *arguments, "--store", self.store)

    def taken(self, day):
        return sum(
            one["packets"] for one in json.loads(self("status", "--json"))["days"] if one["day"] == day
        )

    def cells(self, day):
        self("publish", day)
        rows = csv.DictReader(io.StringIO(self("export", day, "--format", "csv")))
        return Counter({(row["src"], row["dst"]): int(row["packets"]) for row in rows})

    @contextmanager
    def watcher(self, folder):
        """Yield a function that returns what it has said so far."""
        log = folder.with_suffix(".log")
        command = HYPERSUM, "send", folder, "--watch", "--store", self.store
        with log.open("w") as out, subprocess.Popen(command, stdout=out, stderr=out) as process:
            try:
                yield log.read_text
            finally:
                process.terminate()


@contextmanager
def cluster(folder):
    home = folder / "cluster"
    try:
        tool(HYPERSUM, "cluster", "up", "--dir", home, "--nodes", 3, "--detach")
        yield Cluster(home)
    finally:
        subprocess.run([HYPERSUM, "cluster", "down", "--dir", home], capture_output=True, timeout=170)


def run(main):
    """`main(folder)` returns whether the bug showed, and the last line."""
    try:
        with tempfile.TemporaryDirectory() as folder:
            os.environ["XDG_CACHE_HOME"] = os.environ["XDG_STATE_HOME"] = folder + "/state"
            shown, line = main(Path(folder))
    except BaseException:
        traceback.print_exc()
        print("The script itself failed.")
        sys.exit(2)
    print(("BUG: " if shown else "right: ") + line)
    sys.exit(int(bool(shown)))
