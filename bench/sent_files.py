"""How long a new file waits in a folder of many sent ones, also when it begins a day and sets off a sign-off.

python -m bench.sent_files [FILES] [PROGRAM]. It takes about three minutes, and stops its node.
"""

import os
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

DAY_S, PACKETS, ROUNDS = 86_400, 10, 3


def capture(first_s: int) -> bytes:
    frame = bytes(12) + b"\x08\0\x45\0\0\x14" + bytes(8) + struct.pack(">II", first_s, 7)
    records = (struct.pack("<4I", first_s + 6 * at, 0, 34, 34) + frame for at in range(PACKETS))
    return struct.pack("<IHH8xII", 0xA1B2C3D4, 2, 4, 128, 1) + b"".join(records)


def seconds_until(condition: Callable[[], object]) -> float:
    began_s = time.monotonic()
    while not condition():
        if time.monotonic() > began_s + 280:
            raise TimeoutError
        time.sleep(0.02)
    return time.monotonic() - began_s


def measure(root: Path, files: int, program: str) -> None:
    first_s, log = (int(time.time()) // DAY_S - files // 1440 - ROUNDS - 2) * DAY_S, root / "log"

    def add(minute: int) -> bytes:
        (path := root / f"east/{minute:06}.pcap").write_bytes(capture(first_s + 60 * minute))
        os.utime(path, (first_s + 60 * minute + 60,) * 2)
        return f"{path}: {PACKETS} packets".encode()

    def said(text: bytes, times: int = 1) -> float:
        return seconds_until(lambda: log.read_bytes().count(text) >= times)

    def cpu_s() -> float:
        fields = Path(f"/proc/{watcher.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    (root / "east").mkdir()
    for minute in range(files):
        add(minute)
    command = [program, "send", "--watch", root / "east", "--store", root / "site/client.toml"]
    environment = os.environ | {"XDG_STATE_HOME": str(root)}
    with log.open("w") as out, subprocess.Popen(command, stdout=out, stderr=out, env=environment) as watcher:
        try:
            said(b" packets\n", files)
            said(b"has signed off", days := (files - 1) // 1440)
            for day in range(days + 1, days + 1 + ROUNDS):
                time.sleep(5)
                before_s, first = cpu_s(), said(add(1440 * day))
                signed = first + said(b"has signed off", day)
                used_s = cpu_s() - before_s
                time.sleep(5)
                later = said(add(1440 * day + 1439))
                print(f"first and sign-off {signed:.2f} s, CPU {used_s:.2f} s; later {later:.2f} s")
        finally:
            watcher.kill()


def main() -> None:
    files = int(sys.argv[1]) if sys.argv[1:] else 14 * 1440
    program = sys.argv[2] if sys.argv[2:] else str(Path(sys.executable).with_name("hypersum"))
    with tempfile.TemporaryDirectory() as folder:
        cluster = [program, "cluster"], ["--dir", f"{folder}/site"]
        subprocess.run(
            [*cluster[0], "up", "--nodes=1", "--detach", *cluster[1]], check=True, capture_output=True
        )
        try:
            measure(Path(folder), files, program)
        finally:
            subprocess.run([*cluster[0], "down", *cluster[1]], check=True, capture_output=True)


if __name__ == "__main__":
    main()
