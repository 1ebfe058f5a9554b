"""Hunts captures and Zeek logs that others have published, and prints what it lists.

    python -m bench.hunt_public STORE CAPTURE [-- OPTIONS OF HUNT]
    python -m bench.hunt_public STORE conn.*.log.gz [-- OPTIONS OF HUNT]

The files are built into STORE unless it exists, and each of its days is hunted. A connection of a log becomes
packets of its mean size, spread evenly over its time, with a handshake if its history has one.
journal/hunt-finished.md names the inputs that we used.
"""

import argparse
import gzip
import json
import struct
import subprocess
import sys
from collections.abc import Iterator
from ipaddress import ip_address
from pathlib import Path
from tempfile import TemporaryDirectory

PROTOCOLS = {"icmp": 1, "tcp": 6, "udp": 17}
SYN, SYN_ACK, RESET, ACK = 0x02, 0x12, 0x14, 0x10


def connections(log: Path) -> Iterator[dict[str, str]]:
    names: list[str] = []
    with gzip.open(log, "rt") as lines:
        for words in (line.rstrip("\n").split("\t") for line in lines):
            if words[0] == "#fields":
                names = words[1:]
            elif not words[0].startswith("#"):
                yield dict(zip(names, words, strict=True))


def packets(row: dict[str, str]) -> Iterator[tuple[float, int, bytes]]:
    """Yield the time, the length and the headers of each. Only IPv4 is written."""
    start, seconds = (float(row[name].replace("-", "0")) for name in ("ts", "duration"))
    protocol, history = PROTOCOLS.get(row["proto"]), row["history"]
    opening = SYN if "S" in history else ACK
    answer = SYN_ACK if "h" in history else RESET if "r" in history else ACK
    for own, other, first in ("orig", "resp", opening), ("resp", "orig", answer):
        ends = ip_address(row[f"id.{own}_h"]).packed + ip_address(row[f"id.{other}_h"]).packed
        ports = int(row[f"id.{own}_p"]), int(row[f"id.{other}_p"])
        count = int(row[f"{own}_pkts"]) if protocol and len(ends) == 8 else 0
        for at in range(count):
            size = min(max(int(row[f"{own}_ip_bytes"]) // count, 40), 65535)
            flags = first if not at or row["conn_state"] in ("S0", "REJ") else ACK
            ip = struct.pack(">BBHHHBBH", 0x45, 0, size, at % 65536, 0, 64, protocol, 0)
            transport = struct.pack(">HH8xBB6x", *ports, 0x50, flags)
            yield start + seconds * at / count, 14 + size, bytes(12) + b"\x08\0" + ip + ends + transport


def write_capture(logs: list[Path], path: Path) -> None:
    with path.open("wb") as out:
        out.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 54, 1))
        for time, size, frame in sorted(p for log in logs for row in connections(log) for p in packets(row)):
            out.write(struct.pack("<IIII", int(time), int(time % 1 * 1e6), len(frame), size) + frame)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("store", type=Path)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--hypersum", default=str(Path(sys.executable).with_name("hypersum")))
    end = [*sys.argv, "--"].index("--")
    args, options = parser.parse_args(sys.argv[1:end]), sys.argv[end + 1 :]

    def run(*words: object) -> bytes:
        done = subprocess.run([args.hypersum, *map(str, words)], capture_output=True)
        if done.returncode not in (0, 3):  # The latter is an empty list for a day with a caveat.
            sys.exit(done.stderr.decode())
        return done.stdout

    if not args.store.exists():
        with TemporaryDirectory() as folder:
            if args.files[0].name.endswith(".log.gz"):
                write_capture(args.files, capture := Path(folder) / "connections.pcap")
                args.files = [capture]
            run("build", *args.files, "--out", args.store)
    for day in (one["day"] for one in json.loads(run("days", "--store", args.store, "--json"))):
        found = json.loads(run("hunt", day, "--store", args.store, "--json", *options))
        found = found["findings"] if isinstance(found, dict) and "findings" in found else found
        print(day, len(found), "findings")
        for one in found:
            print(" ", one["kind"], one["address"], one["why"])


if __name__ == "__main__":
    main()
