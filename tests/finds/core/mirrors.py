"""One writer's plain rotation into two files, behind a mirror that repeats packets."""

import json
import struct

from lib import command, last_line, need

DAY, NOON_S = "2026-03-02", 1772452800


def _write(path, packets):
    def record(time_us, number):
        head = struct.pack("<4I", NOON_S + time_us // 10**6, time_us % 10**6, 28, 28)
        words = 0x4500001C, number << 16, 0x40110000, 0x0A000001, 0xAC100000 + number, 40000 << 16 | 53
        return head + struct.pack(">7I", *words, 0x00080000)

    path.parent.mkdir(exist_ok=True)
    header = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)
    path.write_bytes(header + b"".join(record(*one) for one in packets))
    return path


def counted(folder, packets, rotation, order):
    """Each packet is its microsecond and its number. Return the day's total, and any refusal."""
    files = (
        _write(folder / "east/cap.pcap", packets[:rotation]),
        _write(folder / "east/cap.pcap1", packets[rotation:]),
    )
    for path in files[::order]:
        done = command("build", path, "--out", folder / "out")
        need(done.returncode == 0 or "shares packets" in done.stderr, last_line(done))
    total = json.loads(command("--store", folder / "out", "manifest", DAY, "--json").stdout)["packets"]
    return total, "a refusal" if done.returncode else "no message"
