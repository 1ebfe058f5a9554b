"""What it costs to look for shared packets: python -m experiments.shared_packets FOLDER [EARLIER_HYPERSUM]

It writes five kinds of spool, and times `build` and `send` on each, alternately with an earlier program.
The third column has the samples set aside, so that every two files of one time are read, as older ones are.
"""

import os
import shutil
import struct
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

NOON_US, FILE_US, FILES = 1_799_064_000 * 10**6, 300 * 10**6, 4
RECORD = np.dtype([("head", "<u4", 4), ("link", "V14"), ("ip", ">u4", 5), ("rest", "V30")])
# For each writer: its tap, its packets in a file, and how far into a rotation its files begin.
SPOOLS = {
    "rotations": [("east", 6_400_000, 0)],
    "16 threads": [("east", 400_000, n / 16) for n in range(16)],
    "16 threads that rotate within a second": [("east", 400_000, n / 16 / 300) for n in range(16)],
    "16 threads, 4 idle": [("east", 200 if n < 4 else 500_000, n / 16) for n in range(16)],
    "40 unlisted taps": [(f"tap{n}", 1_500_000 // (n + 1), 0) for n in range(40)],
}
UNSAMPLED = (
    "from hypersum.plan import sharing; sharing._decided = lambda *_, **__: None;"
    "from hypersum.cli.main import main; main()"
)


def write(folder: Path, writers: list[tuple[str, int, float]]) -> None:
    rng = np.random.default_rng(0)
    for number, (tap, count, phase) in enumerate(writers):
        (folder / tap).mkdir(parents=True, exist_ok=True)
        for file in range(FILES):
            times = NOON_US + int((file + phase) * FILE_US) + np.sort(rng.integers(FILE_US, size=count))
            records = np.zeros(count, RECORD)
            records["head"][:, 0], records["head"][:, 1] = np.divmod(times, 10**6)
            records["head"][:, 2:], records["link"] = 64, np.void(bytes(12) + b"\x08\0")
            records["ip"][:, :3] = 0x45000032, 0, 0x40110000
            records["ip"][:, 1] = rng.integers(2**16, size=count) << 16
            records["ip"][:, 3:] = rng.zipf(1.2, (count, 2)) % 2**24 + 10 * 2**24
            records["rest"] = np.void(b"x" * 30)
            header = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 64, 1)
            (folder / tap / f"{file}-{number}.pcap").write_bytes(header + records.tobytes())


def run(*words: object) -> float:
    began_s = time.monotonic()
    subprocess.run(list(map(str, words)), check=True, capture_output=True)
    return time.monotonic() - began_s


def build(program: list[str], spool: Path, out: Path) -> float:
    return run(*program, "build", spool, "--out", out)


def send(program: list[str], spool: Path, out: Path) -> float:
    run(*program, "cluster", "up", "--dir", out, "--nodes", 3, "--detach")
    try:
        return run(*program, "send", spool, "--store", out / "client.toml")
    finally:
        run(*program, "cluster", "down", "--dir", out)


def main(folder: Path, earlier: list[str]) -> None:
    programs = {"earlier": earlier, "sampled": [sys.executable, "-m", "hypersum"]}
    programs["unsampled"] = [sys.executable, "-c", UNSAMPLED]
    for name, writers in SPOOLS.items():
        write(spool := folder / "spool", writers)
        os.sync()
        for way in build, send:
            seconds: dict[str, list[float]] = {one: [] for one, words in programs.items() if words}
            if way is send:
                del seconds["unsampled"]  # Its nodes would be the usual ones.
            for _ in range(3):
                for one, times in seconds.items():
                    times.append(round(way(programs[one], spool, folder / "out"), 2))
                    shutil.rmtree(folder / "out")
            print(name, way.__name__, seconds, flush=True)
        shutil.rmtree(spool)


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2:])
