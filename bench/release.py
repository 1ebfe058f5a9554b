"""Time the commands that every release has, once, to compare releases.

    RELEASE/.venv/bin/python bench/release.py DIR build|cluster

Run it with each release's Python in turn, on the same DIR. The first run generates the captures there
and records its answers. A later run fails if its answers differ. Times are in seconds, with start-up.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
import zlib
from pathlib import Path

import zstandard

DAY, SCANNER = "2027-01-04", "203.0.113.9"
INPUTS = {
    "zstd": "--packets 4e7 --taps 8 --file-packets 5e6",
    "plain": "--packets 4e7 --taps 8 --file-packets 5e6 --compression none",
    "large": "--packets 4e7 --taps 1 --file-packets 1e9",
    "large-plain": "--packets 4e7 --taps 1 --file-packets 1e9 --compression none",
    "late": "--packets 2000 --taps 1 --seed 1 --scanner none",
    "tiny": "--packets 4000 --taps 200 --seed 2 --scanner none",
}


def hypersum(*arguments: object) -> bytes:
    command = [sys.executable, "-m", "hypersum", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, check=False)
    if result.returncode:
        sys.exit(f"{arguments[:2]} failed: {result.stderr.decode()[-1000:]}")
    return result.stdout


def checksum(csv: bytes) -> int:
    return sum(map(zlib.crc32, csv.splitlines()))


class Run:
    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def captures(self, name: str) -> list[Path]:
        if not (self.folder / name).exists():
            hypersum("generate", draft := self.folder / f"{name}.draft", "--day", DAY, *INPUTS[name].split())
            draft.rename(self.folder / name)
        return sorted((self.folder / name).glob("*/*.pcap*"))

    def timed(self, name: str, *arguments: object) -> bytes:
        started = time.perf_counter()
        output = hypersum(*arguments)
        print(f"{name} {time.perf_counter() - started:.2f}", end="; ", flush=True)
        return output

    def agree(self, name: str, answer: object) -> None:
        path = self.folder / f"{name}.answer"
        if not path.exists():
            path.write_text(str(answer))
        if path.read_text() != str(answer):
            sys.exit(f"{name} is {answer}, and was {path.read_text()}")

    def check(self, name: str, store: Path, packets: int) -> None:
        if (found := json.loads(hypersum("manifest", DAY, "--store", store, "--json"))["packets"]) != packets:
            sys.exit(f"{name} has {found} packets, not {packets}")
        self.agree(name, checksum(hypersum("export", DAY, "--store", store, "--format", "csv", "--out", "-")))

    def decompress(self, name: str) -> None:
        files, buffer, started = self.captures(name), bytearray(1 << 19), time.perf_counter()
        for path in files:
            with zstandard.ZstdDecompressor().stream_reader(path.open("rb"), read_size=1 << 18) as stream:
                while stream.readinto(buffer):
                    pass
        print(f"decompress-{name}({len(files)} files) {time.perf_counter() - started:.2f}", end="; ")

    def build(self, scratch: Path) -> None:
        cpus = os.sched_getaffinity(0)
        for name in "zstd", "plain", "large", "large-plain":
            files = self.captures(name)
            os.sync()
            os.sched_setaffinity(0, cpus if "large" in name else {max(cpus)})
            if "plain" not in name:
                self.decompress(name)
            self.timed(f"build-{name}", "build", *files, "--out", scratch / name)
            os.sched_setaffinity(0, cpus)
            self.check(name, scratch / name, 40_000_000)

    def cluster(self, scratch: Path) -> None:
        day, late, tiny = self.captures("zstd"), self.captures("late"), self.captures("tiny")
        store = scratch / "client.toml"
        os.environ["HYPERSUM_STORE"] = str(store)
        os.sync()
        try:
            self.timed("up", "cluster", "up", "--dir", scratch, "--nodes", 6, "--detach")
            self.timed("send", "send", *day, "--done", DAY)
            self.timed("publish", "publish", DAY)
            self.check("zstd", store, 40_000_000)
            self.timed("late-send", "send", *late)
            self.timed("late-publish", "publish", DAY)
            self.timed("rebuild", "rebuild", DAY)
            self.timed("host", "host", SCANNER, DAY)
            top = self.timed("top", "top", DAY, "--by", "fan-out", "--json")
            self.agree("top", [row["value"] for row in json.loads(top)])
            self.timed("hunt", "hunt", DAY)
            row = self.timed("row", "export", DAY, "--src", SCANNER, "--format", "csv", "--out", "-")
            self.agree("row", checksum(row))
            self.timed("export", "export", DAY, "--format", "parquet", "--out", scratch / "day.parquet")
            self.check("late", store, 40_002_000)
            self.timed(f"tiny-send({len(tiny)} files)", "send", *tiny)
            self.timed("tiny-publish", "publish", DAY)
            self.check("tiny", store, 40_006_000)
        finally:
            hypersum("cluster", "down", "--dir", scratch)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("parts", nargs="+", choices=["build", "cluster"])
    args = parser.parse_args()
    args.folder.mkdir(parents=True, exist_ok=True)
    for part in args.parts:
        with tempfile.TemporaryDirectory(dir=args.folder) as scratch:
            getattr(Run(args.folder), part)(Path(scratch))
    print("the answers agree")


if __name__ == "__main__":
    main()
